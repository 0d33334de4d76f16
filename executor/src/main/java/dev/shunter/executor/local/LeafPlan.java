package dev.shunter.executor.local;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.compiler.PlanCompiler;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.NodeCounters;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.ScanRead;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A compiled plan whose leaves are read from copies. In {@code root}, each leaf is the fragment of
 * a {@link PlanNode.Remote}, whose id is the leaf's index.
 */
public record LeafPlan(PlanNode root, PlanCompiler.Compilation compilation) {
  private static final PreparedFragment NO_STATEMENT = () -> "";

  /** {@code leafIndexes} is called once for each leaf, in the order of {@link FragmentScans}. */
  public static LeafPlan compile(PlanNode plan, ToIntFunction<PlanNode> leafIndexes) {
    PlanNode root = replaceLeaves(plan, leafIndexes);
    return new LeafPlan(root, PlanCompiler.compilePlan(root));
  }

  /** Returns the leaf of the compilation's fragment {@code fragmentIndex}. */
  public PlanNode.Remote getLeaf(int fragmentIndex) {
    return compilation.fragments().get(fragmentIndex).remote();
  }

  public NodeCounters createCounters() {
    return new NodeCounters(compilation.nodeCount());
  }

  public static void produceScanRows(ScanRead read, Scope scope, BatchSink sink) {
    ScanRead scan = read.bindCorrelation(scope.context());
    Dispatcher.dispatchTasks(
        scope,
        false,
        dispatcher -> {
          for (int index = 0; index < scan.getChunkCount(); index++) {
            int chunkIndex = index;
            scope.checkRunning();
            dispatcher.submitTask(
                (long) scan.getEstimatedRowCount() / scan.getChunkCount(),
                () -> scan.produceRows(chunkIndex, scope.context(), sink));
          }
        });
  }

  private static PlanNode replaceLeaves(PlanNode node, ToIntFunction<PlanNode> leafIndexes) {
    return FragmentScans.isLeaf(node)
        ? new PlanNode.Remote(
            leafIndexes.applyAsInt(node), "", node, NO_STATEMENT, List.of(), List.of())
        : Plans.mapChildren(node, child -> replaceLeaves(child, leafIndexes));
  }
}
