package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.Source;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Applies the entries of {@code version_columns}. The highest version on one replica says nothing
 * about the rows of another, so an entry applies only if every scan can verify its replica. Serves
 * one discovery.
 */
final class VersionColumns {
  private static final String DECLARATION_REMEDY = "; declare it for a Distributed table instead";

  private final ClickHouseClient client;
  private final Declarations declarations;
  private final TableResolver tables;
  private final Set<String> warnings = new TreeSet<>();

  VersionColumns(ClickHouseClient client, Declarations declarations, TableResolver tables) {
    this.client = client;
    this.declarations = declarations;
    this.tables = tables;
  }

  /** Returns null unless an entry applies to {@code relation}. */
  Source.@Nullable Versioned findSource(TableDefinition relation) {
    if (!relation.name().database().equals(declarations.database())
        || !(declarations.versionColumns().get(relation.name().table()) instanceof String column)) {
      return null;
    }
    if (findRejectionReason(relation) instanceof String reason) {
      warnings.add(
          "version_columns.%s is not used, because %s".formatted(relation.name().table(), reason));
      return null;
    }
    boolean isTimestamp =
        Pattern.compile(Pattern.quote(quoteName(column)) + " (Nullable\\()?DateTime")
            .matcher(relation.createStatement())
            .find();
    return new Source.Versioned(
        relation.name(),
        column,
        isTimestamp,
        relation.isDistributed(),
        tables.forwardsToShards(relation));
  }

  /** Lists the entries that {@link #findSource} has rejected, with their remedies. */
  List<String> listWarnings() {
    return List.copyOf(warnings);
  }

  private @Nullable String findRejectionReason(TableDefinition relation) {
    List<TableDefinition> distributedTables = tables.listDistributedTables(relation);
    if (distributedTables.stream()
        .anyMatch(table -> tables.readShardTables(table).isReplicaChoiceRandom())) {
      return "statements reach random replicas; run in ClickHouse: "
          + client.getUser().formatReadOnlyChange();
    }
    if (relation.isDistributed()) {
      return null;
    }
    if (!(tables.listDependencies(relation) instanceof List<TableDefinition> dependencies)) {
      return tables.mayReadOtherServers(relation)
          ? "the replicas that the relation reads are unknown" + DECLARATION_REMEDY
          : null;
    }
    for (TableDefinition table : distributedTables) {
      if (!tables.mayHaveReplicas(table)) {
        continue;
      }
      ShardTables shards = tables.readShardTables(table);
      if (shards.hasReplicatedEngine()) {
        return "replication can deliver a lower version late" + DECLARATION_REMEDY;
      }
      if (!client.getSettings().allowsTableFilters() && !client.getSettings().hasTableFilters()) {
        return "the user may not send the table filter that verifies the replicas of %s%s, or run in ClickHouse: %s"
            .formatted(table.name(), DECLARATION_REMEDY, client.getUser().formatReadOnlyChange());
      }
      if (shards.ignoresTableFilters()
          || client.getSettings().hasTableFilters()
          || dependencies.stream().anyMatch(TableDefinition::hasTableFilters)) {
        return "no table filter reaches the replicas of " + table.name() + DECLARATION_REMEDY;
      }
    }
    return null;
  }
}
