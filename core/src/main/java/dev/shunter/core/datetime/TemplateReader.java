package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.EPOCH_JULIAN_DAY;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.shunter.core.datetime.DateTimes.MONTHS_PER_YEAR;
import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.INVALID_DATETIME_FORMAT;
import static dev.shunter.core.error.SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.text.Texts;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Implements {@code to_date} and {@code to_timestamp} with a template. */
public final class TemplateReader {
  private static final Set<String> WORD_KEYWORDS =
      Set.of(
          "AM", "PM", "A.M.", "P.M.", "AD", "BC", "A.D.", "B.C.", "MONTH", "MON", "DAY", "DY", "RM",
          "TZ", "TZH", "OF", "FX");
  private static final Set<String> ISO_KEYWORDS =
      Set.of("IYYY", "IYY", "IY", "I", "IW", "ID", "IDDD");
  private static final Set<String> GREGORIAN_KEYWORDS =
      Set.of(
          "Y,YYY", "YYYY", "YYY", "YY", "Y", "MONTH", "MON", "MM", "RM", "DDD", "DD", "D", "WW",
          "W");

  private enum Field {
    CENTURY,
    YEAR,
    BEFORE_COMMON_ERA,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    WEEK,
    WEEK_OF_MONTH,
    WEEKDAY,
    JULIAN_DAY,
    HOUR,
    AFTERNOON,
    MINUTE,
    SECOND,
    SECOND_OF_DAY,
    MILLISECOND,
    MICROSECOND,
    ZONE_HOUR,
    ZONE_MINUTE,
    IGNORED
  }

  private final String text;
  private final List<DateTimeTemplate.Item> items;
  private final Map<Field, Long> fields = new EnumMap<>(Field.class);
  private int position;

  /** The white space skipped beyond the template's, which unquoted template text may stand for. */
  private int extraSkipCount;

  private boolean isExact;
  private boolean isIso;
  private boolean isGregorian;
  private boolean hasTwelveHourClock;
  private boolean hasTwoDigitYear;
  private int fractionDigitCount = 6;
  private int zoneSign;
  private @Nullable String zoneName;

  private TemplateReader(String text, String template) {
    this.text = text;
    items = DateTimeTemplate.parse(template);
    for (int index = 0; index < items.size() && position < text.length(); index++) {
      readItem(index);
    }
  }

  public static long parseDate(String text, String template) {
    TemplateReader reader = new TemplateReader(text, template);
    reader.buildTime();
    reader.buildZone(ZoneOffset.UTC);
    return reader.buildDate();
  }

  public static long parseInstant(String text, String template, ZoneId timeZone) {
    TemplateReader reader = new TemplateReader(text, template);
    long time = reader.buildTime();
    long local = DateTimes.addMicroseconds(DateTimes.convertToTimestamp(reader.buildDate()), time);
    return DateTimes.roundTimestamp(
        TimeZones.convertToInstant(local, reader.buildZone(timeZone)), reader.fractionDigitCount);
  }

  private void readItem(int index) {
    DateTimeTemplate.Item item = items.get(index);
    boolean isField = !item.keyword().isEmpty();
    isExact |= item.keyword().equals("FX");
    if (isField || index == 0) {
      skipExtraWhitespace();
    }
    if (!isField) {
      skipLiteral(item);
      return;
    }
    isIso |= ISO_KEYWORDS.contains(item.keyword());
    isGregorian |= GREGORIAN_KEYWORDS.contains(item.keyword());
    check(!isIso || !isGregorian, "invalid combination of date conventions");
    DateTimeTemplate.Item next = index + 1 < items.size() ? items.get(index + 1) : null;
    boolean precedesDigits =
        next != null
            && (next.keyword().isEmpty()
                ? Texts.isDigit(next.text().charAt(0))
                : !WORD_KEYWORDS.contains(next.keyword()));
    if (WORD_KEYWORDS.contains(item.keyword())) {
      readWordField(item.keyword());
    } else {
      readNumberField(
          item.keyword(), precedesDigits && !item.isUnpadded() && item.ordinalSuffix().isEmpty());
      position = Math.min(text.length(), position + item.ordinalSuffix().length());
    }
    extraSkipCount = 0;
    skipExtraWhitespace();
  }

