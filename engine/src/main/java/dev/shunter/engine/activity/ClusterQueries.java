package dev.shunter.engine.activity;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.engine.report.UsageRow;
import dev.shunter.peers.ClusterCall;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The statements of all reachable nodes. A listener is warned of each node that is missing. */
public final class ClusterQueries {
  private final NodeQueries local;
  private final ClusterCall<QueryFilter, RunningQuery> running;
  private final ClusterCall<QueryFilter, QueryRecord> recent;
  private final ClusterCall<QueryFilter, FinishedQuery> archived;
  private final ClusterCall<Long, QueryDetail> detail;
  private final ClusterCall<String, UsageRow> usage;
  private final ClusterCall<NodeQueries.CancelRequest, RunningQuery> cancel;

  public ClusterQueries(ClusterNode<?> cluster, String nodeName, NodeQueries local) {
    this.local = local;
    running =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.running.1",
            QueryFilter.class,
            RunningQuery[].class,
            local::listRunning);
    recent =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.recent.1",
            QueryFilter.class,
            QueryRecord[].class,
            local::iterateRecent);
    archived =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.archived.1",
            QueryFilter.class,
            FinishedQuery[].class,
            local::listArchived);
    detail =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.detail.1",
            Long.class,
            QueryDetail[].class,
            queryId -> local.findQuery(queryId).stream().toList());
    usage =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.usage.1",
            String.class,
            UsageRow[].class,
            _ -> local.listUsage());
    cancel =
        new ClusterCall<>(
            cluster,
            nodeName,
            "queries.cancel.1",
            NodeQueries.CancelRequest.class,
            RunningQuery[].class,
            local::cancelStatement);
  }

  public NodeQueries getLocal() {
    return local;
  }

  /** Returns the running statements, oldest first. */
  public List<RunningQuery> listRunning(QueryFilter filter, Consumer<String> warningListener) {
    return running.gatherRows(filter, warningListener).stream()
        .sorted(Comparator.comparing(RunningQuery::startedAt))
        .toList();
  }

  /** Returns the executions and experiments that the nodes have in memory, oldest first. */
  public List<QueryRecord> listRecent(QueryFilter filter, Consumer<String> warningListener) {
    return recent.gatherRows(filter, warningListener).stream()
        .sorted(Comparator.comparingLong(QueryRecord::queryId))
        .toList();
  }

  /** Returns the slow and the failed statements, oldest first. */
  public List<FinishedQuery> listArchived(QueryFilter filter, Consumer<String> warningListener) {
    return archived.gatherRows(filter, warningListener).stream()
        .sorted(Comparator.comparingLong(FinishedQuery::queryId))
        .toList();
  }

  public List<UsageRow> listUsage(Consumer<String> warningListener) {
    return usage.gatherRows("", warningListener);
  }

  public Optional<QueryDetail> findQuery(long queryId, Consumer<String> warningListener) {
    return local
        .findQuery(queryId)
        .or(() -> detail.gatherRows(queryId, warningListener).stream().findFirst());
  }

  /** Returns false if no node runs the statement. */
  public boolean cancelStatement(
      int processId, Instant startTime, Consumer<String> warningListener) {
    return !cancel
        .gatherRows(new NodeQueries.CancelRequest(processId, startTime), warningListener)
        .isEmpty();
  }
}
