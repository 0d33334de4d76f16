package dev.shunter.cluster.protocol;

import dev.shunter.cluster.protocol.Message.LinkReport;
import dev.shunter.cluster.protocol.Message.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The direct links between any two nodes, according to the heartbeats that {@code localName} holds.
 * A second of silence counts as a failure, so callers must retry before they report one.
 */
public record ReportedLinks(String localName, Map<String, Status> heartbeats) {
  /** Returns the most {@code names} to which one of them has direct links, itself included. */
  public long countMostLinkedNames(List<String> names) {
    return names.stream()
        .mapToLong(name -> names.stream().filter(peer -> isLinked(name, peer)).count())
        .max()
        .orElse(0);
  }

  /** Returns each pair of {@code names} without a direct link, as "A and B". */
  public List<String> listFailedLinks(List<String> names) {
    List<String> links = new ArrayList<>();
    for (String name : names) {
      for (String peer : names) {
        if (name.compareTo(peer) < 0 && !isLinked(name, peer)) {
          links.add(name + " and " + peer);
        }
      }
    }
    return links;
  }

  private boolean isLinked(String name, String peer) {
    return name.equals(peer) || !(reportsFailure(name, peer) || reportsFailure(peer, name));
  }

  /** The peer's report covers both directions of a link of the local node. */
  private boolean reportsFailure(String name, String peer) {
    if (!(heartbeats.get(name) instanceof Status status)) {
      return !name.equals(localName);
    }
    // unlinkedNames always contains the nodes of a release that relays no messages.
    return !status.canHear(peer)
        || (status.links() instanceof LinkReport report
            && (peer.equals(localName) ? report.unlinkedNames() : report.indirectNames())
                .contains(peer));
  }
}
