package dev.shunter.planner.search;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.model.Hashes;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.estimation.Work.Amount;
import dev.shunter.planner.search.PlanAnnotation.CentralWork;
import dev.shunter.planner.search.PlanAnnotation.Count;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** An executable plan with the search's predictions. Immutable, and free of parameter values. */
public final class PhysicalPlan {
  /** A statement is costly from this share of the longest one. */
  private static final double SIGNIFICANT_COST_SHARE = 0.2;

  private static final double LIKELY_PROBABILITY = 0.8;

  private final PlanNode root;
  private final long planId;
  private final byte[] recipe;
  private final double costNanos;
  private final double latencyNanos;
  private final double priorNanos;
  private final boolean hasPartialAggregation;
  private final List<Statement> statements = new ArrayList<>();
  private final List<Count> counts = new ArrayList<>();
  private final Set<String> backends = new TreeSet<>();
  private final Work centralWork;
  private final Set<Integer> batchedFragmentIds = new HashSet<>();
  private final Set<Integer> repeatedFragmentIds = new HashSet<>();
  private boolean hasLateralJoin;

  PhysicalPlan(BlockPlan plan, Placement placement) {
    root = plan.node();
    planId = placement.getPlanId();
    recipe = placement.encodeRecipe();
    hasPartialAggregation = placement.hasPartialAggregation();
    costNanos = plan.getCostNanos();
    latencyNanos = plan.readyNanos();
    List<Amount> amounts =
        new ArrayList<>(List.of(new Amount(WorkFeature.STATEMENT, Quantity.ONE, 1)));
    long shape = planId;
    for (PlanAnnotation annotation : plan.annotations()) {
      switch (annotation) {
        case Statement statement -> {
          statements.add(statement);
          Plans.visitAll(
              statement.remote().fragment(),
              node -> hasLateralJoin |= node instanceof PlanNode.Apply);
          backends.add(statement.remote().backend());
          shape += statement.work().shape();
        }
        case Count count -> counts.add(count);
        case CentralWork work -> amounts.addAll(work.amounts());
      }
    }
    collectLoopFragments(root, false, false);
    centralWork = new Work(SiteCosts.CENTRAL, amounts, List.of(), shape, 0, 1);
    priorNanos =
        centralWork.getPriorNanos()
            + statements.stream().mapToDouble(each -> each.work().getPriorNanos()).sum();
  }

