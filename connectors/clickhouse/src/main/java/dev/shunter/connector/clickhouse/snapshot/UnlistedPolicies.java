package dev.shunter.connector.clickhouse.snapshot;

import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.sql.RowCollector.Row;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Finds, in the plan of a scan, the row policies that the user may not list. */
public final class UnlistedPolicies {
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
  public static boolean mayReadTables(QueryRunner runner, Source.UnlistedPolicy relation) {
    if (!LOCAL_ENGINE.matcher(relation.engine()).matches()) {
      return false;
    }
    String query =
        "EXPLAIN actions = 1, optimize = 0 SELECT materialize(1) FROM "
            + relation.name().formatSql();
    String plan =
        readPlan(runner, query + runner.getSettings().formatSettingsClause(SHORT_SUBQUERIES));
    if (!(relation.engine().equals("View") ? VIEW_POLICY : TABLE_POLICY).matcher(plan).find()) {
      return false;
    }
    String limit = runner.getSettings().formatSettingsClause(FAILING_SUBQUERIES);
    return plan.contains("CreatingSet")
        || limit.isEmpty()
        || runner.queryUnlessRefused(query + limit, 1, "TOO_MANY_QUERY_PLAN_OPTIMIZATIONS") == null;
  }

  /**
   * Tests whether a row policy applies to the user's scan of {@code relation}, or of a table below
   * it.
   */
  public static boolean hasPolicy(QueryRunner runner, TableName relation) {
    return TABLE_POLICY
        .matcher(
            readPlan(
                runner,
                "EXPLAIN actions = 1, optimize = 0 SELECT * FROM "
                    + relation.formatSql()
                    + " SETTINGS final = 0"))
        .find();
  }

  /** Returns an empty text for a relation that the user can see but not read. */
  private static String readPlan(QueryRunner runner, String query) {
    return Objects.requireNonNullElse(
            runner.queryUnlessRefused(query, 1, "ACCESS_DENIED"), List.<Row>of())
        .stream()
        .map(row -> row.getString(0))
        .collect(joining("\n"));
  }
}
