package dev.shunter.planner.race;

import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Adapts one node's hedge delays to the outcomes of its hedges. Losses lengthen the delay, which
 * limits their rate and, unlike an empty token bucket, never leaves a stalled query without a
 * hedge. A win removes it for all plans with the late operator, whose statements would otherwise
 * fill the backend's workers. Thread-safe.
 */
public final class HedgeLimiter {
  /** This many running or recently lost hedges do not lengthen the delay. */
  private static final int BURST_COUNT = 4;

  private static final int CONFIRMING_WIN_COUNT = 4;
  private static final int MAXIMUM_WIN_COUNT = 2 * CONFIRMING_WIN_COUNT;

  enum Outcome {
    WON,
    /** The hedge answered, but the incumbent had mostly waited in a queue. */
    OVERTOOK,
    LOST
  }

  private static final class Account {
    final AtomicInteger runningCount = new AtomicInteger();
    final DecayingValue netLossCount = new DecayingValue();
  }

  // Statements that wait behind a stalled operator must not delay the hedges that would free them.
  private final Map<Optional<BackendOperator.Kind>, Account> accounts = new ConcurrentHashMap<>();
  private final Map<BackendOperator, DecayingValue> netWinCounts = new ConcurrentHashMap<>();

  /** Returns the factor on the delay, which doubles with every two further hedges. */
  double getDelayFactor(List<BackendOperator> lateOperators, long nowNanos) {
    if (findConfirmedStall(lateOperators, nowNanos) != null) {
      return 1;
    }
    Account account = getAccount(lateOperators);
    double count =
        (isStalling(lateOperators) ? 0 : account.runningCount.get())
            + account.netLossCount.getValue(nowNanos);
    return Math.pow(2, Math.clamp((count - BURST_COUNT) / 2, 0, Long.SIZE));
  }

  /** Lists the statements of {@code plan} with an operator against which hedges are winning. */
  List<Statement> listStallingStatements(PhysicalPlan plan, long nowNanos) {
    if (netWinCounts.isEmpty()) {
      return List.of();
    }
    netWinCounts.values().removeIf(count -> Math.round(count.getValue(nowNanos)) == 0);
    return plan.getStatements().stream().filter(this::hasStallingOperator).toList();
  }

  /** Finds an operator that has stalled so often that a further run would only take a worker. */
  @Nullable BackendOperator findConfirmedStall(List<BackendOperator> operators, long nowNanos) {
    for (BackendOperator operator : operators) {
      if (netWinCounts.get(operator) instanceof DecayingValue count
          && count.getValue(nowNanos) > CONFIRMING_WIN_COUNT) {
        return operator;
      }
    }
    return null;
  }

  private boolean hasStallingOperator(Statement statement) {
    for (BackendOperator operator : netWinCounts.keySet()) {
      if (operator.backend().equals(statement.remote().backend())
          && BackendOperator.listOperators(statement.remote()).contains(operator)) {
        return true;
      }
    }
    return false;
  }

  void recordStart(List<BackendOperator> lateOperators) {
    getAccount(lateOperators).runningCount.incrementAndGet();
  }

  /** Records that a hedge no longer runs beside its incumbent. */
  void recordStop(List<BackendOperator> lateOperators) {
    getAccount(lateOperators).runningCount.decrementAndGet();
  }

  void recordOutcome(List<BackendOperator> lateOperators, Outcome outcome, long nowNanos) {
    // The statements of a stalling operator queue behind each other.
    if (outcome == Outcome.OVERTOOK && isStalling(lateOperators)) {
      return;
    }
    boolean hasWon = outcome == Outcome.WON;
    getAccount(lateOperators).netLossCount.addValue(hasWon ? -1 : 1, nowNanos);
    if (hasWon) {
      lateOperators.forEach(operator -> addWins(operator, 1, nowNanos));
    }
  }

  /** Records that a late or hedged incumbent has completed, so that its operators did not stall. */
  void recordCompletion(List<BackendOperator> lateOperators, long nowNanos) {
    for (BackendOperator operator : lateOperators) {
      if (netWinCounts.get(operator) instanceof DecayingValue count) {
        // A statement with few rows completes at any slowdown, so it says less than a win.
        count.addValue(-1.0 / BURST_COUNT, nowNanos);
      }
    }
  }

  /** Records that an incumbent with {@code operator} was preempted. */
  void confirmStall(BackendOperator operator, long nowNanos) {
    addWins(operator, MAXIMUM_WIN_COUNT, nowNanos);
  }

  private void addWins(BackendOperator operator, int count, long nowNanos) {
    netWinCounts
        .computeIfAbsent(operator, _ -> new DecayingValue())
        .addUpTo(count, MAXIMUM_WIN_COUNT, nowNanos);
  }

  private boolean isStalling(List<BackendOperator> operators) {
    return operators.stream().anyMatch(netWinCounts::containsKey);
  }

  private Account getAccount(List<BackendOperator> lateOperators) {
    return accounts.computeIfAbsent(
        lateOperators.stream().map(BackendOperator::kind).min(Comparator.naturalOrder()),
        _ -> new Account());
  }
}
