package dev.shunter.core.json.path;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits the text of a path into tokens. */
final class PathLexer {
  enum Kind {
    WORD,
    STRING,
    VARIABLE,
    NUMBER,
    SYMBOL,
    END
  }

  record Lexeme(Kind kind, String text) {}

  private static final String WORD = "[^?%$.\\[\\]{}()|&!=<>@#,*:\\-+/\\\\\"\\s]++";
  private static final String STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<blank>\\s++|/\\*.*?\\*/)"
              + "|(?<number>(?:(?:0|[1-9]\\d*+)(?:\\.\\d*+)?+|\\.\\d++)(?:[eE][-+]?\\d++)?+)(?<junk>\\w)?"
              + "|(?<variable>\\$(?:%1$s|%2$s))|(?<string>%2$s)|(?<word>%1$s)"
                  .formatted(WORD, STRING)
              + "|[<>=!]=|<>|&&|\\|\\||\\*\\*|[^\\\\\"]",
          Pattern.DOTALL);
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:x(\\p{XDigit}{2})|u(\\p{XDigit}{4})|u\\{(\\p{XDigit}{1,6})}|(.))",
          Pattern.DOTALL);

  private PathLexer() {}

  static List<Lexeme> tokenize(String text) {
    List<Lexeme> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(text);
    for (int offset = 0; offset < text.length(); offset = matcher.end()) {
      if (!matcher.region(offset, text.length()).lookingAt() || matcher.group("junk") != null) {
        throw createSyntaxError(text.substring(offset, text.offsetByCodePoints(offset, 1)));
      }
      String token = matcher.group();
      if (matcher.group("number") != null) {
        tokens.add(new Lexeme(Kind.NUMBER, token));
      } else if (matcher.group("variable") != null) {
        tokens.add(new Lexeme(Kind.VARIABLE, unquote(token.substring(1))));
      } else if (matcher.group("string") != null) {
        tokens.add(new Lexeme(Kind.STRING, unquote(token)));
      } else if (matcher.group("blank") == null) {
        tokens.add(new Lexeme(matcher.group("word") == null ? Kind.SYMBOL : Kind.WORD, token));
      }
    }
    tokens.add(new Lexeme(Kind.END, ""));
    return tokens;
  }

  static SqlException createSyntaxError(String token) {
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        "syntax error at %s of jsonpath input"
            .formatted(token.isEmpty() ? "end" : "or near \"" + token + "\""));
  }

  private static String unquote(String token) {
    return token.startsWith("\"")
        ? ESCAPE
            .matcher(token.substring(1, token.length() - 1))
            .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)))
        : token;
  }

  private static String decodeEscape(MatchResult escape) {
    if (escape.group(4) instanceof String character) {
      if (character.matches("[xu]")) {
        throw createSyntaxError(escape.group());
      }
      int index = "bfnrtv".indexOf(character);
      return index < 0 ? character : String.valueOf("\b\f\n\r\t\013".charAt(index));
    }
    int codePoint = Integer.parseInt(escape.group().replaceAll("[\\\\xu{}]", ""), 16);
    if (codePoint == 0 || !Character.isValidCodePoint(codePoint)) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape " + escape.group());
    }
    return Character.toString(codePoint);
  }
}
