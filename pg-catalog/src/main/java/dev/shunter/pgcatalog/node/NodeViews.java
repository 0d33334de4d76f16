package dev.shunter.pgcatalog.node;

import dev.shunter.catalog.backend.BackendStatus;
import dev.shunter.cluster.BudgetStatus;
import dev.shunter.cluster.BudgetStatus.BackendBudget;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.engine.report.BackendUsage;
import dev.shunter.model.SiteTraffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows about backends, nodes and the budget that the system views and the console share. */
public final class NodeViews {
  /** A row of {@code shunter.backends}: {@link BackendStatus} and {@link BackendUsage}. */
  public record BackendRow(
      String name,
      String type,
      boolean isAvailable,
      @Nullable String error,
      int tableCount,
      int connectionLimit,
      int activeConnections,
      int queuedRequests,
      long statementCount,
      long transferredRows,
      double busyMs,
      double loadFactor,
      double price,
      long savedStatementCount,
      long copyReadCount,
      long copyBytes,
      long copyMissCount,
      long copyRepeatCount,
      long barrierCount,
      @Nullable String publisher,
      String standbys,
      double copyLagMs) {}

  /** A row of {@code shunter.nodes}; the model columns are null for a node that did not answer. */
  public record NodeRow(
      String name,
      String address,
      MemberStatus.State state,
      boolean isLeader,
      boolean isLocal,
      @Nullable Long modelVersion,
      @Nullable String modelChecksum) {}

  /** A row of {@code shunter.budget}: one backend's bucket, beside the cluster-wide counters. */
  public record BudgetRow(
      String backend,
      double busyShare,
      double availableMs,
      double spentMs,
      int runningExperiments,
      double queryShare,
      double queryTokens,
      long observationCount,
      long grantedCount,
      long deniedCount,
      boolean isPaused) {}

  private NodeViews() {}

  public static List<BackendRow> listBackends(NodeServices services) {
    Map<String, BackendUsage> usages =
        services.engine().listBackendUsage().stream()
            .collect(Collectors.toMap(BackendUsage::backend, Function.identity()));
    return services.backends().listStatuses().stream()
        .map(
            status ->
                createBackendRow(
                    status,
                    usages.getOrDefault(
                        status.name(),
                        new BackendUsage(status.name(), 0, 0, 0, 1, SiteTraffic.NONE.getPrice()))))
        .toList();
  }

  public static List<NodeRow> listNodes(NodeServices services) {
    return services.cluster().getMembers().stream()
        .map(
            status ->
                new NodeRow(
                    status.member().name(),
                    status.member().host() + ":" + status.member().port(),
                    status.state(),
                    status.isLeader(),
                    status.member().name().equals(services.nodeName()),
                    status.modelVersion() < 0 ? null : status.modelVersion(),
                    status.modelVersion() < 0 ? null : Long.toHexString(status.modelChecksum())))
        .toList();
  }

  public static List<BudgetRow> listBudgets(NodeServices services) {
    ServerConfiguration configuration = services.configuration().getConfiguration();
    BudgetStatus status = services.cluster().getBudgetStatus();
    Map<String, BackendBudget> buckets =
        status.backends().stream()
            .collect(Collectors.toMap(BackendBudget::backend, Function.identity()));
    return configuration.backends().keySet().stream()
        .map(
            name ->
                buckets.getOrDefault(
                    name, new BackendBudget(name, Duration.ZERO, Duration.ZERO, 0)))
        .map(
            bucket ->
                new BudgetRow(
                    bucket.backend(),
                    configuration.exploration().busyShare(),
                    bucket.availableTime().toNanos() / 1e6,
                    bucket.spentTime().toNanos() / 1e6,
                    bucket.runningCount(),
                    configuration.exploration().queryShare(),
                    status.queryTokens(),
                    status.recordCount(),
                    status.grantedCount(),
                    status.deniedCount(),
                    status.isPaused()))
        .toList();
  }

  private static BackendRow createBackendRow(BackendStatus status, BackendUsage usage) {
    return new BackendRow(
        status.name(),
        status.type(),
        status.isAvailable(),
        status.error(),
        status.tableCount(),
        status.connectionLimit(),
        status.activeConnections(),
        status.queuedRequests(),
        usage.statementCount(),
        usage.transferredRows(),
        usage.busyMs(),
        usage.loadFactor(),
        usage.price(),
        status.savedStatementCount(),
        status.copies().hitCount(),
        status.sharing().getByteCount(),
        status.copies().missCount(),
        status.copies().repeatCount(),
        status.copies().barrierCount(),
        status.sharing().publisher(),
        String.join(", ", status.sharing().standbys()),
        status.sharing().lagNanos() / 1e6);
  }
}
