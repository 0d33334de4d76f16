package dev.shunter.server.activity;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.server.distribution.PeerCalls;
import dev.shunter.server.peer.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A function that this node and all reachable peers evaluate concurrently. Thread-safe. */
public final class ClusterCall<Q, R> {
  private static final int TIMEOUT_SECONDS = 5;

  private final ClusterNode<?> cluster;
  private final Class<R[]> rowsType;
  private final Function<Q, List<R>> function;
  private final PeerCalls calls;

  /** Serves {@code function} to peers under {@code topic}, which ends with the format version. */
  public ClusterCall(
      ClusterNode<?> cluster,
      String nodeName,
      String topic,
      Class<Q> requestType,
      Class<R[]> rowsType,
      Function<Q, List<R>> function) {
    this.cluster = cluster;
    this.rowsType = rowsType;
    this.function = function;
    calls =
        new PeerCalls(
            cluster,
            nodeName,
            topic,
            (request, _) ->
                Json.encodeValue(function.apply(Json.decodeValue(request, requestType))));
  }

  /** Returns the rows of all nodes, and passes a warning for each peer that does not answer. */
  public List<R> gatherRows(Q request, Consumer<String> warningListener) {
    byte[] bytes = Json.encodeValue(request);
    CancellationToken cancellation = new CancellationToken();
    Map<String, CompletableFuture<byte[]>> responses = new TreeMap<>();
    for (String peer : cluster.listReachablePeers()) {
      responses.put(
          peer,
          CompletableFuture.supplyAsync(
                  () -> calls.callPeer(peer, bytes, cancellation), Thread::startVirtualThread)
              .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
    try {
      List<R> rows = new ArrayList<>(function.apply(request));
      responses.forEach(
          (peer, response) -> {
            try {
              Collections.addAll(rows, Json.decodeValue(response.join(), rowsType));
            } catch (CompletionException _) {
              warningListener.accept(
                  "node %s did not answer within %d s, so its rows are missing"
                      .formatted(peer, TIMEOUT_SECONDS));
            }
          });
      return rows;
    } finally {
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the call has ended"));
    }
  }
}
