package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.DAYS_PER_MONTH;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.shunter.core.datetime.DateTimes.MONTHS_PER_YEAR;
import static dev.shunter.core.error.SqlState.INVALID_DATETIME_FORMAT;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.number.NumberTemplate;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Interval;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements {@code to_char} for timestamps and intervals. */
public final class TemplateWriter {
  private static final int NAME_WIDTH = 9;

  private final boolean isInterval;
  private final long date;
  private final long year;
  private final long month;
  private final long day;
  private final long time;
  private final int offsetSeconds;
  private final Supplier<String> zoneAbbreviation;

  private TemplateWriter(
      long localTimestamp, int offsetSeconds, Supplier<String> zoneAbbreviation) {
    LocalDate localDate = DateTimes.getLocalDate(localTimestamp);
    isInterval = false;
    date = localDate.toEpochDay();
    year = localDate.getYear();
    month = localDate.getMonthValue();
    day = localDate.getDayOfMonth();
    time = DateTimes.getTimeOfDay(localTimestamp);
    this.offsetSeconds = offsetSeconds;
    this.zoneAbbreviation = zoneAbbreviation;
  }

  private TemplateWriter(Interval interval) {
    isInterval = true;
    date = 0;
    year = interval.months() / MONTHS_PER_YEAR;
    month = interval.months() % MONTHS_PER_YEAR;
    day = interval.days();
    time = interval.microseconds();
    offsetSeconds = 0;
    zoneAbbreviation = () -> "";
  }

  /** Formats a timestamp, which is an instant if {@code timeZone} is not null. */
  public static @Nullable String formatTimestamp(
      long timestamp, @Nullable ZoneId timeZone, String template) {
    if (template.isEmpty() || !DateTimes.isFinite(timestamp)) {
      return null;
    }
    int offset = timeZone == null ? 0 : TimeZones.getOffsetSeconds(timestamp, timeZone);
    return new TemplateWriter(
            timestamp + offset * MICROSECONDS_PER_SECOND,
            offset,
            () -> timeZone == null ? "" : TimeZones.getAbbreviation(timestamp, timeZone))
        .write(template);
  }

  public static @Nullable String formatInterval(Interval interval, String template) {
    return template.isEmpty() || !Intervals.isFinite(interval)
        ? null
        : new TemplateWriter(interval).write(template);
  }

  private String write(String template) {
    StringBuilder output = new StringBuilder();
    for (DateTimeTemplate.Item item : DateTimeTemplate.parse(template)) {
      String word = formatWord(item);
      if (word != null) {
        output.append(word);
      } else {
        String number = formatNumber(item);
        output
            .append(number)
            .append(
                item.ordinalSuffix().isEmpty()
                    ? ""
                    : NumberTemplate.getOrdinalSuffix(number, item.ordinalSuffix().equals("TH")));
      }
    }
    return output.toString();
  }

  private @Nullable String formatWord(DateTimeTemplate.Item item) {
    return switch (item.keyword()) {
      case "" -> item.text();
      case "FX" -> "";
      case "AM", "PM" -> item.applyCase(getHour() % 24 >= 12 ? "PM" : "AM");
      case "A.M.", "P.M." -> item.applyCase(getHour() % 24 >= 12 ? "P.M." : "A.M.");
      case "AD", "BC" -> item.applyCase(getCalendarField(DateTimeUnit.YEAR) < 0 ? "BC" : "AD");
      case "A.D.", "B.C." ->
          item.applyCase(getCalendarField(DateTimeUnit.YEAR) < 0 ? "B.C." : "A.D.");
      case "MONTH", "MON" ->
          formatName(
              item,
              DateTimes.MONTH_NAMES.get((int) getCalendarField(DateTimeUnit.MONTH) - 1),
              item.keyword().equals("MON"));
      case "DAY", "DY" ->
          formatName(
              item,
              DateTimes.DAY_NAMES.get((int) getCalendarField(DateTimeUnit.DAY_OF_WEEK)),
              item.keyword().equals("DY"));
      case "RM" -> {
        int index =
            month == 0
                ? (year < 0 ? 0 : 11)
                : Math.floorMod(month > 0 ? month - 1 : month, MONTHS_PER_YEAR);
        yield month == 0 && year == 0
            ? ""
            : padName(item, DateTimeTemplate.ROMAN_MONTHS.get(index), 4);
      }
      case "Q" -> month == 0 ? "" : null;
      case "TZ", "TZH", "TZM", "OF" -> {
        checkCalendarDate();
        String minutes = pad(Math.abs(offsetSeconds) / 60 % 60, 2);
        String hours =
            (offsetSeconds < 0 ? "-" : "+")
                + pad(
                    Math.abs(offsetSeconds) / 3600,
                    item.isUnpadded() && item.keyword().equals("OF") ? 0 : 2);
        yield switch (item.keyword()) {
          case "TZ" ->
              item.applyCase("Z").equals("Z")
                  ? zoneAbbreviation.get()
                  : item.applyCase(zoneAbbreviation.get());
          case "TZH" -> hours;
          case "TZM" -> minutes;
          default -> offsetSeconds % 3600 == 0 ? hours : hours + ":" + minutes;
        };
      }
      default -> null;
    };
  }

