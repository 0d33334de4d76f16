package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.shunter.core.datetime.DateTimeInput.Part;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the numeric tokens of date and time input. An ambiguous date is month, day, year. */
record DateTimeNumbers(DateTimeInput input) {
  private static final long OVERFLOW = Integer.MAX_VALUE + 1L;
  private static final int MAXIMUM_OFFSET_HOURS = 15;
  private static final Pattern OFFSET =
      Pattern.compile("[+-](-?\\d+)?(?::(-?\\d+)?(?::(-?\\d+)?)?)?");
  private static final Pattern CLOCK = Pattern.compile("(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");

  /** Converts a fraction of a second, written with its leading point, to microseconds. */
  static long parseFraction(@Nullable String fraction) {
    return fraction == null
        ? 0
        : (long) Math.rint(Double.parseDouble("0" + fraction) * MICROSECONDS_PER_SECOND);
  }

  /** Returns the leading digits of {@code text} as an int4, where none mean 0, or raises 22008. */
  long parseInteger(@Nullable String text) {
    long value = parseSaturated(text);
    input.checkRange(value < OVERFLOW);
    return value;
  }

  private static long parseSaturated(@Nullable String text) {
    long value = 0;
    for (int index = 0;
        text != null && index < text.length() && Texts.isDigit(text.charAt(index));
        index++) {
      value = Math.min(OVERFLOW, value * 10 + text.charAt(index) - '0');
    }
    return value;
  }

  /** Reads hours and minutes, minutes and fractional seconds, or all three. */
  void readClock(String text) {
    Matcher matcher = CLOCK.matcher(text);
    input.checkSyntax(matcher.lookingAt());
    boolean omitsHour = matcher.group(3) == null && matcher.group(4) != null;
    input.hour = omitsHour ? 0 : parseInteger(matcher.group(1));
    input.minute = parseInteger(matcher.group(omitsHour ? 1 : 2));
    input.second = parseInteger(matcher.group(omitsHour ? 2 : 3));
    input.microseconds = parseFraction(matcher.group(4));
    input.checkSyntax(matcher.end() == text.length());
    input.checkRange(input.minute <= 59 && input.second <= 60);
    if (input.type.kind() != TypeKind.TIME) {
      input.checkTimeOfDay();
    }
    input.addPart(Part.TIME);
  }

  /** Parses a sign with hours, with hours and minutes in one number, or with fields and colons. */
  ZoneOffset parseOffset(String text) {
    Matcher matcher = OFFSET.matcher(text);
    input.checkSyntax(matcher.lookingAt());
    boolean isComplete = matcher.end() == text.length();
    long hours = parseOffsetField(matcher.group(1));
    long minutes = parseOffsetField(matcher.group(2));
    long seconds = parseOffsetField(matcher.group(3));
    if (isComplete && !text.contains(":") && text.length() > "+hh".length()) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > MAXIMUM_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw input.createError(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range");
    }
    input.checkSyntax(isComplete);
    long magnitude = hours * 3600 + minutes * 60 + seconds;
    return TimeZones.createOffset(text.startsWith("-") ? -magnitude : magnitude);
  }

  /** A negative field is out of range. */
  private static long parseOffsetField(@Nullable String text) {
    return text != null && text.startsWith("-")
        ? OVERFLOW * Long.signum(parseSaturated(text.substring(1)))
        : parseSaturated(text);
  }

  /** Reads a token whose separated parts complete the date. A month's name is read first. */
  void readDate(String text) {
    List<String> numbers = new ArrayList<>(3);
    boolean hasMonthName = false;
    for (int position = 0; position < text.length(); position++) {
      int start =
          Texts.skipWhile(text, position, character -> !DateTimeLexer.isAlphanumeric(character));
      input.checkSyntax(start < text.length());
      boolean isNumber = Texts.isDigit(text.charAt(start));
      position =
          isNumber ? Texts.skipDigits(text, start) : Texts.skipWhile(text, start, Texts::isLetter);
      String part = text.substring(start, position);
      if (isNumber) {
        numbers.add(part);
      } else {
        input.month = DateTimeLexer.MONTHS_BY_NAME.getOrDefault(part, 0);
        input.checkSyntax(input.month != 0);
        input.addPart(Part.MONTH);
        hasMonthName = true;
      }
    }
    for (String number : numbers) {
      readNextPart(number, hasMonthName);
    }
    // Only a zone may precede such a date.
    input.checkSyntax(
        input.hasDate() && input.parts.size() == (input.parts.contains(Part.ZONE) ? 4 : 3));
  }

  /** Reads a number as the next missing part of the date, or else as the time. */
  void readNextPart(String text, boolean hasMonthName) {
    long value = parseInteger(text);
    if (input.hasDate()) {
      readCompactTime(text);
      return;
    }
    if (text.contains(".")) {
      input.checkSyntax(!text.startsWith("."));
      input.microseconds = parseFraction(text.substring(text.indexOf('.')));
    }
    boolean hasYear = input.parts.contains(Part.YEAR);
    boolean hasMonth = input.parts.contains(Part.MONTH);
    boolean isLong = text.length() >= 3;
    if (hasYear && !hasMonth && text.length() == 3 && value >= 1 && value <= 366) {
      setMonth(1);
      setDay(1);
      input.daysAfterNewYear = value - 1;
    } else if (input.isDayFirst && !input.hasDatePart() && !isLong) {
      setDay(value);
    } else if (input.isDayFirst && !hasMonth && input.parts.contains(Part.DAY)) {
      setMonth(value);
    } else if (!hasYear
        && (input.parts.contains(Part.DAY) || (isLong && (!hasMonth || hasMonthName)))) {
      setYear(value, !isLong);
    } else if (!hasMonth) {
      setMonth(value);
    } else {
      setDay(value);
    }
  }

  /** Reads a number without separators: a date such as 20240305 if that is missing, or a time. */
  void readCompact(String text) {
    int length = text.length();
    if (input.hasDate() || length < "yymmdd".length() || Texts.skipDigits(text, 0) < length) {
      readCompactTime(text);
      return;
    }
    setYear(parseSaturated(text.substring(0, length - 4)), length == "yymmdd".length());
    setMonth(parseSaturated(text.substring(length - 4, length - 2)));
    setDay(parseSaturated(text.substring(length - 2)));
  }

  /** Reads hhmm or hhmmss, with an optional fraction of a second. */
  void readCompactTime(String text) {
    int digitCount = Texts.skipDigits(text, 0);
    String fraction = text.substring(digitCount);
    input.checkSyntax(digitCount == 4 || digitCount == 6);
    input.checkSyntax(
        fraction.isEmpty()
            || (fraction.startsWith(".") && Texts.skipDigits(fraction, 1) == fraction.length()));
    input.addPart(Part.TIME);
    input.hour = parseSaturated(text.substring(0, 2));
    input.minute = parseSaturated(text.substring(2, 4));
    input.second = parseSaturated(text.substring(4));
    if (!fraction.isEmpty()) {
      input.microseconds = parseFraction(fraction);
    }
  }

  private void setYear(long value, boolean isShort) {
    input.addPart(Part.YEAR);
    input.year = value;
    input.hasShortYear = isShort;
  }

  private void setMonth(long value) {
    input.addPart(Part.MONTH);
    input.month = value;
  }

  private void setDay(long value) {
    input.addPart(Part.DAY);
    input.day = value;
  }
}
