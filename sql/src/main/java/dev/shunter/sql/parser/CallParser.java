package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;

import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.SortItem;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Term.CallForm;
import dev.shunter.sql.syntax.Term.FunctionCall;
import dev.shunter.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses function calls, including those whose arguments are separated by keywords. */
final class CallParser {
  private final TokenCursor cursor;
  private final OperatorParser terms;
  private final QueryParser queries;

  CallParser(TokenCursor cursor, OperatorParser terms, QueryParser queries) {
    this.cursor = cursor;
    this.terms = terms;
    this.queries = queries;
  }

  /** Parses a call from its opening parenthesis to the end of its OVER clause. */
  Term parseCall(List<String> nameParts, int offset) {
    cursor.expect("(");
    CallForm form = CallForm.PLAIN;
    List<Term> arguments = List.of();
    List<SortItem> ordering = List.of();
    if (cursor.accept("*")) {
      form = CallForm.STAR;
    } else if (!cursor.isAt(")")) {
      form = !cursor.accept("all") && cursor.accept("distinct") ? CallForm.DISTINCT : form;
      arguments = cursor.parseList(this::parseArgument);
      ordering = queries.parseOrdering();
    }
    if (cursor.isAt("format", "json")
        || cursor.isAt("with", "unique")
        || cursor.isAt("without", "unique")) {
      throw createUnsupported(cursor.getOffset(), "an SQL/JSON clause");
    }
    cursor.expect(")");
    if (cursor.accept("within", "group")) {
      if (form != CallForm.PLAIN || !ordering.isEmpty()) {
        throw createSyntaxError(offset, "cannot use DISTINCT or ORDER BY with WITHIN GROUP");
      }
      form = CallForm.WITHIN_GROUP;
      ordering = cursor.parseParenthesized(queries::parseOrdering);
    }
    Term filter = null;
    if (cursor.accept("filter", "(")) {
      cursor.expect("where");
      filter = terms.parseTerm();
      cursor.expect(")");
    }
    WindowDefinition window =
        cursor.accept("over") ? new WindowParser(cursor, queries).parseOver() : null;
    String schema = nameParts.size() > 1 ? nameParts.get(nameParts.size() - 2) : null;
    return new FunctionCall(
        schema, nameParts.getLast(), arguments, form, ordering, filter, window, offset);
  }

  /** Parses the arguments of a function with its own syntax; returns null for other functions. */
  @Nullable Term parseSpecialCall(Token keyword) {
    int offset = keyword.start();
    return switch (keyword.text()) {
      case "extract" -> parseWith(keyword, this::parseExtractArguments);
      case "position" -> parseWith(keyword, this::parsePositionArguments);
      case "substring" -> parseWith(keyword, this::parseSubstringArguments);
      case "overlay" -> parseWith(keyword, this::parseOverlayArguments);
      case "trim" -> cursor.parseParenthesized(() -> parseTrim(offset));
      case "xmlelement",
          "xmlforest",
          "xmlparse",
          "xmlserialize",
          "xmltable",
          "xmlpi",
          "xmlroot",
          "xmlexists",
          "normalize",
          "json_object",
          "json_array",
          "json_scalar",
          "json_serialize",
          "json_table",
          "json_value",
          "json_query",
          "json_exists",
          "json_objectagg",
          "json_arrayagg" ->
          throw createUnsupported(offset, keyword.text().toUpperCase(Locale.ROOT));
      default -> null;
    };
  }

  private Term parseWith(Token keyword, Supplier<List<Term>> argumentParser) {
    return FunctionCall.createPlain(
        keyword.text(), cursor.parseParenthesized(argumentParser), keyword.start());
  }

  private Term parseArgument() {
    cursor.rejectUnsupported("VARIADIC", "variadic");
    if (!cursor.peek(1).matches("=>") && !cursor.peek(1).matches(":=")) {
      return terms.parseTerm();
    }
    int offset = cursor.getOffset();
    String name = cursor.parseName();
    cursor.advance();
    return new Term.NamedArgument(name, terms.parseTerm(), offset);
  }

  private List<Term> parseExtractArguments() {
    int offset = cursor.getOffset();
    String field =
        cursor.peek().kind() == Kind.STRING ? cursor.advance().text() : cursor.parseName();
    cursor.expect("from");
    return List.of(
        createConstant(Kind.STRING, field.toLowerCase(Locale.ROOT), offset), terms.parseTerm());
  }

  private List<Term> parsePositionArguments() {
    Term substring = terms.parseRestrictedTerm();
    cursor.expect("in");
    return List.of(terms.parseRestrictedTerm(), substring);
  }

  private List<Term> parseSubstringArguments() {
    List<Term> arguments = cursor.parseList(terms::parseTerm);
    int offset = cursor.getOffset();
    if (cursor.accept("from")) {
      arguments.add(terms.parseTerm());
      addOptionalArgument("for", arguments);
    } else if (cursor.accept("for")) {
      Term length = terms.parseTerm();
      arguments.add(
          cursor.accept("from") ? terms.parseTerm() : createConstant(Kind.NUMBER, "1", offset));
      arguments.add(length);
    } else if (addOptionalArgument("similar", arguments)) {
      cursor.expect("escape");
      arguments.add(terms.parseTerm());
    }
    return arguments;
  }

  private List<Term> parseOverlayArguments() {
    List<Term> arguments = cursor.parseList(terms::parseTerm);
    if (addOptionalArgument("placing", arguments)) {
      cursor.expect("from");
      arguments.add(terms.parseTerm());
      addOptionalArgument("for", arguments);
    }
    return arguments;
  }

  private boolean addOptionalArgument(String keyword, List<Term> arguments) {
    return cursor.accept(keyword) && arguments.add(terms.parseTerm());
  }

  private Term parseTrim(int offset) {
    String function = "btrim";
    if (cursor.accept("leading")) {
      function = "ltrim";
    } else if (cursor.accept("trailing")) {
      function = "rtrim";
    } else {
      cursor.accept("both");
    }
    List<Term> arguments =
        cursor.isAt("from") ? new ArrayList<>() : cursor.parseList(terms::parseTerm);
    if (cursor.accept("from")) {
      arguments.addAll(0, cursor.parseList(terms::parseTerm));
    }
    return FunctionCall.createPlain(function, arguments, offset);
  }

  /** Creates a constant that keywords imply, which is never a parameter. */
  static Term createConstant(Kind kind, String text, int offset) {
    return new Term.Constant(new Token(kind, text, -1, -1), false, offset);
  }
}
