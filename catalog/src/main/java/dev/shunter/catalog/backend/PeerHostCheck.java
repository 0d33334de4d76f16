package dev.shunter.catalog.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.peers.ClusterCall;
import java.util.List;

/** Tells a failed host of a backend from one that only this planner cannot reach. Thread-safe. */
public final class PeerHostCheck {
  private record Request(String backendName, String host) {}

  private record Confirmation(String nodeName) {}

  private final ClusterCall<Request, Confirmation> call;

  public PeerHostCheck(ClusterNode<?> cluster, String nodeName, BackendRegistry backends) {
    call =
        new ClusterCall<>(
            cluster,
            nodeName,
            "host-check.1",
            Request.class,
            Confirmation[].class,
            request ->
                backends.findTrackingConnector(request.backendName())
                            instanceof PrimaryTrackingConnector connector
                        && connector.isReadingHost(request.host())
                    ? List.of(new Confirmation(nodeName))
                    : List.of());
  }

  /** A planner that is unreachable, or whose release lacks this call, does not count. */
  boolean isHostInUse(String backendName, String host) {
    return !call.gatherRows(new Request(backendName, host), _ -> {}).isEmpty();
  }
}
