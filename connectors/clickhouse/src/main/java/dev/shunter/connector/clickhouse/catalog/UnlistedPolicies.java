package dev.shunter.connector.clickhouse.catalog;

import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds, in the plan of a scan, the row policies that the user may not list. */
final class UnlistedPolicies {
  /** Planning a scan of another engine can contact another system. */
  private static final Pattern LOCAL_ENGINE =
      Pattern.compile(".*MergeTree|.*View|(Tiny|Stripe)?Log|Memory");

  private static final Pattern VIEW_POLICY = Pattern.compile("Row-level security");

  /** The plan of an empty table has no filter, but still the sets of its policy. */
  private static final Pattern TABLE_POLICY = Pattern.compile("Row.level|CreatingSet");

  /** EXPLAIN evaluates scalar subqueries, which can be long. */
  private static final Map<String, String> SHORT_SUBQUERIES =
      Map.of("max_rows_to_read", "1", "read_overflow_mode", "'break'");

  /** The scan itself is not optimized, so only a scalar subquery exceeds this limit. */
  private static final Map<String, String> FAILING_SUBQUERIES =
      Map.of("query_plan_max_optimizations_to_apply", "1");

  private UnlistedPolicies() {}

  /** Returns false if {@code relation} has no row policy, or one without a subquery. */
  static boolean mayReadTables(ClickHouseClient client, TableDefinition relation) {
    if (!LOCAL_ENGINE.matcher(relation.engine()).matches()) {
      return false;
    }
    String query =
        "EXPLAIN actions = 1, optimize = 0 SELECT materialize(1) FROM "
            + relation.name().formatSql();
    String plan =
        readPlan(client, query + client.getSettings().formatSettingsClause(SHORT_SUBQUERIES));
    if (!(relation.engine().equals("View") ? VIEW_POLICY : TABLE_POLICY).matcher(plan).find()) {
      return false;
    }
    String limit = client.getSettings().formatSettingsClause(FAILING_SUBQUERIES);
    return plan.contains("CreatingSet")
        || limit.isEmpty()
        || !client.isAccepted(query + limit, "TOO_MANY_QUERY_PLAN_OPTIMIZATIONS");
  }

  /** Returns an empty text for a relation that the user can see but not read. */
  private static String readPlan(ClickHouseClient client, String query) {
    return client.queryTextsIfGranted(query, 1).stream()
        .map(row -> row.getString(0))
        .collect(joining("\n"));
  }
}
