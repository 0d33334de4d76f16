package dev.shunter.cluster.protocol;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Sends a round first to the members that were fastest in the last one. Each further recipient
 * costs an fsync, so the others get the round only if it is late; see
 * journal/cluster-bare-majority.md.
 */
final class RoundRouter {
  /** The slowest of many recipients is usually late, so a large cluster adds spare ones. */
  private static final int MEMBERS_PER_SPARE = 6;

  private static final long MINIMUM_HEDGE_DELAY_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAXIMUM_HEDGE_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final double SMOOTHING = 0.05;

  private final Peers peers;
  private Set<String> lastAcknowledgers = Set.of();
  private double meanRoundNanos;
  private long spareCursor;

  RoundRouter(Peers peers) {
    this.peers = peers;
    spareCursor = peers.getIncarnation();
  }

  /**
   * Always includes this node, which needs no network, and the leader, which trains every batch.
   */
  List<String> selectRecipients() {
    List<String> names = peers.getView().getMemberNames();
    Set<String> selected = new HashSet<>(lastAcknowledgers);
    selected.add(peers.getLocalName());
    selected.add(Objects.requireNonNullElse(peers.findLeader(), peers.getLocalName()));
    int expectedCount =
        Math.min(names.size(), peers.getView().getMajority() + names.size() / MEMBERS_PER_SPARE);
    while (selected.size() < expectedCount) {
      selected.add(names.get(Math.floorMod(spareCursor++, names.size())));
    }
    return names.stream().filter(selected::contains).toList();
  }

  long getHedgeDelayNanos() {
    return Math.clamp(
        (long) (2 * meanRoundNanos), MINIMUM_HEDGE_DELAY_NANOS, MAXIMUM_HEDGE_DELAY_NANOS);
  }

  void recordRound(Set<String> acknowledgers, long elapsedNanos) {
    lastAcknowledgers = acknowledgers;
    meanRoundNanos += SMOOTHING * (Math.min(elapsedNanos, getHedgeDelayNanos()) - meanRoundNanos);
  }
}
