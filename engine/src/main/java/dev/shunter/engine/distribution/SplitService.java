package dev.shunter.engine.distribution;

import static java.util.Objects.requireNonNull;

import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.SplittingConnector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.Backend;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.peers.PeerCalls;
import dev.shunter.peers.RecordCodec;
import dev.shunter.scheduler.queue.SlotRequest;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs splits for other members, through the queues of this node's backend and CPU. */
record SplitService(BackendRegistry backends, QueryExecutor executor) {
  /** What all splits of a statement share. */
  record Job(
      PlanNode partial,
      List<List<Batch>> tables,
      String timeZone,
      long transactionTimestamp,
      String user) {}

  /** A split with its encoded {@link Job}. */
  record Request(byte[] job, byte[] split, long timeoutNanos) {}

  /** The partial result of a split. */
  record Response(List<Batch> batches) implements BatchSource {
    @Override
    public long getRowCount() {
      return batches.stream().mapToLong(Batch::rowCount).sum();
    }

    @Override
    public Iterator<Batch> readBatches() {
      return batches.iterator();
    }

    @Override
    public void close() {}
  }

  byte[] handleRequest(byte[] bytes, CancellationToken cancellation) {
    Request request = RecordCodec.decodeRecord(bytes, Request.class, _ -> null);
    Job job = RecordCodec.decodeRecord(request.job(), Job.class, this::findTable);
    EvaluationContext context =
        new EvaluationContext(
            List.of(),
            ZoneId.of(job.timeZone()),
            job.transactionTimestamp(),
            false,
            null,
            cancellation);
    NestedExecution execution =
        new NestedExecution(
            executor, context, job.user(), System.nanoTime() + request.timeoutNanos());
    PlanNode scan = SplitPlan.getScanChain(job.partial());
    try (BatchSource rows =
        execution.runPlan(
            job.partial(),
            scan,
            sink -> scanSplit(scan, request.split(), execution, sink),
            job.tables())) {
      List<Batch> batches = new ArrayList<>();
      long byteCount = 0;
      for (Iterator<Batch> reader = rows.readBatches(); reader.hasNext(); ) {
        batches.add(reader.next());
        byteCount += batches.getLast().estimateByteCount();
        if (byteCount > PeerCalls.MAXIMUM_MESSAGE_LENGTH) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "the split has too many groups to send");
        }
      }
      return RecordCodec.encodeRecord(new Response(batches), List.of());
    }
  }

  private void scanSplit(PlanNode scan, byte[] split, NestedExecution execution, BatchSink sink) {
    Backend backend = backends.getBackend(SplitPlan.getTable(scan).backend());
    SplittingConnector connector = (SplittingConnector) backend.getConnector();
    CancellationToken cancellation = execution.context().cancellation();
    backend.runInSlot(
        new SlotRequest(execution.user(), scan.hashCode(), SlotRequest.LONG_NANOS, false),
        execution.deadlineNanos(),
        cancellation,
        slot -> {
          SpareConnections spareConnections = backend.getQueue().getSpareConnections(slot);
          try (BackendSession session =
              connector.openSession(
                  new SessionOptions(false, 1, execution.deadlineNanos(), spareConnections))) {
            cancellation.addListener(_ -> session.cancel());
            session.executeFragment(
                connector.prepareSplit(requireNonNull(connector.prepareFragment(scan)), split),
                new FragmentArguments(execution.context(), List.of(), 1),
                sink);
          }
          return true;
        });
  }

  private @Nullable Table findTable(RecordCodec.TableName name) {
    Table table = backends.getCatalog().findTable(name.schema(), name.name());
    return table != null && table.columns().equals(name.columns()) ? table : null;
  }
}
