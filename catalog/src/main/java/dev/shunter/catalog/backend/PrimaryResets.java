package dev.shunter.catalog.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.peers.ClusterCall;
import java.util.List;
import java.util.function.Consumer;

/**
 * Resets a backend's primary on all planners. While the catalog cannot store primaries, each
 * planner has its own record in memory, and so must repeat the reset.
 */
public final class PrimaryResets {
  private record Request(String originName, String backendName, String host) {}

  private record Confirmation(String nodeName) {}

  private final ClusterNode<?> cluster;
  private final String nodeName;
  private final BackendRegistry backends;
  private final ClusterCall<Request, Confirmation> call;

  public PrimaryResets(ClusterNode<?> cluster, String nodeName, BackendRegistry backends) {
    this.cluster = cluster;
    this.nodeName = nodeName;
    this.backends = backends;
    call =
        new ClusterCall<>(
            cluster,
            nodeName,
            "primary-reset.1",
            Request.class,
            Confirmation[].class,
            this::repeatReset);
  }

  /**
   * As {@link BackendRegistry#resetPrimary}, with a warning for each peer that keeps its record.
   */
  public String resetPrimary(String backendName, Consumer<String> warningListener) {
    boolean isRecordShared = cluster.getDefinitionStore().supportsProtocol(Protocol.CATALOG);
    String host = backends.resetPrimary(backendName);
    if (!isRecordShared) {
      List<Confirmation> confirmations =
          call.gatherRows(new Request(nodeName, backendName, host), _ -> {});
      cluster.listPeers().stream()
          .filter(peer -> !confirmations.contains(new Confirmation(peer)))
          .map(
              "node %s has not confirmed the reset; if it is upgraded, repeat the reset there"
                  ::formatted)
          .forEach(warningListener);
    }
    return host;
  }

  private List<Confirmation> repeatReset(Request request) {
    if (!request.originName().equals(nodeName)
        && backends.findTrackingConnector(request.backendName())
            instanceof PrimaryTrackingConnector connector) {
      connector.repeatReset(request.host());
      return List.of(new Confirmation(nodeName));
    }
    return List.of();
  }
}
