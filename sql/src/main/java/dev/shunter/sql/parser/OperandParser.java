package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;

import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Term.FunctionCall;
import dev.shunter.sql.syntax.Term.SubqueryKind;
import dev.shunter.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the operands of operators, with their casts, subscripts and field selections. */
final class OperandParser {
  private final TokenCursor cursor;
  private final OperatorParser terms;
  private final QueryParser queries;
  private final TypeParser types;
  private final CallParser calls;

  OperandParser(TokenCursor cursor, OperatorParser terms, QueryParser queries) {
    this.cursor = cursor;
    this.terms = terms;
    this.queries = queries;
    types = new TypeParser(cursor);
    calls = new CallParser(cursor, terms, queries);
  }

  Term parseOperand() {
    cursor.addLevel();
    Term operand = parsePrimary();
    while (true) {
      int offset = cursor.getOffset();
      if (cursor.accept("::")) {
        operand = new Term.TypeCast(operand, types.parseTypeName(), offset);
      } else if (cursor.accept("[")) {
        boolean isFurtherDimension =
            cursor.peek(-2).matches("]")
                && (operand instanceof Term.Subscript || operand instanceof Term.Slice);
        Term array = operand;
        operand = parseSubscript(array);
        if (isFurtherDimension && (array instanceof Term.Slice || operand instanceof Term.Slice)) {
          throw SqlErrors.createUnsupported(offset, "a slice with several dimensions")
              .withHint("To subscript a slice, put it in parentheses.");
        }
      } else if (cursor.accept(".")) {
        String field = cursor.accept("*") ? null : cursor.parseLabel();
        operand = new Term.FieldAccess(operand, field, operand.offset());
      } else {
        return operand;
      }
      cursor.addLevel();
    }
  }

  private Term parseSubscript(Term array) {
    Term lower = cursor.isAt(":") ? null : terms.parseTerm();
    if (lower != null && cursor.accept("]")) {
      return new Term.Subscript(array, lower, array.offset());
    }
    cursor.expect(":");
    Term upper = cursor.isAt("]") ? null : terms.parseTerm();
    cursor.expect("]");
    return new Term.Slice(array, lower, upper, array.offset());
  }

  private Term parsePrimary() {
    Token token = cursor.peek();
    int offset = token.start();
    return switch (token.kind()) {
      case NUMBER, STRING -> new Term.Constant(cursor.advance(), false, offset);
      case PARAMETER -> new Term.ClientParameter(Integer.parseInt(cursor.advance().text()), offset);
      case QUOTED_NAME -> parseNamed();
      case WORD -> {
        Term keywordTerm = parseKeywordTerm(token);
        yield keywordTerm == null ? parseNamed() : keywordTerm;
      }
      default -> {
        if (cursor.isAtParenthesizedQuery()) {
          yield new Term.Subquery(SubqueryKind.SCALAR, queries.parseParenthesizedQuery(), offset);
        }
        List<Term> fields = cursor.parseParenthesizedList(terms::parseTerm);
        yield fields.size() == 1 ? fields.getFirst() : new Term.RowConstructor(fields, offset);
      }
    };
  }

  /** Parses the construct that starts with {@code keyword}; returns null if there is none. */
  private @Nullable Term parseKeywordTerm(Token keyword) {
    int start = cursor.getIndex();
    int offset = keyword.start();
    cursor.advance();
    boolean isCall = cursor.isAt("(");
    Term term =
        switch (keyword.text()) {
          case "true", "false" -> new Term.KeywordConstant(keyword.matches("true"), offset);
          case "null" -> new Term.KeywordConstant(null, offset);
          case "case" -> parseCase(offset);
          case "cast" -> cursor.parseParenthesized(() -> parseCast(offset));
          case "array" ->
              isCall
                  ? new Term.Subquery(SubqueryKind.ARRAY, queries.parseParenthesizedQuery(), offset)
                  : parseArray(offset);
          case "exists" ->
              isCall
                  ? new Term.Subquery(
                      SubqueryKind.EXISTS, queries.parseParenthesizedQuery(), offset)
                  : null;
          case "row" -> isCall ? parseRow(offset) : null;
          case "current_timestamp" -> parseClock(keyword, "timestamptz");
          case "localtimestamp" -> parseClock(keyword, "timestamp");
          case "localtime" -> parseClock(keyword, "time");
          case "current_date" -> parseClock(keyword, "date");
          case "collation" -> throw createUnsupported(offset, "COLLATION FOR");
          case "current_time" -> throw createUnsupported(offset, "time with time zone");
          case "current_user", "current_role", "user" ->
              createLabelledCall(keyword, "current_user");
          case "session_user" -> createLabelledCall(keyword, "session_user");
          case "current_catalog" -> createLabelledCall(keyword, "current_database");
          case "current_schema" -> isCall ? null : createLabelledCall(keyword, "current_schema");
          default -> isCall ? calls.parseSpecialCall(keyword) : null;
        };
    if (term == null) {
      cursor.rewindTo(start);
    }
    return term;
  }

  private static Term createLabelledCall(Token keyword, String function) {
    Term call = FunctionCall.createPlain(function, List.of(), keyword.start());
    return new Term.Labelled(call, keyword.text(), keyword.start());
  }

  private Term parseClock(Token keyword, String typeName) {
    int offset = keyword.start();
    TypeName type = TypeParser.createType(typeName, types.parseModifiers(), offset);
    return new Term.TypeCast(createLabelledCall(keyword, "now"), type, offset);
  }

  private Term parseCast(int offset) {
    Term operand = terms.parseTerm();
    cursor.expect("as");
    return new Term.TypeCast(operand, types.parseTypeName(), offset);
  }

  private Term parseRow(int offset) {
    return new Term.RowConstructor(
        cursor.accept("(", ")") ? List.of() : cursor.parseParenthesizedList(terms::parseTerm),
        offset);
  }

  private Term parseArray(int offset) {
    cursor.expect("[");
    cursor.rejectUnsupported("multidimensional array", "[");
    List<Term> elements = cursor.isAt("]") ? List.of() : cursor.parseList(terms::parseTerm);
    cursor.expect("]");
    return new Term.ArrayConstructor(elements, offset);
  }

  private Term parseCase(int offset) {
    Term operand = cursor.isAt("when") ? null : terms.parseTerm();
    List<Term> conditions = new ArrayList<>();
    List<Term> results = new ArrayList<>();
    do {
      cursor.expect("when");
      conditions.add(terms.parseTerm());
      cursor.expect("then");
      results.add(terms.parseTerm());
    } while (cursor.isAt("when"));
    Term otherwise = cursor.accept("else") ? terms.parseTerm() : null;
    cursor.expect("end");
    return new Term.Conditional(operand, conditions, results, otherwise, offset);
  }

  /** Parses a column, a function call or a typed constant. */
  private Term parseNamed() {
    int offset = cursor.getOffset();
    if (!cursor.isAtName()
        && !(cursor.isAtAny(Keywords.FUNCTION_NAMES) && cursor.peek(1).matches("("))) {
      throw cursor.createUnexpected();
    }
    if (types.isAtTypedConstant()) {
      TypeName type = types.parseConstantType();
      Token text = cursor.expectKind(Kind.STRING);
      Term constant = new Term.Constant(text, false, text.start());
      return new Term.TypeCast(constant, types.parseIntervalFields(type), offset);
    }
    List<String> parts = cursor.parseQualifiedName();
    if (cursor.accept(".", "*")) {
      return new Term.Star(parts, offset);
    }
    return cursor.isAt("(") ? calls.parseCall(parts, offset) : new Term.Name(parts, offset);
  }
}
