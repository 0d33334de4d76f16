package dev.shunter.segments.transfer;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.shunter.segments.network.PeerNetwork;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders the peers from which a file is pulled. Rendezvous hashing ranks the replicas of a zone for
 * each file. The first pulls from the publisher and the others from the first, so the publisher
 * sends a file once per zone.
 */
final class FileSources {
  /** How many replicas of the zone, before and after this one, precede the publisher. */
  private static final int NEIGHBOR_COUNT = 2;

  /** {@code mayWait} is true only for a peer that never waits for this planner. */
  record Source(String peer, boolean mayWait) {}

  private FileSources() {}

  /**
   * @param publisher is this planner for a version that its earlier process has saved
   * @param isNew whether no replica had the file before, so that none is asked in vain
   */
  static List<Source> listSources(
      PeerNetwork network, HashCode id, @Nullable String publisher, boolean isNew) {
    String localName = network.getLocalName();
    List<String> members = new ArrayList<>(network.listPeers());
    members.add(localName);
    members.sort(Comparator.comparingLong(member -> computeRank(id, member)));
    String zone = network.findZone(localName);
    List<String> neighbors =
        members.stream()
            .filter(
                member ->
                    (member.equals(localName) || !member.equals(publisher))
                        && Objects.equals(network.findZone(member), zone))
            .toList();
    int localIndex = neighbors.indexOf(localName);
    Map<String, Boolean> waitsByPeer = new LinkedHashMap<>();
    neighbors.stream()
        .limit(Math.min(localIndex, NEIGHBOR_COUNT))
        .forEach(peer -> waitsByPeer.put(peer, true));
    neighbors.stream()
        .skip(localIndex + 1)
        .limit(isNew ? 0 : NEIGHBOR_COUNT)
        .forEach(peer -> waitsByPeer.put(peer, false));
    if (publisher != null) {
      waitsByPeer.put(publisher, true);
    }
    members.forEach(peer -> waitsByPeer.putIfAbsent(peer, false));
    waitsByPeer.remove(localName);
    return waitsByPeer.entrySet().stream()
        .map(entry -> new Source(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static long computeRank(HashCode id, String member) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(id.asLong())
        .putUnencodedChars(member)
        .hash()
        .asLong();
  }
}
