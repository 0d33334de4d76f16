package dev.shunter.engine.distribution;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.FragmentDistributor;
import dev.shunter.core.connector.SplittingConnector;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.UserSession;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.peers.PeerCalls;
import dev.shunter.peers.RecordCodec;
import dev.shunter.sql.algebra.PlanExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs partial aggregations over splits on every reachable member, and merges their results. */
public final class ClusterDistributor implements FragmentDistributor {
  /** Several splits per member let a fast member take over the share of a slow one. */
  private static final int SPLITS_PER_MEMBER = 4;

  private final String localMember;
  private final ClusterNode<?> cluster;
  private final QueryExecutor executor;
  private final PeerCalls calls;

  public ClusterDistributor(
      String localMember,
      ClusterNode<?> cluster,
      BackendRegistry backends,
      QueryExecutor executor) {
    this.localMember = localMember;
    this.cluster = cluster;
    this.executor = executor;
    SplitService service = new SplitService(backends, executor);
    // Another build may evaluate differently. It does not answer, so its splits run elsewhere.
    calls =
        new PeerCalls(
            cluster,
            localMember,
            "splits." + BuildHash.CURRENT,
            (request, response, cancellation) ->
                response.write(service.handleRequest(request, cancellation)));
  }

  @Override
  public @Nullable DistributedFragment prepareFragment(
      PlanNode fragment, SplittingConnector connector) {
    SplitPlan plan = SplitPlan.dividePlan(fragment, connector);
    return plan != null && connector.prepareFragment(plan.scan()) instanceof PreparedFragment scan
        ? new Aggregation(plan, scan, connector)
        : null;
  }

  private final class Aggregation implements DistributedFragment {
    private final SplitPlan plan;
    private final PreparedFragment scan;
    private final SplittingConnector connector;

    Aggregation(SplitPlan plan, PreparedFragment scan, SplittingConnector connector) {
      this.plan = plan;
      this.scan = scan;
      this.connector = connector;
    }

    @Override
    public String getNativeText() {
      return "AGGREGATE ON ALL PLANNERS: " + scan.getNativeText();
    }

    @Override
    public void executeIn(
        BackendSession session, FragmentArguments arguments, long deadlineNanos, BatchSink sink) {
      String user =
          arguments.context().session() instanceof UserSession client ? client.getUserName() : "";
      NestedExecution execution =
          new NestedExecution(executor, arguments.context(), user, deadlineNanos);
      SplitScheduler scheduler = createScheduler(session, arguments, execution);
      try (BatchSource rows =
          execution.runPlan(
              plan.whole(),
              plan.partial(),
              partials -> scheduler.runSplits(partials, arguments.context().cancellation()),
              List.of())) {
        rows.readBatches().forEachRemaining(sink::accept);
      }
    }

    private SplitScheduler createScheduler(
        BackendSession session, FragmentArguments arguments, NestedExecution execution) {
      // A job does not carry DateStyle, which only a stable expression can read.
      boolean isLocal =
          arguments.context().isDayFirst()
              && PlanExpressions.getAll(plan.partial()).stream()
                  .anyMatch(
                      each -> ExpressionProperties.getVolatility(each) != Volatility.IMMUTABLE);
      List<String> members =
          Stream.concat(
                  Stream.of(localMember),
                  isLocal ? Stream.empty() : cluster.listReachablePeers().stream())
              .sorted()
              .toList();
      List<byte[]> splits = new ArrayList<>();
      session.executeFragment(
          connector.prepareSplitListing(
              scan, members.size() == 1 ? 1 : SPLITS_PER_MEMBER * members.size()),
          arguments,
          batch ->
              IntStream.range(0, batch.rowCount())
                  .forEach(
                      row ->
                          splits.add((byte[]) requireNonNull(batch.getColumn(0).getValue(row)))));
      EvaluationContext context = arguments.context();
      SplitService.Job job =
          new SplitService.Job(
              plan.partial(),
              arguments.tables(),
              context.timeZone().getId(),
              context.transactionTimestamp(),
              execution.user());
      Supplier<byte[]> encodedJob =
          Suppliers.memoize(() -> RecordCodec.encodeRecord(job, context.parameters()));
      return new SplitScheduler(
          splits.size(),
          members,
          localMember,
          (member, splitIndex, cancellation) -> {
            byte[] split = splits.get(splitIndex);
            if (member.equals(localMember)) {
              return execution
                  .withCancellation(cancellation)
                  .runPlan(
                      plan.partial(),
                      plan.scan(),
                      rows ->
                          session.executeFragment(
                              connector.prepareSplit(scan, split), arguments, rows),
                      arguments.tables());
            }
            SplitService.Request request =
                new SplitService.Request(
                    encodedJob.get(), split, execution.deadlineNanos() - System.nanoTime());
            byte[] response =
                calls.callPeer(member, RecordCodec.encodeRecord(request, List.of()), cancellation);
            return RecordCodec.decodeRecord(response, SplitService.Response.class, _ -> null);
          });
    }
  }
}
