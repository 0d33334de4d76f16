package dev.shunter.cluster.protocol;

import dev.shunter.cluster.BudgetStatus;
import dev.shunter.cluster.BudgetStatus.BackendBudget;
import dev.shunter.cluster.ExplorationBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The token buckets of the exploration budget.
 *
 * <p>A backend's bucket holds twice the longest experiment, reservations included. It grants only
 * while it could afford any ordinary experiment, so the shortest ones cannot starve the others.
 */
final class PermitLedger {
  /** The time for a release to arrive after its permit's deadline. */
  static final long RELEASE_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long ORDINARY_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Map<String, Bucket> buckets = new TreeMap<>();
  private final Map<Long, Reservation> reservations = new HashMap<>();
  private final long accrualStartNanos;
  private final boolean isInitiallyFull;
  private ExplorationBudget budget = ExplorationBudget.NONE;
  private double queryTokens;
  private long statementCount;
  private long grantedCount;
  private long deniedCount;

  private record Reservation(Set<String> backends, long timeoutNanos, long expiryNanos) {}

  private static final class Bucket {
    /** Includes {@code reservedNanos}. */
    double balanceNanos;

    long reservedNanos;
    long spentNanos;
    long refillNanos;
    int runningCount;
  }

  PermitLedger(ExplorationBudget budget, boolean isInitiallyFull, long accrualStartNanos) {
    this.isInitiallyFull = isInitiallyFull;
    this.accrualStartNanos = accrualStartNanos;
    queryTokens = isInitiallyFull ? Double.POSITIVE_INFINITY : 0;
    this.budget = budget;
  }

  void setBudget(ExplorationBudget newBudget) {
    budget = newBudget;
  }

  void countStatements(int count, long nowNanos) {
    statementCount += count;
    if (nowNanos - accrualStartNanos >= 0) {
      queryTokens += count * budget.queryShare();
    }
  }

  /** Returns the longest timeout for which every bucket and lease keeps a reserve. */
  long getOrdinaryTimeoutNanos() {
    return Math.min(ORDINARY_TIMEOUT_NANOS, budget.maximumExperimentDuration().toNanos());
  }

  void countDenial() {
    deniedCount++;
  }

  /**
   * Returns whether the budget allows the experiment, and if so reserves its whole timeout. A probe
   * is no query, and needs no token of the query share.
   */
  boolean reservePermit(
      long permitId, Set<String> backends, long timeoutNanos, boolean isProbe, long nowNanos) {
    if ((!isProbe && getQueryTokens() < 1) || reservations.containsKey(permitId)) {
      return false;
    }
    for (String backend : backends) {
      Bucket bucket = refillBucket(backend, nowNanos);
      if (bucket.runningCount >= budget.concurrentExperiments()
          || bucket.balanceNanos - bucket.reservedNanos
              < Math.max(timeoutNanos, getOrdinaryTimeoutNanos())) {
        return false;
      }
    }
    if (!isProbe) {
      queryTokens = getQueryTokens() - 1;
      grantedCount++;
    }
    for (String backend : backends) {
      Bucket bucket = refillBucket(backend, nowNanos);
      bucket.runningCount++;
      bucket.reservedNanos += timeoutNanos;
    }
    long expiryNanos = nowNanos + timeoutNanos + RELEASE_GRACE_NANOS;
    reservations.put(permitId, new Reservation(backends, timeoutNanos, expiryNanos));
    return true;
  }

  void releasePermit(long permitId, Map<String, Duration> busyTime, long nowNanos) {
    Reservation reservation = reservations.remove(permitId);
    if (reservation != null) {
      for (String backend : reservation.backends()) {
        long busyNanos = Math.max(0, busyTime.getOrDefault(backend, Duration.ZERO).toNanos());
        chargeBackend(backend, reservation, busyNanos, nowNanos);
      }
    }
  }

  /** Charges the whole reservation of each permit that was not released in time. */
  void expirePermits(long nowNanos) {
    for (var iterator = reservations.values().iterator(); iterator.hasNext(); ) {
      Reservation reservation = iterator.next();
      if (nowNanos - reservation.expiryNanos() >= 0) {
        iterator.remove();
        for (String backend : reservation.backends()) {
          chargeBackend(backend, reservation, reservation.timeoutNanos(), nowNanos);
        }
      }
    }
  }

  BudgetStatus getStatus(boolean isPaused, long nowNanos) {
    budget.slotCounts().keySet().forEach(backend -> refillBucket(backend, nowNanos));
    List<BackendBudget> backends = new ArrayList<>();
    buckets.forEach(
        (backend, bucket) ->
            backends.add(
                new BackendBudget(
                    backend,
                    Duration.ofNanos((long) bucket.balanceNanos - bucket.reservedNanos),
                    Duration.ofNanos(bucket.spentNanos),
                    bucket.runningCount)));
    return new BudgetStatus(
        isPaused, getQueryTokens(), statementCount, grantedCount, deniedCount, backends);
  }

  private double getQueryTokens() {
    return Math.min(queryTokens, budget.queryBurst());
  }

  private void chargeBackend(
      String backend, Reservation reservation, long busyNanos, long nowNanos) {
    Bucket bucket = refillBucket(backend, nowNanos);
    bucket.runningCount--;
    bucket.reservedNanos -= reservation.timeoutNanos();
    bucket.balanceNanos -= busyNanos;
    bucket.spentNanos += busyNanos;
  }

  private Bucket refillBucket(String backend, long nowNanos) {
    Bucket bucket = buckets.computeIfAbsent(backend, _ -> createBucket());
    if (nowNanos - bucket.refillNanos > 0) {
      double rate = budget.busyShare() * budget.slotCounts().getOrDefault(backend, 1);
      bucket.balanceNanos += rate * (nowNanos - bucket.refillNanos);
      bucket.refillNanos = nowNanos;
    }
    bucket.balanceNanos = Math.min(bucket.balanceNanos, budget.getBusyBurst().toNanos());
    return bucket;
  }

  private Bucket createBucket() {
    var bucket = new Bucket();
    bucket.balanceNanos = isInitiallyFull ? Double.POSITIVE_INFINITY : 0;
    bucket.refillNanos = accrualStartNanos;
    return bucket;
  }
}
