package dev.shunter.pgcatalog;

import dev.shunter.access.User;
import dev.shunter.engine.activity.ClusterQueries;
import dev.shunter.engine.activity.FinishedQuery;
import dev.shunter.engine.activity.QueryFilter;
import dev.shunter.engine.activity.RunningQuery;
import dev.shunter.engine.report.AdviceRow;
import dev.shunter.engine.report.CostRow;
import dev.shunter.engine.report.DriftEvent;
import dev.shunter.engine.report.PlanRow;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.engine.report.TableRow;
import dev.shunter.engine.report.UsageRow;
import dev.shunter.pgcatalog.node.CopyRow;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgcatalog.node.NodeViews;
import dev.shunter.pgcatalog.node.NodeViews.BackendRow;
import dev.shunter.pgcatalog.node.NodeViews.BudgetRow;
import dev.shunter.pgcatalog.node.NodeViews.NodeRow;
import java.util.List;
import java.util.function.Function;

/** The system views of the schema {@code shunter}. */
final class ShunterTables {
  /** Bounds the memory and the transfer of one scan of a cluster-wide view. */
  private static final int CLUSTER_ROW_LIMIT = 100_000;

  private ShunterTables() {}

  static List<SystemTable> createTables() {
    return List.of(
        SystemTable.createFromRows(
            "shunter.queries",
            14_001,
            QueryRecord.class,
            session ->
                QueryRows.createFinishedRows(
                    session,
                    getQueries(session).listRecent(createFilter(session), session::addWarning))),
        SystemTable.createFromRows(
            "shunter.local_queries",
            14_020,
            QueryRecord.class,
            session ->
                QueryRows.createFinishedRows(
                    session,
                    getQueries(session)
                        .getLocal()
                        .listRecent(createFilter(session, CLUSTER_ROW_LIMIT))
                        .reversed())),
        SystemTable.createFromRows(
            "shunter.running_queries",
            14_021,
            RunningQuery.class,
            session ->
                QueryRows.createRunningRows(
                    session.getActivityUser(),
                    getQueries(session).listRunning(createFilter(session), session::addWarning))),
        SystemTable.createFromRecords(
            "shunter.query_history",
            14_022,
            FinishedQuery.class,
            session ->
                getQueries(session)
                    .listArchived(createFilter(session), session::addWarning)
                    .stream()
                    .filter(
                        query ->
                            session
                                .readUsers()
                                .canSeeQuery(
                                    session.getActivityUser(),
                                    query.accountId(),
                                    query.finishedAt(),
                                    query.elapsedMs()))
                    .toList()),
        SystemTable.createFromRecords("shunter.views", 14_040, ViewRow.class, ViewRow::listRows),
        SystemTable.createFromRecords(
            "shunter.saved_tables", 14_060, SavedTableRow.class, SavedTableRow::listReadableRows),
        SystemTable.createFromRecords(
            "shunter.usage",
            14_061,
            UsageRow.class,
            session -> getQueries(session).listUsage(session::addWarning)),
        createTable("plans", 14_002, PlanRow.class, node -> node.engine().listPlans()),
        createTable("costs", 14_003, CostRow.class, node -> node.engine().listCosts()),
        createTable("tables", 14_004, TableRow.class, node -> node.engine().listTableStatistics()),
        createTable(
            "drift_events", 14_005, DriftEvent.class, node -> node.engine().listDriftEvents()),
        createTable("backends", 14_006, BackendRow.class, NodeViews::listBackends),
        createTable("copies", 14_041, CopyRow.class, CopyRow::listRows),
        createTable("nodes", 14_007, NodeRow.class, NodeViews::listNodes),
        createTable("budget", 14_008, BudgetRow.class, NodeViews::listBudgets),
        createTable("advice", 14_009, AdviceRow.class, node -> node.engine().listAdvice()));
  }

  private static <R extends Record> SystemTable createTable(
      String name, long oid, Class<R> recordClass, Function<NodeServices, List<R>> records) {
    return SystemTable.createFromRecords(
        "shunter." + name, oid, recordClass, session -> records.apply(session.getServices()));
  }

  private static ClusterQueries getQueries(SessionContext session) {
    return session.getServices().queries();
  }

  private static QueryFilter createFilter(SessionContext session) {
    int nodeCount = 1 + session.getServices().cluster().listReachablePeers().size();
    return createFilter(session, CLUSTER_ROW_LIMIT / nodeCount);
  }

  private static QueryFilter createFilter(SessionContext session, int limit) {
    User user = session.getActivityUser();
    return new QueryFilter(user.isAdministrator() ? null : user.name(), "", limit);
  }
}
