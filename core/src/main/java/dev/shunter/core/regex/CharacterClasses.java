package dev.shunter.core.regex;

import dev.shunter.core.text.Texts;
import dev.shunter.core.text.UnicodeText;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The character classes of the builtin locale C.UTF-8. */
final class CharacterClasses {
  /** Holds the code points that have another case, which are computed at their first use. */
  private static final class Cased {
    static final int[] CODE_POINTS =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(
                character -> Character.toLowerCase(character) != Character.toUpperCase(character))
            .toArray();
  }

  private CharacterClasses() {}

  static boolean isWord(int character) {
    return UnicodeText.isAlphanumeric(character) || character == '_';
  }

  /** Returns the class of a name such as {@code alpha}, or null. */
  static @Nullable IntPredicate findByName(String name) {
    return switch (name) {
      case "alpha" -> Character::isAlphabetic;
      case "digit" -> Texts::isDigit;
      case "alnum" -> UnicodeText::isAlphanumeric;
      case "word" -> CharacterClasses::isWord;
      case "upper" -> Character::isUpperCase;
      case "lower" -> Character::isLowerCase;
      case "space" -> CharacterClasses::isSpace;
      case "blank" -> character -> character == ' ' || character == '\t';
      case "punct" -> CharacterClasses::isPunctuation;
      case "print" ->
          character ->
              isGraphic(character) || Character.getType(character) == Character.SPACE_SEPARATOR;
      case "graph" -> CharacterClasses::isGraphic;
      case "cntrl" -> createRange(0, 0x1f).or(createRange(0x7f, 0x9f));
      case "xdigit" -> HexFormat::isHexDigit;
      case "ascii" -> createRange(0, 0x7f);
      default -> null;
    };
  }

  /** Returns the class of an escape letter such as {@code d} or {@code W}, or null. */
  static @Nullable IntPredicate findByEscape(int letter) {
    int index = "dswDSW".indexOf(letter);
    IntPredicate members =
        index < 0 ? null : findByName(List.of("digit", "space", "word").get(index % 3));
    return members != null && index >= 3 ? members.negate() : members;
  }

  static IntPredicate createRange(int first, int last) {
    return character -> character >= first && character <= last;
  }

  /** Returns the lower-case and the upper-case form of {@code expected}. */
  static IntPredicate createCaseVariants(int expected) {
    int lower = Character.toLowerCase(expected);
    int upper = Character.toUpperCase(expected);
    return character -> character == lower || character == upper;
  }

  /** Returns a range together with both case forms of each of its members. */
  static IntPredicate createCaselessRange(int first, int last) {
    BitSet variants = new BitSet();
    for (int character : Cased.CODE_POINTS) {
      if (character >= first && character <= last) {
        variants.set(Character.toLowerCase(character));
        variants.set(Character.toUpperCase(character));
      }
    }
    return createRange(first, last).or(variants::get);
  }

  private static boolean isSpace(int character) {
    return Texts.isWhitespace(character) || character == 0x85 || Character.isSpaceChar(character);
  }

  private static boolean isGraphic(int character) {
    return switch (Character.getType(character)) {
      case Character.CONTROL, Character.SURROGATE, Character.UNASSIGNED -> false;
      default -> !isSpace(character);
    };
  }

  private static boolean isPunctuation(int character) {
    return switch (Character.getType(character)) {
      case Character.CONNECTOR_PUNCTUATION,
          Character.DASH_PUNCTUATION,
          Character.START_PUNCTUATION,
          Character.END_PUNCTUATION,
          Character.INITIAL_QUOTE_PUNCTUATION,
          Character.FINAL_QUOTE_PUNCTUATION,
          Character.OTHER_PUNCTUATION,
          Character.MATH_SYMBOL,
          Character.CURRENCY_SYMBOL,
          Character.MODIFIER_SYMBOL,
          Character.OTHER_SYMBOL ->
          !Character.isAlphabetic(character);
      default -> false;
    };
  }
}
