package dev.shunter.sql.lexer;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.sql.lexer.Token.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Splits text into PostgreSQL's tokens, with {@code standard_conforming_strings} on. */
public final class Lexer {
  private static final Pattern UNICODE_ESCAPE_CLAUSE = Pattern.compile("(?i)\\s*uescape\\s*'");
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
  private static final int MAXIMUM_NAME_BYTES = 63;
  private static final int MAXIMUM_RADIX_DIGITS = 1_000;
  static final long TOKEN_STEP_COUNT = 8;

  /** A token and the syntax and template nodes that derive from it, until the analysis ends. */
  private static final long TOKEN_BYTE_COUNT = 160;

  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private final String source;
  private final int end;
  private int offset;

  private Lexer(String source, int start, int end) {
    this.source = source;
    this.offset = start;
    this.end = end;
  }

  /** Returns the tokens between two offsets of {@code source}; the last one has the kind END. */
  public static List<Token> tokenize(String source, int start, int end) {
    SqlLimit.TEXT_LENGTH.checkCount(end - start);
    Lexer lexer = new Lexer(source, start, end);
    if (lexer.peek(0) == BYTE_ORDER_MARK) {
      lexer.offset++;
    }
    List<Token> tokens = new ArrayList<>(Math.min((end - start) / 3 + 2, 1024));
    WorkMeter meter = WorkMeter.getCurrent();
    Token token;
    do {
      SqlLimit.TOKEN_COUNT.checkCount(tokens.size());
      token = lexer.readToken();
      tokens.add(token);
      meter.chargeSteps(TOKEN_STEP_COUNT + token.end() - token.start());
      meter.chargeBytes(TOKEN_BYTE_COUNT + 2L * token.text().length());
    } while (token.kind() != Kind.END);
    return tokens;
  }

  private Token readToken() {
    skipSpaceAndComments();
    int start = offset;
    if (start >= end) {
      return new Token(Kind.END, "", end, end);
    }
    char first = peek(0);
    if (isNameStart(first)) {
      return readWordOrPrefixedString();
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return readNumber();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return readOperator();
    }
    return switch (first) {
      case '\'' -> createToken(Kind.STRING, readString(start, false), start);
      case '"' -> createName(readQuoted(start, '"', false), start);
      case '$' -> isDigit(peek(1)) ? readParameter() : readDollarString();
      default -> {
        offset += first == ':' && (peek(1) == ':' || peek(1) == '=') ? 2 : 1;
        yield createToken(Kind.PUNCTUATION, source.substring(start, offset), start);
      }
    };
  }

