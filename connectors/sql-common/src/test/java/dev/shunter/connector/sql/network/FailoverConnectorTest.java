package dev.shunter.connector.sql.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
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

  /** REL16. The first host answers a query while its health check waits. */
  @Test
  void keepsAHostThatAnswersQueries() {
    List<String> usedHosts = new ArrayList<>();
    AtomicReference<Runnable> duringCheck = new AtomicReference<>();
    Connector connector =
        FailoverConnector.createConnector(
            "shop",
            List.of(new Endpoint("localhost", 1, null), new Endpoint("localhost", 2, null)),
            endpoint ->
                createProxy(
                    Connector.class,
                    (_, method, _) -> {
                      if (method.getName().equals("openSession")) {
                        usedHosts.add(endpoint.toString());
                        return createProxy(BackendSession.class, (_, _, _) -> null);
                      }
                      if (method.getName().equals("checkHealth")
                          && endpoint.toString().endsWith("1")) {
                        duringCheck.get().run();
                        throw new BackendUnavailableException("shop", "timed out", null);
                      }
                      return null;
                    }));
    Runnable query = () -> connector.openSession(null).executeFragment(null, null, _ -> {});
    duringCheck.set(
        () -> {
          long endNanos = System.nanoTime() + Duration.ofMillis(1100).toNanos();
          while (System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
          }
          query.run();
        });
    assertThatThrownBy(connector::checkHealth).isInstanceOf(BackendUnavailableException.class);
    query.run();
    duringCheck.set(() -> {});
    connector.checkHealth();
    query.run();
    assertThat(usedHosts).containsExactly("localhost:1", "localhost:1", "localhost:2");
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals("equals")
                    ? System.identityHashCode(proxy) == System.identityHashCode(arguments[0])
                    : handler.invoke(proxy, method, arguments)));
  }
}
