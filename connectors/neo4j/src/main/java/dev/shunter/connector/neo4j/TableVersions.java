package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.schema.CypherNames;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.core.connector.ValueDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The versions of all tables that declare one, in the state of one bookmark. The version of an
 * append-only table is its row count, which never recurs.
 */
final class TableVersions {
  /**
   * One table's version.
   *
   * @param value null if the declared property does not exist
   * @param baseValue the version without the rows above an earlier {@code sequenceMaximum}
   */
  private record Version(
      @Nullable Object value, @Nullable Object baseValue, @Nullable Object sequenceMaximum) {}

  private final String bookmark;
  private final Map<TableDeclaration, Version> versions;

  private TableVersions(String bookmark, Map<TableDeclaration, Version> versions) {
    this.bookmark = bookmark;
    this.versions = versions;
  }

  /** Reads the current versions. Only with {@code earlier} do they support {@link #isExtension}. */
  static TableVersions readVersions(StatementRunner runner, @Nullable TableVersions earlier) {
    List<TableDeclaration> tables = runner.getBackend().getVersionedTables();
    StringJoiner query = new StringJoiner("\nUNION ALL ");
    List<@Nullable Object> bounds = new ArrayList<>();
    for (TableDeclaration table : tables) {
      query.add(formatQuery(table, bounds.size()));
      bounds.add(earlier == null ? null : earlier.getSequenceMaximum(table));
    }
    RepeatBudget budget = new RepeatBudget(runner.getBackend().getName());
    String bookmark = runner.chooseBookmark(0);
    while (true) {
      Map<TableDeclaration, Version> versions = new HashMap<>();
      String finalBookmark =
          runner.runStatement(
              query.toString(),
              Map.of("bounds", bounds),
              bookmark,
              false,
              (row, _) ->
                  versions.put(
                      tables.get(((Long) row.getFirst()).intValue()),
                      new Version(row.get(1), row.get(2), row.get(3))));
      if (finalBookmark.equals(bookmark)) {
        return new TableVersions(bookmark, versions);
      }
      budget.admitShortRepeat();
      bookmark = finalBookmark;
    }
  }

  String getBookmark() {
    return bookmark;
  }

  /** Returns a value that differs in any state in which {@code table} has other rows. */
  Object identifyState(TableDeclaration table) {
    Object value = table.isVersioned() ? getVersion(table).value : null;
    return value == null ? bookmark : ValueDigest.computeDigest(value);
  }

  @Nullable Object getSequenceMaximum(TableDeclaration table) {
    return getVersion(table).sequenceMaximum;
  }

  /** Tests whether no commit since {@code earlier} has changed any of {@code tables}. */
  boolean isUnchanged(TableVersions earlier, List<TableDeclaration> tables) {
    return tables.stream().allMatch(table -> earlier.hasValue(table, getVersion(table).value));
  }

  /** Tests whether {@code tables} only gained rows above the sequence maxima of {@code earlier}. */
  boolean isExtension(TableVersions earlier, List<TableDeclaration> tables) {
    return tables.stream().allMatch(table -> earlier.hasValue(table, getVersion(table).baseValue));
  }

  private boolean hasValue(TableDeclaration table, @Nullable Object value) {
    return value != null && value.equals(getVersion(table).value);
  }

  private Version getVersion(TableDeclaration table) {
    return requireNonNull(versions.get(table));
  }

  private static String formatQuery(TableDeclaration table, int index) {
    String returnClause =
        " RETURN " + index + " AS tableIndex, value, %s AS baseValue, %s AS sequenceMaximum";
    TableDeclaration.VersionProperty version = table.version();
    if (version != null) {
      return "MATCH (entity:%s) WITH nullIf(collect(entity.%s), []) AS value"
              .formatted(
                  CypherNames.quoteName(version.label()), CypherNames.quoteName(version.property()))
          + returnClause.formatted("value", "null");
    }
    // Neo4j stores this count, but not one that is restricted by the labels of both endpoints.
    String match = "MATCH " + table.formatEntityPattern("entity");
    String count = match + " WITH count(entity) AS value";
    String sequenceProperty = table.sequenceProperty();
    if (sequenceProperty == null) {
      return count + returnClause.formatted("value", "null");
    }
    String sequence = "entity." + CypherNames.quoteName(sequenceProperty);
    return count
        + returnClause.formatted(
            "value - COUNT { %s WHERE %s > $bounds[%d] }".formatted(match, sequence, index),
            "COLLECT { %1$s WHERE %2$s IS NOT NULL RETURN %2$s ORDER BY %2$s DESC LIMIT 1 }[0]"
                .formatted(match, sequence));
  }
}
