package dev.shunter.connector.sql.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.sql.SQLException;
import java.time.Duration;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

final class LoginBackoffTest {
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final SQLException REJECTED_CERTIFICATE =
      new SQLException("untrusted", new SSLHandshakeException("PKIX", new CertificateException()));

  private long nowNanos;
  private final LoginBackoff backoff = new LoginBackoff(() -> nowNanos);

  @Test
  void abortsFewerHandshakesInADayThanBlockAHost() {
    assertThat(countLogins(REJECTED_CERTIFICATE, Duration.ofDays(1))).isBetween(50, 99);
    assertThatThrownBy(backoff::claimLogin).hasMessage("untrusted");
  }

  @Test
  void restartsAfterASuccess() {
    int firstCount = countLogins(REJECTED_CERTIFICATE, Duration.ofMinutes(1));
    backoff.recordSuccess();
    assertThat(countLogins(REJECTED_CERTIFICATE, Duration.ofMinutes(1))).isEqualTo(firstCount);
  }

  @Test
  void delaysNoLoginAfterAFailureOfTheServerOrTheNetwork() {
    Duration duration = HEALTH_CHECK_INTERVAL.multipliedBy(100);
    assertThat(countLogins(new SQLException("denied", "28000", 1045), duration)).isEqualTo(100);
    assertThat(countLogins(new SQLException(new ConnectException()), duration)).isEqualTo(100);
  }

  private int countLogins(SQLException failure, Duration duration) {
    int loginCount = 0;
    for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
      nowNanos += HEALTH_CHECK_INTERVAL.toNanos();
      try {
        backoff.claimLogin();
        loginCount++;
        backoff.recordFailure(failure);
      } catch (SQLException _) {
        // The login is delayed.
      }
    }
    return loginCount;
  }
}
