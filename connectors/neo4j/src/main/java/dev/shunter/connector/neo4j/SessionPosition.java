package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.LoggedTable.Call;
import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.bolt.BoltConnection.RecordConsumer;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Summary;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The position in the change log whose rows all statements of a session return. Thread-safe. */
final class SessionPosition {
  /** One run of a statement. */
  final class Run {
    private @Nullable LogPosition start = findPosition();
    private boolean isStartLatest;
    private boolean isExact;
    private long executionNanos;

    /** If the session has no position yet, the same round trip reads it before the first record. */
    void runStatement(
        String text, Map<String, ?> parameters, boolean isRejectable, RecordConsumer consumer) {
      String earlierBookmark = runner.getBackend().getBookmarks().findRecentBookmark(0, 1);
      Request request = new Request(text, parameters, null, consumer);
      List<Summary> summaries =
          runner.runStatements(
              start == null
                  ? List.of(plugin.createPositionRequest(this::setStart), request)
                  : List.of(request),
              isRejectable);
      executionNanos = summaries.getLast().executionNanos();
      synchronized (SessionPosition.this) {
        if (getStart().equals(position)) {
          if (isStartLatest && summaries.getFirst().bookmark().equals(earlierBookmark)) {
            bookmark = earlierBookmark;
          }
          isExact = summaries.getLast().bookmark().equals(bookmark);
        }
      }
    }

    /**
     * Returns a position that was fully applied before the statement began. It is the session's,
     * unless a concurrent statement has set a later one.
     */
    LogPosition getStart() {
      return plugin.requirePosition(start);
    }

    /** Tests whether no commit has happened from the session's position to the statement's end. */
    boolean isExact() {
      return isExact;
    }

    long getExecutionNanos() {
      return executionNanos;
    }

    private void setStart(LogPosition current, boolean isLatest) {
      LogPosition shared = setIfAbsent(current);
      start = current.compareTo(shared) < 0 ? current : shared;
      isStartLatest = isLatest && current.equals(shared);
    }
  }

  private final StatementRunner runner;
  private final ServerPlugin plugin;
  private @Nullable LogPosition position;

  /** The bookmark of exactly the transactions of {@link #position}, if it is known. */
  private @Nullable String bookmark;

  SessionPosition(StatementRunner runner) {
    this.runner = runner;
    plugin = runner.getBackend().getPlugin();
  }

  synchronized @Nullable LogPosition findPosition() {
    return position;
  }

  LogPosition getPosition() {
    return findPosition() instanceof LogPosition known
        ? known
        : setIfAbsent(plugin.readPosition(runner));
  }

  synchronized void advanceTo(LogPosition laterPosition) {
    position = laterPosition;
    bookmark = null;
  }

  Run createRun() {
    return new Run();
  }

  /**
   * Passes on the rows of {@code scans} that may have changed since {@code start}.
   *
   * @throws SnapshotChangedException if the log lacks some of the changes
   */
  static void readOldRows(
      StatementRunner runner,
      List<LoggedScan> scans,
      LogPosition start,
      BiConsumer<LoggedScan, ChangedRow> consumer) {
    List<Call> calls =
        scans.stream()
            .map(
                scan -> scan.getTable().createOldRowsCall(start, row -> consumer.accept(scan, row)))
            .toList();
    calls.stream()
        .map(Call::getRequest)
        .gather(Gatherers.windowFixed(StatementRunner.MAXIMUM_PIPELINE_LENGTH))
        .forEach(requests -> runner.runStatements(requests, false));
    if (!calls.stream().allMatch(Call::isComplete)) {
      throw new SnapshotChangedException(runner.getBackend().getName());
    }
  }

  /** Tests whether a change since {@code start} can affect the rows of {@code scans}. */
  static boolean hasConflict(StatementRunner runner, List<LoggedScan> scans, LogPosition start) {
    AtomicBoolean hasConflict = new AtomicBoolean();
    readOldRows(
        runner,
        scans,
        start,
        (scan, row) -> hasConflict.set(hasConflict.get() || scan.maySelect(row)));
    return hasConflict.get();
  }

  private synchronized LogPosition setIfAbsent(LogPosition current) {
    if (position == null) {
      position = current;
    }
    return position;
  }
}
