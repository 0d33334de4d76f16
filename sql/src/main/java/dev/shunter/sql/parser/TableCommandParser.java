package dev.shunter.sql.parser;

import dev.shunter.sql.Statement;
import dev.shunter.sql.Statement.ViewName;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.CommitAction;
import dev.shunter.sql.TableCommand.Element;
import dev.shunter.sql.TableCommand.Header;
import dev.shunter.sql.TableCommand.IndexKind;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.SortItem;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements that define, empty and drop tables and materialized views. */
record TableCommandParser(String source, TokenCursor cursor, QueryAnalysis queries) {
  /** Returns null, and consumes nothing, if the statement is none of them. */
  @Nullable Statement parseCommand() {
    int start = cursor.getIndex();
    if (new RelationCommandParser(cursor).parseCommand() instanceof TableCommand command) {
      cursor.expectKind(Token.Kind.END);
      return createChange(command);
    }
    cursor.rewindTo(start);
    Statement statement = cursor.accept("create") ? parseCreate() : createChange(parseChange());
    if (statement == null) {
      cursor.rewindTo(start);
    } else {
      cursor.expectKind(Token.Kind.END);
    }
    return statement;
  }

  static ViewName parseTableName(TokenCursor cursor) {
    FromItem.NamedRelation relation = FromParser.parseRelationName(cursor, cursor.accept("only"));
    return new ViewName(relation.schema(), relation.name());
  }

  /** Parses TEMPORARY or UNLOGGED in any of their forms, and returns whether it is the former. */
  static boolean parsePersistence(TokenCursor cursor) {
    return !cursor.accept("unlogged")
        && Stream.of("temp", "temporary")
            .anyMatch(
                word ->
                    cursor.accept(word)
                        || cursor.accept("local", word)
                        || cursor.accept("global", word));
  }

  private static @Nullable Statement createChange(@Nullable TableCommand command) {
    return command == null ? null : new Statement.ChangeTable(command, null);
  }

  private @Nullable TableCommand parseChange() {
    if (cursor.accept("refresh", "materialized", "view")) {
      cursor.accept("concurrently");
      return new TableCommand.Refresh(parseTableName(cursor), parseDataClause());
    }
    if (cursor.accept("alter", "materialized", "view")) {
      return parseAlterView();
    }
    boolean isView = cursor.accept("drop", "materialized", "view");
    if (isView || cursor.accept("drop", "table")) {
      boolean isMissingAllowed = cursor.accept("if", "exists");
      return new TableCommand.Drop(
          parseTableNames(), isView, isMissingAllowed, parseCascade(cursor));
    }
    if (cursor.accept("drop", "index")) {
      boolean isMissingAllowed = cursor.accept("if", "exists");
      List<ViewName> names = parseTableNames();
      parseCascade(cursor);
      return new TableCommand.DropIndex(names, isMissingAllowed);
    }
    if (cursor.accept("truncate")) {
      cursor.accept("table");
      List<ViewName> names = parseTableNames();
      boolean restartsIdentity =
          !cursor.accept("continue", "identity") && cursor.accept("restart", "identity");
      parseCascade(cursor);
      return new TableCommand.Truncate(names, restartsIdentity);
    }
    if (cursor.accept("analyze") || cursor.accept("analyse")) {
      cursor.accept("verbose");
      return new TableCommand.Analyze(cursor.isAtEnd() ? List.of() : parseAnalyzedTables());
    }
    return cursor.accept("alter", "table") ? parseAlter() : null;
  }

  private List<ViewName> parseTableNames() {
    return cursor.parseList(() -> parseTableName(cursor));
  }

  private List<ViewName> parseAnalyzedTables() {
    return cursor.parseList(
        () -> {
          ViewName name = parseTableName(cursor);
          cursor.parseOptionalNames();
          return name;
        });
  }

  static boolean parseCascade(TokenCursor cursor) {
    return !cursor.accept("restrict") && cursor.accept("cascade");
  }

  private TableCommand parseAlter() {
    boolean isMissingAllowed = cursor.accept("if", "exists");
    ViewName name = parseTableName(cursor);
    if (!cursor.isAt("add")) {
      throw SqlErrors.createUnsupported(
              cursor.getOffset(), "ALTER TABLE other than ADD, RENAME TO and OWNER TO")
          .withHint("Use CREATE TABLE AS. Shunter never changes a backend's table.");
    }
    List<Element> elements = new ArrayList<>();
    do {
      cursor.expect("add");
      cursor.accept("column");
      cursor.rejectUnsupported("ADD COLUMN IF NOT EXISTS", "if", "not");
      elements.addAll(new TableElementParser(cursor).parseElement());
    } while (cursor.accept(","));
    return new TableCommand.AddElements(name, isMissingAllowed, elements);
  }

