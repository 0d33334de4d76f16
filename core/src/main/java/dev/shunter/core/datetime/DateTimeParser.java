package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.INFINITY;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.shunter.core.datetime.DateTimes.MONTHS_PER_YEAR;
import static dev.shunter.core.datetime.DateTimes.NEGATIVE_INFINITY;
import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.INVALID_DATETIME_FORMAT;
import static dev.shunter.core.error.SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Input of date, time and timestamps, with field order month, day, year where it is ambiguous. */
public final class DateTimeParser {
  private static final int UNSET = -1;
  private static final int MAXIMUM_TEXT_LENGTH = 256;
  private static final String IGNORED_CHARACTERS = "!\"#$%&'()*,;<=>?@[\\]^`{|}~";
  private static final Pattern CLOCK = Pattern.compile("(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");
  private static final Pattern DATE =
      Pattern.compile("(\\d+|[a-z]{3,9}(?=[-/.]\\d+[-/.]))([-/.])(\\d+|[a-z]+)\\2(\\d+)");
  private static final Pattern DAY_OF_YEAR = Pattern.compile("(\\d{4})[-.](\\d{3})(?!\\d)");
  private static final Pattern TIME_START = Pattern.compile("[\\s,]*(?=\\d)");
  private static final Pattern NUMBER = Pattern.compile("(\\d+)(\\.\\d*)?");
  private static final Pattern JULIAN_DAY = Pattern.compile("j(\\d+)(\\.\\d+)?");
  private static final Pattern OFFSET = Pattern.compile("([+-]) *(\\d+)(?::(\\d+))?(?::(\\d+))?");
  private static final Pattern WORD =
      Pattern.compile("[+-]infinity|[a-z]+(?:[/_][a-z0-9_/+-]+|(?<=utc|gmt|[ecmp]st)[+-][\\d:]+)?");

  private final Type type;
  private final String text;
  private final String input;
  private final LongSupplier clock;
  private ZoneId zone;
  private @Nullable String zoneName;
  private int position;
  private long year = UNSET;
  private long month = UNSET;
  private long day = UNSET;
  private long daysAfterNewYear;
  private long hour = UNSET;
  private long minute;
  private long microseconds;
  private boolean hasShortYear;
  private boolean hasMonthName;
  private boolean hasJulianDay;
  private boolean hasZone;
  private boolean isBeforeCommonEra;
  private @Nullable Boolean isAfternoon;
  private @Nullable Long specialValue;

  private DateTimeParser(Type type, String text, ZoneId zone, LongSupplier clock) {
    this.type = type;
    this.text = text;
    this.zone = zone;
    this.clock = clock;
    input = Texts.toLowerCase(text);
  }

  public static long parse(Type type, String text, ZoneId timeZone) {
    return parse(type, text, timeZone, DateTimes::readClock);
  }

  /** Parses {@code text}; {@code clock} supplies the instant for words such as {@code today}. */
  public static long parse(Type type, String text, ZoneId timeZone, LongSupplier clock) {
    DateTimeParser parser = new DateTimeParser(type, text, timeZone, clock);
    parser.check(text.length() <= MAXIMUM_TEXT_LENGTH);
    try {
      while (parser.position < text.length()) {
        parser.readField();
      }
    } catch (NumberFormatException e) {
      throw new SqlException(
          DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"", e);
    }
    return parser.buildValue();
  }

  private void readField() {
    char first = input.charAt(position);
    Matcher matcher;
    if (Texts.isWhitespace(first) || IGNORED_CHARACTERS.indexOf(first) >= 0) {
      position++;
    } else if (position == 0 && startsWithIsoDate()) {
      setYear(input.substring(0, 4));
      month = Integer.parseInt(input, 5, 7, 10);
      day = Integer.parseInt(input, 8, 10, 10);
      position = 10;
      skipTrailingSeparators("-");
    } else if ((matcher = match(DATE)) != null) {
      check(month == UNSET && day == UNSET && year == UNSET && hour == UNSET);
      skipTrailingSeparators(matcher.group(2));
      List<String> parts = List.of(matcher.group(1), matcher.group(3), matcher.group(4));
      parts.stream()
          .filter(part -> Texts.isLetter(part.charAt(0)))
          .forEach(part -> check(readMonthName(part)));
      parts.stream().filter(part -> Texts.isDigit(part.charAt(0))).forEach(this::readDatePart);
    } else if ((matcher = match(CLOCK)) != null) {
      boolean omitsHour = matcher.group(3) == null && matcher.group(4) != null;
      setTime(
          omitsHour ? "0" : matcher.group(1),
          matcher.group(omitsHour ? 1 : 2),
          matcher.group(omitsHour ? 2 : 3),
          matcher.group(4));
      DateTimes.createTime(hour, minute, microseconds);
    } else if ((matcher = match(DAY_OF_YEAR)) != null) {
      int dayOfYear = Integer.parseInt(matcher.group(2));
      check(dayOfYear >= 1 && dayOfYear <= 366);
      check(year == UNSET && month == UNSET && day == UNSET);
      setYear(matcher.group(1));
      readDatePart(matcher.group(2));
    } else if ((matcher = match(JULIAN_DAY)) != null) {
      hasJulianDay = true;
      setDate(Integer.parseInt(matcher.group(1)) - DateTimes.EPOCH_JULIAN_DAY);
      if (matcher.group(2) != null) {
        setTimeOfDay(
            (long) (Double.parseDouble(matcher.group(2)) * DateTimes.MICROSECONDS_PER_DAY));
      }
    } else if ((matcher = match(NUMBER)) != null) {
      readNumber(matcher.group(1), matcher.group(2));
    } else if ((matcher = match(WORD)) != null) {
      readWord(matcher.group());
    } else if ((matcher = match(OFFSET)) != null) {
      readOffset(matcher);
    } else {
      throw createSyntaxError();
    }
  }

