package dev.shunter.bench.faults;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Replaces a view of a rising revision through each planner in turn, and reads it on all of them.
 * No read may return a revision that a confirmed replacement had overwritten before the read began.
 */
final class ViewCheck implements AutoCloseable {
  static final String RULE = "every planner sees a confirmed change of a view";

  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration READ_INTERVAL = Duration.ofMillis(50);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Set<String> MISSING_VIEW_STATES = Set.of("42P01", "3F000");

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final LongAdder readCount = new LongAdder();

  /** A replacement that failed may still commit at any later time. */
  private final Set<Long> unconfirmedRevisions = ConcurrentHashMap.newKeySet();

  /** Revision 0 is the absence of the view. */
  private volatile long confirmedRevision;

  private volatile boolean isClosed;

  void startClients(List<Endpoint> planners) {
    executor.execute(() -> replaceViews(planners));
    planners.forEach(planner -> executor.execute(() -> readViews(planner)));
  }

  List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  /** Returns the number of answered reads that began after a confirmed replacement. */
  long getReadCount() {
    return readCount.sum();
  }

  @Override
  public void close() {
    isClosed = true;
    executor.close();
  }

  private void replaceViews(List<Endpoint> planners) {
    for (long revision = 1; !isClosed; revision++) {
      Endpoint planner = planners.get(Math.floorMod(revision, planners.size()));
      try (Connection connection = planner.openConnection(RESPONSE_TIMEOUT);
          Statement statement = connection.createStatement()) {
        statement.execute(
            "CREATE OR REPLACE VIEW faults.current AS SELECT " + revision + " AS revision");
        confirmedRevision = revision;
      } catch (SQLException _) {
        unconfirmedRevisions.add(revision);
      }
      LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
    }
  }

  private void readViews(Endpoint planner) {
    while (!isClosed) {
      try (Connection connection = planner.openConnection(RESPONSE_TIMEOUT)) {
        while (!isClosed) {
          checkRead(connection);
          LockSupport.parkNanos(READ_INTERVAL.toNanos());
        }
      } catch (SQLException _) {
        // ErrorCheck judges the availability of planners.
        LockSupport.parkNanos(READ_INTERVAL.toNanos());
      }
    }
  }

  private void checkRead(Connection connection) throws SQLException {
    long minimumRevision = confirmedRevision;
    long revision = readRevision(connection);
    readCount.add(Long.signum(minimumRevision));
    if (revision < minimumRevision && !unconfirmedRevisions.contains(revision)) {
      violations.add(
          new Violation(
              RULE, System.nanoTime(), "revision " + revision + " after " + minimumRevision));
    }
  }

  private static long readRevision(Connection connection) throws SQLException {
    try {
      return Long.parseLong(
          Answer.executeText(connection, "TABLE faults.current").rows().getFirst());
    } catch (SQLException e) {
      if (MISSING_VIEW_STATES.contains(String.valueOf(e.getSQLState()))) {
        return 0;
      }
      throw e;
    }
  }
}
