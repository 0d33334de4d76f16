package dev.shunter.executor.copy;

import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.compiler.PlanCompiler;
import dev.shunter.executor.compiler.PlanCompiler.Compilation;
import dev.shunter.executor.merge.KeyTest;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fragment as Shunter evaluates it on copies of its tables. Thread-safe. */
public final class LocalFragment {
  /** A condition that an index on the table column {@code columnIndex} can evaluate. */
  public record IndexedTest(int columnIndex, KeyTest test) {}

  /** A scan or a sent table. */
  private record Leaf(PlanNode node, List<IndexedTest> tests) {}

  private record LocalPlan(Compilation compilation, List<Leaf> leaves) {}

  private final Remote remote;
  private final List<Scan> scans = new ArrayList<>();
  private final UnloadedDuration remoteDuration = new UnloadedDuration();
  private final SampleSchedule remoteSamples = new SampleSchedule();
  private volatile @Nullable LocalPlan localPlan;

  public LocalFragment(Remote remote) {
    this.remote = remote;
    Plans.visitAll(
        remote.fragment(),
        node -> {
          if (node instanceof Scan scan) {
            scans.add(scan);
          }
        });
  }

  /** Returns the duration of the fragment's statement in its backend. */
  public UnloadedDuration getRemoteDuration() {
    return remoteDuration;
  }

  SampleSchedule getRemoteSamples() {
    return remoteSamples;
  }

  List<Scan> getScans() {
    return scans;
  }

  PlanNode getPlan() {
    return remote.fragment();
  }

  public void produceRows(
      CopiedRows copies, List<List<Batch>> sentTables, Scope scope, BatchSink sink) {
    LocalPlan plan = getLocalPlan();
    Compilation compilation = plan.compilation;
    compilation
        .root()
        .runOver(
            index -> {
              Leaf leaf = plan.leaves.get(compilation.fragments().get(index).remote().fragmentId());
              return leaf.node instanceof Scan scan
                  ? copies.readRows(scan, leaf.tests)
                  : sentTables.get(((SentTable) leaf.node).tableIndex());
            },
            scope,
            compilation.nodeCount(),
            sink);
  }

  /**
   * Returns at least the rows that satisfy {@code tests}, which the plan's filter evaluates again.
   */
  static List<Batch> readRows(
      TableCopy copy, Scan scan, List<IndexedTest> tests, EvaluationContext context) {
    Batch allRows = copy.selectColumns(scan.columnIndexes());
    Batch rows = allRows;
    for (IndexedTest indexed : tests) {
      List<Object> keys = new ArrayList<>();
      indexed.test.addKeys(context, keys);
      int[] matches = copy.findRows(indexed.columnIndex, keys);
      if (matches.length < rows.rowCount()) {
        rows = allRows.gather(matches, matches.length);
      }
    }
    List<Batch> batches = new ArrayList<>(1);
    for (int start = 0; start < rows.rowCount(); start += Batch.TARGET_ROW_COUNT) {
      batches.add(
          Batches.sliceRows(
              rows, start, Math.min(rows.rowCount(), start + Batch.TARGET_ROW_COUNT)));
    }
    return batches;
  }

  private LocalPlan getLocalPlan() {
    LocalPlan plan = localPlan;
    if (plan == null) {
      List<Leaf> leaves = new ArrayList<>();
      plan =
          new LocalPlan(PlanCompiler.compilePlan(replaceLeaves(remote.fragment(), leaves)), leaves);
      localPlan = plan;
    }
    return plan;
  }

  /** Makes each leaf a fragment, whose id is its index in {@code leaves}. */
  private PlanNode replaceLeaves(PlanNode node, List<Leaf> leaves) {
    return switch (node) {
      case Filter(Scan scan, Expression predicate) ->
          new Filter(addLeaf(new Leaf(scan, findIndexedTests(scan, predicate)), leaves), predicate);
      case Scan _, SentTable _ -> addLeaf(new Leaf(node, List.of()), leaves);
      default -> Plans.mapChildren(node, child -> replaceLeaves(child, leaves));
    };
  }

  private Remote addLeaf(Leaf leaf, List<Leaf> leaves) {
    leaves.add(leaf);
    return new Remote(
        leaves.size() - 1, remote.backend(), leaf.node, remote.prepared(), List.of(), List.of());
  }

  private static List<IndexedTest> findIndexedTests(Scan scan, Expression predicate) {
    List<IndexedTest> tests = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (KeyTest.findTest(conjunct) instanceof KeyTest test
          && test.value() instanceof Expression.ColumnReference(Column column)
          && Types.isInteger(column.type())
          && Types.isInteger(test.getKeyType())) {
        tests.add(new IndexedTest(scan.columnIndexes().get(scan.columns().indexOf(column)), test));
      }
    }
    return tests;
  }
}
