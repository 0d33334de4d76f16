package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.Command;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Query.CommonTable;
import dev.shunter.sql.syntax.Query.RowLimit;
import dev.shunter.sql.syntax.Query.SelectItem;
import dev.shunter.sql.syntax.Query.SetOperation;
import dev.shunter.sql.syntax.Query.SetOperator;
import dev.shunter.sql.syntax.SortItem;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The recursive-descent parser of queries. */
public final class QueryParser {
  private static final Set<String> SELECT_LIST_ENDS =
      Keywords.splitWords(
          ") ; from where group having window union intersect except order limit offset fetch for on returning");

  private final TokenCursor cursor;
  private final OperatorParser terms;

  QueryParser(TokenCursor cursor) {
    this.cursor = cursor;
    terms = new OperatorParser(cursor, this);
  }

  /** Parses {@code tokens} of {@code source}, which must form exactly one query. */
  public static Query parseWholeQuery(String source, List<Token> tokens) {
    QueryParser parser = new QueryParser(new TokenCursor(source, tokens));
    return parser.parseToEnd(parser::parseQuery);
  }

  /** As {@link #parseWholeQuery}, but also accepts INSERT, UPDATE and DELETE. */
  public static Command parseWholeCommand(String source, List<Token> tokens) {
    QueryParser parser = new QueryParser(new TokenCursor(source, tokens));
    return parser.parseToEnd(parser::parseCommand);
  }

  private Command parseCommand() {
    cursor.addLevel();
    List<CommonTable> commonTables = parseCommonTables();
    return cursor.isAtAny(WriteParser.COMMANDS)
        ? new WriteParser(cursor, this).parseWrite(commonTables)
        : parseQueryBody(commonTables);
  }

  /** Parses {@code tokens} of {@code source}, which must form exactly one expression. */
  public static Term parseWholeTerm(String source, List<Token> tokens) {
    QueryParser parser = new QueryParser(new TokenCursor(source, tokens));
    return parser.parseToEnd(parser::parseTerm);
  }

  private <T> T parseToEnd(Supplier<T> parser) {
    T result = parser.get();
    cursor.accept(";");
    cursor.expectKind(Kind.END);
    return result;
  }

  Term parseTerm() {
    return terms.parseTerm();
  }

  Term parseOperand() {
    return cursor.parseNested(terms.getOperandParser()::parseOperand);
  }

  Query parseParenthesizedQuery() {
    return cursor.parseParenthesized(this::parseQuery);
  }

  /** Parses an ORDER BY clause if one comes next. */
  List<SortItem> parseOrdering() {
    return cursor.accept("order", "by") ? cursor.parseList(this::parseSortItem) : List.of();
  }

  SortItem parseSortItem() {
    Term term = parseTerm();
    boolean isDescending =
        !cursor.accept("asc")
            && !cursor.accept("using", "<")
            && (cursor.accept("desc") || cursor.accept("using", ">"));
    boolean isNullsFirst =
        !cursor.accept("nulls", "last") && (cursor.accept("nulls", "first") || isDescending);
    return new SortItem(term, isDescending, isNullsFirst);
  }

  private List<CommonTable> parseCommonTables() {
    if (!cursor.accept("with")) {
      return List.of();
    }
    boolean isRecursive = cursor.accept("recursive");
    return cursor.parseList(() -> parseCommonTable(isRecursive));
  }

  Query parseQuery() {
    cursor.addLevel();
    return parseQueryBody(parseCommonTables());
  }

