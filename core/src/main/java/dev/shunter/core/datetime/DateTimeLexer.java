package dev.shunter.core.datetime;

import dev.shunter.core.text.Texts;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The first pass of date and time input: splits the text into tokens by its characters alone. */
final class DateTimeLexer {
  enum TokenKind {
    /** Digits, with an optional fraction. */
    NUMBER,
    /** Digits with a colon. */
    CLOCK,
    /** Parts with separators: a date, a time such as 1020-05, or a zone such as Europe/Riga. */
    COMPOUND,
    /** A sign and digits. */
    OFFSET,
    /** Letters, with an optional sign. */
    WORD
  }

  /** A token, whose {@code text} is in lower case. */
  record Token(TokenKind kind, String text) {}

  static final Map<String, Integer> MONTHS_BY_NAME = numberNames(DateTimes.MONTH_NAMES, "sept");
  static final Set<String> WEEKDAY_NAMES =
      numberNames(DateTimes.DAY_NAMES, "tues", "weds", "thur", "thurs").keySet();
  static final Set<String> JULIAN_LABELS = Set.of("j", "jd", "julian");

  /** The labels of fields that the input cannot have. They end a word as the other keywords do. */
  static final Set<String> UNIT_LABELS =
      Set.of("y", "m", "d", "h", "mm", "s", "dow", "doy", "isodow", "isoyear");

  private static final Set<String> OTHER_KEYWORDS =
      Set.of(
          "ad bc am pm at on t dst allballs epoch infinity now today tomorrow yesterday"
              .split(" "));
  private static final int MAXIMUM_TOKEN_COUNT = 25;
  private static final int MAXIMUM_CHARACTER_COUNT = 128;

  private final DateTimeInput input;
  private final String text;
  private int position;

  private DateTimeLexer(DateTimeInput input) {
    this.input = input;
    text = input.text;
  }

  /** Returns the tokens of {@code input}, or raises 22007. */
  static List<Token> splitTokens(DateTimeInput input) {
    DateTimeLexer lexer = new DateTimeLexer(input);
    List<Token> tokens = new ArrayList<>(4);
    // Each token counts with one separator.
    int characterCount = 0;
    while (lexer.skipWhile(Texts::isWhitespace) < input.text.length()) {
      input.checkSyntax(tokens.size() < MAXIMUM_TOKEN_COUNT);
      if (lexer.readToken() instanceof Token token) {
        tokens.add(token);
        characterCount += token.text.length() + 1;
      }
    }
    boolean isTimestamp = input.type.kind() != TypeKind.DATE && input.type.kind() != TypeKind.TIME;
    input.checkSyntax(
        characterCount <= MAXIMUM_CHARACTER_COUNT + (isTimestamp ? MAXIMUM_TOKEN_COUNT : 1));
    return tokens;
  }

  static boolean isAlphanumeric(int character) {
    return Texts.isDigit(character) || Texts.isLetter(character);
  }

  /** Returns null for a punctuation character, which only separates tokens. */
  private @Nullable Token readToken() {
    int start = position;
    char first = text.charAt(position++);
    if (first == '+' || first == '-') {
      return readSigned(first);
    }
    TokenKind kind;
    if (Texts.isDigit(first)) {
      kind = readAfterDigit();
    } else if (Texts.isLetter(first)) {
      kind = readAfterLetter(start);
    } else if (first == '.') {
      skipDigitsAnd("");
      kind = TokenKind.NUMBER;
    } else {
      input.checkSyntax(first > ' ' && first <= '~');
      return null;
    }
    return new Token(kind, getTextFrom(start));
  }

  private Token readSigned(char sign) {
    int start = skipWhile(Texts::isWhitespace);
    input.checkSyntax(isAlphanumeric(peekCharacter()));
    if (Texts.isDigit(peekCharacter())) {
      skipDigitsAnd(":.-");
      return new Token(TokenKind.OFFSET, sign + getTextFrom(start));
    }
    skipWhile(Texts::isLetter);
    return new Token(TokenKind.WORD, sign + getTextFrom(start));
  }

  private TokenKind readAfterDigit() {
    position = Texts.skipDigits(text, position);
    char separator = peekCharacter();
    if (separator == ':') {
      skipDigitsAnd(":.");
      return TokenKind.CLOCK;
    }
    if (!isDateSeparator(separator)) {
      return TokenKind.NUMBER;
    }
    position++;
    if (!Texts.isDigit(peekCharacter())) {
      skipWhile(character -> isAlphanumeric(character) || character == separator);
      return TokenKind.COMPOUND;
    }
    position = Texts.skipDigits(text, position);
    if (peekCharacter() != separator) {
      return separator == '.' ? TokenKind.NUMBER : TokenKind.COMPOUND;
    }
    skipWhile(character -> Texts.isDigit(character) || character == separator);
    return TokenKind.COMPOUND;
  }

  private TokenKind readAfterLetter(int start) {
    skipWhile(Texts::isLetter);
    char next = peekCharacter();
    if (isDateSeparator(next)
        || ((next == '+' || Texts.isDigit(next)) && !isKeyword(getTextFrom(start)))) {
      skipWhile(character -> isAlphanumeric(character) || "+-/_.:".indexOf(character) >= 0);
      return TokenKind.COMPOUND;
    }
    return TokenKind.WORD;
  }

  private static boolean isDateSeparator(char character) {
    return character == '-' || character == '/' || character == '.';
  }

  private static boolean isKeyword(String word) {
    return OTHER_KEYWORDS.contains(word)
        || MONTHS_BY_NAME.containsKey(word)
        || WEEKDAY_NAMES.contains(word)
        || JULIAN_LABELS.contains(word)
        || UNIT_LABELS.contains(word);
  }

  private char peekCharacter() {
    return position < text.length() ? text.charAt(position) : '\0';
  }

  private void skipDigitsAnd(String others) {
    skipWhile(character -> Texts.isDigit(character) || others.indexOf(character) >= 0);
  }

  private int skipWhile(IntPredicate condition) {
    position = Texts.skipWhile(text, position, condition);
    return position;
  }

  private String getTextFrom(int start) {
    return text.substring(start, position).toLowerCase(Locale.ROOT);
  }

  /**
   * Numbers {@code names} from 1, also under their first three letters and {@code otherPrefixes}.
   */
  private static Map<String, Integer> numberNames(List<String> names, String... otherPrefixes) {
    Map<String, Integer> numbers = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).toLowerCase(Locale.ROOT);
      numbers.put(name, index + 1);
      numbers.put(name.substring(0, 3), index + 1);
      for (String prefix : otherPrefixes) {
        if (name.startsWith(prefix)) {
          numbers.put(prefix, index + 1);
        }
      }
    }
    return Map.copyOf(numbers);
  }
}