  private String formatNumber(DateTimeTemplate.Item item) {
    String keyword = item.keyword();
    long fraction = time % MICROSECONDS_PER_SECOND;
    long dayOfYear =
        isInterval
            ? (year * MONTHS_PER_YEAR + month) * DAYS_PER_MONTH + day
            : getCalendarField(DateTimeUnit.DAY_OF_YEAR);
    long eraYear = isInterval || year > 0 ? year : 1 - year;
    return switch (keyword) {
      case "HH", "HH12" -> padSigned(item, getHour() % 12 == 0 ? 12 : getHour() % 12, 2, getHour());
      case "HH24" -> padSigned(item, getHour(), 2, getHour());
      case "MI", "SS" -> {
        long value =
            time / (keyword.equals("MI") ? MICROSECONDS_PER_MINUTE : MICROSECONDS_PER_SECOND) % 60;
        yield padSigned(item, value, 2, value);
      }
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int digitCount =
            keyword.equals("MS") ? 3 : keyword.equals("US") ? 6 : keyword.charAt(2) - '0';
        yield pad(fraction / Numerics.getPowerOfTen(6 - digitCount), digitCount);
      }
      case "SSSS", "SSSSS" -> Long.toString(time / MICROSECONDS_PER_SECOND);
      case "MM" -> padSigned(item, month, 2, month);
      case "DD" -> padSigned(item, day, 2, 0);
      case "DDD" -> padSigned(item, dayOfYear, 3, 0);
      case "IDDD" ->
          padSigned(
              item,
              (getIsoField(DateTimeUnit.WEEK) - 1) * 7 + getIsoField(DateTimeUnit.ISO_DAY_OF_WEEK),
              3,
              0);
      case "D" -> Long.toString(getCalendarField(DateTimeUnit.DAY_OF_WEEK) + 1);
      case "ID" -> Long.toString(getCalendarField(DateTimeUnit.ISO_DAY_OF_WEEK));
      case "WW" -> padSigned(item, (dayOfYear - 1) / 7 + 1, 2, 0);
      case "IW" -> padSigned(item, getIsoField(DateTimeUnit.WEEK), 2, 0);
      case "W" -> Long.toString((day - 1) / 7 + 1);
      case "Q" -> Long.toString((month - 1) / 3 + 1);
      case "J" -> Long.toString(getIsoField(DateTimeUnit.JULIAN));
      case "CC" -> {
        long century = isInterval ? year / 100 : getCalendarField(DateTimeUnit.CENTURY);
        yield padSigned(item, century, 2, century);
      }
      case "Y,YYY" -> eraYear / 1000 + "," + pad(eraYear % 1000, 3);
      default -> {
        long fullYear =
            keyword.startsWith("I") ? Math.abs(getIsoField(DateTimeUnit.ISO_YEAR)) : eraYear;
        yield padSigned(
            item,
            keyword.length() == 4 ? fullYear : fullYear % Numerics.getPowerOfTen(keyword.length()),
            keyword.length(),
            fullYear);
      }
    };
  }

  private long getHour() {
    return time / MICROSECONDS_PER_HOUR;
  }

  private long getCalendarField(DateTimeUnit unit) {
    checkCalendarDate();
    return DateTimeFields.extractDateField(unit, date);
  }

  private long getIsoField(DateTimeUnit unit) {
    if (isInterval) {
      throw SqlException.createUnsupported("an ISO week field or the Julian day of an interval");
    }
    return getCalendarField(unit);
  }

  private void checkCalendarDate() {
    if (isInterval) {
      throw new SqlException(
              INVALID_DATETIME_FORMAT, "invalid format specification for an interval value")
          .withHint("Intervals are not tied to specific calendar dates.");
    }
  }

  private static String formatName(DateTimeTemplate.Item item, String name, boolean isAbbreviated) {
    return isAbbreviated ? item.applyCase(name.substring(0, 3)) : padName(item, name, NAME_WIDTH);
  }

  private static String padName(DateTimeTemplate.Item item, String name, int width) {
    return item.applyCase(name) + " ".repeat(item.isUnpadded() ? 0 : width - name.length());
  }

  /** Pads to {@code width}, and by one more character if {@code sign} is negative. */
  private static String padSigned(DateTimeTemplate.Item item, long value, int width, long sign) {
    return pad(value, item.isUnpadded() ? 0 : sign < 0 ? width + 1 : width);
  }

  /** Pads with zeros; a minus sign counts toward {@code width}. */
  private static String pad(long value, int width) {
    ByteOutput output = new ByteOutput();
    output.writeDigits(value, value < 0 ? width - 1 : width);
    return output.toString();
  }
}
