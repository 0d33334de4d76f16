package dev.shunter.sql.parser;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.StatementText;
import java.util.List;
import java.util.stream.Collectors;

/** The query of COPY of a table, which omits child tables and generated columns. */
final class CopyQueries {
  private CopyQueries() {}

  /** {@code tableText} and {@code columnsText} are SQL; the latter is {@code *} for no list. */
  static PreparedQuery analyzeTableQuery(
      QueryAnalysis queries, String tableText, String columnsText) {
    PreparedQuery query = analyzeSelect(queries, columnsText, tableText);
    QueryTemplate template = query.getTemplate();
    for (Table table : template.getTables()) {
      if (table.handle() instanceof Table.InheritanceMember member && isNamed(table, template)) {
        List<String> generatedNames = member.generatedColumnNames();
        if (!columnsText.equals("*")) {
          requireStoredColumns(template.getOutputNames(), generatedNames);
        }
        String storedColumnsText =
            !columnsText.equals("*") || generatedNames.isEmpty()
                ? columnsText
                : template.getOutputNames().stream()
                    .filter(name -> !generatedNames.contains(name))
                    .map(Quoting::quoteIdentifier)
                    .collect(Collectors.joining(", "));
        return analyzeSelect(
            queries, storedColumnsText, (member.isPartitioned() ? "" : "ONLY ") + tableText);
      }
    }
    return query;
  }

  private static void requireStoredColumns(List<String> names, List<String> generatedNames) {
    for (String name : names) {
      if (generatedNames.contains(name)) {
        throw new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name + "\" is a generated column")
            .withHint("Use COPY (SELECT ...) TO STDOUT.");
      }
    }
  }

  /** Tests whether the query names {@code table} itself, and not a view of it. */
  private static boolean isNamed(Table table, QueryTemplate template) {
    return template.getRelationUses().stream()
        .anyMatch(
            use ->
                use.viewOwner() == null
                    && use.relation().schema().equals(table.schema())
                    && use.relation().name().equals(table.name()));
  }

  private static PreparedQuery analyzeSelect(QueryAnalysis queries, String columns, String from) {
    return queries.analyzeQuery(
        new StatementText("SELECT " + columns + " FROM " + from), List.of());
  }
}
