package dev.shunter.executor.local;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToIntFunction;

/** A whole query that reads only copies, compiled for the join orders of its runs. Thread-safe. */
public final class LocalPlan {
  /** The order of inputs that fit in one batch does not matter. */
  private static final double SMALL_ROW_COUNT = 1024;

  /** Bounds the memory. A run that is not of small inputs repays its own compilation. */
  private static final int MAXIMUM_ORDER_COUNT = 4;

  private final Function<ToIntFunction<Scan>, PlanNode> joinOrders;
  private final Map<Scan, Integer> leafIndexes = new IdentityHashMap<>();
  private final Map<String, List<PlannedFragment>> fragmentsByBackend = new TreeMap<>();
  private final FragmentScans scans;
  private final Map<IntList, LeafPlan> plansByRanks = new ConcurrentHashMap<>(2);

  /**
   * Compiles the plan for small inputs.
   *
   * @param joinOrders returns the query's plan for the given ranks of its scans' row counts. All
   *     its plans have the same distinct scan objects, below the same filters
   */
  public LocalPlan(Function<ToIntFunction<Scan>, PlanNode> joinOrders) {
    this.joinOrders = joinOrders;
    PlanNode plan = joinOrders.apply(_ -> 0);
    scans = new FragmentScans(plan);
    List<PlannedFragment> fragments = List.of(new PlannedFragment(scans, true));
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof Scan scan) {
            leafIndexes.put(scan, leafIndexes.size());
            fragmentsByBackend.put(scan.table().backend(), fragments);
          }
        });
    plansByRanks.put(computeRanks(_ -> 0), LeafPlan.compile(plan, this::getLeafIndex));
  }

  public FragmentScans getScans() {
    return scans;
  }

  /** Returns the plan as the one fragment of each of its backends. */
  public Map<String, List<PlannedFragment>> getFragmentsByBackend() {
    return fragmentsByBackend;
  }

  public int getLeafCount() {
    return leafIndexes.size();
  }

  /** Returns the plan for the given row count of each leaf. */
  public LeafPlan orderJoins(IntToDoubleFunction rowCounts) {
    IntList ranks = computeRanks(rowCounts);
    LeafPlan plan = plansByRanks.get(ranks);
    if (plan == null) {
      PlanNode ordered = joinOrders.apply(scan -> ranks.getInt(getLeafIndex(scan)));
      plan = LeafPlan.compile(ordered, this::getLeafIndex);
      if (plansByRanks.size() < MAXIMUM_ORDER_COUNT) {
        plansByRanks.put(ranks, plan);
      }
    }
    return plan;
  }

  /** Returns for each leaf the number of smaller ones. */
  private IntList computeRanks(IntToDoubleFunction rowCounts) {
    int[] ranks = new int[getLeafCount()];
    for (int index = 0; index < ranks.length; index++) {
      double rowCount = rowCounts.applyAsDouble(index);
      for (int other = 0; rowCount > SMALL_ROW_COUNT && other < ranks.length; other++) {
        ranks[index] += rowCounts.applyAsDouble(other) < rowCount ? 1 : 0;
      }
    }
    return IntArrayList.wrap(ranks);
  }

  private int getLeafIndex(PlanNode leaf) {
    return leaf instanceof PlanNode.Filter filter
        ? getLeafIndex(filter.input())
        : Objects.requireNonNull(leafIndexes.get((Scan) leaf));
  }
}
