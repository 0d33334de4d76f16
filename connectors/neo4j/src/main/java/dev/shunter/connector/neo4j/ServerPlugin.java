package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.bolt.BoltFailureException;
import dev.shunter.connector.neo4j.schema.GraphQueries;
import dev.shunter.core.connector.History;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Whether a server has Shunter's plugin, and the positions of its change log. Thread-safe. */
final class ServerPlugin {
  private static final String DETECTION_QUERY =
      "SHOW PROCEDURES YIELD name WHERE name = 'shunter.readPosition'";
  private static final String EDITION_QUERY =
      "CALL dbms.components() YIELD edition WHERE edition = 'community' RETURN edition";
  private static final String POSITION_QUERY = "CALL shunter.readPosition()";
  private static final AtomicLong EPOCH_COUNT = new AtomicLong();

  private final String backendName;
  private final Map<String, History> epochsById = new ConcurrentHashMap<>();
  private CompletableFuture<?> latestDetection = CompletableFuture.completedFuture(null);
  private volatile boolean isAvailable;
  private volatile boolean isCommunityEdition;
  private volatile boolean needsDetection = true;

  ServerPlugin(String backendName) {
    this.backendName = backendName;
  }

  boolean isAvailable() {
    return isAvailable;
  }

  boolean isCommunityEdition() {
    return isCommunityEdition;
  }

  /** Notes that the server may have restarted, with or without the plugin. */
  void requestDetection() {
    needsDetection = true;
  }

  /** Returns at once, since a restarted server is slow. After a failure, the next call retries. */
  synchronized void startDetectionIfRequested(GraphQueries queries) {
    if (needsDetection && latestDetection.isDone()) {
      latestDetection =
          CompletableFuture.runAsync(() -> detectIfRequested(queries), Thread::startVirtualThread);
    }
  }

  void detectIfRequested(GraphQueries queries) {
    if (needsDetection) {
      isCommunityEdition = hasRows(queries, EDITION_QUERY);
      isAvailable =
          isCommunityEdition
              && hasRows(queries, DETECTION_QUERY)
              && hasRows(queries, POSITION_QUERY);
      needsDetection = false;
    }
  }

  /** Returns the error that makes a query run again without the plugin. */
  SnapshotChangedException markUnavailable() {
    isAvailable = false;
    needsDetection = true;
    return new SnapshotChangedException(backendName);
  }

  LogPosition readPosition(StatementRunner runner) {
    AtomicReference<@Nullable LogPosition> result = new AtomicReference<>();
    runner.runStatements(
        List.of(createPositionRequest((position, _) -> result.set(position))), false);
    return requirePosition(result.get());
  }

  /**
   * {@code consumer} gets the position, and whether no later transaction had begun to commit. It is
   * not called if the log is unavailable.
   */
  Request createPositionRequest(BiConsumer<LogPosition, Boolean> consumer) {
    return new Request(
        POSITION_QUERY,
        Map.of(),
        null,
        (row, _) -> consumer.accept(parsePosition(row), (Boolean) row.get(4)));
  }

  /** {@code row} starts with the columns of {@code shunter.readPosition}. */
  LogPosition parsePosition(List<?> row) {
    return LogPosition.parseValues(
        row,
        id -> epochsById.computeIfAbsent(id, _ -> new History(id, EPOCH_COUNT.incrementAndGet())));
  }

  LogPosition requirePosition(@Nullable LogPosition position) {
    if (position == null) {
      throw markUnavailable();
    }
    return position;
  }

  private static boolean hasRows(GraphQueries queries, String text) {
    try {
      return !queries.queryRows(text).isEmpty();
    } catch (SqlException exception) {
      // A reader needs no right to call procedures.
      if (exception.getCause() instanceof BoltFailureException failure
          && failure.getCode().endsWith(".Security.Forbidden")) {
        return false;
      }
      throw exception;
    }
  }
}
