package dev.shunter.server.session;

import dev.shunter.configuration.Durations;
import dev.shunter.pgcatalog.SessionActivity;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.Session.TransactionStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** What one session is doing. The session's thread writes, and any thread reads. */
final class ActivityTracker {
  /** PostgreSQL's default for {@code track_activity_query_size}. */
  private static final int QUERY_LENGTH_LIMIT = 1024;

  private final String nodeName;
  private final ClientConnection connection;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final String clientAddress;
  private final long sessionStartMicros = getCurrentMicros();
  private volatile String queryText = "";
  private volatile @Nullable Long queryStartMicros;
  private volatile long stateChangeMicros = sessionStartMicros;
  private volatile boolean isActive;

  ActivityTracker(
      String nodeName,
      ClientConnection connection,
      SessionSettings settings,
      Transaction transaction) {
    this.nodeName = nodeName;
    this.connection = connection;
    this.settings = settings;
    this.transaction = transaction;
    clientAddress = connection.getRemoteAddress().getAddress().getHostAddress();
  }

  /** Returns the current time in microseconds since 1970. */
  static long getCurrentMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Records the start of a statement, and returns its time in microseconds since 1970. */
  long beginStatement(String text) {
    long nowMicros = markActive();
    queryText = text.length() > QUERY_LENGTH_LIMIT ? text.substring(0, QUERY_LENGTH_LIMIT) : text;
    queryStartMicros = nowMicros;
    return nowMicros;
  }

  /** Records that a request is in progress, and returns the time in microseconds since 1970. */
  long markActive() {
    long nowMicros = getCurrentMicros();
    stateChangeMicros = nowMicros;
    isActive = true;
    return nowMicros;
  }

  void finishRequest() {
    stateChangeMicros = getCurrentMicros();
    isActive = false;
  }

  String getClientAddress() {
    return clientAddress;
  }

  /** Every database name reaches the same schemas, so the session keeps the name it asked for. */
  String getDatabaseName() {
    return connection.getStartupParameters().getOrDefault("database", "shunter");
  }

  boolean hasExceededIdleTransactionTimeout() {
    if (isActive || transaction.getStatus() == TransactionStatus.IDLE) {
      return false;
    }
    Duration timeout =
        Durations.parse(settings.getValues().getValue(SettingDefinitions.IDLE_TRANSACTION_TIMEOUT));
    return !timeout.isZero() && getCurrentMicros() - stateChangeMicros > 1000 * timeout.toMillis();
  }

  SessionActivity describeActivity(String userName) {
    TransactionStatus status = transaction.getStatus();
    String idleState =
        switch (status) {
          case IDLE -> "idle";
          case IN_TRANSACTION -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
    boolean isRunning = isActive;
    return new SessionActivity(
        nodeName,
        connection.getProcessId(),
        getDatabaseName(),
        userName,
        settings.getValues().getValue(SettingDefinitions.APPLICATION_NAME),
        clientAddress,
        connection.getRemoteAddress().getPort(),
        sessionStartMicros,
        isRunning || status != TransactionStatus.IDLE ? transaction.getStartMicros() : null,
        queryStartMicros,
        stateChangeMicros,
        isRunning ? "active" : idleState,
        queryText);
  }
}
