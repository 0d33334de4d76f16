package dev.shunter.peers;

import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.base.Throwables;
import com.google.common.collect.Queues;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A function that this node and all reachable peers evaluate concurrently. Thread-safe. */
public final class ClusterCall<Q, R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCall.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A response in progress holds a chunk, and at most one file of the query history. */
  private static final int MAXIMUM_RESPONSE_COUNT = 8;

  private static final int QUEUE_LENGTH = 256;
  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

  /** What the thread of one node passes to the caller. */
  private sealed interface Event<R> {
    record Row<R>(R row) implements Event<R> {}

    record End<R>(@Nullable String warning) implements Event<R> {}

    record Failure<R>(Throwable cause) implements Event<R> {}
  }

  private final ClusterNode<?> cluster;
  private final String nodeName;
  private final Class<R[]> rowsType;
  private final Function<Q, Iterable<R>> function;
  private final Semaphore responsePermits = new Semaphore(MAXIMUM_RESPONSE_COUNT, true);
  private final PeerCalls calls;

  /** Serves {@code function} to peers under {@code topic}, which ends with the format version. */
  public ClusterCall(
      ClusterNode<?> cluster,
      String nodeName,
      String topic,
      Class<Q> requestType,
      Class<R[]> rowsType,
      Function<Q, Iterable<R>> function) {
    this.cluster = cluster;
    this.nodeName = nodeName;
    this.rowsType = rowsType;
    this.function = function;
    calls =
        new PeerCalls(
            cluster,
            nodeName,
            topic,
            (request, response, cancellation) ->
                writeRows(Json.decodeValue(request, requestType), response, cancellation));
  }

  /**
   * Returns the rows of all nodes, and passes a warning for each peer that does not answer, and if
   * this node's function raises 58030. Raises the current statement's cancellation, and 53200 if it
   * has no memory for the rows.
   */
  public List<R> gatherRows(Q request, Consumer<String> warningListener) {
    byte[] bytes = Json.encodeValue(request);
    CancellationToken cancellation = new CancellationToken();
    List<String> peers = List.copyOf(cluster.listReachablePeers());
    warnOfUnreachablePeers(cluster, peers, warningListener);
    BlockingQueue<Event<R>> events =
        new ArrayBlockingQueue<>(QUEUE_LENGTH + 2 * (peers.size() + 1));
    try {
      for (String peer : peers) {
        Thread.startVirtualThread(() -> callPeer(peer, bytes, cancellation, events));
      }
      RowList<R> rows = new RowList<>(rowsType.getComponentType());
      Thread.startVirtualThread(() -> callLocalNode(request, cancellation, events));
      for (int openCount = peers.size() + 1; openCount > 0; ) {
        switch (takeEvent(events)) {
          case Event.Row<R>(R row) -> rows.addRow(row);
          case Event.End<R> end -> {
            openCount--;
            if (end.warning() instanceof String warning) {
              warningListener.accept(warning);
            }
          }
          case Event.Failure<R>(Throwable cause) -> {
            Throwables.throwIfUnchecked(cause);
            throw new AssertionError(cause);
          }
        }
      }
      return rows.getRows();
    } finally {
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the call has ended"));
      // After the cancellation, each thread adds at most one row and its end.
      events.clear();
    }
  }

  /** Passes a warning for each other member that is not among {@code reachablePeers}. */
  public static void warnOfUnreachablePeers(
      ClusterNode<?> cluster, List<String> reachablePeers, Consumer<String> warningListener) {
    cluster.listPeers().stream()
        .filter(peer -> !reachablePeers.contains(peer))
        .map("node %s is unreachable, so its rows are missing"::formatted)
        .forEach(warningListener);
  }

  /** Returns the warning for a reachable {@code peer} whose response is incomplete. */
  public static String describeTimeout(String peer, Duration timeout) {
    return "node %s did not answer within %d s, so its rows are missing"
        .formatted(peer, timeout.toSeconds());
  }

  private Event<R> takeEvent(BlockingQueue<Event<R>> events) {
    List<Event<R>> taken = new ArrayList<>(1);
    while (Queues.drainUninterruptibly(events, taken, 1, CANCELLATION_CHECK_INTERVAL) == 0) {
      WorkMeter.getCurrent().throwIfCancelled();
    }
    return taken.getFirst();
  }

  /** Runs on its own thread, so that the caller can be cancelled while the function blocks. */
  private void callLocalNode(
      Q request, CancellationToken cancellation, BlockingQueue<Event<R>> events) {
    Event<R> end = new Event.End<>(null);
    try {
      for (R row : function.apply(request)) {
        cancellation.throwIfCancelled();
        Uninterruptibles.putUninterruptibly(events, new Event.Row<>(row));
      }
    } catch (RuntimeException | Error failure) {
      end =
          failure instanceof SqlException error && error.getState() == SqlState.IO_ERROR
              ? new Event.End<>(
                  "rows of node %s are missing: %s".formatted(nodeName, error.getMessage()))
              : new Event.Failure<>(failure);
    } finally {
      Uninterruptibles.putUninterruptibly(events, end);
    }
  }

  private void callPeer(
      String peer, byte[] request, CancellationToken cancellation, BlockingQueue<Event<R>> events) {
    boolean isComplete = false;
    try {
      isComplete =
          calls.callPeer(
              peer,
              request,
              cancellation,
              TIMEOUT,
              response -> {
                MappingIterator<R> rows = Json.readArray(response, rowsType.getComponentType());
                while (rows.hasNextValue()) {
                  cancellation.throwIfCancelled();
                  Uninterruptibles.putUninterruptibly(events, new Event.Row<>(rows.nextValue()));
                }
                return true;
              });
    } catch (SqlException | UncheckedIOException exception) {
      LOGGER.debug("A call to member {} failed", peer, exception);
    } finally {
      Uninterruptibles.putUninterruptibly(
          events, new Event.End<>(isComplete ? null : describeTimeout(peer, TIMEOUT)));
    }
  }

  private void writeRows(Q request, OutputStream response, CancellationToken cancellation)
      throws IOException {
    responsePermits.acquireUninterruptibly();
    try {
      cancellation.throwIfCancelled();
      Json.writeArray(function.apply(request), response);
    } finally {
      responsePermits.release();
    }
  }
}