  private @Nullable Statement parseCreate() {
    if (cursor.isAt("index") || cursor.isAt("unique", "index")) {
      return createChange(parseIndex());
    }
    if (cursor.accept("materialized", "view")) {
      return createChange(parseCreateView());
    }
    boolean isTemporary = parsePersistence(cursor);
    if (!cursor.accept("table")) {
      return null;
    }
    boolean isExistingAllowed = cursor.accept("if", "not", "exists");
    ViewName name = parseTableName(cursor);
    boolean hasElements =
        cursor.isAt("(") && !cursor.peek(2).matches(",") && !cursor.peek(2).matches(")");
    List<Element> elements = hasElements ? parseElements() : List.of();
    List<String> columnNames = hasElements ? List.of() : cursor.parseOptionalNames();
    cursor.rejectUnsupported("table inheritance", "inherits");
    cursor.rejectUnsupported("partitioning", "partition");
    cursor.rejectUnsupported("a storage parameter", "with", "(");
    cursor.accept("without", "oids");
    Header header = new Header(name, isTemporary, isExistingAllowed, parseCommitAction());
    if (hasElements) {
      return createChange(new TableCommand.Create(header, elements));
    }
    cursor.expect("as");
    StatementText query = skipQuery();
    var command = new TableCommand.CreateAs(header, columnNames, parseDataClause());
    cursor.expectKind(Token.Kind.END);
    return new Statement.ChangeTable(command, queries.analyzeSelect(query));
  }

  private TableCommand parseCreateView() {
    boolean isExistingAllowed = cursor.accept("if", "not", "exists");
    Header header =
        new Header(parseTableName(cursor), false, isExistingAllowed, CommitAction.PRESERVE_ROWS);
    List<String> columnNames = cursor.parseOptionalNames();
    String interval = cursor.accept("with") ? parseIntervalOption(true) : null;
    cursor.expect("as");
    StatementText query = skipQuery();
    List<Token> tokens = Lexer.tokenize(source, query.start(), query.end());
    // Refuses a write or SELECT INTO, which the analysis of the text would accept.
    QueryParser.parseWholeQuery(source, tokens);
    if (tokens.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)) {
      throw SqlErrors.createUnsupported(query.start(), "a parameter in a materialized view");
    }
    return new TableCommand.CreateMaterializedView(
        header, columnNames, interval, query, parseDataClause());
  }

  private @Nullable TableCommand parseAlterView() {
    boolean isMissingAllowed = cursor.accept("if", "exists");
    ViewName name = parseTableName(cursor);
    return cursor.isAt("set", "(") || cursor.isAt("reset")
        ? new TableCommand.SetRefreshInterval(
            name, isMissingAllowed, parseIntervalOption(cursor.advance().matches("set")))
        : null;
  }

  /** Returns the value of {@code refresh_interval}, which is the only option. */
  private @Nullable String parseIntervalOption(boolean hasValue) {
    cursor.expect("(");
    if (!cursor.accept("refresh_interval")) {
      throw SqlErrors.createUnsupported(
          cursor.getOffset(), "an option other than refresh_interval");
    }
    String value =
        hasValue && cursor.accept("=") ? cursor.expectKind(Token.Kind.STRING).text() : null;
    if (hasValue && value == null) {
      throw cursor.createUnexpected();
    }
    cursor.expect(")");
    return value;
  }

  private List<Element> parseElements() {
    return cursor.accept("(", ")")
        ? List.of()
        : cursor.parseParenthesizedList(new TableElementParser(cursor)::parseElement).stream()
            .flatMap(List::stream)
            .toList();
  }

  private CommitAction parseCommitAction() {
    if (cursor.accept("on", "commit", "drop")) {
      return CommitAction.DROP;
    }
    if (cursor.accept("on", "commit", "delete", "rows")) {
      return CommitAction.DELETE_ROWS;
    }
    cursor.accept("on", "commit", "preserve", "rows");
    return CommitAction.PRESERVE_ROWS;
  }

  private StatementText skipQuery() {
    int start = cursor.getOffset();
    while (!cursor.isAtEnd()
        && !(cursor.isAt("with", "data") && cursor.peek(2).kind() == Token.Kind.END)
        && !cursor.isAt("with", "no", "data")) {
      cursor.skipBalanced();
    }
    return new StatementText(source, start, cursor.getOffset());
  }

  private boolean parseDataClause() {
    return cursor.accept("with", "data") || !cursor.accept("with", "no", "data");
  }

  private TableCommand parseIndex() {
    boolean isUnique = cursor.accept("unique");
    cursor.expect("index");
    cursor.accept("concurrently");
    boolean isExistingAllowed = cursor.accept("if", "not", "exists");
    String name = cursor.isAt("on") ? "" : cursor.parseName();
    cursor.expect("on");
    ViewName tableName = parseTableName(cursor);
    if (cursor.accept("using")) {
      cursor.parseName();
    }
    List<String> columnNames = cursor.parseParenthesizedList(this::parseIndexColumn);
    boolean areNullsDistinct = new TableElementParser(cursor).parseNullsDistinct();
    cursor.rejectUnsupported("a partial index", "where");
    return new TableCommand.CreateIndex(
        tableName,
        isExistingAllowed,
        new TableCommand.Index(
            name,
            isUnique ? IndexKind.UNIQUE_INDEX : IndexKind.PLAIN_INDEX,
            columnNames,
            areNullsDistinct));
  }

  private String parseIndexColumn() {
    SortItem item = new QueryParser(cursor).parseSortItem();
    if (item.term() instanceof Term.Name(var parts, _) && parts.size() == 1) {
      return parts.getFirst();
    }
    throw SqlErrors.createUnsupported(item.term().offset(), "an index of an expression");
  }
}