  /**
   * Creates the local plan of {@code query}, which reads only copies. It has no statements, and its
   * root is a logical plan, whose joins each run orders by its own row counts.
   */
  public static PhysicalPlan createLocal(LogicalQuery query) {
    double nanos = WorkFeature.STATEMENT.getPriorNanos();
    PlanNode root = copyScans(query.plan());
    PhysicalPlan plan =
        new PhysicalPlan(
            new BlockPlan(Placement.LOCAL, root, nanos, nanos, 0, List.of()), Placement.LOCAL);
    Plans.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            plan.backends.add(scan.table().backend());
          }
        });
    return plan;
  }

  /** Gives each occurrence of a scan its own object, which identifies it in every join order. */
  private static PlanNode copyScans(PlanNode node) {
    return node instanceof PlanNode.Scan(var table, var columns, var columnIndexes)
        ? new PlanNode.Scan(table, columns, columnIndexes)
        : Plans.mapChildren(node, PhysicalPlan::copyScans);
  }

  public boolean isLocal() {
    return planId == Placement.LOCAL_PLAN_ID;
  }

  public PlanNode getRoot() {
    return root;
  }

  /** Identifies the placement among those of its template, on every node. */
  public long getPlanId() {
    return planId;
  }

  /** Returns the encoded {@link Placement}, which callers must not modify. */
  public byte[] getRecipe() {
    return recipe;
  }

  public double getCostNanos() {
    return costNanos;
  }

  public double getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns when the last statement ends that is expected to have keys, or needs none. */
  public double getLikelyLatencyNanos() {
    return statements.stream()
            .allMatch(statement -> statement.sendProbability() > LIKELY_PROBABILITY)
        ? latencyNanos
        : statements.stream()
            .filter(statement -> statement.sendProbability() > LIKELY_PROBABILITY)
            .mapToDouble(statement -> statement.startNanos() + statement.nanos())
            .max()
            .orElse(0);
  }

  /** Returns the sum of {@link Work#getPriorNanos} over all sites. */
  public double getPriorNanos() {
    return priorNanos;
  }

  public boolean hasPartialAggregation() {
    return hasPartialAggregation;
  }

  public boolean hasLateralJoin() {
    return hasLateralJoin;
  }

  public List<Statement> getStatements() {
    return statements;
  }

  public Statement getStatement(int fragmentId) {
    for (Statement statement : statements) {
      if (statement.remote().fragmentId() == fragmentId) {
        return statement;
      }
    }
    throw new IllegalArgumentException("plan has no fragment " + fragmentId);
  }

  public List<Count> getCounts() {
    return counts;
  }

  public Set<String> getBackends() {
    return backends;
  }

  /** Returns for how long several statements are predicted to need one snapshot of a backend. */
  public double getSnapshotNanos(String backend) {
    return SessionStatements.NONE.addAll(statements, backend).getSnapshotNanos();
  }

  /** Tests whether the estimates of {@code statement} are those of one of several executions. */
  public boolean isInLoop(Statement statement) {
    int fragmentId = statement.remote().fragmentId();
    return statement.isRepeated()
        || batchedFragmentIds.contains(fragmentId)
        || repeatedFragmentIds.contains(fragmentId);
  }

  public Work getCentralWork() {
    return centralWork;
  }

  /** Returns the statements inside batch loops, which may run once per batch. */
  public Set<Integer> getBatchedFragmentIds() {
    return batchedFragmentIds;
  }

  /**
   * Hashes which tables each costly statement reads, how it reaches them, and whether it reduces
   * them. Plans with equal outlines differ in details, such as where a small result is sorted.
   */
  public long getOutline() {
    double longestNanos = statements.stream().mapToDouble(Statement::nanos).max().orElse(0);
    long[] outline = {0};
    for (Statement statement : statements) {
      if (statement.nanos() < SIGNIFICANT_COST_SHARE * longestNanos) {
        continue;
      }
      long accessShape = statement.work().accessShape();
      outline[0] += Hashes.combine(accessShape, statement.remote().keySets().size());
      Plans.visitAll(
          statement.remote().fragment(),
          node -> {
            if (node instanceof PlanNode.Aggregate || node instanceof PlanNode.Limit) {
              outline[0] += Hashes.combine(accessShape, node instanceof PlanNode.Limit ? 1 : 2);
            }
          });
    }
    return outline[0];
  }

  /** Returns the access shape of the statement with the longest predicted time, if there is any. */
  public Set<Long> getCostliestAccessShape() {
    return statements.stream()
        .max(Comparator.comparingDouble(Statement::nanos))
        .map(statement -> Set.of(statement.work().accessShape()))
        .orElse(Set.of());
  }

  /** Returns the most rows that one statement is expected to move in either direction. */
  public double getLargestTransfer() {
    return statements.stream()
        .mapToDouble(statement -> Math.max(statement.rowCount(), statement.inputCount()))
        .max()
        .orElse(0);
  }

  private void collectLoopFragments(PlanNode node, boolean isInBatchLoop, boolean isInApply) {
    if (node instanceof PlanNode.Remote remote && (isInBatchLoop || isInApply)) {
      (isInBatchLoop ? batchedFragmentIds : repeatedFragmentIds).add(remote.fragmentId());
    }
    List<PlanNode> children = Plans.getChildren(node);
    for (int index = 0; index < children.size(); index++) {
      collectLoopFragments(
          children.get(index),
          isInBatchLoop || node instanceof PlanNode.BatchLoop,
          isInApply || (node instanceof PlanNode.Apply && index == 1));
    }
  }
}
