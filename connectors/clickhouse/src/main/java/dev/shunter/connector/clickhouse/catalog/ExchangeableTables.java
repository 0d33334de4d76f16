package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The defenses of a relation against a temporary EXCHANGE with a table of the same database, whose
 * engine needs a FINAL that the relation's scans lack.
 *
 * @param distinguishingColumnIndexes a scan that names these columns fails on each such table that
 *     lacks a column of the relation
 * @param sources one for each such table that has all columns
 */
record ExchangeableTables(List<Integer> distinguishingColumnIndexes, List<SourceAccess> sources) {
  static ExchangeableTables analyzeRelation(
      TableDefinition relation,
      List<String> columns,
      TableResolver tables,
      ServerSettings settings) {
    RowMerging merging = tables.findRowMerging(relation);
    if (merging == RowMerging.NONE && relation.isMergeTree() && settings.canForceFinal()) {
      merging = RowMerging.FINAL;
    }
    Set<Integer> columnIndexes = new TreeSet<>();
    List<SourceAccess> sources = new ArrayList<>();
    for (TableDefinition storage : listStorage(relation, tables)) {
      for (TableDefinition other : tables.listMergingTables(storage.name().database())) {
        if (other.getRowMerging().compareTo(merging) <= 0) {
          continue;
        }
        OptionalInt missingIndex =
            IntStream.range(0, columns.size())
                .filter(index -> !other.hasColumn(columns.get(index)))
                .findFirst();
        if (missingIndex.isEmpty()) {
          sources.add(
              new SourceAccess(
                  new Source.Exchangeable(storage.name(), other.name()),
                  SourceAccess.Route.INDIRECT,
                  false));
        } else if (storage.equals(relation)) {
          columnIndexes.add(missingIndex.getAsInt());
        }
      }
    }
    return new ExchangeableTables(List.copyOf(columnIndexes), sources);
  }

  /** A view has none, since it returns what its definition says of either table. */
  private static List<TableDefinition> listStorage(TableDefinition relation, TableResolver tables) {
    return relation.isView()
        ? List.of()
        : tables.listKnownDependencies(relation).stream()
            .filter(table -> table.isMergeTree() && tables.isLocal(table))
            .toList();
  }
}
