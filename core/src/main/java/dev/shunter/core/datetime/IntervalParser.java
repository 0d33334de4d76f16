package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.DAYS_PER_MONTH;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_DAY;
import static dev.shunter.core.datetime.DateTimes.MONTHS_PER_YEAR;
import static dev.shunter.core.error.SqlState.INTERVAL_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.INVALID_DATETIME_FORMAT;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Input of intervals in PostgreSQL's, the SQL standard's and ISO 8601's syntax. */
public final class IntervalParser {
  private static final int MAXIMUM_TEXT_LENGTH = 256;
  private static final Pattern TOKEN =
      Pattern.compile(
          "[\\s,@]*(?:(?<word>[a-z]+)|(?<sign>[+-]?)\\s*(?<whole>\\d++(?!-\\d+-)|(?=\\.\\d))(?::(?<minutes>\\d+)(?::(?<seconds>\\d+))?|-(?<months>\\d++)(?!-))?(?<fraction>\\.\\d*)?)");
  private static final Pattern ISO_FIELD =
      Pattern.compile("T|(-?)(\\d+|(?=\\.\\d))(\\.\\d*)?([YMWDHS])");
  private static final Pattern ISO_BASIC_DATE =
      Pattern.compile("^P(\\d{4})(\\d\\d)(\\d\\d)(?=T|$)");
  private static final Pattern ISO_BASIC_TIME = Pattern.compile("T(\\d\\d)(\\d\\d)(\\d\\d)$");
  private static final Pattern ISO_ALTERNATIVE_DATE =
      Pattern.compile("(?<=^P)([\\d.]+)(?:-([\\d.]+)(?:-([\\d.]+))?)?(?=T|$)");
  private static final Pattern ISO_ALTERNATIVE_TIME =
      Pattern.compile("(?<=T)(-?[\\d.]+)(?::([\\d.]+)(?::([\\d.]+))?)?$");

  private final String text;
  private final Set<DateTimeUnit> seenUnits = EnumSet.noneOf(DateTimeUnit.class);
  private long months;
  private int days;
  private long microseconds;

  private IntervalParser(String text) {
    this.text = text;
  }

  public static Interval parse(String text) {
    return parse(text, DateTimeUnit.SECOND);
  }

  /** Parses {@code text}, in which a final bare number counts {@code defaultUnit}. */
  public static Interval parse(String text, DateTimeUnit defaultUnit) {
    IntervalParser parser = new IntervalParser(text);
    parser.check(text.length() <= MAXIMUM_TEXT_LENGTH);
    String input = Texts.toLowerCase(Texts.trimWhitespace(text));
    try {
      return switch (input) {
        case "infinity", "+infinity" -> Intervals.POSITIVE_INFINITE;
        case "-infinity" -> Intervals.NEGATIVE_INFINITE;
        default ->
            text.startsWith("P") ? parser.parseIso() : parser.parseFields(input, defaultUnit);
      };
    } catch (ArithmeticException | NumberFormatException e) {
      throw new SqlException(
          INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"", e);
    }
  }

  /** Reads the fields from right to left, so that each number follows its unit. */
  private Interval parseFields(String input, DateTimeUnit defaultUnit) {
    boolean isNegated = input.endsWith(" ago");
    int end = input.length() - (isNegated ? " ago".length() : 0);
    List<Matcher> tokens = new ArrayList<>();
    for (int position = 0; position < end; position = tokens.getLast().end()) {
      tokens.add(TOKEN.matcher(input).region(position, end));
      check(tokens.getLast().lookingAt());
    }
    DateTimeUnit unit = defaultUnit;
    boolean isUnitPending = false;
    for (Matcher token : tokens.reversed()) {
      if (token.group("word") != null) {
        DateTimeUnit named = DateTimeUnit.findByName(token.group("word"));
        if (named == null || isUnitPending) {
          throw createSyntaxError();
        }
        unit = named;
        isUnitPending = true;
        continue;
      }
      isUnitPending = false;
      String sign = token.group("sign");
      if (token.group("minutes") != null) {
        addClock(token);
        unit = DateTimeUnit.DAY;
      } else if (token.group("months") != null) {
        check(token.group("fraction") == null && seenUnits.add(DateTimeUnit.MONTH));
        addQuantity(sign, token.group("whole"), null, DateTimeUnit.YEAR);
        addQuantity(
            sign, checkBelow(token.group("months"), MONTHS_PER_YEAR), null, DateTimeUnit.MONTH);
        unit = DateTimeUnit.MONTH;
      } else {
        check(seenUnits.add(unit));
        if (unit == DateTimeUnit.SECOND && token.group("fraction") != null) {
          check(seenUnits.add(DateTimeUnit.MILLISECOND) && seenUnits.add(DateTimeUnit.MICROSECOND));
        }
        addQuantity(sign, token.group("whole"), token.group("fraction"), unit);
        unit = unit == DateTimeUnit.HOUR ? DateTimeUnit.DAY : unit;
      }
    }
    check(!isUnitPending && !seenUnits.isEmpty());
    Interval interval = Intervals.create(months, days, microseconds);
    return isNegated ? Intervals.negate(interval) : interval;
  }

