package dev.shunter.planner.race;

import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Adapts one node's hedge delays to the outcomes of its hedges. Losses lengthen the delay, which
 * limits their rate and, unlike an empty token bucket, never leaves a stalled query without a
 * hedge. A win removes it for all plans with the late operator, whose statements would otherwise
 * fill the backend's workers. Thread-safe.
 */
public final class HedgeLimiter {
  /** This many running or recently lost hedges do not lengthen the delay. */
  private static final int BURST_COUNT = 4;

  private static final class Account {
    final AtomicInteger runningCount = new AtomicInteger();
    final DecayingValue netLossCount = new DecayingValue();
  }

  // Plain reads that wait behind stalled operators must not delay the hedges that would free them.
  private final Account operatorAccount = new Account();
  private final Account readAccount = new Account();
  private final Map<BackendOperator, DecayingValue> netWinCounts = new ConcurrentHashMap<>();

  /** Returns the factor on the delay, which doubles with each further {@link #BURST_COUNT}. */
  double getDelayFactor(List<BackendOperator> lateOperators, long nowNanos) {
    Account account = getAccount(lateOperators);
    double count = account.runningCount.get() + account.netLossCount.getValue(nowNanos);
    return Math.pow(2, Math.max(0, count / BURST_COUNT - 1));
  }

  /** Lists the statements of {@code plan} with an operator against which hedges are winning. */
  List<Statement> listStallingStatements(PhysicalPlan plan, long nowNanos) {
    if (netWinCounts.isEmpty()) {
      return List.of();
    }
    netWinCounts.values().removeIf(count -> Math.round(count.getValue(nowNanos)) == 0);
    return plan.getStatements().stream()
        .filter(
            each ->
                BackendOperator.listOperators(each.remote()).stream()
                    .anyMatch(netWinCounts::containsKey))
        .toList();
  }

  void recordStart(List<BackendOperator> lateOperators) {
    getAccount(lateOperators).runningCount.incrementAndGet();
  }

  void recordEnd(List<BackendOperator> lateOperators, boolean hasWon, long nowNanos) {
    Account account = getAccount(lateOperators);
    account.runningCount.decrementAndGet();
    account.netLossCount.addValue(hasWon ? -1 : 1, nowNanos);
    for (BackendOperator operator : lateOperators) {
      // A statement with few rows completes at any slowdown, so a loss says less than a win.
      netWinCounts
          .computeIfAbsent(operator, _ -> new DecayingValue())
          .addValue(hasWon ? 1 : -1.0 / BURST_COUNT, nowNanos);
    }
  }

  private Account getAccount(List<BackendOperator> lateOperators) {
    return lateOperators.isEmpty() ? readAccount : operatorAccount;
  }
}
