package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;

import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.Statement.FetchDirection;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.lexer.LiteralClass;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.TypeName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the utility statements. */
public final class StatementParser {
  private static final Set<String> COPY_FLAGS = Set.of("header", "freeze");
  private static final Set<String> COPY_STRING_OPTIONS =
      Set.of("delimiter", "null", "quote", "escape", "encoding");

  private final String source;
  private final TokenCursor cursor;
  private final SessionCommandParser sessionCommands;
  private final QueryAnalysis queries;

  public StatementParser(String source, List<Token> tokens, QueryAnalysis queries) {
    this.source = source;
    this.queries = queries;
    cursor = new TokenCursor(source, tokens);
    sessionCommands = new SessionCommandParser(cursor);
  }

  /** Parses the tokens, which must form exactly one statement that is not a query. */
  public Statement parseStatement() {
    if (new AccountCommandParser(cursor).parseCommand() instanceof AccountStatement command) {
      return new Statement.ChangeAccounts(command);
    }
    if (new ViewCommandParser(source, cursor).parseCommand() instanceof Statement command) {
      return command;
    }
    if (new TableCommandParser(source, cursor, queries).parseCommand()
        instanceof Statement command) {
      return command;
    }
    rejectUnsupportedCommand(cursor);
    int start = cursor.getIndex();
    Statement statement =
        switch (cursor.expectKind(Kind.WORD).text()) {
          case "explain" -> parseExplain();
          case "prepare" -> parsePrepare();
          case "execute" -> parseExecute();
          case "deallocate" -> {
            cursor.accept("prepare");
            yield new Statement.Deallocate(parseNameOrAll());
          }
          case "declare" -> parseDeclare();
          case "fetch" -> parseFetch(false);
          case "move" -> parseFetch(true);
          case "close" -> new Statement.CloseCursor(parseNameOrAll());
          case "copy" -> parseCopy();
          default -> {
            cursor.rewindTo(start);
            yield sessionCommands.parseCommand();
          }
        };
    cursor.expectKind(Kind.END);
    return statement;
  }

  /** Throws 0A000 at a statement of PostgreSQL that no parser has accepted. */
  static void rejectUnsupportedCommand(TokenCursor cursor) {
    int offset = cursor.getOffset();
    if (cursor.isAtAny(Keywords.UNSUPPORTED_COMMANDS)) {
      throw createUnsupported(offset, cursor.peek().text().toUpperCase(Locale.ROOT));
    }
    if (cursor.isAtAny(Keywords.DEFINITION_COMMANDS)) {
      String verb = cursor.advance().text();
      cursor.accept("or", "replace");
      TableCommandParser.parsePersistence(cursor);
      String object =
          cursor.accept("materialized", "view")
              ? "materialized view"
              : cursor.expectKind(Kind.WORD).text();
      String command = (verb + " " + object).toUpperCase(Locale.ROOT);
      throw createUnsupported(
          offset, Keywords.DEFINED_OBJECTS.contains(object) ? "this form of " + command : command);
    }
  }

  private Statement parseExplain() {
    Map<String, String> options = new LinkedHashMap<>();
    if (cursor.isAt("(") && !cursor.isAtQuery()) {
      options = parseOptions();
    } else {
      if (cursor.accept("analyze") || cursor.accept("analyse")) {
        options.put("analyze", "true");
      }
      if (cursor.accept("verbose")) {
        options.put("verbose", "true");
      }
    }
    String analyze = options.remove("analyze");
    boolean isAnalyze = analyze != null && !Set.of("false", "off", "0").contains(analyze);
    Statement target =
        cursor.accept("execute") ? parseExecute() : new Statement.Query(parseFinalQuery());
    return new Statement.Explain(target, isAnalyze, options);
  }