  private void addClock(Matcher token) {
    for (DateTimeUnit unit : EnumSet.range(DateTimeUnit.MICROSECOND, DateTimeUnit.HOUR)) {
      check(seenUnits.add(unit));
    }
    String sign = token.group("sign");
    String fraction = token.group("fraction");
    if (token.group("seconds") == null && fraction != null) {
      addQuantity(sign, checkBelow(token.group("whole"), 60), null, DateTimeUnit.MINUTE);
      addQuantity(sign, checkBelow(token.group("minutes"), 61), fraction, DateTimeUnit.SECOND);
      return;
    }
    addQuantity(sign, token.group("whole"), null, DateTimeUnit.HOUR);
    addQuantity(sign, checkBelow(token.group("minutes"), 60), null, DateTimeUnit.MINUTE);
    if (token.group("seconds") != null) {
      addQuantity(sign, checkBelow(token.group("seconds"), 61), null, DateTimeUnit.SECOND);
      microseconds =
          Math.addExact(
              microseconds, (sign.equals("-") ? -1 : 1) * DateTimeNumbers.parseFraction(fraction));
    }
  }

  private static String checkBelow(String digits, int limit) {
    if (Integer.parseInt(digits) >= limit) {
      throw new ArithmeticException("field value " + digits + " is not below " + limit);
    }
    return digits;
  }

  /** Appends to each group that {@code pattern} matches the designator at the same index. */
  private static String addDesignators(String input, Pattern pattern, String designators) {
    return pattern
        .matcher(input)
        .replaceFirst(
            match ->
                IntStream.range(0, designators.length())
                    .filter(index -> match.group(index + 1) != null)
                    .mapToObj(index -> match.group(index + 1) + designators.charAt(index))
                    .collect(Collectors.joining()));
  }

  private Interval parseIso() {
    String input = ISO_BASIC_DATE.matcher(text).replaceFirst("P$1-$2-$3");
    input = ISO_BASIC_TIME.matcher(input).replaceFirst("T$1:$2:$3");
    input =
        addDesignators(
            addDesignators(input, ISO_ALTERNATIVE_DATE, "YMD"), ISO_ALTERNATIVE_TIME, "HMS");
    check(input.length() > 1);
    Matcher field = ISO_FIELD.matcher(input);
    boolean isTimePart = false;
    for (int position = 1; position < input.length(); position = field.end()) {
      check(field.region(position, input.length()).lookingAt());
      String designator = field.group(4);
      if (designator == null) {
        isTimePart = true;
      } else {
        check((isTimePart ? "HMS" : "YMWD").contains(designator));
        DateTimeUnit unit =
            designator.equals("M") && !isTimePart
                ? DateTimeUnit.MONTH
                : DateTimeUnit.resolveName(designator, TypeKind.INTERVAL);
        // PostgreSQL reads the whole field as one float8.
        String fraction =
            field.group(3) == null
                ? null
                : new BigDecimal(Double.parseDouble(field.group(2) + field.group(3)) % 1)
                    .toPlainString();
        addQuantity(field.group(1), field.group(2), fraction, unit);
      }
    }
    return Intervals.create(months, days, microseconds);
  }

  private void addQuantity(
      String sign, String wholeDigits, @Nullable String fractionText, DateTimeUnit unit) {
    long whole = Long.parseLong(sign + "0" + wholeDigits);
    double fraction = fractionText == null ? 0 : Double.parseDouble(sign + "0" + fractionText);
    switch (unit) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> {
        microseconds =
            Math.addExact(microseconds, Math.multiplyExact(whole, unit.getMicroseconds()));
        addFractionalMicroseconds(fraction * (double) unit.getMicroseconds());
      }
      case DAY, WEEK -> {
        int dayCount = unit == DateTimeUnit.DAY ? 1 : 7;
        days = Math.addExact(days, Math.multiplyExact(Math.toIntExact(whole), dayCount));
        addFractionalDays(fraction * dayCount);
      }
      case MONTH -> {
        months += Math.toIntExact(whole);
        addFractionalDays(fraction * DAYS_PER_MONTH);
      }
      case YEAR, DECADE, CENTURY, MILLENNIUM ->
          months +=
              (long) Math.toIntExact(whole) * unit.getMonths()
                  + (long) Math.rint(fraction * unit.getMonths());
      default -> throw createSyntaxError();
    }
  }

  private void addFractionalDays(double dayCount) {
    days = Math.addExact(days, (int) dayCount);
    addFractionalMicroseconds((dayCount - (int) dayCount) * MICROSECONDS_PER_DAY);
  }

  /** Rounds halfway cases toward zero. */
  private void addFractionalMicroseconds(double count) {
    long whole = (long) count;
    microseconds = Math.addExact(microseconds, whole + (long) Math.rint(count - (double) whole));
  }

  private void check(boolean isValid) {
    if (!isValid) {
      throw createSyntaxError();
    }
  }

  private SqlException createSyntaxError() {
    return new SqlException(
        INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"" + text + "\"");
  }
}
