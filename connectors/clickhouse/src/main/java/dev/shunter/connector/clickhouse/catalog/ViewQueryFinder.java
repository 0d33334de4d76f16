package dev.shunter.connector.clickhouse.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which views have a {@link ViewQuery}. */
final class ViewQueryFinder {
  private static final Pattern SINGLE_TABLE_QUERY =
      Pattern.compile(
          ("(?<start>SELECT .+ FROM )%1$s\\.%1$s(?<alias>(?: AS %1$s)?)"
                  + "(?<tail>(?: (?:WHERE|GROUP BY|HAVING|WINDOW|QUALIFY|ORDER BY|LIMIT) .*)?)")
              .formatted(TableDefinition.IDENTIFIER),
          Pattern.DOTALL);

  /** Without these, the only FROM is the keyword, and no alias hides the pin's column. */
  private static final Pattern UNSUPPORTED_TEXT =
      Pattern.compile(".\\bSELECT | FROM .* FROM | SETTINGS |\\b_part\\b", Pattern.DOTALL);

  private static final int DESCRIPTION_COLUMN_COUNT = 7;
  private static final int MAXIMUM_DESCRIPTION_COUNT = 10_000;

  private final ClickHouseClient client;

  /** Each DESCRIBE raises the counter that verifies snapshots. */
  private final Cache<List<?>, List<List<String>>> columnsByDefinition =
      Caffeine.newBuilder().maximumSize(MAXIMUM_DESCRIPTION_COUNT).build();

  ViewQueryFinder(ClickHouseClient client) {
    this.client = client;
  }

  /**
   * Returns null unless {@code relation} needs such a query, and has exactly its rows.
   *
   * @param columns the table, name and type of each column that the user can see
   */
  @Nullable ViewQuery findQuery(
      TableDefinition relation,
      List<Row> columns,
      List<SourceAccess> accesses,
      TableResolver tables,
      SourceResolver sources) {
    Matcher parts = SINGLE_TABLE_QUERY.matcher(relation.query());
    if (!relation.isView()
        || client.getSettings().allowsTableFilters()
        || client.getSettings().hasTableFilters()
        || UNSUPPORTED_TEXT.matcher(relation.query()).find()
        || !(findOnlyTable(accesses, tables) instanceof TableDefinition table)
        || !parts.matches()
        || !readsOnce(tables.parseQuery(relation.query()), table)
        // A condition on parts can select a projection, whose parts have other names.
        || !tables.listTargets(table).stream()
            .allMatch(target -> target.isMergeTree() && !target.hasIndexes())) {
      return null;
    }
    ViewQuery query =
        new ViewQuery(
            parts.group("start") + table.name().formatSql() + parts.group("alias"),
            parts.group("tail"));
    return hasColumns(query, table, columns) && !sources.mayHaveRowPolicy(relation) ? query : null;
  }

  /**
   * Returns the Distributed table if a view reads nothing else, with the user's own rights. Under
   * FINAL, a pin can change which rows a summing engine drops.
   */
  private static @Nullable TableDefinition findOnlyTable(
      List<SourceAccess> accesses, TableResolver tables) {
    List<SourceAccess> reads =
        accesses.stream()
            .filter(
                access ->
                    !(access.source() instanceof Source.Assumption
                        || access.source() instanceof Source.UnlistedPolicy))
            .toList();
    return reads.size() == 1
            && reads.getFirst()
                instanceof SourceAccess(Source.ScannedParts parts, _, var isBelowDefiner)
            && parts.isOnShards()
            && !parts.isFinalPossible()
            && !isBelowDefiner
        ? tables.findDefinition(parts.name())
        : null;
  }

  private static boolean readsOnce(QueryReferences references, TableDefinition table) {
    return references.fromTables().equals(List.of(table.name()))
        && !references.identifiers().contains(table.name());
  }

  /** A view converts its query's values to the declared types. */
  private boolean hasColumns(ViewQuery query, TableDefinition table, List<Row> columns) {
    try {
      return columnsByDefinition
          .get(List.of(query, table.createStatement()), _ -> describeColumns(query))
          .equals(listNamesAndTypes(columns, 1));
    } catch (SqlException _) {
      // A read by the view's name is always exact.
      client.checkHealth();
      return false;
    }
  }

  private List<List<String>> describeColumns(ViewQuery query) {
    String statement = "DESCRIBE (" + query.head() + query.tail() + ")";
    return listNamesAndTypes(client.queryTexts(statement, DESCRIPTION_COLUMN_COUNT), 0);
  }

  private static List<List<String>> listNamesAndTypes(List<Row> rows, int nameIndex) {
    return rows.stream()
        .map(row -> List.of(row.getString(nameIndex), row.getString(nameIndex + 1)))
        .toList();
  }
}
