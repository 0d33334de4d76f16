package dev.shunter.bench.scale;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Checks P2: follows the observation of every returned query until a model includes it. */
final class ObservationTracker implements LoadDriver.Listener {
  static final Duration TRAINING_LIMIT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int IDS_PER_POLL = 20_000;

  private final Endpoint endpoint;
  private final Map<String, Long> returnNanosById = new ConcurrentHashMap<>();
  private final Set<String> seenIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger unobservedCount = new AtomicInteger();
  private final AtomicInteger unidentifiedCount = new AtomicInteger();
  private final DoubleStream.Builder lagMillis = DoubleStream.builder();
  private final Thread poller;
  private volatile @Nullable Long deadlineNanos;

  /** Polls {@code endpoint}, which must survive the fault. */
  ObservationTracker(Endpoint endpoint) {
    this.endpoint = endpoint;
    poller = Thread.ofPlatform().daemon().start(this::pollObservations);
  }

  @Override
  public void acceptRecord(QueryRecord record, @Nullable Connection connection)
      throws SQLException {
    if (connection != null) {
      unidentifiedCount.incrementAndGet();
      String id =
          Answer.executeText(connection, "SHOW shunter.last_observation_id").rows().getFirst();
      unidentifiedCount.decrementAndGet();
      if (!id.isEmpty() && seenIds.add(id)) {
        returnNanosById.put(id, record.endNanos());
      } else {
        unobservedCount.incrementAndGet();
      }
    }
  }

  /**
   * Returns the number of returned queries whose planner failed before it named the observation.
   */
  int getUnidentifiedCount() {
    return unidentifiedCount.get();
  }

  /** Returns the number of returned queries that had no observation of their own. */
  int getUnobservedCount() {
    return unobservedCount.get();
  }

  /**
   * Waits for the last observations, and returns the lags; one that no model includes is an error.
   */
  LatencySummary waitForLags() throws InterruptedException {
    deadlineNanos = System.nanoTime() + TRAINING_LIMIT.toNanos();
    poller.join();
    returnNanosById.forEach((_, _) -> lagMillis.add(Double.POSITIVE_INFINITY));
    return LatencySummary.summarizeLatencies(lagMillis.build());
  }

  private boolean isFinished() {
    Long deadline = deadlineNanos;
    return deadline != null && (returnNanosById.isEmpty() || System.nanoTime() > deadline);
  }

  private void pollObservations() {
    while (!isFinished()) {
      try (Connection connection = endpoint.openConnection(ScaleTarget.RESPONSE_TIMEOUT)) {
        while (!isFinished()) {
          removeTrained(connection);
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      } catch (SQLException e) {
        System.out.println("Cannot look up observations: " + e.getMessage());
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private void removeTrained(Connection connection) throws SQLException {
    String ids =
        returnNanosById.keySet().stream()
            .limit(IDS_PER_POLL)
            .collect(Collectors.joining(",", "{", "}"));
    List<String> trainedIds =
        Answer.executeText(
                connection,
                "SELECT id FROM unnest(%s::text[]) AS ids (id) WHERE shunter.get_observation_version(id) IS NOT NULL"
                    .formatted(Sql.quoteLiteral(ids)))
            .rows();
    for (String id : trainedIds) {
      Long returnNanos = returnNanosById.remove(id);
      if (returnNanos != null) {
        lagMillis.add((System.nanoTime() - returnNanos) / 1e6);
      }
    }
  }
}
