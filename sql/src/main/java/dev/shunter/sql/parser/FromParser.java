package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;

import dev.shunter.core.error.SqlState;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.FromItem.JoinType;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses one FROM clause. */
final class FromParser {
  private static final Set<String> OUTER_JOIN_STARTS = Set.of("left", "right", "full");
  private static final Set<String> JOIN_STARTS =
      Keywords.splitWords("join inner cross natural left right full");
  private static final Set<String> KEYWORD_FUNCTIONS =
      Keywords.splitWords("cast current_date current_timestamp current_user current_schema user");

  private final TokenCursor cursor;
  private final QueryParser queries;
  private int relationCount;

  FromParser(TokenCursor cursor, QueryParser queries) {
    this.cursor = cursor;
    this.queries = queries;
  }

  FromItem parseItem() {
    FromItem item = parsePrimary();
    while (cursor.isAtAny(JOIN_STARTS)) {
      item = parseJoin(item);
    }
    return item;
  }

  FromItem parseNamedRelation() {
    boolean isOnly = cursor.accept("only");
    return isOnly && cursor.isAt("(")
        ? cursor.parseParenthesized(() -> parseRelationName(cursor, true))
        : parseRelationName(cursor, isOnly);
  }

  static FromItem.NamedRelation parseRelationName(TokenCursor cursor, boolean isOnly) {
    int offset = cursor.getOffset();
    if (!cursor.isAtName()) {
      throw cursor.createUnexpected();
    }
    int startIndex = cursor.getIndex();
    List<String> parts = cursor.parseQualifiedName();
    if (parts.size() > 3) {
      throw createSyntaxError(
          offset, "improper qualified name (too many dotted names): " + String.join(".", parts));
    }
    String schema = parts.size() > 1 ? parts.get(parts.size() - 2) : null;
    var relation = new FromItem.NamedRelation(schema, parts.getLast(), isOnly, offset);
    cursor.relationReferences.add(
        new TokenCursor.RelationReference(relation, startIndex, cursor.getIndex()));
    return relation;
  }

  private FromItem parseJoin(FromItem left) {
    int offset = cursor.getOffset();
    boolean isCross = cursor.accept("cross");
    boolean isNatural = !isCross && cursor.accept("natural");
    JoinType type = JoinType.INNER;
    if (!isCross && !cursor.accept("inner") && cursor.isAtAny(OUTER_JOIN_STARTS)) {
      type = JoinType.valueOf(cursor.advance().text().toUpperCase(Locale.ROOT));
      cursor.accept("outer");
    }
    cursor.expect("join");
    boolean isQualified = !isCross && !isNatural;
    FromItem right = isQualified ? parseItem() : parsePrimary();
    Term condition = null;
    List<String> usingColumns = List.of();
    String usingAlias = null;
    if (isQualified && cursor.accept("using")) {
      usingColumns = cursor.parseParenthesizedList(cursor::parseName);
      usingAlias = cursor.accept("as") ? cursor.parseName() : null;
    } else if (isQualified) {
      cursor.expect("on");
      condition = queries.parseTerm();
    }
    return new FromItem.JoinedTable(
        type, left, right, condition, isNatural, usingColumns, usingAlias, offset);
  }

  private FromItem parsePrimary() {
    boolean isLateral = cursor.accept("lateral");
    FromItem item;
    if (cursor.isAt("(") && !cursor.isAtQuery()) {
      item = cursor.parseParenthesized(this::parseItem);
    } else {
      SqlLimit.JOINED_RELATIONS.checkCount(++relationCount);
      item = parseRelation(isLateral);
    }
    boolean isTable = item instanceof FromItem.NamedRelation;
    int offset = cursor.getOffset();
    if (item instanceof FromItem.FunctionTable table && cursor.isAt("as", "(")) {
      cursor.advance();
      return parseColumnDefinitions(table);
    }
    if (cursor.accept("as") || cursor.isAtName()) {
      String alias = cursor.parseName();
      if (item instanceof FromItem.FunctionTable table
          && cursor.isAt("(")
          && isAtColumnDefinition()) {
        item = parseColumnDefinitions(table);
      }
      item = new FromItem.Aliased(item, alias, cursor.parseOptionalNames(), offset);
    }
    return (isTable && cursor.accept("tablesample")) ? parseSample(item) : item;
  }

  private FromItem parseSample(FromItem table) {
    int offset = cursor.getOffset();
    String method = cursor.parseName();
    if (!method.equals("bernoulli") && !method.equals("system")) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, offset, "tablesample method " + method + " does not exist");
    }
    Term percentage = cursor.parseParenthesized(queries::parseTerm);
    cursor.rejectUnsupported("TABLESAMPLE with REPEATABLE", "repeatable");
    return new FromItem.SampledTable(table, percentage);
  }

  private FromItem parseColumnDefinitions(FromItem.FunctionTable table) {
    if (table.calls().size() > 1 || table.hasOrdinality()) {
      throw createSyntaxError(
          cursor.getOffset(),
          "a column definition list cannot be used with several functions or WITH ORDINALITY");
    }
    List<String> names = new ArrayList<>();
    List<TypeName> types =
        cursor.parseParenthesizedList(
            () -> {
              names.add(cursor.parseName());
              return new TypeParser(cursor).parseTypeName();
            });
    return new FromItem.RecordTable(table.calls().getFirst(), names, types);
  }

  private boolean isAtColumnDefinition() {
    return !cursor.peek(2).matches(",") && !cursor.peek(2).matches(")");
  }

  private FromItem parseRelation(boolean isLateral) {
    if (cursor.isAt("(")) {
      return new FromItem.DerivedTable(queries.parseParenthesizedQuery(), isLateral);
    }
    List<Term> calls;
    if (cursor.accept("rows", "from")) {
      calls =
          cursor.parseParenthesizedList(
              () -> {
                Term call = queries.parseOperand();
                cursor.rejectUnsupported("a column definition list in ROWS FROM", "as", "(");
                return call;
              });
    } else if (!cursor.isAt("only") && isAtFunction()) {
      calls = List.of(queries.parseOperand());
    } else {
      FromItem relation = parseNamedRelation();
      cursor.accept("*");
      return relation;
    }
    return new FromItem.FunctionTable(calls, cursor.accept("with", "ordinality"));
  }

  private boolean isAtFunction() {
    return cursor.isAtAny(KEYWORD_FUNCTIONS)
        || cursor.peek(1).matches("(")
        || (cursor.peek(1).matches(".") && cursor.peek(3).matches("("));
  }
}
