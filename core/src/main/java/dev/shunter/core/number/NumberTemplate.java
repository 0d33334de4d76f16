package dev.shunter.core.number;

import static dev.shunter.core.error.SqlState.SYNTAX_ERROR;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.TemplateCache;
import dev.shunter.core.text.Texts;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parsed template of {@code to_char} and {@code to_number} for numbers, in the C locale. */
public final class NumberTemplate {
  private static final String KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|[BCDGLSV]";
  private static final Pattern ITEM =
      Pattern.compile(
          "([09.,]|%s|%s)|\"((?:[^\"\\\\]++|\\\\.?)*+)\"?|\\\\(\")|(.)"
              .formatted(KEYWORDS, Texts.toLowerCase(KEYWORDS)),
          Pattern.DOTALL);

  /** The keywords that never combine with RN. */
  private static final Set<String> MODIFIERS = Set.of(".", "V", "S", "MI", "PL", "SG", "PR");

  private static final TemplateCache<NumberTemplate> CACHE =
      new TemplateCache<>(NumberTemplate::new);

  /**
   * A keyword or literal text.
   *
   * @param keyword upper case, with D and G as {@code .} and {@code ,}; empty for a literal
   */
  record Item(String keyword, String text) {
    boolean isDigit() {
      return keyword.equals("9") || keyword.equals("0");
    }
  }

  final List<Item> items = new ArrayList<>();
  private final Set<String> keywords = new HashSet<>();
  private boolean hasModifier;
  private boolean hasLeadingBlank;

  /** The digits before the point, including those after V. */
  int integerDigitCount;

  int fractionDigitCount;

  /** The nines after V, by which the value is shifted. */
  int shiftDigitCount;

  /** The digits before the first 0 of the integer part, without the nines after V, or -1. */
  int firstZeroIndex = -1;

  /** The digits after the point up to the last 0. */
  int requiredFractionDigitCount;

  boolean hasTrailingSign;

  /** The index of the last item that is a digit or the point, or -1. */
  int lastDigitItemIndex = -1;

  private NumberTemplate(String template) {
    for (Matcher matcher = ITEM.matcher(template); matcher.find(); ) {
      if (matcher.group(1) != null) {
        String keyword = Texts.toUpperCase(matcher.group(1));
        addKeyword(
            new Item(
                keyword.equals("D") ? "." : keyword.equals("G") ? "," : keyword, matcher.group(1)));
      } else {
        items.add(
            new Item(
                "",
                matcher.group(2) != null
                    ? matcher.group(2).replaceAll("(?s)\\\\(.)", "$1")
                    : Objects.toString(matcher.group(3), matcher.group())));
      }
    }
  }

  public static NumberTemplate parse(String template) {
    return CACHE.parseTemplate(template);
  }

  boolean has(String keyword) {
    return keywords.contains(keyword);
  }

  private void addKeyword(Item item) {
    List<String> conflicts =
        switch (item.keyword()) {
          case "9", "0" -> List.of("PR");
          case "." -> List.of(".", "V");
          case "V" -> List.of(".");
          case "S" -> List.of("S", "PL", "MI", "SG", "PR");
          case "MI", "PL", "SG" -> List.of("S");
          case "PR" -> List.of("S", "PL", "MI", "SG");
          case "RN" -> List.of("RN");
          case "EEEE" -> List.of("FM", "S", "PR", "MI", "PL", "SG", "RN", "V");
          default -> List.of();
        };
    boolean isModifier =
        MODIFIERS.contains(item.keyword())
            || (item.keyword().equals("0") && !has("."))
            || (item.keyword().equals("B") && integerDigitCount == 0 && fractionDigitCount == 0);
    if (has("EEEE")
        || conflicts.stream().anyMatch(this::has)
        || (item.keyword().equals("EEEE") && hasLeadingBlank)
        || (has("RN") ? isModifier : item.keyword().equals("RN") && hasModifier)) {
      throw new SqlException(
          SYNTAX_ERROR,
          "\"" + item.text() + "\" cannot be used at this position of a number template");
    }
    hasModifier |= isModifier;
    hasLeadingBlank |= isModifier && item.keyword().equals("B");
    if (item.isDigit()) {
      boolean isZero = item.keyword().equals("0");
      if (has(".")) {
        fractionDigitCount++;
        requiredFractionDigitCount = isZero ? fractionDigitCount : requiredFractionDigitCount;
      } else {
        firstZeroIndex =
            isZero && firstZeroIndex < 0 ? integerDigitCount - shiftDigitCount : firstZeroIndex;
        integerDigitCount++;
        shiftDigitCount += has("V") && !isZero ? 1 : 0;
        hasTrailingSign = false;
      }
    }
    // PostgreSQL takes the nines after V for digits that follow S, wherever S is.
    hasTrailingSign |= item.keyword().equals("S") && shiftDigitCount == 0;
    if (item.isDigit() || item.keyword().equals(".")) {
      lastDigitItemIndex = items.size();
    }
    keywords.add(item.keyword());
    items.add(item);
  }

  /** Returns st, nd, rd or th for a number written in {@code digits}. */
  public static String getOrdinalSuffix(String digits, boolean isUpperCase) {
    int lastDigit = digits.charAt(digits.length() - 1) - '0';
    boolean isTeen = digits.length() > 1 && digits.charAt(digits.length() - 2) == '1';
    String suffix =
        isTeen || lastDigit < 1 || lastDigit > 3
            ? "th"
            : List.of("st", "nd", "rd").get(lastDigit - 1);
    return isUpperCase ? Texts.toUpperCase(suffix) : suffix;
  }

  /** Implements {@code to_number}, or returns null for an empty template. */
  public @Nullable BigDecimal parseNumber(String text) {
    if (items.isEmpty()) {
      return null;
    }
    if (has("EEEE") || has("RN")) {
      throw SqlException.createUnsupported("EEEE or RN in the template of to_number");
    }
    return new NumberTemplateReader(this, text).read();
  }
}
