package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Term.FunctionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses expressions by precedence climbing, with PostgreSQL's operator precedence. */
final class OperatorParser {
  /** From the weakest binding to the strongest. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PATTERN,
    OTHER,
    ADDITIVE,
    MULTIPLICATIVE,
    POWER,
    TIME_ZONE,
    COLLATION,
    SIGN
  }

  private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

  private final TokenCursor cursor;
  private final QueryParser queries;
  private final OperandParser operands;

  OperatorParser(TokenCursor cursor, QueryParser queries) {
    this.cursor = cursor;
    this.queries = queries;
    operands = new OperandParser(cursor, this, queries);
  }

  Term parseTerm() {
    return parseAbove(Precedence.NONE);
  }

  /** Parses an expression that ends before AND, IN, LIKE and SIMILAR. */
  Term parseRestrictedTerm() {
    return parseAbove(Precedence.PATTERN);
  }

  OperandParser getOperandParser() {
    return operands;
  }

  /** Parses an expression whose operators all bind more strongly than {@code floor}. */
  private Term parseAbove(Precedence floor) {
    return cursor.parseNested(
        () -> {
          Term left = parsePrefixed();
          for (Precedence next = getInfixPrecedence();
              next.compareTo(floor) > 0;
              next = getInfixPrecedence()) {
            cursor.addLevel();
            left = parseInfix(left, next);
          }
          return left;
        });
  }

  private Term parsePrefixed() {
    int offset = cursor.getOffset();
    Precedence precedence = getInfixPrecedence();
    if (cursor.accept("not")) {
      cursor.addLevel();
      return new Term.Negation(parseAbove(Precedence.AND), offset);
    }
    if (precedence != Precedence.ADDITIVE && precedence != Precedence.OTHER) {
      return operands.parseOperand();
    }
    cursor.addLevel();
    String symbol = parseOperatorSymbol();
    Term operand = parseAbove(precedence == Precedence.OTHER ? precedence : Precedence.SIGN);
    if (symbol.equals("-")
        && operand instanceof Term.Constant constant
        && constant.token().kind() == Kind.NUMBER) {
      return new Term.Constant(constant.token(), !constant.isNegated(), offset);
    }
    return new Term.PrefixOperation(symbol, operand, offset);
  }

  private Precedence getInfixPrecedence() {
    Token token = cursor.peek();
    if (token.kind() == Kind.OPERATOR) {
      return switch (token.text()) {
        case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
        case "+", "-" -> Precedence.ADDITIVE;
        case "*", "/", "%" -> Precedence.MULTIPLICATIVE;
        case "^" -> Precedence.POWER;
        case "=>" -> Precedence.NONE;
        default -> Precedence.OTHER;
      };
    }
    if (token.kind() != Kind.WORD) {
      return Precedence.NONE;
    }
    int distance = token.matches("not") ? 1 : 0;
    Token keyword = cursor.peek(distance);
    boolean isPattern =
        switch (keyword.kind() == Kind.WORD ? keyword.text() : "") {
          case "between", "in", "like", "ilike" -> true;
          case "similar" -> cursor.peek(distance + 1).matches("to");
          default -> false;
        };
    return switch (token.text()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "overlaps" -> Precedence.PATTERN;
      case "operator" -> cursor.peek(1).matches("(") ? Precedence.OTHER : Precedence.NONE;
      case "at" ->
          cursor.isAt("at", "time") || cursor.isAt("at", "local")
              ? Precedence.TIME_ZONE
              : Precedence.NONE;
      case "collate" -> Precedence.COLLATION;
      default -> isPattern ? Precedence.PATTERN : Precedence.NONE;
    };
  }

  private Term parseInfix(Term left, Precedence precedence) {
    int offset = cursor.getOffset();
    return switch (precedence) {
      case OR, AND -> {
        String keyword = cursor.peek().text();
        List<Term> terms = new ArrayList<>(List.of(left));
        while (cursor.accept(keyword)) {
          terms.add(parseAbove(precedence));
        }
        yield new Term.Connective(precedence == Precedence.AND, terms, offset);
      }
      case IS -> parseTest(left, offset);
      case PATTERN -> parsePattern(left, offset);
      case TIME_ZONE -> {
        if (cursor.accept("at", "local")) {
          yield FunctionCall.createPlain("timezone", List.of(left), offset);
        }
        cursor.expect("at", "time", "zone");
        yield FunctionCall.createPlain("timezone", List.of(parseAbove(precedence), left), offset);
      }
      case COLLATION -> {
        cursor.advance();
        yield new Term.Collation(left, cursor.parseQualifiedName().getLast(), offset);
      }
      default -> {
        Term operation = parseRightOperand(parseOperatorSymbol(), left, precedence, offset);
        if (precedence == Precedence.COMPARISON
            && operation instanceof Term.Operation
            && getInfixPrecedence() == precedence) {
          throw cursor.createUnexpected();
        }
        yield operation;
      }
    };
  }

