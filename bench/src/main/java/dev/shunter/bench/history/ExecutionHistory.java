package dev.shunter.bench.history;

import dev.shunter.bench.load.Endpoint;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Collects the rows of {@code shunter.queries} from all planners before they are overwritten. */
public final class ExecutionHistory implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);

  /** Consecutive reads overlap, because rows appear out of order and clocks can jump back. */
  private static final String QUERY =
      """
      SELECT query_id || ' ' || finished_at, extract(epoch FROM finished_at), extract(epoch FROM now() - finished_at),
             current_setting('shunter.node'), observation_id, class_id, plan_id, placement, reason, is_exploration,
             elapsed_ms, error_code, incumbent_plan_id, execution_ms, discarded_ms, lower_bound_ms, rival_ms,
             elapsed_ms - planning_ms - execution_ms - durability_ms AS queue_ms
      FROM shunter.local_queries
      WHERE policy = 'learned' AND plan_id IS NOT NULL
        AND finished_at > least(to_timestamp(? - 0.5), now() - interval '2.5 seconds')
        AND finished_at < now() + interval '1 minute'
      """;

  private final Map<String, Execution> executionsByKey = new ConcurrentHashMap<>();
  private final Map<Endpoint, Double> lastFinishSeconds = new ConcurrentHashMap<>();
  private final List<Poller> pollers;

  public ExecutionHistory(List<Endpoint> planners) {
    pollers =
        planners.stream()
            .map(
                planner ->
                    new Poller("read shunter.queries", POLL_INTERVAL, () -> readNewRows(planner)))
            .toList();
  }

  /** Returns the executions read so far, in order of their end. */
  public List<Execution> getExecutions() {
    return executionsByKey.values().stream()
        .sorted(Comparator.comparingLong(Execution::endNanos))
        .toList();
  }

  /** Reads every planner now, so that the history includes all queries that have returned. */
  public void pollPlanners() {
    Tasks.runConcurrently("poll the planners", pollers, Poller::pollNow);
  }

  @Override
  public void close() {
    Tasks.runConcurrently("stop a poller", pollers, Poller::close);
  }

  private void readNewRows(Endpoint planner) throws SQLException {
    try (Connection connection = planner.openConnection(RESPONSE_TIMEOUT);
        var statement = connection.prepareStatement(QUERY)) {
      double lastSecond = lastFinishSeconds.getOrDefault(planner, 1.0);
      statement.setDouble(1, lastSecond);
      long nowNanos = System.nanoTime();
      ResultSet rows = statement.executeQuery();
      while (rows.next()) {
        lastSecond = Math.max(lastSecond, rows.getDouble(2));
        executionsByKey.putIfAbsent(
            rows.getString(4) + " " + rows.getString(1),
            new Execution(
                nowNanos - (long) (rows.getDouble(3) * 1e9),
                rows.getString(4).intern(),
                rows.getString("observation_id"),
                rows.getString("class_id").intern(),
                rows.getString("plan_id").intern(),
                rows.getString("placement").intern(),
                rows.getString("reason").intern(),
                rows.getBoolean("is_exploration"),
                rows.getDouble("elapsed_ms"),
                rows.getString("error_code"),
                new Execution.Breakdown(
                    rows.getString("incumbent_plan_id").intern(),
                    rows.getDouble("execution_ms"),
                    rows.getDouble("queue_ms"),
                    rows.getDouble("discarded_ms"),
                    rows.getDouble("lower_bound_ms"),
                    rows.getDouble("rival_ms"))));
      }
      lastFinishSeconds.merge(planner, lastSecond, Math::max);
    } catch (SQLException exception) {
      // A planner that is down has no history; any other failure would hide executions.
      if (!String.valueOf(exception.getSQLState()).matches("08...|57P0.")) {
        throw exception;
      }
    }
  }
}
