package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Refuses the relations whose reads are exact only under settings that the user cannot apply. */
final class RequiredSettings {
  /** The clauses from which ClickHouse derives a condition on a table. */
  private static final Pattern CONDITION_CLAUSE =
      Pattern.compile("\\b(WHERE|PREWHERE|HAVING|QUALIFY|JOIN|LIMIT|additional_\\w+)\\b");

  /** A query that only names columns of one relation uses no index or projection. */
  private static final Pattern PLAIN_QUERY =
      Pattern.compile("SELECT (?!DISTINCT )[\\w, *.]+ FROM \\w+\\.\\w+( AS \\w+)?( FINAL)?");

  private final ClickHouseClient client;
  private final TableResolver tables;

  RequiredSettings(ClickHouseClient client, TableResolver tables) {
    this.client = client;
    this.tables = tables;
  }

  /** Throws if a read of {@code relation} could omit rows. */
  void verifyRelation(TableDefinition relation) {
    List<TableDefinition> inputs = tables.listKnownDependencies(relation);
    boolean hasUnknownInput = tables.listDependencies(relation) == null;
    verifyViewConditions(inputs, hasUnknownInput, tables.hasUnknownIndexes(relation));
    Map<String, String> replicaSettings = client.getSettings().getReplicaSettings();
    if (!client.getSettings().listForbiddenAssignments(replicaSettings).isEmpty()
        && inputs.stream().anyMatch(this::mayChooseStaleReplica)) {
      requireSettings(
          replicaSettings,
          "ClickHouse could read a stale replica, and allow_stale_reads is not true");
    }
  }

  /** A statement can hide its own conditions from indexes, but not those of a view. */
  private void verifyViewConditions(
      List<TableDefinition> inputs, boolean hasUnknownInput, boolean hasUnknownIndexes) {
    List<TableDefinition> views = inputs.stream().filter(TableDefinition::isView).toList();
    boolean hasCondition =
        views.stream().anyMatch(view -> CONDITION_CLAUSE.matcher(view.query()).find());
    boolean isPlain =
        !hasCondition
            && views.stream().allMatch(view -> PLAIN_QUERY.matcher(view.query()).matches());
    if (views.isEmpty()
        || (!hasUnknownInput
            && (isPlain || inputs.stream().noneMatch(TableDefinition::isMergeTree)))) {
      return;
    }
    Map<String, String> settings =
        ServerSettings.selectPruningSettings(
            hasUnknownInput || inputs.stream().anyMatch(TableDefinition::hasIndexes),
            hasUnknownInput || hasCondition,
            inputs.stream().anyMatch(TableDefinition::hasTextSearch));
    String cause = "the query of a view could skip matching rows";
    boolean keepsIndexes =
        inputs.stream()
            .anyMatch(
                input ->
                    input.hasTextSearch() || ServerSettings.overridesExactScans(input.query()));
    if (hasCondition
        && keepsIndexes
        && !client.getSettings().canIgnoreIndexes()
        && !TablePruning.listIgnorableIndexNames(inputs).isEmpty()) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "%s unless statements can set ignore_data_skipping_indices; remove that from the profile, and run in ClickHouse: %s"
              .formatted(cause, client.getUser().formatReadOnlyChange()));
    }
    requireSettings(settings, cause);
    if (hasUnknownIndexes) {
      requireProfileWithoutIndexes();
      requirePlansWithoutIndexes(inputs);
    }
    for (TableDefinition table : inputs.stream().filter(tables::isLocalShardReader).toList()) {
      List<String> ignoredNames =
          settings.keySet().stream()
              .filter(tables.readShardTables(table).ignoredSettings()::contains)
              .toList();
      if (!ignoredNames.isEmpty()) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "%s on a shard of %s; give the cluster's user there readonly = 2, or set these to 0 in its profile: %s"
                .formatted(cause, table.name(), String.join(", ", ignoredNames)));
      }
    }
  }

  /**
   * An input below a table function, or one that only a definer sees, can have a text search, whose
   * result depends on its index, or an index that loses rows. Only a profile without indexes gives
   * such a view one exact result.
   */
  private void requireProfileWithoutIndexes() {
    List<String> assignments = client.getSettings().listIndexDisablingAssignments();
    if (!assignments.isEmpty()) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "a view reads a table whose skipping indexes are unknown, and could skip matching rows; name that table in the view instead of a table function, and grant SELECT on it, or run in ClickHouse: "
              + client.getUser().formatSettingsChange(assignments));
    }
  }

  /** The SETTINGS clause of an unknown view overrides the profile, and shows only in a plan. */
  private void requirePlansWithoutIndexes(List<TableDefinition> inputs) {
    for (TableDefinition input : inputs) {
      if (tables.isLocal(input)
          && tables.hasHiddenInput(input)
          && tables.usesSkippingIndex(input)) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "%s uses a skipping index of an unknown table, and could skip matching rows; remove use_skip_indexes from the SETTINGS of the views that it reads"
                .formatted(input.name()));
      }
    }
  }

  /** ClickHouse knows the lag only of replicated engines. */
  private boolean mayChooseStaleReplica(TableDefinition relation) {
    if (tables.isLocalShardReader(relation)) {
      return tables.readShardTables(relation).hasReplicatedEngine()
          && tables.mayHaveReplicas(relation);
    }
    return relation.isView()
        && tables.isLocal(relation)
        && tables.listDependencies(relation) == null
        && tables.mayReadOtherServers(relation);
  }

  private void requireSettings(Map<String, String> settings, String cause) {
    List<String> assignments = client.getSettings().listForbiddenAssignments(settings);
    if (!assignments.isEmpty()) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "%s; run in ClickHouse: %s; or: %s"
              .formatted(
                  cause,
                  client.getUser().formatReadOnlyChange(),
                  client.getUser().formatSettingsChange(assignments)));
    }
  }
}
