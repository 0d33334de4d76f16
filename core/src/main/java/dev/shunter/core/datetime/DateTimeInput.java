package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/** A text that is being read as a date or time, and the parts that its tokens have supplied. */
final class DateTimeInput {
  /** What the text may state only once. */
  enum Part {
    YEAR,
    MONTH,
    DAY,
    TIME,
    ZONE,
    /** Daylight saving time, or an offset that depends on the date, in a zone's abbreviation. */
    ZONE_VARIANT,
    ERA,
    MERIDIEM,
    WEEKDAY
  }

  static final Set<Part> DATE_PARTS = EnumSet.of(Part.YEAR, Part.MONTH, Part.DAY);

  final Type type;
  final String text;
  final boolean isDayFirst;
  final Set<Part> parts = EnumSet.noneOf(Part.class);
  long year;
  long month;
  long day;
  long daysAfterNewYear;
  long hour;
  long minute;
  long second;
  long microseconds;
  boolean hasShortYear;
  boolean hasJulianDay;
  boolean isBeforeCommonEra;
  boolean isAfternoon;

  DateTimeInput(Type type, String text, boolean isDayFirst) {
    this.isDayFirst = isDayFirst;
    this.type = type;
    this.text = text;
  }

  void addPart(Part part) {
    checkSyntax(parts.add(part));
  }

  boolean hasDate() {
    return parts.containsAll(DATE_PARTS);
  }

  boolean hasDatePart() {
    return !Collections.disjoint(parts, DATE_PARTS);
  }

  void setDate(long date) {
    DATE_PARTS.forEach(this::addPart);
    LocalDate localDate = LocalDate.ofEpochDay(date);
    year = localDate.getYear();
    month = localDate.getMonthValue();
    day = localDate.getDayOfMonth();
  }

  void setTime(long time) {
    addPart(Part.TIME);
    hour = time / MICROSECONDS_PER_HOUR;
    minute = time / MICROSECONDS_PER_MINUTE % 60;
    second = time / MICROSECONDS_PER_SECOND % 60;
    microseconds = time % MICROSECONDS_PER_SECOND;
  }

  /** Applies the era and AM or PM, and raises 22008 for a part that is out of range. */
  void normalizeParts() {
    if (parts.contains(Part.YEAR) && !hasJulianDay) {
      if (hasShortYear && !isBeforeCommonEra) {
        year += year < 70 ? 2000 : 1900;
      } else {
        checkRange(year > 0);
        year = isBeforeCommonEra ? 1 - year : year;
      }
    }
    checkRange(!parts.contains(Part.MONTH) || (month >= 1 && month <= DateTimes.MONTHS_PER_YEAR));
    checkRange(!parts.contains(Part.DAY) || (day >= 1 && day <= 31));
    checkRange(!hasDate() || day <= Month.of((int) month).length(Year.isLeap(year)));
    if (parts.contains(Part.MERIDIEM)) {
      checkRange(hour <= 12);
      hour = hour % 12 + (isAfternoon ? 12 : 0);
    }
  }

  long getDate() {
    checkSyntax(hasDate());
    checkRange(Math.abs(year) < Year.MAX_VALUE);
    return DateTimes.addDays(
        LocalDate.of((int) year, (int) month, (int) day).toEpochDay(), daysAfterNewYear);
  }

  /** A timestamp's time without colons can exceed a day, as in PostgreSQL. */
  long getTime() {
    return hour * MICROSECONDS_PER_HOUR
        + minute * MICROSECONDS_PER_MINUTE
        + second * MICROSECONDS_PER_SECOND
        + microseconds;
  }

  void checkTimeOfDay() {
    checkRange(
        hour <= 24 && minute <= 59 && second <= 60 && getTime() <= DateTimes.MICROSECONDS_PER_DAY);
  }

  /** Raises 22007 unless {@code isValid}. */
  void checkSyntax(boolean isValid) {
    if (!isValid) {
      String typeName =
          type.kind() == TypeKind.TIMESTAMPTZ ? type.toString() : type.kind().getCatalogName();
      throw createError(
          SqlState.INVALID_DATETIME_FORMAT, "invalid input syntax for type " + typeName);
    }
  }

  /** Raises 22008 unless {@code isValid}. */
  void checkRange(boolean isValid) {
    if (!isValid) {
      throw createError(SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range");
    }
  }

  SqlException createError(SqlState state, String problem) {
    return new SqlException(state, problem + ": \"" + text + "\"");
  }
}
