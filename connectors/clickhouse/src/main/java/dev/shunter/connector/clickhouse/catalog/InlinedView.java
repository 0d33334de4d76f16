package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.catalog.TableDefinition.IDENTIFIER;
import static dev.shunter.connector.clickhouse.catalog.TableDefinition.unquoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A view in a form whose own conditions reach no skipping index, for a user who cannot disable
 * those. Its query reads the indexed columns through {@code arrayJoin}, which no condition on them
 * passes. The conditions on other columns still prune by the keys.
 *
 * @param sql replaces the relation's name in statements
 * @param inlinedNames the views whose queries {@code sql} contains
 */
record InlinedView(String sql, Set<TableName> inlinedNames) {
  private static final Pattern CONDITION = Pattern.compile(" (WHERE|HAVING|QUALIFY|ON|USING) ");
  private static final Pattern ASTERISK = Pattern.compile("(SELECT |DISTINCT |, |\\.)\\*");
  private static final Pattern WORD = Pattern.compile(IDENTIFIER);

  /** The first two alternatives skip string literals and quoted names. */
  private static final Pattern FROM_ITEM =
      Pattern.compile(
          ("'(?:[^'\\\\]|\\\\.)*+'|`(?:[^`\\\\]|\\\\.)*+`|(?<keyword>FROM |JOIN |, )%1$s\\.%1$s"
                  + "(?![\\w.(])(?: AS (?<alias>%1$s))?(?<modifier> FINAL)?")
              .formatted(IDENTIFIER));

  static InlinedView createUnchanged(TableDefinition relation) {
    return new InlinedView(relation.name().formatSql(), Set.of());
  }

  /** Leaves {@code relation} unchanged if it has no such condition, or no equivalent form. */
  static InlinedView hideIndexes(
      TableDefinition relation, TableResolver tables, SourceResolver sources) {
    List<TableDefinition> dependencies = tables.listDependencies(relation);
    // A join with a subquery would run on the configured server instead of the shards.
    if (!relation.engine().equals("View")
        || dependencies == null
        || dependencies.stream().anyMatch(TableDefinition::readsShards)
        || sources.needsTextIndexes(relation, List.of())) {
      return createUnchanged(relation);
    }
    String queries =
        dependencies.stream()
            .filter(view -> view.engine().equals("View"))
            .map(TableDefinition::query)
            .collect(joining(" "));
    Rewriter rewriter = new Rewriter(tables, sources, collectWords(queries), new HashSet<>());
    if (!CONDITION.matcher(queries).find() || !rewriter.isInlinable(relation)) {
      return createUnchanged(relation);
    }
    String sql = rewriter.formatView(relation);
    return tables.isValidReplacement(relation, sql)
        ? new InlinedView(sql, Set.copyOf(rewriter.inlinedNames))
        : createUnchanged(relation);
  }

  /** A column of a Nested type is split into its words, since it need not be quoted. */
  private static Set<String> collectWords(String text) {
    return WORD.matcher(text)
        .results()
        .flatMap(word -> Stream.of(unquoteName(word.group()).split("\\.", -1)))
        .collect(toSet());
  }

  /**
   * @param words those in the queries of all views
   */
  private record Rewriter(
      TableResolver tables,
      SourceResolver sources,
      Set<String> words,
      Set<TableName> inlinedNames) {
    /** A definer's grants, a view's settings and its row policy need the view itself. */
    boolean isInlinable(TableDefinition view) {
      return !listIndexedColumns(view).isEmpty()
          && !view.hasDefiner()
          && !view.query().contains(" SETTINGS ")
          && !sources.mayHaveRowPolicy(view);
    }

    /** A view converts the columns of its query to their declared types. */
    String formatView(TableDefinition view) {
      inlinedNames.add(view.name());
      StringJoiner columns = new StringJoiner(", ");
      for (String element : view.listElements()) {
        Matcher name = WORD.matcher(element);
        if (name.lookingAt()) {
          String type = element.substring(name.end()).replaceFirst(" COMMENT '.*", "");
          columns.add("CAST(_view.%1$s AS%2$s) AS %1$s".formatted(name.group(), type));
        }
      }
      String query =
          FROM_ITEM
              .matcher(view.query())
              .replaceAll(item -> Matcher.quoteReplacement(formatFromItem(item, view)));
      return "(SELECT %s FROM (%s) AS _view)".formatted(columns, query);
    }

    private String formatFromItem(MatchResult item, TableDefinition view) {
      if (item.group("keyword") == null) {
        return item.group();
      }
      TableName name = new TableName(unquoteName(item.group(2)), unquoteName(item.group(3)));
      if (!tables.parseQuery(view.query()).fromTables().contains(name)
          || !(tables.findDefinition(name) instanceof TableDefinition table)
          || listIndexedColumns(table).isEmpty()) {
        return item.group();
      }
      String modifier = item.group("modifier") == null ? "" : " FINAL";
      String alias = item.group("alias") == null ? item.group(3) : item.group("alias");
      String subquery =
          table.engine().equals("View") && modifier.isEmpty() && isInlinable(table)
              ? formatView(table)
              : formatScan(table, modifier, ASTERISK.matcher(view.query()).find());
      return item.group("keyword") + subquery + " AS " + alias;
    }

    /** Unlike the asterisk, a pattern also selects the MATERIALIZED and ALIAS columns. */
    private String formatScan(TableDefinition table, String modifier, boolean hasAsterisk) {
      return "(SELECT %s REPLACE (%s) FROM %s%s)"
          .formatted(
              hasAsterisk ? "*" : "COLUMNS('.*')",
              listIndexedColumns(table).stream()
                  .map(
                      column ->
                          "CAST(arrayJoin([%1$s]), toTypeName(%1$s)) AS %1$s"
                              .formatted(quoteName(column)))
                  .collect(joining(", ")),
              table.name().formatSql(),
              modifier);
    }

    /** Lists the columns in and below {@code relation} that a view names and an index may cover. */
    private List<String> listIndexedColumns(TableDefinition relation) {
      return Stream.ofNullable(tables.listDependencies(relation))
          .flatMap(List::stream)
          .filter(TableDefinition::isMergeTree)
          .flatMap(Rewriter::streamIndexedColumns)
          .filter(column -> words.containsAll(collectWords(quoteName(column))))
          .distinct()
          .toList();
    }

    private static Stream<String> streamIndexedColumns(TableDefinition table) {
      List<String> elements = table.listElements();
      Set<String> indexWords =
          collectWords(
              elements.stream()
                  .filter(element -> element.startsWith("INDEX "))
                  .map(index -> index.replaceFirst("^INDEX " + IDENTIFIER + "(.*) TYPE .*", "$2"))
                  .collect(joining(" ")));
      return elements.stream()
          .filter(element -> element.startsWith("`") && !indexWords.isEmpty())
          .flatMap(element -> WORD.matcher(element).results().limit(1))
          .map(name -> unquoteName(name.group()))
          .filter(
              column ->
                  table.mayCompute(column)
                      || indexWords.containsAll(collectWords(quoteName(column))));
    }
  }
}
