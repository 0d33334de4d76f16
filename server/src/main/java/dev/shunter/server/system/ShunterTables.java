package dev.shunter.server.system;

import dev.shunter.server.NodeServices;
import dev.shunter.server.monitoring.NodeViews;
import dev.shunter.server.monitoring.NodeViews.BackendRow;
import dev.shunter.server.monitoring.NodeViews.BudgetRow;
import dev.shunter.server.monitoring.NodeViews.NodeRow;
import dev.shunter.server.query.report.AdviceRow;
import dev.shunter.server.query.report.CostRow;
import dev.shunter.server.query.report.DriftEvent;
import dev.shunter.server.query.report.PlanRow;
import dev.shunter.server.query.report.QueryRecord;
import dev.shunter.server.query.report.TableRow;
import dev.shunter.server.security.User;
import java.util.List;
import java.util.function.Function;

/** The system views of the schema {@code shunter}. */
final class ShunterTables {
  private ShunterTables() {}

  static List<SystemTable> createTables() {
    return List.of(
        SystemTable.createFromRecords(
            "shunter.queries", 14_001, QueryRecord.class, ShunterTables::listVisibleQueries),
        createTable("plans", 14_002, PlanRow.class, node -> node.engine().listPlans()),
        createTable("costs", 14_003, CostRow.class, node -> node.engine().listCosts()),
        createTable("tables", 14_004, TableRow.class, node -> node.engine().listTableStatistics()),
        createTable(
            "drift_events", 14_005, DriftEvent.class, node -> node.engine().listDriftEvents()),
        createTable("backends", 14_006, BackendRow.class, NodeViews::listBackends),
        createTable("nodes", 14_007, NodeRow.class, NodeViews::listNodes),
        createTable("budget", 14_008, BudgetRow.class, NodeViews::listBudgets),
        createTable("advice", 14_009, AdviceRow.class, node -> node.engine().listAdvice()));
  }

  private static <R extends Record> SystemTable createTable(
      String name, long oid, Class<R> recordClass, Function<NodeServices, List<R>> records) {
    return SystemTable.createFromRecords(
        "shunter." + name, oid, recordClass, session -> records.apply(session.getServices()));
  }

  private static List<QueryRecord> listVisibleQueries(SessionContext session) {
    User user = session.getUser();
    return session.getServices().engine().listQueries().stream()
        .filter(query -> user.isAdministrator() || user.name().equals(query.userName()))
        .toList();
  }
}
