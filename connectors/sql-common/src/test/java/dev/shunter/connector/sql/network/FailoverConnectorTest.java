package dev.shunter.connector.sql.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

final class FailoverConnectorTest {
  /** An inherited default would silently replace the behaviour of the host's connector. */
  @Test
  void forwardsEveryDefaultMethod() {
    for (Class<?> wrapper : FailoverConnector.class.getNestMembers()) {
      assertThat(wrapper.getMethods())
          .filteredOn(Method::isDefault)
          .extracting(Method::getName)
          .as("methods that %s does not forward", wrapper.getSimpleName())
          .isSubsetOf("discoverTables");
    }
  }
}