  private Query parseQueryBody(List<CommonTable> commonTables) {
    Query inner =
        cursor.parseNested(() -> parseSetChain(Set.of("union", "except"), this::parseIntersection));
    int offset = cursor.getOffset();
    List<SortItem> ordering = parseOrdering();
    RowLimit limit = parseRowLimit(inner.limit());
    if (cursor.accept("for") && !cursor.accept("read", "only")) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute SELECT with a locking clause: queries take no row locks");
    }
    if ((!ordering.isEmpty() && !inner.ordering().isEmpty())
        || (!commonTables.isEmpty() && !inner.commonTables().isEmpty())) {
      throw createSyntaxError(offset, "multiple ORDER BY or WITH clauses not allowed");
    }
    return new Query(
        commonTables.isEmpty() ? inner.commonTables() : commonTables,
        inner.body(),
        ordering.isEmpty() ? inner.ordering() : ordering,
        limit);
  }

  private CommonTable parseCommonTable(boolean isRecursive) {
    int offset = cursor.getOffset();
    String name = cursor.parseName();
    cursor.commonTableNames.add(name);
    List<String> columnNames = cursor.parseOptionalNames();
    cursor.expect("as");
    boolean isNeverMaterialized =
        !cursor.accept("materialized") && cursor.accept("not", "materialized");
    Query query = parseParenthesizedQuery();
    Query.SearchClause search = cursor.accept("search") ? parseSearch() : null;
    Query.CycleClause cycle = cursor.accept("cycle") ? parseCycle() : null;
    return new CommonTable(
        name, columnNames, query, isRecursive, isNeverMaterialized, search, cycle, offset);
  }

  private Query.SearchClause parseSearch() {
    boolean isDepthFirst = cursor.isAt("depth");
    cursor.expect(isDepthFirst ? "depth" : "breadth", "first", "by");
    List<String> columnNames = cursor.parseList(cursor::parseName);
    cursor.expect("set");
    return new Query.SearchClause(isDepthFirst, columnNames, cursor.parseName());
  }

  private Query.CycleClause parseCycle() {
    List<String> columnNames = cursor.parseList(cursor::parseName);
    cursor.expect("set");
    String markName = cursor.parseName();
    Term cycleValue = new Term.KeywordConstant(true, cursor.getOffset());
    Term defaultValue = new Term.KeywordConstant(false, cursor.getOffset());
    if (cursor.accept("to")) {
      cycleValue = parseOperand();
      cursor.expect("default");
      defaultValue = parseOperand();
    }
    cursor.expect("using");
    return new Query.CycleClause(
        columnNames, markName, cycleValue, defaultValue, cursor.parseName());
  }

  private Query parseIntersection() {
    return cursor.parseNested(() -> parseSetChain(Set.of("intersect"), this::parsePrimary));
  }

  /** Parses left-associative set operations; a run of the same UNION becomes one operation. */
  private Query parseSetChain(Set<String> keywords, Supplier<Query> operandParser) {
    Query result = operandParser.get();
    SetOperation last = null;
    while (cursor.isAtAny(keywords)) {
      int offset = cursor.getOffset();
      SetOperator operator = SetOperator.valueOf(cursor.advance().text().toUpperCase(Locale.ROOT));
      boolean isAll = !cursor.accept("distinct") && cursor.accept("all");
      if (last == null
          || operator != SetOperator.UNION
          || last.operator() != operator
          || last.isAll() != isAll) {
        cursor.addLevel();
        last = new SetOperation(operator, isAll, new ArrayList<>(List.of(result)), offset);
        result = new Query(last);
      }
      last.operands().add(operandParser.get());
    }
    return result;
  }

  private Query parsePrimary() {
    if (cursor.isAt("(")) {
      return parseParenthesizedQuery();
    }
    if (cursor.accept("values")) {
      return new Query(
          new Query.ValueRows(
              cursor.parseList(() -> cursor.parseParenthesizedList(this::parseTerm))));
    }
    if (cursor.accept("table")) {
      List<SelectItem> items =
          List.of(new SelectItem(new Term.Star(List.of(), cursor.getOffset()), null));
      List<FromItem> from = List.of(new FromParser(cursor, this).parseNamedRelation());
      return new Query(new Query.Select(null, items, from, null, null, null, Map.of()));
    }
    if (cursor.isAtAny(WriteParser.COMMANDS)) {
      throw SqlErrors.createUnsupported(
          cursor.getOffset(),
          cursor.peek().text().toUpperCase(Locale.ROOT) + " within another statement");
    }
    cursor.rejectUnsupported("MERGE", "merge");
    cursor.expect("select");
    return new Query(parseSelect());
  }

  private Query.Select parseSelect() {
    List<Term> distinctOn = null;
    if (!cursor.accept("all") && cursor.accept("distinct")) {
      distinctOn = cursor.accept("on") ? cursor.parseParenthesizedList(this::parseTerm) : List.of();
    }
    boolean isEmpty = distinctOn == null && (cursor.isAtEnd() || cursor.isAtAny(SELECT_LIST_ENDS));
    List<SelectItem> items = isEmpty ? List.of() : cursor.parseList(this::parseSelectItem);
    SqlLimit.OUTPUT_COLUMNS.checkCount(items.size());
    if (cursor.isAt("into")) {
      throw new MisplacedIntoException(cursor.getOffset());
    }
    List<FromItem> from =
        cursor.accept("from")
            ? cursor.parseList(new FromParser(cursor, this)::parseItem)
            : List.of();
    Term where = cursor.accept("where") ? parseTerm() : null;
    Query.GroupBy groupBy =
        cursor.accept("group", "by") ? new GroupByParser(cursor, this).parseGroupBy() : null;
    Term having = cursor.accept("having") ? parseTerm() : null;
    return new Query.Select(distinctOn, items, from, where, groupBy, having, parseWindows());
  }

  SelectItem parseSelectItem() {
    int offset = cursor.getOffset();
    if (cursor.accept("*")) {
      return new SelectItem(new Term.Star(List.of(), offset), null);
    }
    Term term = parseTerm();
    Kind next = cursor.peek().kind();
    boolean hasAlias =
        cursor.accept("as")
            || next == Kind.QUOTED_NAME
            || (next == Kind.WORD && !cursor.isAtAny(Keywords.LABELS_AFTER_AS));
    return new SelectItem(term, hasAlias ? cursor.parseLabel() : null);
  }

  private Map<String, WindowDefinition> parseWindows() {
    Map<String, WindowDefinition> windows = new LinkedHashMap<>();
    if (cursor.accept("window")) {
      do {
        String name = cursor.parseName();
        cursor.expect("as");
        WindowDefinition window = new WindowParser(cursor, this).parseDefinition();
        if (windows.put(name, window) != null) {
          throw createError(
              SqlState.WINDOWING_ERROR,
              window.offset(),
              "window " + quote(name) + " is already defined");
        }
      } while (cursor.accept(","));
    }
    return windows;
  }

  /** Parses LIMIT, OFFSET and FETCH in any order, and adds them to those of {@code inner}. */
  private RowLimit parseRowLimit(RowLimit inner) {
    Term count = inner.count();
    Term offset = inner.offset();
    boolean isWithTies = inner.isWithTies();
    while (true) {
      int clauseOffset = cursor.getOffset();
      if (count == null && cursor.accept("limit")) {
        count = cursor.accept("all") ? new Term.KeywordConstant(null, clauseOffset) : parseTerm();
        if (cursor.isAt(",")) {
          throw createSyntaxError(clauseOffset, "LIMIT #,# syntax is not supported")
              .withHint("Use separate LIMIT and OFFSET clauses.");
        }
      } else if (offset == null && cursor.accept("offset")) {
        offset = parseTerm();
        acceptRowKeyword();
      } else if (count == null
          && (cursor.accept("fetch", "first") || cursor.accept("fetch", "next"))) {
        count = parseFetchCount(clauseOffset);
        isWithTies = cursor.accept("with", "ties");
        if (!isWithTies) {
          cursor.expect("only");
        }
      } else {
        return new RowLimit(count, offset, isWithTies);
      }
    }
  }

  private Term parseFetchCount(int offset) {
    if (acceptRowKeyword()) {
      return CallParser.createConstant(Kind.NUMBER, "1", offset);
    }
    Term count = parseTerm();
    if (!acceptRowKeyword()) {
      throw cursor.createUnexpected();
    }
    return count;
  }

  private boolean acceptRowKeyword() {
    return cursor.accept("row") || cursor.accept("rows");
  }
}
