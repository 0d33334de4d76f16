package dev.shunter.server.session;

import dev.shunter.access.command.Passwords;
import dev.shunter.core.error.SqlException;
import dev.shunter.engine.report.QueryProgress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records one statement in the query history, the metrics and the audit log. A statement that gets
 * 58030 has no effect: it is recorded before its effect, or that effect is undone.
 */
final class StatementRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementRecorder.class);
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(7);

  final QueryProgress progress;

  private final ClientSession session;
  private final SessionManager manager;
  private final String text;
  private final boolean isQuery;
  private final long startNanos = System.nanoTime();
  private volatile boolean hasStartRecord;
  private @Nullable String preparedText;
  private @Nullable String observationId;
  private long writtenRowCount;
  private boolean hasSuccessRecord;
  private boolean isRedacted;

  StatementRecorder(ClientSession session, SessionManager manager, String text, boolean isQuery) {
    this.session = session;
    this.manager = manager;
    this.text = text;
    this.isQuery = isQuery;
    progress = new QueryProgress(session.connection.getArrivalNanos());
  }

  /** Creates the recorder of a text that could not be analyzed, and so may hold a password. */
  static StatementRecorder createForFailure(
      ClientSession session, SessionManager manager, String text) {
    var recorder = new StatementRecorder(session, manager, Passwords.redactText(text), false);
    recorder.isRedacted = !recorder.text.equals(text);
    return recorder;
  }

  /** Returns the {@link System#nanoTime} at which the statement times out. */
  long getDeadlineNanos() {
    Duration timeout = session.getStatementTimeout();
    boolean isUnlimited = timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0;
    return startNanos + (isUnlimited ? LONGEST_TIMEOUT : timeout).toNanos();
  }

  void setPreparedText(String newText) {
    preparedText = newText;
  }

  /** Sets the row count of a write, whose result may have no rows. */
  void setWrittenRowCount(long rowCount) {
    writtenRowCount = rowCount;
  }

  void setObservationId(String newId) {
    observationId = newId;
  }

  /** Precedes an effect that can be neither undone nor predicted. Callable from any thread. */
  synchronized void recordStart() {
    if (!hasStartRecord) {
      manager.publishOutcome(createOutcome(false, 0, null));
      hasStartRecord = true;
    }
  }

  /** Records the success, unless the statement has done so before its effect. */
  void recordSuccess(long rowCount) {
    if (!hasSuccessRecord) {
      recordEnd(Math.max(rowCount, writtenRowCount), null);
      hasSuccessRecord = true;
    }
  }

  /** As {@link #recordSuccess}, and runs {@code undo} if that fails. */
  void recordSuccessOrUndo(long rowCount, Runnable undo) {
    try {
      recordSuccess(rowCount);
    } catch (SqlException auditFailure) {
      undo.run();
      throw auditFailure;
    }
  }

  void recordError(SqlException error) {
    // The message of a syntax error quotes the text.
    recordEnd(0, isRedacted ? new SqlException(error.getState(), "<redacted>") : error);
  }

  /** As {@link #recordError}, for an error that the client gets even if it cannot be recorded. */
  void tryRecordError(SqlException error) {
    try {
      recordError(error);
    } catch (SqlException auditFailure) {
      logFailure(auditFailure);
    }
  }

  private void recordEnd(long rowCount, @Nullable SqlException error) {
    StatementOutcome outcome = createOutcome(true, rowCount, error);
    session
        .getServices()
        .queries()
        .getLocal()
        .archiveStatement(
            session.user.getAccountUser().name(),
            session.profile.getAccountId(),
            preparedText == null ? text : text + "\n" + preparedText,
            outcome.elapsedNanos(),
            rowCount,
            error,
            progress.getLogEntry());
    try {
      manager.publishOutcome(outcome);
    } catch (SqlException auditFailure) {
      if (!hasStartRecord) {
        throw auditFailure;
      }
      // The effect may have happened, so the client needs the statement's own outcome.
      logFailure(auditFailure);
    }
  }

  private void logFailure(SqlException auditFailure) {
    LOGGER.warn(
        "The outcome of a statement of session {} is not recorded: {}",
        session.getProcessId(),
        auditFailure.getMessage());
  }

  private StatementOutcome createOutcome(
      boolean isFinished, long rowCount, @Nullable SqlException error) {
    return new StatementOutcome(
        session.user.getSessionUser().name(),
        session.settings.getValues().getRole(),
        session.activity.getClientAddress(),
        session.getProcessId(),
        text,
        preparedText,
        isFinished,
        isQuery,
        progress.getAgeNanos(),
        rowCount,
        error == null ? null : error.getState(),
        observationId);
  }
}
