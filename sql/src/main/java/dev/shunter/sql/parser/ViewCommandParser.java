package dev.shunter.sql.parser;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.sql.Statement;
import dev.shunter.sql.Statement.ViewName;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.FromItem;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses CREATE VIEW, ALTER VIEW and DROP VIEW. */
record ViewCommandParser(String source, TokenCursor cursor) {
  /** Returns null, and consumes nothing, if the statement is none of them. */
  @Nullable Statement parseCommand() {
    int start = cursor.getIndex();
    if (cursor.accept("drop", "view")) {
      boolean isMissingAllowed = cursor.accept("if", "exists");
      List<ViewName> names = cursor.parseList(() -> parseViewName(cursor));
      boolean isCascading = !cursor.accept("restrict") && cursor.accept("cascade");
      cursor.expectKind(Token.Kind.END);
      return new Statement.DropView(names, isMissingAllowed, isCascading);
    }
    if (cursor.accept("alter", "view") && parseAlter() instanceof Statement command) {
      return command;
    }
    if (cursor.accept("create")) {
      boolean isReplacing = cursor.accept("or", "replace");
      boolean isTemporary =
          Stream.of("temp", "temporary")
              .anyMatch(word -> cursor.accept(word) || cursor.accept("local", word));
      boolean isRecursive = cursor.accept("recursive");
      if (cursor.accept("view")) {
        return parseCreate(isReplacing, isTemporary, isRecursive);
      }
    }
    cursor.rewindTo(start);
    return null;
  }

  private Statement parseCreate(boolean isReplacing, boolean isTemporary, boolean isRecursive) {
    ViewName name = parseViewName(cursor);
    List<String> columnNames =
        isRecursive
            ? cursor.parseParenthesizedList(cursor::parseName)
            : cursor.parseOptionalNames();
    boolean isSecurityBarrier = !cursor.accept("with") || parseOptions();
    cursor.expect("as");
    if (!cursor.isAtQuery()) {
      throw cursor.createUnexpected();
    }
    int queryStart = cursor.getIndex();
    // Refuses a write or SELECT INTO, which the analysis of the text would accept.
    new QueryParser(cursor).parseQuery();
    cursor.rewindTo(queryStart);
    StatementText query = skipQuery();
    if (isRecursive) {
      query =
          new StatementText(
              "WITH RECURSIVE %1$s (%2$s) AS (%3$s) SELECT %2$s FROM %1$s"
                  .formatted(
                      Quoting.quoteIdentifier(name.name()),
                      columnNames.stream()
                          .map(Quoting::quoteIdentifier)
                          .collect(Collectors.joining(", ")),
                      query.getText()));
    }
    return new Statement.CreateView(
        name, columnNames, query, isReplacing, isTemporary, isSecurityBarrier);
  }

  /** Returns null for an action other than setting or resetting options. */
  private @Nullable Statement parseAlter() {
    boolean isMissingAllowed = cursor.accept("if", "exists");
    ViewName name = parseViewName(cursor);
    boolean isSecurityBarrier = true;
    if (cursor.isAt("set", "(")) {
      cursor.advance();
      isSecurityBarrier = parseOptions();
    } else if (cursor.accept("reset")) {
      cursor.parseParenthesized(this::parseOptionName);
    } else {
      return null;
    }
    cursor.expectKind(Token.Kind.END);
    return new Statement.AlterView(name, isMissingAllowed, isSecurityBarrier);
  }

  /** Returns the value of {@code security_barrier}, which is the only option. */
  private boolean parseOptions() {
    int offset = cursor.getOffset();
    List<Boolean> values = cursor.parseParenthesizedList(this::parseOption);
    if (values.size() > 1) {
      throw SqlErrors.createError(
          SqlState.INVALID_PARAMETER_VALUE,
          offset,
          "parameter \"security_barrier\" specified more than once");
    }
    return values.getFirst();
  }

  private boolean parseOption() {
    String name = parseOptionName();
    if (!cursor.accept("=")) {
      return true;
    }
    Token value = cursor.advance();
    try {
      return (Boolean) TextCodec.parse(Type.BOOLEAN, value.text(), ZoneOffset.UTC);
    } catch (SqlException _) {
      throw SqlErrors.createError(
          SqlState.INVALID_PARAMETER_VALUE,
          value.start(),
          "invalid value for boolean option \"" + name + "\": " + value.text());
    }
  }

  private String parseOptionName() {
    int offset = cursor.getOffset();
    String name = cursor.parseLabel();
    if (!name.equals("security_barrier")) {
      throw SqlErrors.createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          offset,
          "a view option other than security_barrier is not supported");
    }
    return name;
  }

  private StatementText skipQuery() {
    int start = cursor.getOffset();
    int end = start;
    while (!cursor.isAtEnd()) {
      cursor.rejectUnsupported("WITH CHECK OPTION", "check", "option");
      Token token = cursor.advance();
      if (token.kind() == Token.Kind.PARAMETER) {
        throw SqlErrors.createError(
            SqlState.UNDEFINED_PARAMETER, token.start(), "there is no parameter $" + token.text());
      }
      end = token.end();
    }
    return new StatementText(source, start, end);
  }

  static ViewName parseViewName(TokenCursor cursor) {
    FromItem.NamedRelation relation = FromParser.parseRelationName(cursor, false);
    return new ViewName(relation.schema(), relation.name());
  }
}
