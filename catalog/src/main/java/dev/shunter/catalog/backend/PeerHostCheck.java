package dev.shunter.catalog.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.FailedHost;
import dev.shunter.peers.ClusterCall;
import java.util.List;

/** Tells a failed host of a backend from one that only this planner cannot reach. Thread-safe. */
public final class PeerHostCheck {
  private record Request(String backendName, FailedHost host) {}

  private record Response(boolean hostInUse) {}

  private final ClusterNode<?> cluster;
  private final ClusterCall<Request, Response> call;

  public PeerHostCheck(ClusterNode<?> cluster, String nodeName, BackendRegistry backends) {
    this.cluster = cluster;
    call =
        new ClusterCall<>(
            cluster,
            nodeName,
            "host-check.1",
            Request.class,
            Response[].class,
            request -> List.of(new Response(isReadingHost(backends, request))));
  }

  private static boolean isReadingHost(BackendRegistry backends, Request request) {
    return backends.findTrackingConnector(request.backendName())
            instanceof PrimaryTrackingConnector connector
        && connector.isReadingHost(request.host());
  }

  /**
   * A planner that is unreachable, or whose release lacks this call, does not respond.
   *
   * @throws BackendUnavailableException instead of returning false, if no majority has responded
   */
  boolean isHostInUse(String backendName, FailedHost host) {
    List<Response> responses = call.gatherRows(new Request(backendName, host), _ -> {});
    boolean isInUse = responses.stream().anyMatch(Response::hostInUse);
    int memberCount = cluster.listPeers().size() + 1;
    if (!isInUse && responses.size() <= memberCount / 2) {
      throw new BackendUnavailableException(
          backendName, "no majority has responded to the check of host " + host.address(), null);
    }
    return isInUse;
  }
}