  private Map<String, String> parseOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    cursor.parseParenthesizedList(
        () -> {
          String name = cursor.parseLabel();
          boolean hasValue = !cursor.isAt(",") && !cursor.isAt(")");
          options.put(
              name.equals("analyse") ? "analyze" : name, hasValue ? parseOptionValue() : "true");
          return name;
        });
    return options;
  }

  private String parseOptionValue() {
    if (cursor.isAt("(")) {
      return String.join(Statement.OPTION_LIST_SEPARATOR, cursor.parseOptionalNames());
    }
    return cursor.accept("*") ? "*" : sessionCommands.parseValue();
  }

  private Statement parsePrepare() {
    if (cursor.isAt("transaction") && cursor.peek(1).kind() == Kind.STRING) {
      throw createUnsupported(cursor.getOffset(), "PREPARE TRANSACTION");
    }
    String name = cursor.parseName();
    List<TypeName> types =
        cursor.isAt("(")
            ? cursor.parseParenthesizedList(new TypeParser(cursor)::parseTypeName)
            : List.of();
    cursor.expect("as");
    return new Statement.Prepare(name, queries.analyzeQuery(skipUntil(Set.of()), types));
  }

  private Statement parseExecute() {
    String name = cursor.parseName();
    return new Statement.Execute(
        name,
        cursor.isAt("(")
            ? cursor.parseParenthesizedList(() -> skipUntil(Set.of(",", ")")))
            : List.of());
  }

  private Statement parseDeclare() {
    String name = cursor.parseName();
    boolean isBinary = false;
    boolean isScrollable = false;
    while (!cursor.accept("cursor")) {
      if (cursor.accept("binary")) {
        isBinary = true;
      } else if (cursor.accept("scroll")) {
        isScrollable = true;
      } else if (!cursor.accept("insensitive") && !cursor.accept("asensitive")) {
        cursor.expect("no", "scroll");
      }
    }
    boolean isHeld = !cursor.accept("without", "hold") && cursor.accept("with", "hold");
    cursor.expect("for");
    return new Statement.DeclareCursor(name, parseFinalQuery(), isBinary, isScrollable, isHeld);
  }

  private Statement parseFetch(boolean isMove) {
    FetchDirection direction = FetchDirection.FORWARD;
    long count = 1;
    if (cursor.isAt("first") || cursor.isAt("last")) {
      direction = FetchDirection.ABSOLUTE;
      count = cursor.advance().matches("first") ? 1 : -1;
    } else if (cursor.accept("prior")) {
      direction = FetchDirection.BACKWARD;
    } else if (!cursor.accept("next")) {
      for (FetchDirection candidate : FetchDirection.values()) {
        if (cursor.accept(candidate.name().toLowerCase(Locale.ROOT))) {
          direction = candidate;
          break;
        }
      }
      count = parseFetchCount();
    }
    if (count < 0
        && (direction == FetchDirection.FORWARD || direction == FetchDirection.BACKWARD)) {
      direction =
          direction == FetchDirection.FORWARD ? FetchDirection.BACKWARD : FetchDirection.FORWARD;
      count = -count;
    }
    if (!cursor.accept("from")) {
      cursor.accept("in");
    }
    return new Statement.Fetch(cursor.parseName(), direction, count, isMove);
  }

  private long parseFetchCount() {
    if (cursor.accept("all")) {
      return Long.MAX_VALUE;
    }
    long sign = !cursor.accept("+") && cursor.accept("-") ? -1 : 1;
    if (cursor.peek().kind() != Kind.NUMBER) {
      return 1;
    }
    if (LiteralClass.classifyToken(cursor.peek()).compareTo(LiteralClass.BIGINT) > 0) {
      throw cursor.createUnexpected();
    }
    return sign * Long.parseLong(cursor.advance().text());
  }

  private Statement parseCopy() {
    boolean isBinary = cursor.accept("binary");
    int start = cursor.getIndex();
    Supplier<PreparedQuery> analysis;
    boolean isTable = !cursor.isAt("(");
    if (isTable) {
      String table = skipUntil(Set.of("(", "to", "from")).getText();
      String columns =
          cursor.isAt("(")
              ? cursor.parseParenthesized(() -> skipUntil(Set.of(")"))).getText()
              : "*";
      analysis = () -> CopyQueries.analyzeTableQuery(queries, table, columns);
    } else {
      StatementText text = cursor.parseParenthesized(() -> skipUntil(Set.of(")")));
      analysis = () -> queries.analyzeSelect(text);
    }
    if (isTable && cursor.isAt("from")) {
      cursor.rewindTo(start);
      return parseCopyFrom(isBinary);
    }
    cursor.expect("to");
    if (!cursor.accept("stdout")) {
      throw createUnsupported(cursor.getOffset(), "COPY to a file or program")
          .withHint("Use COPY TO STDOUT, or psql's \\copy.");
    }
    Map<String, String> options = parseCopyOptions(isBinary);
    cursor.expectKind(Kind.END);
    return new Statement.CopyOut(analysis.get(), options, isTable);
  }

  private Statement parseCopyFrom(boolean isBinary) {
    Statement.ViewName name = TableCommandParser.parseTableName(cursor);
    List<String> columnNames = cursor.parseOptionalNames();
    cursor.expect("from");
    if (!cursor.accept("stdin")) {
      throw createUnsupported(cursor.getOffset(), "COPY from a file or program")
          .withHint("Use COPY FROM STDIN, or psql's \\copy.");
    }
    Map<String, String> options = parseCopyOptions(isBinary);
    cursor.rejectUnsupported("COPY FROM with WHERE", "where");
    return new Statement.ChangeTable(new TableCommand.CopyIn(name, columnNames, options), null);
  }

  private Map<String, String> parseCopyOptions(boolean isBinary) {
    cursor.accept("with");
    Map<String, String> options = cursor.isAt("(") ? parseOptions() : parseLegacyCopyOptions();
    if (isBinary) {
      options.put("format", "binary");
    }
    return options;
  }

  private Map<String, String> parseLegacyCopyOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    while (!cursor.isAtEnd() && !cursor.isAt("where")) {
      int offset = cursor.getOffset();
      String name;
      String value;
      if (cursor.isAt("csv") || cursor.isAt("binary")) {
        name = "format";
        value = cursor.advance().text();
      } else if (cursor.isAtAny(COPY_FLAGS)) {
        name = cursor.advance().text();
        value = "true";
      } else if (cursor.isAtAny(COPY_STRING_OPTIONS)) {
        name = cursor.advance().text();
        cursor.accept("as");
        value = cursor.expectKind(Kind.STRING).text();
      } else {
        cursor.expect("force");
        name = cursor.accept("quote") ? "force_quote" : parseForcedNullOption();
        value =
            cursor.accept("*")
                ? "*"
                : String.join(Statement.OPTION_LIST_SEPARATOR, cursor.parseList(cursor::parseName));
      }
      if (options.put(name, value) != null) {
        throw createSyntaxError(offset, "conflicting or redundant options");
      }
    }
    return options;
  }

  private String parseForcedNullOption() {
    String name = cursor.accept("not") ? "force_not_null" : "force_null";
    cursor.expect("null");
    return name;
  }

  private @Nullable String parseNameOrAll() {
    return cursor.accept("all") ? null : cursor.parseName();
  }

  private PreparedQuery parseFinalQuery() {
    return queries.analyzeSelect(skipUntil(Set.of()));
  }

  /** Skips to the end or to one of {@code terminators} outside parentheses; returns that text. */
  private StatementText skipUntil(Set<String> terminators) {
    int start = cursor.getOffset();
    while (!cursor.isAtEnd() && !cursor.isAtAny(terminators)) {
      cursor.skipBalanced();
    }
    return new StatementText(source, start, cursor.getOffset());
  }
}
