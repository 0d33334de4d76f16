package dev.shunter.connector.clickhouse.catalog;

import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a stored query reads, according to ClickHouse's syntax tree of it.
 *
 * @param fromTables the qualified names in FROM clauses; an unqualified one is a common table
 * @param identifiers other names with a dot: columns, or tables on the right of IN
 * @param readsOtherSystem whether it reads a dictionary, or calls a table function such as {@code
 *     url}
 * @param readsUnnamedTable whether it names a table in a string
 */
record QueryReferences(
    List<TableName> fromTables,
    List<TableName> identifiers,
    boolean readsOtherSystem,
    boolean readsUnnamedTable) {
  private static final String QUALIFIED_NAME = " ([^.\\n]+)\\.(.+?)(?: \\((?:alias|children) .*)?$";
  private static final Pattern FROM_TABLE =
      Pattern.compile("^ *TableIdentifier" + QUALIFIED_NAME, Pattern.MULTILINE);
  private static final Pattern IDENTIFIER =
      Pattern.compile("^ *Identifier" + QUALIFIED_NAME, Pattern.MULTILINE);
  private static final Pattern READING_FUNCTION =
      Pattern.compile("(?:TableExpression .*\\n *Function |Function (?=dict[A-Z]|joinGet))(\\S+)");
  private static final Pattern SELF_CONTAINED_FUNCTION =
      Pattern.compile("(?i)(numbers|zeros)(_mt)?|generate_?series|values|view|format|null");

  /** A function with a qualified name is a parameterized view. */
  private static final Pattern TABLE_READING_FUNCTION =
      Pattern.compile("merge|cluster.*|joinGet.*|.*\\..*");

  static QueryReferences parseQuery(ClickHouseClient client, String query) {
    String tree =
        client.queryTexts("EXPLAIN AST " + query, 1).stream()
            .map(row -> row.getString(0))
            .collect(joining("\n"));
    List<String> functions =
        READING_FUNCTION
            .matcher(tree)
            .results()
            .map(call -> call.group(1))
            .filter(SELF_CONTAINED_FUNCTION.asMatchPredicate().negate())
            .toList();
    return new QueryReferences(
        findNames(FROM_TABLE, tree),
        findNames(IDENTIFIER, tree),
        !functions.stream().allMatch(TABLE_READING_FUNCTION.asMatchPredicate()),
        functions.stream().anyMatch(TABLE_READING_FUNCTION.asMatchPredicate()));
  }

  private static List<TableName> findNames(Pattern pattern, String tree) {
    return pattern
        .matcher(tree)
        .results()
        .map(name -> new TableName(name.group(1), name.group(2)))
        .distinct()
        .toList();
  }
}
