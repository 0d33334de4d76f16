package dev.shunter.segments.load;

import dev.shunter.segments.load.BudgetClaim.Bid;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides a planner's budget between the backends that it publishes and the others, since it holds
 * the copies of all. Every publisher solves the same knapsack over the latest claims, so the shares
 * add up without a leader. Not thread-safe.
 */
final class SharedBudget {
  /** Outlasts a failover, during which the replicas keep the copies. */
  static final long CLAIM_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private record ReceivedClaim(BudgetClaim claim, long receiptNanos) {}

  private final Map<String, ReceivedClaim> receivedClaims = new HashMap<>();
  private final Set<String> ownBackends = new HashSet<>();
  private double ownShare = 1;

  void receiveClaim(BudgetClaim claim, long nowNanos) {
    receivedClaims.put(claim.backend(), new ReceivedClaim(claim, nowNanos));
  }

  /** Ignores a predecessor's claim at once, since the same copies would otherwise count twice. */
  void addOwnBackend(String backend) {
    ownBackends.add(backend);
  }

  boolean hasReceivedClaims() {
    return !receivedClaims.isEmpty();
  }

  /** Recomputes the share of this planner's {@code claims} in {@code byteLimit}. */
  void divideBudget(Collection<BudgetClaim> claims, long byteLimit, long nowNanos) {
    receivedClaims.values().removeIf(each -> nowNanos - each.receiptNanos > CLAIM_LIFETIME_NANOS);
    Map<String, BudgetClaim> allClaims = new TreeMap<>();
    claims.forEach(claim -> allClaims.put(claim.backend(), claim));
    ownBackends.clear();
    ownBackends.addAll(allClaims.keySet());
    streamOtherClaims().forEach(claim -> allClaims.put(claim.backend(), claim));
    if (allClaims.size() == ownBackends.size() || byteLimit == 0) {
      ownShare = 1;
      return;
    }
    List<Selection.Item> items =
        allClaims.values().stream().flatMap(claim -> Bids.listItems(claim).stream()).toList();
    Set<Object> selected = Selection.selectItems(items, byteLimit);
    double ownByteCount = 0;
    double freeByteCount = byteLimit;
    for (Selection.Item item : items) {
      if (selected.contains(item.key())) {
        freeByteCount -= item.byteCount();
        ownByteCount +=
            ownBackends.contains((String) item.group().quota().backend()) ? item.byteCount() : 0;
      }
    }
    ownShare = (ownByteCount + freeByteCount * ownBackends.size() / allClaims.size()) / byteLimit;
  }

  /** Returns the part of the budget, from 0 to 1, that no other publisher can displace. */
  double getOwnShare() {
    return ownShare;
  }

  /** Returns what this planner's backends may take: their share, or what the others leave free. */
  long computeByteLimit(long totalByteLimit) {
    return Math.max((long) (ownShare * totalByteLimit), totalByteLimit - getOtherByteCount());
  }

  long computeHeapLimit(long totalHeapLimit) {
    return Math.max((long) (ownShare * totalHeapLimit), totalHeapLimit - getOtherHeapByteCount());
  }

  /** Returns the bids of the other publishers, which compete with this planner's candidates. */
  List<Selection.Item> listOtherItems() {
    return streamOtherClaims().flatMap(claim -> Bids.listItems(claim).stream()).toList();
  }

  long getOtherByteCount() {
    return streamOtherClaims().mapToLong(BudgetClaim::byteCount).sum();
  }

  long getOtherTableByteCount() {
    return streamOtherClaims().mapToLong(BudgetClaim::tableByteCount).sum();
  }

  long getOtherHeapByteCount() {
    return streamOtherClaims().mapToLong(BudgetClaim::heapByteCount).sum();
  }

  /** Returns what the backend's previous publisher bid per held byte of a table, or 0. */
  double findHeldNanosPerByte(String backend, String table) {
    if (!(receivedClaims.get(backend) instanceof ReceivedClaim received)) {
      return 0;
    }
    List<Bid> bids =
        received.claim.tables().stream()
            .filter(each -> each.table().equals(table))
            .flatMap(each -> each.bids().stream())
            .filter(Bid::isHeld)
            .toList();
    return bids.stream().mapToDouble(Bid::benefitNanos).sum()
        / Math.max(1, bids.stream().mapToLong(Bid::byteCount).sum());
  }

  /** A claim for one of this planner's backends is its predecessor's, and counts no more. */
  private Stream<BudgetClaim> streamOtherClaims() {
    return receivedClaims.values().stream()
        .map(ReceivedClaim::claim)
        .filter(claim -> !ownBackends.contains(claim.backend()));
  }
}