  private String parseOperatorSymbol() {
    if (!cursor.accept("operator", "(")) {
      return cursor.advance().text();
    }
    cursor.accept("pg_catalog", ".");
    String symbol = cursor.expectKind(Kind.OPERATOR).text();
    cursor.expect(")");
    return symbol;
  }

  private Term parseRightOperand(String symbol, Term left, Precedence precedence, int offset) {
    if (!cursor.isAtAny(QUANTIFIERS)) {
      return new Term.Operation(symbol, left, parseAbove(precedence), offset);
    }
    boolean isAll = cursor.advance().matches("all");
    return cursor.isAtParenthesizedQuery()
        ? new Term.SubqueryTest(symbol, isAll, left, queries.parseParenthesizedQuery(), offset)
        : new Term.ArrayTest(
            symbol, isAll, left, cursor.parseParenthesized(this::parseTerm), offset);
  }

  private Term parseTest(Term left, int offset) {
    Token keyword = cursor.advance();
    if (!keyword.matches("is")) {
      return new Term.NullTest(left, keyword.matches("notnull"), offset);
    }
    boolean isNegated = cursor.accept("not");
    if (cursor.accept("null")) {
      return new Term.NullTest(left, isNegated, offset);
    }
    if (cursor.accept("distinct", "from")) {
      ComparisonOperator operator =
          isNegated ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.DISTINCT;
      return new Term.Operation(operator.getSymbol(), left, parseAbove(Precedence.IS), offset);
    }
    cursor.rejectUnsupported("IS JSON", "json");
    for (String word : List.of("normalized", "nfc", "nfd", "nfkc", "nfkd")) {
      cursor.rejectUnsupported("IS NORMALIZED", word);
    }
    cursor.rejectUnsupported("IS DOCUMENT", "document");
    if (!cursor.isAtAny(Set.of("true", "false", "unknown"))) {
      throw cursor.createUnexpected();
    }
    Token value = cursor.advance();
    Term test =
        new Term.BooleanTest(left, value.matches("unknown") ? null : value.matches("true"), offset);
    return isNegated ? new Term.Negation(test, offset) : test;
  }

  private Term parsePattern(Term left, int offset) {
    boolean isNegated = cursor.accept("not");
    String negation = isNegated ? "!" : "";
    return switch (cursor.advance().text()) {
      case "between" -> {
        boolean isSymmetric = !cursor.accept("asymmetric") && cursor.accept("symmetric");
        Term lower = parseRestrictedTerm();
        cursor.expect("and");
        yield new Term.Between(left, lower, parseRestrictedTerm(), isSymmetric, isNegated, offset);
      }
      case "in" -> parseIn(left, isNegated, offset);
      case "like" -> parseLike(negation + "~~", left, offset);
      case "ilike" -> parseLike(negation + "~~*", left, offset);
      case "similar" -> {
        cursor.expect("to");
        Term pattern = parseRestrictedTerm();
        List<Term> arguments =
            cursor.accept("escape") ? List.of(pattern, parseRestrictedTerm()) : List.of(pattern);
        Term regex = FunctionCall.createPlain("similar_to_escape", arguments, offset);
        yield new Term.Operation(negation + "~", left, regex, offset);
      }
      default -> parseOverlaps(left, offset);
    };
  }

  private Term parseOverlaps(Term left, int offset) {
    List<Term> bounds = new ArrayList<>();
    for (Term period : List.of(left, parseRestrictedTerm())) {
      if (!(period instanceof Term.RowConstructor row) || row.fields().size() != 2) {
        throw createSyntaxError(period.offset(), "each side of OVERLAPS must have two values");
      }
      bounds.addAll(row.fields());
    }
    return FunctionCall.createPlain("overlaps", bounds, offset);
  }

  private Term parseIn(Term left, boolean isNegated, int offset) {
    if (cursor.isAtParenthesizedQuery()) {
      Term test =
          new Term.SubqueryTest("=", false, left, queries.parseParenthesizedQuery(), offset);
      return isNegated ? new Term.Negation(test, offset) : test;
    }
    int listOffset = cursor.getOffset();
    List<Term> items = cursor.parseParenthesizedList(this::parseTerm);
    SqlLimit.IN_LIST_SIZE.checkCount(items.size());
    return new Term.InList(left, items, isNegated, listOffset, offset);
  }

  private Term parseLike(String symbol, Term left, int offset) {
    Term match = parseRightOperand(symbol, left, Precedence.PATTERN, offset);
    if (match instanceof Term.Operation operation && cursor.accept("escape")) {
      List<Term> arguments = List.of(operation.right(), parseRestrictedTerm());
      return new Term.Operation(
          symbol, left, FunctionCall.createPlain("like_escape", arguments, offset), offset);
    }
    return match;
  }
}
