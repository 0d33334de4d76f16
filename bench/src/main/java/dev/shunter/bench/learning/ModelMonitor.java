package dev.shunter.bench.learning;

import dev.shunter.bench.history.Poller;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.Observation;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Samples the delay from a result to the model that includes it, and the nodes' agreement. */
final class ModelMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Connection connection;
  private final Map<String, Long> pendingObservations = new LinkedHashMap<>();
  private final Map<String, String> checksumsByVersion = new HashMap<>();
  private final Results results;
  private final Poller poller;

  /** The samples of any number of monitors. */
  static final class Results {
    private final List<Double> lagMillis = new ArrayList<>();
    private long largestVersionSpread;
    private int checksumConflictCount;

    void addChecks(CheckList checks) {
      LatencySummary lag =
          LatencySummary.summarizeLatencies(lagMillis.stream().mapToDouble(Double::doubleValue));
      checks.requireAtMost("seconds from result to model, p99", lag.p99Millis() / 1000, 3);
      checks.requireAtMost("seconds from result to model, maximum", lag.maximumMillis() / 1000, 30);
      checks.requireAtMost(
          "largest difference between the nodes' versions", (double) largestVersionSpread, 1);
      checks.requireAtMost("versions with differing checksums", checksumConflictCount, 0);
    }
  }

  ModelMonitor(Endpoint planner, Supplier<Query> probes, Results results) throws SQLException {
    this.results = results;
    connection = planner.openConnection(LoadDriver.DEFAULT_TIMEOUT);
    poller =
        new Poller(
            "sample the model",
            POLL_INTERVAL,
            () -> {
              Answer.executeQuery(connection, probes.get());
              long resultNanos = System.nanoTime();
              pendingObservations.put(Observation.readLastId(connection), resultNanos);
              resolveObservations();
              sampleNodes();
            });
  }

  @Override
  public void close() throws SQLException {
    poller.close();
    pendingObservations.values().forEach(this::recordLag);
    connection.close();
  }

  /** A node's observations enter the model in order, so only the oldest ones are asked for. */
  private void resolveObservations() throws SQLException {
    for (var pending = pendingObservations.entrySet().iterator();
        pending.hasNext();
        pending.remove()) {
      Map.Entry<String, Long> oldest = pending.next();
      if (Sql.queryLong(
              connection,
              "SELECT coalesce(shunter.get_observation_version(%s), -1)"
                  .formatted(Sql.quoteLiteral(oldest.getKey())))
          < 0) {
        return;
      }
      recordLag(oldest.getValue());
    }
  }

  private void recordLag(long resultNanos) {
    results.lagMillis.add((System.nanoTime() - resultNanos) / 1e6);
  }

  private void sampleNodes() throws SQLException {
    Answer nodes =
        Answer.executeText(
            connection,
            "SELECT model_version, model_checksum FROM shunter.nodes WHERE model_version IS NOT NULL ORDER BY 1");
    List<List<String>> rows =
        IntStream.range(0, nodes.rows().size()).mapToObj(nodes::getCells).toList();
    results.largestVersionSpread =
        Math.max(
            results.largestVersionSpread,
            Long.parseLong(rows.getLast().getFirst()) - Long.parseLong(rows.getFirst().getFirst()));
    for (List<String> cells : rows) {
      results.checksumConflictCount +=
          checksumsByVersion
                  .computeIfAbsent(cells.getFirst(), _ -> cells.get(1))
                  .equals(cells.get(1))
              ? 0
              : 1;
    }
  }
}
