package dev.shunter.bench.faults;

import dev.shunter.bench.history.ExecutionHistory;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Polls every planner for trained observations and model checksums. */
final class ClusterMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);
  private static final int IDS_PER_QUERY = 10_000;

  /** Only every so many polls read the system views, which cost more than the observations. */
  private static final int POLLS_PER_VIEW_READ = 4;

  private final List<Endpoint> planners;
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> trainedNanosById = new ConcurrentHashMap<>();
  private final Map<Long, Set<String>> checksumsByVersion = new ConcurrentHashMap<>();
  private final ExecutionHistory executions;
  private final List<Thread> pollers;
  private volatile boolean isClosed;

  ClusterMonitor(List<Endpoint> planners) {
    this.planners = planners;
    executions = new ExecutionHistory(planners);
    pollers =
        planners.stream()
            .map(planner -> Thread.ofPlatform().daemon().start(() -> pollPlanner(planner)))
            .toList();
  }

  void trackObservation(String observationId) {
    pendingIds.add(observationId);
  }

  /** Waits for the last observations, and asks every planner for all of them once more. */
  History completeHistory(
      List<History.Operation> operations,
      List<History.Outage> outages,
      List<History.LedgerWrite> writes)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + DurabilityCheck.TRAINING_LIMIT.toNanos();
    while (!pendingIds.isEmpty() && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    close();
    Set<String> missingIds = new HashSet<>();
    for (Endpoint planner : planners) {
      Set<String> ids = new HashSet<>(trainedNanosById.keySet());
      try (Connection connection = planner.openConnection(RESPONSE_TIMEOUT)) {
        ids.removeAll(selectTrained(connection, ids));
      }
      missingIds.addAll(ids);
    }
    return new History(
        operations,
        outages,
        writes,
        trainedNanosById,
        missingIds,
        executions.getExecutions(),
        checksumsByVersion);
  }

  @Override
  public void close() {
    isClosed = true;
    executions.close();
    pollers.forEach(poller -> Tasks.runStep("stop a poller", poller::join));
  }

  private void pollPlanner(Endpoint planner) {
    while (!isClosed) {
      try (Connection connection = planner.openConnection(RESPONSE_TIMEOUT)) {

        for (int pollIndex = 0; !isClosed; pollIndex++) {
          for (String id : selectTrained(connection, pendingIds)) {
            trainedNanosById.putIfAbsent(id, System.nanoTime());
            pendingIds.remove(id);
          }
          if (pollIndex % POLLS_PER_VIEW_READ == 0) {

            readChecksums(connection);
          }
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      } catch (SQLException e) {
        if (!ErrorCheck.isPlannerError(String.valueOf(e.getSQLState()))) {
          System.out.println("warning: cannot poll a planner: " + e.getMessage());
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private static Set<String> selectTrained(Connection connection, Collection<String> ids)
      throws SQLException {
    Set<String> trainedIds = new HashSet<>();
    for (List<String> chunk : ids.stream().gather(Gatherers.windowFixed(IDS_PER_QUERY)).toList()) {
      String array = chunk.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(","));
      trainedIds.addAll(
          Answer.executeText(
                  connection,
                  "SELECT * FROM unnest(%s::text[]) id WHERE shunter.get_observation_version(id) > -1"
                      .formatted(Sql.quoteLiteral("{" + array + "}")))
              .rows());
    }
    return trainedIds;
  }

  private void readChecksums(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT model_version, model_checksum FROM shunter.nodes WHERE lower(state) = 'ready'")) {
      while (rows.next()) {
        checksumsByVersion
            .computeIfAbsent(rows.getLong(1), _ -> ConcurrentHashMap.newKeySet())
            .add(rows.getString(2));
      }
    }
  }
}
