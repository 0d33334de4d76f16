package dev.shunter.executor;

import com.google.common.base.Suppliers;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.compiler.CompiledFragment;
import dev.shunter.executor.local.LeafPlan;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A fragment as Shunter evaluates it on segments. Thread-safe. */
final class LocalFragment {
  private final PlanNode.Remote remote;
  private final Supplier<FragmentScans> scans;
  private final Supplier<LeafPlan> leafPlan = Suppliers.memoize(this::compilePlan);

  LocalFragment(PlanNode.Remote remote) {
    this.remote = remote;
    scans = Suppliers.memoize(() -> new FragmentScans(remote.fragment()));
  }

  FragmentScans getScans() {
    return scans.get();
  }

  PlannedFragment toPlannedFragment(CompiledFragment fragment) {
    return new PlannedFragment(
        getScans(), !fragment.isRepeated() && fragment.remote().keySets().isEmpty());
  }

  void produceRows(FragmentRead read, List<List<Batch>> sentTables, Scope scope, BatchSink sink) {
    if (FragmentScans.isLeaf(remote.fragment())) {
      LeafPlan.produceScanRows(read.getScanRead(0), scope, sink);
      return;
    }
    LeafPlan plan = leafPlan.get();
    plan.compilation()
        .root()
        .runOver(
            (fragmentIndex, leafScope, leafSink) -> {
              PlanNode.Remote leaf = plan.getLeaf(fragmentIndex);
              if (leaf.fragment() instanceof PlanNode.SentTable table) {
                sentTables.get(table.tableIndex()).forEach(leafSink::accept);
              } else {
                LeafPlan.produceScanRows(read.getScanRead(leaf.fragmentId()), leafScope, leafSink);
              }
            },
            scope,
            plan.compilation().nodeCount(),
            sink);
  }

  private LeafPlan compilePlan() {
    AtomicInteger leafCount = new AtomicInteger();
    return LeafPlan.compile(remote.fragment(), _ -> leafCount.getAndIncrement());
  }
}