  private void skipExtraWhitespace() {
    int start = position;
    position = isExact ? position : Texts.skipWhitespace(text, position);
    extraSkipCount += position - start;
  }

  private void skipLiteral(DateTimeTemplate.Item item) {
    boolean isSkipped;
    if (isExact) {
      isSkipped = true;
    } else if (!item.isQuoted() && isSeparator(item.text().charAt(0))) {
      isSkipped = isSeparator(peek());
      extraSkipCount -= isSkipped ? 0 : 1;
    } else {
      isSkipped = extraSkipCount <= 0;
      extraSkipCount -= isSkipped ? 0 : 1;
    }
    if (isSkipped && position < text.length()) {
      position = text.offsetByCodePoints(position, 1);
    }
  }

  private static boolean isSeparator(int character) {
    return Texts.isWhitespace(character)
        || (character > ' '
            && character < 0x7f
            && !Texts.isLetter(character)
            && !Texts.isDigit(character));
  }

  private int peek() {
    return position < text.length() ? text.charAt(position) : -1;
  }

  private void readWordField(String keyword) {
    boolean hasDots = keyword.contains(".");
    switch (keyword) {
      case "AM", "PM", "A.M.", "P.M." -> {
        hasTwelveHourClock = true;
        set(
            Field.AFTERNOON,
            readName(keyword, hasDots ? List.of("A.M.", "P.M.") : List.of("AM", "PM")));
      }
      case "AD", "BC", "A.D.", "B.C." ->
          set(
              Field.BEFORE_COMMON_ERA,
              readName(keyword, hasDots ? List.of("A.D.", "B.C.") : List.of("AD", "BC")));
      case "MONTH", "MON" -> set(Field.MONTH, readName(keyword, DateTimes.MONTH_NAMES) + 1L);
      case "DAY", "DY" -> set(Field.WEEKDAY, readName(keyword, DateTimes.DAY_NAMES) + 1L);
      case "RM" ->
          set(
              Field.MONTH,
              MONTHS_PER_YEAR - (long) readName(keyword, DateTimeTemplate.ROMAN_MONTHS.reversed()));
      case "TZ", "TZH", "OF" -> readZone(keyword);
      default -> {}
    }
  }

  private int readName(String keyword, List<String> names) {
    for (int index = 0; index < names.size(); index++) {
      int length = keyword.equals("MON") || keyword.equals("DY") ? 3 : names.get(index).length();
      if (text.regionMatches(true, position, names.get(index), 0, length)) {
        position += length;
        return index;
      }
    }
    throw createValueError(keyword);
  }

  private void readZone(String keyword) {
    if (keyword.equals("TZ") && Texts.isLetter(peek())) {
      int end = Texts.skipWhile(text, position, Texts::isLetter);
      zoneName = Texts.toLowerCase(text.substring(position, end));
      if (TimeZones.findByName(zoneName, ZoneOffset.UTC, 0) == null) {
        throw createValueError(keyword);
      }
      position = end;
      return;
    }
    if ("+- ".indexOf(peek()) >= 0) {
      zoneSign = text.charAt(position++) == '-' ? -1 : 1;
    } else {
      zoneSign = extraSkipCount > 0 && text.charAt(position - 1) == '-' ? -1 : 1;
    }
    set(Field.ZONE_HOUR, readInteger(keyword, 0));
    if (!keyword.equals("TZH") && peek() == ':') {
      position++;
      set(Field.ZONE_MINUTE, readInteger(keyword, 0));
    }
  }

