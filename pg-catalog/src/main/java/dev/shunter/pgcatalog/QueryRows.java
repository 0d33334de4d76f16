package dev.shunter.pgcatalog;

import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.engine.activity.RunningQuery;
import dev.shunter.engine.report.QueryRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows of queries as a user may see them. A plan reads rows that a view hides, so its choice,
 * counters, experiments and failed tries depend on them.
 */
final class QueryRows {
  /** The columns that depend only on the statement and on what its client has received. */
  private static final Set<String> PLAN_INDEPENDENT_COLUMNS =
      Set.of(
          "query_id",
          "node",
          "pid",
          "user_name",
          "text",
          "started_at",
          "finished_at",
          "elapsed_ms",
          "policy",
          "model_version",
          "is_exploration",
          "row_count");

  private QueryRows() {}

  static Stream<Row> createFinishedRows(SessionContext session, List<QueryRecord> queries) {
    UserDirectory users = session.readUsers();
    User user = session.getActivityUser();
    return queries.stream()
        .filter(
            query ->
                users.canSeeQuery(user, query.accountId(), query.finishedAt(), query.elapsedMs()))
        .filter(query -> user.isAdministrator() || isVisibleToItsUser(query))
        .map(query -> createRow(user, query, query.isPlanVisible()));
  }

  /** An experiment reads its rows after the last check of its query's grants. */
  static boolean isVisibleToItsUser(QueryRecord query) {
    return !query.isExploration() && (query.isPlanVisible() || query.errorCode() == null);
  }

  static Stream<Row> createRunningRows(User user, List<RunningQuery> queries) {
    return queries.stream()
        .filter(query -> user.isAdministrator() || user.matchesAccountId(query.accountId()))
        .map(query -> createRow(user, query, query.isPlanVisible()));
  }

  private static Row createRow(User user, Record query, boolean isPlanVisible) {
    Row row = Row.createFromRecord(query);
    return user.isAdministrator() || isPlanVisible
        ? row
        : row.retainColumns(PLAN_INDEPENDENT_COLUMNS);
  }
}
