package dev.shunter.executor;

import com.google.common.base.Suppliers;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.compiler.PlanCompiler;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.ScanRead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A fragment as Shunter evaluates it on segments. Thread-safe. */
final class LocalFragment {
  /** Each leaf is a fragment of {@code compilation}, whose id is its index in {@code leaves}. */
  private record LocalPlan(PlanCompiler.Compilation compilation, List<PlanNode> leaves) {}

  private final PlanNode.Remote remote;
  private final Supplier<FragmentScans> scans;
  private final Supplier<LocalPlan> localPlan = Suppliers.memoize(this::compilePlan);

  LocalFragment(PlanNode.Remote remote) {
    this.remote = remote;
    scans = Suppliers.memoize(() -> new FragmentScans(remote.fragment()));
  }

  FragmentScans getScans() {
    return scans.get();
  }

  void produceRows(FragmentRead read, List<List<Batch>> sentTables, Scope scope, BatchSink sink) {
    if (FragmentScans.isLeaf(remote.fragment())) {
      produceScanRows(read.getScanRead(0), scope, sink);
      return;
    }
    LocalPlan plan = localPlan.get();
    PlanCompiler.Compilation compilation = plan.compilation;
    compilation
        .root()
        .runOver(
            (fragmentIndex, leafScope, leafSink) -> {
              int leafIndex = compilation.fragments().get(fragmentIndex).remote().fragmentId();
              if (plan.leaves.get(leafIndex) instanceof PlanNode.SentTable table) {
                sentTables.get(table.tableIndex()).forEach(leafSink::accept);
              } else {
                produceScanRows(read.getScanRead(leafIndex), leafScope, leafSink);
              }
            },
            scope,
            compilation.nodeCount(),
            sink);
  }

  private static void produceScanRows(ScanRead read, Scope scope, BatchSink sink) {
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

  private LocalPlan compilePlan() {
    List<PlanNode> leaves = new ArrayList<>();
    return new LocalPlan(
        PlanCompiler.compilePlan(replaceLeaves(remote.fragment(), leaves)), leaves);
  }

  private PlanNode replaceLeaves(PlanNode node, List<PlanNode> leaves) {
    if (!FragmentScans.isLeaf(node)) {
      return Plans.mapChildren(node, child -> replaceLeaves(child, leaves));
    }
    leaves.add(node);
    return new PlanNode.Remote(
        leaves.size() - 1, remote.backend(), node, remote.prepared(), List.of(), List.of());
  }
}
