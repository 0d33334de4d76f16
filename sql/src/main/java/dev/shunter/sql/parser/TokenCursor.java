package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.error.SqlException;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.lexer.Token.Kind;
import dev.shunter.sql.syntax.FromItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A position in a list of tokens, and the depth of the syntax tree at that position. */
final class TokenCursor {
  private static final Set<String> QUERY_STARTS = Set.of("select", "values", "with", "table");
  private static final Set<String> QUERY_CONTINUATIONS =
      Keywords.splitWords(") union intersect except order limit offset fetch for");

  /** A name in FROM, from the token {@code startIndex} to {@code endIndex}, exclusive. */
  record RelationReference(FromItem.NamedRelation relation, int startIndex, int endIndex) {}

  final Set<RelationReference> relationReferences = new LinkedHashSet<>(0);
  final Set<String> commonTableNames = new HashSet<>(0);

  private final String source;
  private final List<Token> tokens;
  private final int[] closingIndexes;
  private int index;
  private int depth;

  /** Creates a cursor over {@code tokens}, which end with a token of the kind END. */
  TokenCursor(String source, List<Token> tokens) {
    this.source = source;
    this.tokens = tokens;
    closingIndexes = new int[tokens.size()];
    Arrays.fill(closingIndexes, tokens.size() - 1);
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (int current = 0; current < tokens.size(); current++) {
      Token token = tokens.get(current);
      if (token.matches("(") || token.matches("[")) {
        openIndexes.push(current);
        SqlLimit.NESTING_DEPTH.checkCount(openIndexes.size());
      } else if ((token.matches(")") || token.matches("]")) && !openIndexes.isEmpty()) {
        closingIndexes[openIndexes.pop()] = current;
      }
    }
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    return getToken(index + distance);
  }

  int getOffset() {
    return peek().start();
  }

  Token advance() {
    PlanningBudget.chargeStep();
    Token token = peek();
    index = Math.min(index + 1, tokens.size() - 1);
    return token;
  }

  int getIndex() {
    return index;
  }

  void rewindTo(int earlierIndex) {
    index = earlierIndex;
  }

  /** Moves past the next token, and past its closing parenthesis or bracket if it opens one. */
  void skipBalanced() {
    if (isAt("(") || isAt("[")) {
      index = closingIndexes[index];
    }
    advance();
  }

  /** Tests whether the next tokens are the keywords or symbols {@code sequence}. */
  boolean isAt(String... sequence) {
    for (int distance = 0; distance < sequence.length; distance++) {
      if (!peek(distance).matches(sequence[distance])) {
        return false;
      }
    }
    return true;
  }

  boolean isAtAny(Set<String> alternatives) {
    return matchesAny(peek(), alternatives);
  }

  boolean isAtEnd() {
    return peek().kind() == Kind.END;
  }

  /** Consumes {@code sequence} if it comes next. */
  boolean accept(String... sequence) {
    boolean isPresent = isAt(sequence);
    index += isPresent ? sequence.length : 0;
    return isPresent;
  }

  void expect(String... sequence) {
    for (String expected : sequence) {
      if (!accept(expected)) {
        throw createUnexpected();
      }
    }
  }

  Token expectKind(Kind kind) {
    if (peek().kind() != kind) {
      throw createUnexpected();
    }
    return advance();
  }

  /** Tests whether a query starts here, also inside parentheses that enclose nothing else. */
  boolean isAtQuery() {
    int current = index;
    while (getToken(current).matches("(")) {
      if (current > index
          && !matchesAny(getToken(closingIndexes[current] + 1), QUERY_CONTINUATIONS)) {
        return false;
      }
      current++;
    }
    Token first = getToken(current);
    return matchesAny(first, QUERY_STARTS)
        && (!first.matches("values") || getToken(current + 1).matches("("));
  }

  boolean isAtParenthesizedQuery() {
    return isAt("(") && isAtQuery();
  }

  /** Tests whether the next token can name a column or a table. */
  boolean isAtName() {
    Token token = peek();
    return token.kind() == Kind.QUOTED_NAME
        || (token.kind() == Kind.WORD
            && !Keywords.RESERVED.contains(token.text())
            && !Keywords.FUNCTION_NAMES.contains(token.text()));
  }

  String parseName() {
    if (!isAtName()) {
      throw createUnexpected();
    }
    return advance().text();
  }

  /** Parses a name in a position where any keyword is one. */
  String parseLabel() {
    return peek().kind() == Kind.WORD ? advance().text() : expectKind(Kind.QUOTED_NAME).text();
  }

  /** Parses a name and its further parts after periods. */
  List<String> parseQualifiedName() {
    List<String> parts = new ArrayList<>(List.of(parseLabel()));
    while (!isAt(".", "*") && accept(".")) {
      parts.add(parseLabel());
    }
    return parts;
  }

  /** Parses one or more items separated by commas. */
  <T> List<T> parseList(Supplier<T> itemParser) {
    List<T> items = new ArrayList<>();
    do {
      items.add(itemParser.get());
    } while (accept(","));
    return items;
  }

  <T> T parseParenthesized(Supplier<T> contentParser) {
    expect("(");
    T content = parseNested(contentParser);
    expect(")");
    return content;
  }

  <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
    return parseParenthesized(() -> parseList(itemParser));
  }

  /** Parses a parenthesized list of names if one comes next. */
  List<String> parseOptionalNames() {
    return isAt("(") ? parseParenthesizedList(this::parseName) : List.of();
  }

  /** Runs {@code parser} and then forgets the levels that it added with {@link #addLevel}. */
  <T> T parseNested(Supplier<T> parser) {
    int outerDepth = depth;
    T result = parser.get();
    depth = outerDepth;
    return result;
  }

  /** Runs {@code parser}, and returns the source from its first token to its last. */
  String captureText(Runnable parser) {
    int start = getOffset();
    parser.run();
    return source.substring(start, getToken(index - 1).end());
  }

  /** Counts one more level of the syntax tree against the nesting limit. */
  void addLevel() {
    SqlLimit.NESTING_DEPTH.checkCount(++depth);
  }

  SqlException createUnexpected() {
    Token token = peek();
    String location =
        token.start() == token.end()
            ? "at end of input"
            : "at or near " + quote(source.substring(token.start(), token.end()));
    return createSyntaxError(token.start(), "syntax error " + location);
  }

  /** Throws 0A000 naming {@code construct} if {@code sequence} comes next. */
  void rejectUnsupported(String construct, String... sequence) {
    if (isAt(sequence)) {
      throw SqlErrors.createUnsupported(getOffset(), construct);
    }
  }

  private Token getToken(int tokenIndex) {
    return tokens.get(Math.min(tokenIndex, tokens.size() - 1));
  }

  private static boolean matchesAny(Token token, Set<String> alternatives) {
    return alternatives.contains(token.text()) && token.matches(token.text());
  }
}
