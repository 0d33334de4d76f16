package dev.shunter.peers;

import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A function that this node and all reachable peers evaluate concurrently. Thread-safe. */
public final class ClusterCall<Q, R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCall.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A response in progress holds a chunk, and at most one file of the query history. */
  private static final int MAXIMUM_RESPONSE_COUNT = 8;

  private static final int QUEUE_LENGTH = 256;

  /** What the thread of one peer passes to the caller. */
  private sealed interface Event<R> {
    record Row<R>(R row) implements Event<R> {}

    record End<R>(String peer, boolean isComplete) implements Event<R> {}
  }

  private final ClusterNode<?> cluster;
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
   * Returns the rows of all nodes, and passes a warning for each peer that does not answer. Raises
   * 53200 if the current statement has no memory for the rows.
   */
  public List<R> gatherRows(Q request, Consumer<String> warningListener) {
    byte[] bytes = Json.encodeValue(request);
    CancellationToken cancellation = new CancellationToken();
    List<String> peers = List.copyOf(cluster.listReachablePeers());
    BlockingQueue<Event<R>> events = new ArrayBlockingQueue<>(QUEUE_LENGTH + 2 * peers.size());
    try {
      for (String peer : peers) {
        Thread.startVirtualThread(() -> callPeer(peer, bytes, cancellation, events));
      }
      RowList<R> rows = new RowList<>(rowsType.getComponentType());
      function.apply(request).forEach(rows::addRow);
      for (int openCount = peers.size(); openCount > 0; ) {
        switch (Uninterruptibles.takeUninterruptibly(events)) {
          case Event.Row<R>(R row) -> rows.addRow(row);
          case Event.End<R>(String peer, boolean isComplete) -> {
            openCount--;
            if (!isComplete) {
              warningListener.accept(
                  "node %s did not answer within %d s, so its rows are missing"
                      .formatted(peer, TIMEOUT.toSeconds()));
            }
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
      Uninterruptibles.putUninterruptibly(events, new Event.End<>(peer, isComplete));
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
