package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.sandbox.Engines;
import dev.shunter.systemtest.support.EmptyBackend;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MySqlDatabaseTest extends MySqlDatabaseSuite {
  MySqlDatabaseTest() {
    super(Engines.MYSQL);
  }

  /** The server has generated its own authority, and a certificate that names no host. */
  @Test
  void verifiesTheCertificateAsConfigured() {
    Path directory = sandbox.getBackendServer(EmptyBackend.NAME).getAddress().directory();
    String authorityFile = directory.resolve("data/ca.pem").toString();
    assertThatCode(() -> connectWith(Map.of("mode", "require"))).doesNotThrowAnyException();
    assertThatCode(
            () -> connectWith(Map.of("mode", "verify_authority", "authority_file", authorityFile)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> connectWith(Map.of("mode", "verify_authority")))
        .isInstanceOf(BackendUnavailableException.class)
        .hasMessageContaining("PKIX");
    assertThatThrownBy(() -> connectWith(Map.of("authority_file", authorityFile)))
        .isInstanceOf(BackendUnavailableException.class)
        .hasMessageContaining("subject alternative names");
  }

  @Test
  void delaysTheLoginsAfterARejectedCertificate() throws SQLException {
    long startCount = readCounters("Connections");
    long startNanos = System.nanoTime();
    try (ConnectorHarness secured =
        createHarness(Map.of("tls", Map.of("mode", "verify_authority")))) {
      for (int checkCount = 0; checkCount < 100; checkCount++) {
        assertThatThrownBy(secured.getConnector()::checkHealth).hasMessageContaining("PKIX");
      }
    }
    assertThat(readCounters("Connections") - startCount)
        .isLessThanOrEqualTo(10 + (System.nanoTime() - startNanos) / 500_000_000);
  }

  @Test
  void refusesAServerThatStoresNoWarnings() throws SQLException {
    executeScript("SET GLOBAL max_error_count = 0");
    try (ConnectorHarness refused = createHarness(Map.of())) {
      assertThatThrownBy(refused::discoverTables).hasMessageContaining("max_error_count is 0");
    } finally {
      executeScript("SET GLOBAL max_error_count = DEFAULT");
    }
  }

  private void connectWith(Map<String, String> tls) {
    try (ConnectorHarness secured = createHarness(Map.of("tls", tls))) {
      secured.discoverTables();
    }
  }
}