  private void readNumberField(String keyword, boolean hasFixedWidth) {
    int width =
        switch (keyword) {
          case "HH12", "HH24", "TZM" -> 2;
          case "ID" -> 1;
          case "MS", "IDDD" -> 3;
          case "US" -> 6;
          default -> keyword.startsWith("FF") ? keyword.charAt(2) - '0' : keyword.length();
        };
    int start = position;
    long value = readInteger(keyword, hasFixedWidth && !keyword.equals("Y,YYY") ? width : 0);
    int length = position - start;
    hasTwelveHourClock |= keyword.equals("HH") || keyword.equals("HH12");
    switch (keyword) {
      case "HH", "HH12", "HH24" -> set(Field.HOUR, value);
      case "MI" -> set(Field.MINUTE, value);
      case "SS" -> set(Field.SECOND, value);
      case "SSSS", "SSSSS" -> set(Field.SECOND_OF_DAY, value);
      case "MS" -> set(Field.MILLISECOND, value * Numerics.getPowerOfTen(Math.max(0, 3 - length)));
      case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        fractionDigitCount = width;
        set(Field.MICROSECOND, value * Numerics.getPowerOfTen(Math.max(0, 6 - length)));
      }
      case "TZM" -> {
        zoneSign = zoneSign == 0 ? 1 : zoneSign;
        set(Field.ZONE_MINUTE, value);
      }
      case "MM" -> set(Field.MONTH, value);
      case "DD" -> set(Field.DAY, value);
      case "DDD", "IDDD" -> set(Field.DAY_OF_YEAR, value);
      case "D" -> set(Field.WEEKDAY, value);
      case "ID" -> set(Field.WEEKDAY, value >= 7 ? 1 : value + 1);
      case "WW", "IW" -> set(Field.WEEK, value);
      case "W" -> set(Field.WEEK_OF_MONTH, value);
      case "Q" -> fields.put(Field.IGNORED, value);
      case "CC" -> set(Field.CENTURY, value);
      case "J" -> set(Field.JULIAN_DAY, value);
      case "Y,YYY" -> {
        check(peek() == ',', "invalid input string for \"Y,YYY\"");
        position++;
        set(Field.YEAR, value * 1000 + readInteger(keyword, 3));
      }
      default -> {
        hasTwoDigitYear = width <= 2;
        set(Field.YEAR, width < 4 && length < 4 ? completeYear(value) : value);
      }
    }
  }

  /** Chooses the year nearest to 2020 that ends in the given digits. */
  private static long completeYear(long digits) {
    return digits
        + (digits < 70
            ? 2000
            : digits < 100 ? 1900 : digits < 520 ? 2000 : digits < 1000 ? 1000 : 0);
  }

  /** Reads exactly {@code width} characters, or all digits if it is 0. */
  private long readInteger(String keyword, int width) {
    int start = Texts.skipWhitespace(text, position);
    position = start;
    int digitStart = peek() == '-' || peek() == '+' ? start + 1 : start;
    int end =
        Math.min(
            Texts.skipWhile(text, digitStart, Texts::isDigit),
            width == 0 ? text.length() : start + width);
    if (end <= digitStart || end < start + width) {
      throw createValueError(keyword);
    }
    position = end;
    try {
      return Integer.parseInt(text, start, end, 10);
    } catch (NumberFormatException _) {
      throw createRangeError();
    }
  }

  private void set(Field field, long value) {
    check(
        get(field) == 0 || get(field) == value,
        "conflicting values for one field in the formatting string");
    fields.put(field, value);
  }

  /** Returns 0 for a field that was not read; PostgreSQL treats the two alike. */
  private long get(Field field) {
    return fields.getOrDefault(field, 0L);
  }

  private long getOr(Field field, long fallback) {
    return get(field) != 0 ? get(field) : fallback;
  }

  private long buildTime() {
    long secondOfDay = get(Field.SECOND_OF_DAY);
    long hour = getOr(Field.HOUR, secondOfDay / 3600);
    if (hasTwelveHourClock) {
      check(hour >= 1 && hour <= 12, "hour \"" + hour + "\" is invalid for the 12-hour clock");
      hour = hour % 12 + 12 * get(Field.AFTERNOON);
    }
    long second = getOr(Field.SECOND, secondOfDay % 60);
    long fraction = get(Field.MILLISECOND) * 1000 + get(Field.MICROSECOND);
    if (hour > 23
        || second > 59
        || second < 0
        || fraction < 0
        || fraction >= MICROSECONDS_PER_SECOND) {
      throw createRangeError();
    }
    return DateTimes.createTime(
        hour,
        getOr(Field.MINUTE, secondOfDay / 60 % 60),
        second * MICROSECONDS_PER_SECOND + fraction);
  }

  private long buildYear() {
    int eraSign = get(Field.BEFORE_COMMON_ERA) == 1 ? -1 : 1;
    long century = get(Field.CENTURY) * eraSign;
    long year = get(Field.YEAR) * eraSign;
    if (century != 0 && (year == 0 || hasTwoDigitYear)) {
      long yearOfCentury =
          year == 0 ? (century > 0 ? 1 : 100) : Math.floorMod(get(Field.YEAR) - 1, 100) + 1;
      year = Long.signum(century) * ((Math.abs(century) - 1) * 100 + yearOfCentury);
    }
    return year < 0 ? year + 1 : year;
  }

  private long buildDate() {
    long year = buildYear();
    long dayOfYear =
        get(Field.WEEK) != 0 && !isIso ? get(Field.WEEK) * 7 - 6 : get(Field.DAY_OF_YEAR);
    if (isIso && (get(Field.WEEK) != 0 || dayOfYear != 0)) {
      check(year != 0 || dayOfYear == 0, "cannot calculate day of year without year information");
      long firstMonday =
          LocalDate.ofEpochDay(DateTimes.createDate(year, 1, 4))
              .with(DayOfWeek.MONDAY)
              .toEpochDay();
      long weekday = Math.floorMod(getOr(Field.WEEKDAY, 2) - 2, 7);
      return DateTimes.checkDate(
          firstMonday
              + (get(Field.WEEK) != 0 ? (get(Field.WEEK) - 1) * 7 + weekday : dayOfYear - 1));
    }
    LocalDate base = null;
    if (get(Field.JULIAN_DAY) != 0) {
      base = LocalDate.ofEpochDay(DateTimes.checkDate(get(Field.JULIAN_DAY) - EPOCH_JULIAN_DAY));
    } else if (dayOfYear != 0) {
      check(
          year != 0 || get(Field.BEFORE_COMMON_ERA) == 1,
          "cannot calculate day of year without year information");
      base = LocalDate.ofEpochDay(DateTimes.createDate(year, 1, 1) + dayOfYear - 1);
      if (base.getYear() != year) {
        throw createRangeError();
      }
    }
    long day =
        get(Field.WEEK_OF_MONTH) != 0
            ? get(Field.WEEK_OF_MONTH) * 7 - 6
            : getOr(Field.DAY, base == null ? 1 : base.getDayOfMonth());
    return DateTimes.createDate(
        base == null ? year : base.getYear(),
        getOr(Field.MONTH, base == null ? 1 : base.getMonthValue()),
        day);
  }

  private ZoneId buildZone(ZoneId sessionZone) {
    if (zoneSign == 0) {
      return zoneName != null
          ? TimeZones.resolveName(zoneName, sessionZone, DateTimes.convertToTimestamp(buildDate()))
          : sessionZone;
    }
    if (get(Field.ZONE_HOUR) < 0
        || get(Field.ZONE_HOUR) > 15
        || get(Field.ZONE_MINUTE) < 0
        || get(Field.ZONE_MINUTE) > 59) {
      throw new SqlException(
          INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    return TimeZones.createOffset(
        zoneSign * (get(Field.ZONE_HOUR) * 60 + get(Field.ZONE_MINUTE)) * 60);
  }

  private static void check(boolean isValid, String problem) {
    if (!isValid) {
      throw new SqlException(INVALID_DATETIME_FORMAT, problem);
    }
  }

  private SqlException createValueError(String keyword) {
    return new SqlException(
        INVALID_DATETIME_FORMAT,
        "invalid value \"" + text.substring(position) + "\" for \"" + keyword + "\"");
  }

  private SqlException createRangeError() {
    return new SqlException(
        DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }
}