  private void skipSpaceAndComments() {
    while (offset < end) {
      char next = peek(0);
      if (isSpace(next)) {
        offset++;
      } else if (next == '-' && peek(1) == '-') {
        skipLineComment();
      } else if (next == '/' && peek(1) == '*') {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipLineComment() {
    while (offset < end && peek(0) != '\n' && peek(0) != '\r') {
      offset++;
    }
  }

  private void skipBlockComment() {
    int start = offset;
    int depth = 0;
    do {
      if (offset >= end) {
        throw createErrorNear("unterminated /* comment", start);
      } else if (peek(0) == '/' && peek(1) == '*') {
        depth++;
        offset += 2;
      } else if (peek(0) == '*' && peek(1) == '/') {
        depth--;
        offset += 2;
      } else {
        offset++;
      }
    } while (depth > 0);
  }

  private Token readWordOrPrefixedString() {
    int start = offset;
    char prefix = toLowerCase(peek(0));
    if (peek(1) == '\'' && (prefix == 'b' || prefix == 'x')) {
      throw createUnsupported(start, "bit string constant");
    }
    if (peek(1) == '\'' && prefix == 'e') {
      offset++;
      return createToken(
          Kind.STRING, StringEscapes.decodeBackslashes(readString(start, true), start), start);
    }
    if (peek(1) == '\'' && prefix == 'n') {
      offset++;
      return createToken(Kind.WORD, "nchar", start);
    }
    if (prefix == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
      offset += 2;
      boolean isName = peek(0) == '"';
      String escaped = isName ? readQuoted(start, '"', false) : readString(start, false);
      if (UNICODE_ESCAPE_CLAUSE.matcher(source).region(offset, source.length()).lookingAt()) {
        throw SqlErrors.createUnsupported(start, "UESCAPE");
      }
      String text = StringEscapes.decodeUnicode(escaped, start);
      return isName ? createName(text, start) : createToken(Kind.STRING, text, start);
    }
    boolean hasUpperCase = false;
    for (char next = peek(0); isNamePart(next); next = peek(0)) {
      hasUpperCase |= next >= 'A' && next <= 'Z';
      offset++;
    }
    String word = source.substring(start, offset);
    return createToken(Kind.WORD, truncateName(hasUpperCase ? foldCase(word) : word), start);
  }

  private Token createName(String name, int start) {
    if (name.isEmpty()) {
      throw createErrorNear("zero-length delimited identifier", start);
    }
    return createToken(Kind.QUOTED_NAME, truncateName(name), start);
  }

  /** Reads a string and its continuations, which white space with a line break separates. */
  private String readString(int start, boolean hasEscapes) {
    String first = readQuoted(start, '\'', hasEscapes);
    if (!skipToContinuation()) {
      return first;
    }
    StringBuilder value = new StringBuilder(first);
    do {
      value.append(readQuoted(start, '\'', hasEscapes));
    } while (skipToContinuation());
    return value.toString();
  }

  private boolean skipToContinuation() {
    int stringEnd = offset;
    boolean hasLineBreak = false;
    while (isSpace(peek(0)) || (peek(0) == '-' && peek(1) == '-')) {
      if (peek(0) == '-') {
        skipLineComment();
      } else {
        hasLineBreak |= peek(0) == '\n' || peek(0) == '\r';
        offset++;
      }
    }
    if (hasLineBreak && peek(0) == '\'') {
      return true;
    }
    offset = stringEnd;
    return false;
  }

  /** Reads up to the closing delimiter. Backslash escapes are kept for the caller to decode. */
  private String readQuoted(int start, char delimiter, boolean hasEscapes) {
    StringBuilder value = new StringBuilder();
    int segmentStart = ++offset;
    while (offset < end) {
      char next = peek(0);
      if (next == delimiter) {
        value.append(source, segmentStart, offset++);
        if (peek(0) != delimiter) {
          return value.toString();
        }
        segmentStart = offset;
      }
      offset += hasEscapes && next == '\\' ? 2 : 1;
    }
    throw createErrorNear(
        delimiter == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
  }

  private Token readDollarString() {
    int start = offset++;
    while (isNameStart(peek(0)) || isDigit(peek(0))) {
      offset++;
    }
    if (peek(0) != '$') {
      offset = start + 1;
      throw createErrorNear("syntax error", start);
    }
    String tag = source.substring(start, ++offset);
    int closing = source.indexOf(tag, offset, end);
    if (closing < 0) {
      offset = end;
      throw createErrorNear("unterminated dollar-quoted string", start);
    }
    String value = source.substring(offset, closing);
    offset = closing + tag.length();
    return createToken(Kind.STRING, value, start);
  }

  private Token readParameter() {
    int start = offset++;
    long number = 0;
    while (isDigit(peek(0))) {
      number = number * 10 + (source.charAt(offset++) - '0');
      SqlLimit.PARAMETER_COUNT.checkCount(number);
    }
    rejectTrailingName("parameter", start);
    return createToken(Kind.PARAMETER, Long.toString(number), start);
  }

  private Token readNumber() {
    int start = offset;
    int radix =
        switch (peek(0) == '0' ? toLowerCase(peek(1)) : '0') {
          case 'x' -> 16;
          case 'o' -> 8;
          case 'b' -> 2;
          default -> 10;
        };
    if (radix != 10) {
      offset += 2;
      skipDigits(radix);
      rejectTrailingName("numeric literal", start);
      String digits = source.substring(start + 2, offset).replace("_", "");
      if (digits.isEmpty() || digits.length() > MAXIMUM_RADIX_DIGITS) {
        throw createErrorNear("invalid integer of base " + radix, start);
      }
      return createToken(Kind.NUMBER, new BigInteger(digits, radix).toString(), start);
    }
    skipDigits(10);
    if (peek(0) == '.' && peek(1) != '.') {
      offset++;
      if (isDigit(peek(0))) {
        skipDigits(10);
      }
    }
    int signLength = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if (toLowerCase(peek(0)) == 'e' && isDigit(peek(1 + signLength))) {
      offset += 1 + signLength;
      skipDigits(10);
    }
    rejectTrailingName("numeric literal", start);
    return createToken(Kind.NUMBER, source.substring(start, offset).replace("_", ""), start);
  }

  private void skipDigits(int radix) {
    while (isDigit(peek(0), radix) || (peek(0) == '_' && isDigit(peek(1), radix))) {
      offset++;
    }
  }

  private void rejectTrailingName(String construct, int start) {
    if (isNameStart(peek(0))) {
      while (isNamePart(peek(0))) {
        offset++;
      }
      throw createErrorNear("trailing junk after " + construct, start);
    }
  }

  private Token readOperator() {
    int start = offset;
    boolean isNonstandard = false;
    do {
      isNonstandard |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(source.charAt(offset++)) >= 0;
      if (offset - start > MAXIMUM_NAME_BYTES) {
        throw createErrorNear("operator too long", start);
      }
    } while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
        && !(peek(0) == '-' && peek(1) == '-')
        && !(peek(0) == '/' && peek(1) == '*'));
    // A trailing sign belongs to the next operand, as in a<-1.
    while (!isNonstandard && offset > start + 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      offset--;
    }
    String symbol = source.substring(start, offset);
    return createToken(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
  }

  private Token createToken(Kind kind, String text, int start) {
    return new Token(kind, text, start, offset);
  }

  private SqlException createErrorNear(String problem, int start) {
    String excerpt = source.substring(start, Math.min(Math.min(offset, end), start + 200));
    return createSyntaxError(start, problem + " at or near " + quote(excerpt));
  }

  private char peek(int distance) {
    return offset + distance < end ? source.charAt(offset + distance) : '\0';
  }

  /** Cuts a name to the 63 bytes of UTF-8 that PostgreSQL keeps. */
  private static String truncateName(String name) {
    if (name.length() <= MAXIMUM_NAME_BYTES / 3) {
      return name;
    }
    int byteCount = 0;
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      int codePoint = name.codePointAt(index);
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      if (byteCount > MAXIMUM_NAME_BYTES) {
        return name.substring(0, index);
      }
    }
    return name;
  }

  /** Folds ASCII letters only, as PostgreSQL does in a UTF-8 database. */
  private static String foldCase(String word) {
    char[] characters = word.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = toLowerCase(characters[index]);
    }
    return new String(characters);
  }

  private static char toLowerCase(char character) {
    return character >= 'A' && character <= 'Z' ? (char) (character + ('a' - 'A')) : character;
  }

  private static boolean isSpace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  static boolean isDigit(char character, int radix) {
    return character < 0x80 && Character.digit(character, radix) >= 0;
  }

  private static boolean isNameStart(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character >= 0x80;
  }

  private static boolean isNamePart(char character) {
    return isNameStart(character) || isDigit(character) || character == '$';
  }
}
