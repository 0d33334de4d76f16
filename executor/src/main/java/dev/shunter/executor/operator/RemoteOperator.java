package dev.shunter.executor.operator;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.runtime.Branch;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.FragmentRunner;
import dev.shunter.executor.runtime.FragmentRunner.FragmentInputs;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.List;

/** Evaluates a fragment's key sets and tables, and then runs it in its backend. */
public record RemoteOperator(
    int fragmentIndex, List<CompiledNode> keySources, List<CompiledNode> tables, boolean isOrdered)
    implements Operator {
  @Override
  public void produceRows(Scope scope, BatchSink sink) {
    if (keySources.isEmpty() && tables.isEmpty()) {
      runFragment(scope, FragmentInputs.NONE, sink);
      return;
    }
    long inputCap = scope.run().getFragmentRunner().getInputCap(fragmentIndex);
    List<KeyCollector> keyCollectors = new ArrayList<>(keySources.size());
    List<TableCollector> tableCollectors = new ArrayList<>(tables.size());
    List<Branch> branches = new ArrayList<>(keySources.size() + tables.size());
    try {
      for (CompiledNode source : keySources) {
        KeyCollector collector =
            new KeyCollector(scope.getResources(), source.columns().getFirst().type(), inputCap);
        keyCollectors.add(collector);
        branches.add(new Branch(source.fragmentMask(), () -> source.run(scope, collector)));
      }
      for (CompiledNode table : tables) {
        TableCollector collector = new TableCollector(scope.getResources(), inputCap);
        tableCollectors.add(collector);
        branches.add(new Branch(table.fragmentMask(), () -> table.run(scope, collector)));
      }
      Branch.runAll(scope, branches);
      runFragment(scope, finishInputs(keyCollectors, tableCollectors), sink);
    } finally {
      keyCollectors.forEach(KeyCollector::close);
      tableCollectors.forEach(TableCollector::close);
    }
  }

  private void runFragment(Scope scope, FragmentInputs inputs, BatchSink sink) {
    FragmentRunner runner = scope.run().getFragmentRunner();
    if (runner.runOnCopies(fragmentIndex, inputs, scope, sink)) {
      return;
    }
    WorkMeter meter = WorkMeter.getCurrent();
    Dispatcher.dispatchTasks(
        scope,
        isOrdered,
        dispatcher -> {
          BatchSink dispatchingSink = batch -> submitBatch(scope, dispatcher, batch, sink);
          meter.runBlocking(
              () -> runner.runFragment(fragmentIndex, inputs, scope, dispatchingSink));
        });
    // Releases what the connector reserved for its buffers.
    meter.releaseBytes(0);
  }

  /** Runs on any thread of the connector. */
  private static void submitBatch(Scope scope, Dispatcher dispatcher, Batch batch, BatchSink sink) {
    scope.run().getAccount().runTask(() -> dispatcher.submitBatch(batch, sink));
    if (batch.isFull()) {
      // A connector that always has data to decode would keep its carrier.
      WorkMeter.getCurrent().yieldCarrier();
    }
  }

  private static FragmentInputs finishInputs(
      List<KeyCollector> keyCollectors, List<TableCollector> tableCollectors) {
    List<List<?>> keyLists = new ArrayList<>(keyCollectors.size());
    for (KeyCollector collector : keyCollectors) {
      keyLists.add(collector.finishKeys());
    }
    List<List<Batch>> tableBatches = new ArrayList<>(tableCollectors.size());
    long rowCount = 0;
    for (TableCollector collector : tableCollectors) {
      tableBatches.add(collector.getBatches());
      rowCount += collector.getRowCount();
    }
    return new FragmentInputs(keyLists, tableBatches, rowCount);
  }
}
