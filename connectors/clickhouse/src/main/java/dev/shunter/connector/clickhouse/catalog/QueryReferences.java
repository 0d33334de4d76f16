package dev.shunter.connector.clickhouse.catalog;

import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a stored query reads, according to ClickHouse's syntax tree of it. An unqualified name has
 * an empty database.
 *
 * @param fromTables the names in FROM clauses, except those of common tables
 * @param identifiers the names on the right of IN, and others with a dot: columns or tables
 * @param functions the table functions that read something, and the functions that read a Join
 *     table, or a dictionary whose name is computed
 * @param dictionaries those that other calls name
 */
record QueryReferences(
    List<TableName> fromTables,
    List<TableName> identifiers,
    List<String> functions,
    List<TableName> dictionaries) {
  private static final Pattern DICTIONARY_CALL =
      Pattern.compile(
          "Function (?:dict[A-Z]\\w*|dictionary) .*\\n *ExpressionList .*\\n *(?:Identifier |Literal ')([^'\\n]+)");
  private static final String QUALIFIED_NAME = " ([^.\\n]+)\\.(.+?)(?: \\((?:alias|children) .*)?$";
  private static final Pattern FROM_TABLE =
      Pattern.compile("^ *TableIdentifier" + QUALIFIED_NAME, Pattern.MULTILINE);
  private static final Pattern IDENTIFIER =
      Pattern.compile("^ *Identifier" + QUALIFIED_NAME, Pattern.MULTILINE);
  private static final String UNQUALIFIED_NAME =
      " (?<name>[^.\\n]+?)(?: \\((?:alias|children) .*)?$";
  private static final Pattern UNQUALIFIED_TABLE =
      Pattern.compile("^ *TableIdentifier" + UNQUALIFIED_NAME, Pattern.MULTILINE);

  /**
   * The tree indents each level by one space. The lookahead leaves the left operand to later
   * matches.
   */
  private static final Pattern UNQUALIFIED_SET =
      Pattern.compile(
          "^( *)Function (?i:(?:global)?(?:not)?(?:null)?in) (?=.*\\n.*\\n.*\\n(?:\\1   .*\\n)*+\\1  Identifier"
              + UNQUALIFIED_NAME
              + ")",
          Pattern.MULTILINE);

  private static final Pattern READING_FUNCTION =
      Pattern.compile("(?:TableExpression .*\\n *Function |Function (?=dict[A-Z]|joinGet))(\\S+)");
  private static final Pattern SELF_CONTAINED_FUNCTION =
      Pattern.compile("(?i)(numbers|zeros)(_mt)?|generate_?series|values|view|format|null");

  /** A function with a qualified name is a parameterized view. */
  private static final Pattern TABLE_READING_FUNCTION =
      Pattern.compile("merge|cluster.*|joinGet.*|.*\\..*");

  static QueryReferences parseQuery(ClickHouseClient client, String query) {
    // Outside a subquery, a SETTINGS clause would apply to the EXPLAIN itself.
    String tree =
        client.queryTexts("EXPLAIN AST SELECT 1 FROM (" + query + ")", 1).stream()
            .map(row -> row.getString(0))
            .collect(joining("\n"));
    List<String> functions =
        READING_FUNCTION
            .matcher(DICTIONARY_CALL.matcher(tree).replaceAll(""))
            .results()
            .map(call -> call.group(1))
            .filter(SELF_CONTAINED_FUNCTION.asMatchPredicate().negate())
            .toList();
    Stream<TableName> unqualifiedTables = findUnqualifiedNames(UNQUALIFIED_TABLE, tree, query);
    return new QueryReferences(
        Stream.concat(findNames(FROM_TABLE, tree).stream(), unqualifiedTables).toList(),
        Stream.concat(
                findNames(IDENTIFIER, tree).stream(),
                findUnqualifiedNames(UNQUALIFIED_SET, tree, query))
            .toList(),
        functions,
        DICTIONARY_CALL
            .matcher(tree)
            .results()
            .map(call -> parseDictionaryName(call.group(1), ""))
            .toList());
  }

  /** Parses the string by which a function or an engine names a dictionary. */
  static TableName parseDictionaryName(String text, String defaultDatabase) {
    int dotIndex = text.indexOf('.');
    return new TableName(
        dotIndex < 0 ? defaultDatabase : text.substring(0, dotIndex), text.substring(dotIndex + 1));
  }

  /** Resolves the unqualified names that are among the {@code relations} of {@code database}. */
  QueryReferences qualifyNames(String database, Set<String> relations) {
    return new QueryReferences(
        qualifyTables(fromTables, database, relations),
        qualifyTables(identifiers, database, relations),
        functions.stream()
            .map(name -> relations.contains(name) ? database + "." + name : name)
            .toList(),
        dictionaries.stream()
            .map(name -> name.database().isEmpty() ? new TableName(database, name.table()) : name)
            .toList());
  }

  /**
   * Tests whether the query calls a function such as {@code url}, or computes a dictionary's name.
   */
  boolean readsOtherSystem() {
    return !functions.stream().allMatch(TABLE_READING_FUNCTION.asMatchPredicate());
  }

  /** Tests whether the query names a table in a string, or calls a parameterized view. */
  boolean readsUnnamedTable() {
    return functions.stream().anyMatch(TABLE_READING_FUNCTION.asMatchPredicate());
  }

  /** Tests whether the query calls {@code merge} or a parameterized view. */
  boolean readsUnnamedLocalRelation() {
    return functions.stream().anyMatch(name -> name.equals("merge") || name.contains("."));
  }

  /** Tests whether a function reads a table that can have skipping indexes, unlike a Join table. */
  boolean readsUnnamedIndexes() {
    return functions.stream()
        .filter(name -> !name.startsWith("joinGet") || name.contains("."))
        .anyMatch(TABLE_READING_FUNCTION.asMatchPredicate().or(name -> name.startsWith("remote")));
  }

  private static List<TableName> qualifyTables(
      List<TableName> names, String database, Set<String> relations) {
    return names.stream()
        .filter(name -> !name.database().isEmpty() || relations.contains(name.table()))
        .map(name -> name.database().isEmpty() ? new TableName(database, name.table()) : name)
        .distinct()
        .toList();
  }

  /** The tree omits the names of common tables, so they are found in {@code query}. */
  private static Stream<TableName> findUnqualifiedNames(
      Pattern pattern, String tree, String query) {
    return pattern
        .matcher(tree)
        .results()
        .map(match -> match.group("name"))
        .filter(
            name ->
                !Pattern.compile("[ `]" + Pattern.quote(name) + "`? AS (MATERIALIZED )?\\(")
                    .matcher(query)
                    .find())
        .map(name -> new TableName("", name));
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