  /** Recognizes YYYY-MM-DD, the usual case of {@link #DATE}, without a regular expression. */
  private boolean startsWithIsoDate() {
    return Texts.skipDigits(input, 0) == 4
        && input.startsWith("-", 4)
        && Texts.skipDigits(input, 5) == 7
        && input.startsWith("-", 7)
        && Texts.skipDigits(input, 8) == 10;
  }

  /** A date's own separator cannot start an offset or a fourth part. */
  private void skipTrailingSeparators(String separator) {
    while (input.startsWith(separator, position)) {
      position++;
      check(Texts.skipDigits(input, position) == position);
    }
  }

  private @Nullable Matcher match(Pattern pattern) {
    Matcher matcher = pattern.matcher(input).region(position, input.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }

  private boolean hasDate() {
    return year != UNSET && month != UNSET && day != UNSET;
  }

  private void readNumber(String digits, @Nullable String fraction) {
    int length = digits.length();
    if (hasDate() || type.kind() == TypeKind.TIME) {
      check(length == 4 || length == 6);
      setTime(
          digits.substring(0, 2),
          digits.substring(2, 4),
          length == 6 ? digits.substring(4) : null,
          fraction);
      return;
    }
    check(fraction == null);
    if (length >= 6 && year == UNSET && month == UNSET && day == UNSET) {
      setYear(digits.substring(0, length - 4));
      month = Integer.parseInt(digits, length - 4, length - 2, 10);
      day = Integer.parseInt(digits.substring(length - 2));
    } else {
      readDatePart(digits);
    }
  }

  private void readDatePart(String digits) {
    if (digits.length() == 3
        && year != UNSET
        && month == UNSET
        && Integer.parseInt(digits) >= 1
        && Integer.parseInt(digits) <= 366) {
      month = 1;
      day = 1;
      daysAfterNewYear = Integer.parseInt(digits) - 1L;
    } else if (year == UNSET && (digits.length() >= 3 || (month != UNSET && day != UNSET))) {
      setYear(digits);
    } else if (month == UNSET) {
      month = Integer.parseInt(digits);
    } else {
      check(day == UNSET);
      day = Integer.parseInt(digits);
    }
  }

  private void setYear(String digits) {
    year = Integer.parseInt(digits);
    hasShortYear = digits.length() <= 2;
  }

  private void setDate(long date) {
    check(year == UNSET && month == UNSET && day == UNSET);
    LocalDate localDate = LocalDate.ofEpochDay(date);
    year = localDate.getYear();
    month = localDate.getMonthValue();
    day = localDate.getDayOfMonth();
  }

  private void setTime(
      String hours, String minutes, @Nullable String seconds, @Nullable String fraction) {
    check(hour == UNSET);
    hour = Integer.parseInt(hours);
    minute = parseOptional(minutes);
    microseconds = parseOptional(seconds) * MICROSECONDS_PER_SECOND + parseFraction(fraction);
  }

  /** Converts a fraction of a second, written with its leading point, to microseconds. */
  static long parseFraction(@Nullable String fraction) {
    return fraction == null
        ? 0
        : (long) Math.rint(Double.parseDouble("0" + fraction) * MICROSECONDS_PER_SECOND);
  }

  private static int parseOptional(@Nullable String digits) {
    return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
  }

  private void readOffset(Matcher matcher) {
    int hours = Integer.parseInt(matcher.group(2));
    int minutes = parseOptional(matcher.group(3));
    int seconds = parseOptional(matcher.group(4));
    if (matcher.group(3) == null && matcher.group(2).length() > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    check(year == UNSET || day != UNSET);
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw new SqlException(
          INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    int magnitude = hours * 3600 + minutes * 60 + seconds;
    setZone(ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? -magnitude : magnitude));
  }

  private void setZone(ZoneId newZone) {
    check(!hasZone);
    hasZone = true;
    zone = newZone;
  }

  private void readWord(String word) {
    check(specialValue == null);
    switch (word) {
      case "t" -> check(match(TIME_START) != null);
      case "at", "on", "ad" -> {}
      case "bc" -> isBeforeCommonEra = true;
      case "am", "pm" -> isAfternoon = word.equals("pm");
      case "epoch" -> specialValue = 0L;
      case "infinity", "+infinity" -> specialValue = INFINITY;
      case "-infinity" -> specialValue = NEGATIVE_INFINITY;
      case "allballs" -> {
        setTime("0", "0", null, null);
        setZone(ZoneOffset.UTC);
      }
      case "now", "today", "tomorrow", "yesterday" -> {
        long now = TimeZones.convertToLocal(clock.getAsLong(), zone);
        setDate(
            DateTimes.convertToDate(now)
                + (word.equals("tomorrow") ? 1 : word.equals("yesterday") ? -1 : 0));
        if (word.equals("now")) {
          setTimeOfDay(DateTimes.getTimeOfDay(now));
        }
      }
      default -> {
        if (!readMonthName(word) && findName(DateTimes.DAY_NAMES, word) < 0) {
          boolean canHaveZone = type.kind() == TypeKind.TIME || (month != UNSET && day != UNSET);
          if (word.contains("/") || (canHaveZone && input.startsWith("+", position))) {
            TimeZones.resolveName(word, zone, 0);
          }
          check(!hasZone && TimeZones.findByName(word, zone, 0) != null);
          hasZone = true;
          zoneName = word;
        }
      }
    }
  }

  private void setTimeOfDay(long time) {
    hour = time / MICROSECONDS_PER_HOUR;
    minute = time / MICROSECONDS_PER_MINUTE % 60;
    microseconds = time % MICROSECONDS_PER_MINUTE;
  }

  private boolean readMonthName(String word) {
    int index = findName(DateTimes.MONTH_NAMES, word);
    if (index < 0) {
      return false;
    }
    if (month != UNSET) {
      check(!hasMonthName && day == UNSET);
      day = month;
    }
    month = index + 1L;
    hasMonthName = true;
    return true;
  }

  private static int findName(List<String> names, String word) {
    boolean isAbbreviation =
        word.length() == 3 || List.of("sept", "tues", "weds", "thur", "thurs").contains(word);
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).equalsIgnoreCase(word)
          || (isAbbreviation && names.get(index).regionMatches(true, 0, word, 0, 3))) {
        return index;
      }
    }
    return -1;
  }

  private long buildValue() {
    if (specialValue != null) {
      check(
          type.kind() != TypeKind.TIME
              && year == UNSET
              && month == UNSET
              && hour == UNSET
              && !hasZone);
      return specialValue;
    }
    if (isAfternoon != null && (hour != UNSET || type.kind() != TypeKind.TIME)) {
      hour = hour > 12 ? Integer.MAX_VALUE : Math.max(hour, 0) % 12 + (isAfternoon ? 12 : 0);
    }
    long time = hour == UNSET ? 0 : DateTimes.createTime(hour, minute, microseconds);
    if (type.kind() == TypeKind.TIME) {
      if (hasDate()) {
        buildDate();
      }
      check(hour != UNSET);
      return time;
    }
    long date = buildDate();
    if (type.kind() == TypeKind.DATE) {
      return date;
    }
    long local = DateTimes.addMicroseconds(DateTimes.convertToTimestamp(date), time);
    return type.kind() == TypeKind.TIMESTAMP
        ? local
        : TimeZones.convertToInstant(
            local, zoneName == null ? zone : TimeZones.resolveName(zoneName, zone, local));
  }

  private long buildDate() {
    boolean isWindowed = hasShortYear && !isBeforeCommonEra;
    if ((year == 0 && !isWindowed && !hasJulianDay)
        || month == 0
        || month > MONTHS_PER_YEAR
        || day == 0
        || day > 31) {
      throw new SqlException(
          DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
    check(hasDate());
    long fullYear =
        isWindowed
            ? year + (year < 70 ? 2000 : 1900)
            : isBeforeCommonEra && !hasJulianDay ? 1 - year : year;
    return DateTimes.createDate(fullYear, month, day) + daysAfterNewYear;
  }

  private void check(boolean isValid) {
    if (!isValid) {
      throw createSyntaxError();
    }
  }

  private SqlException createSyntaxError() {
    String typeName =
        type.kind() == TypeKind.TIMESTAMPTZ ? type.toString() : type.kind().getCatalogName();
    return new SqlException(
        INVALID_DATETIME_FORMAT,
        "invalid input syntax for type " + typeName + ": \"" + text + "\"");
  }
}
