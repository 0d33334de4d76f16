package dev.shunter.connector.sql.jdbc;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Delays the logins after one that this client has aborted, as it does for an untrusted
 * certificate. MySQL blocks a host after 100 such handshakes in a row. Thread-safe.
 */
final class LoginBackoff {
  private static final long MINIMUM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A delay is this fraction of the failure's age, so 100 logins take over two days. */
  private static final int AGE_DIVISOR = 8;

  private final LongSupplier clock;
  private @Nullable SQLException failure;
  private long firstFailureNanos;
  private long nextLoginNanos;

  LoginBackoff(LongSupplier clock) {
    this.clock = clock;
  }

  /** Throws the last failure unless a login may start now. */
  synchronized void claimLogin() throws SQLException {
    if (failure == null) {
      return;
    }
    if (clock.getAsLong() - nextLoginNanos < 0) {
      throw new SQLNonTransientConnectionException(failure.getMessage(), "08001", failure);
    }
    scheduleLogin();
  }

  synchronized void recordSuccess() {
    failure = null;
  }

  /** Ignores the server's own refusals and failures of the network. */
  synchronized void recordFailure(SQLException exception) {
    Throwable cause = exception;
    while (cause.getCause() instanceof Throwable next) {
      cause = next;
    }
    if (exception.getErrorCode() > 0
        || (cause instanceof IOException && !(cause instanceof SSLException))) {
      return;
    }
    if (failure == null) {
      firstFailureNanos = clock.getAsLong();
    }
    failure = exception;
    scheduleLogin();
  }

  private void scheduleLogin() {
    long nowNanos = clock.getAsLong();
    nextLoginNanos =
        nowNanos + Math.max(MINIMUM_DELAY_NANOS, (nowNanos - firstFailureNanos) / AGE_DIVISOR);
  }
}
