package dev.shunter.core.datetime;

import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Interval;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Ranges and arithmetic of dates and timestamps, in the proleptic Gregorian calendar. */
public final class DateTimes {
  public static final long INFINITY = Long.MAX_VALUE;
  public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;
  public static final long MICROSECONDS_PER_SECOND = 1_000_000;
  public static final long MICROSECONDS_PER_MINUTE = 60 * MICROSECONDS_PER_SECOND;
  public static final long MICROSECONDS_PER_HOUR = 60 * MICROSECONDS_PER_MINUTE;
  public static final long MICROSECONDS_PER_DAY = 24 * MICROSECONDS_PER_HOUR;
  public static final long SECONDS_PER_DAY = 86_400;
  public static final int DAYS_PER_MONTH = 30;
  public static final int MONTHS_PER_YEAR = 12;

  /** 2000-01-01, from which PostgreSQL counts. */
  public static final long EPOCH_2000_DAYS = 10_957;

  public static final long EPOCH_2000_MICROSECONDS = EPOCH_2000_DAYS * MICROSECONDS_PER_DAY;

  /** The Julian day number of 1970-01-01. */
  public static final long EPOCH_JULIAN_DAY = 2_440_588;

  static final List<String> MONTH_NAMES =
      List.of(
          "January",
          "February",
          "March",
          "April",
          "May",
          "June",
          "July",
          "August",
          "September",
          "October",
          "November",
          "December");
  static final List<String> DAY_NAMES =
      List.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");
  private static final long MAXIMUM_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();
  public static final long MAXIMUM_TIMESTAMP_DATE = LocalDate.of(294_246, 12, 31).toEpochDay();
  private static final long POSTGRESQL_MAXIMUM_TIMESTAMP_DATE =
      LocalDate.of(294_276, 12, 31).toEpochDay();

  private DateTimes() {}

  public static boolean isFinite(long value) {
    return value != INFINITY && value != NEGATIVE_INFINITY;
  }

  public static long readClock() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static SqlException createRangeError(String typeName) {
    return new SqlException(DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  public static long checkDate(long date) {
    if (date < -EPOCH_JULIAN_DAY || date > MAXIMUM_DATE) {
      throw createRangeError("date");
    }
    return date;
  }

  public static long checkTimestamp(long timestamp) {
    if (timestamp < -EPOCH_JULIAN_DAY * MICROSECONDS_PER_DAY
        || timestamp >= (MAXIMUM_TIMESTAMP_DATE + 1) * MICROSECONDS_PER_DAY) {
      throw createRangeError("timestamp");
    }
    return timestamp;
  }

  public static long convertToTimestamp(long date) {
    if (!isFinite(date)) {
      return date;
    }
    if (date > MAXIMUM_TIMESTAMP_DATE && date <= POSTGRESQL_MAXIMUM_TIMESTAMP_DATE) {
      throw SqlException.createUnsupported("a timestamp after the year 294246");
    }
    if (date < -EPOCH_JULIAN_DAY || date > MAXIMUM_TIMESTAMP_DATE) {
      throw createRangeError("timestamp");
    }
    return date * MICROSECONDS_PER_DAY;
  }

  public static long convertToDate(long timestamp) {
    return isFinite(timestamp) ? Math.floorDiv(timestamp, MICROSECONDS_PER_DAY) : timestamp;
  }

  static LocalDate getLocalDate(long timestamp) {
    return LocalDate.ofEpochDay(convertToDate(timestamp));
  }

  static long getTimeOfDay(long timestamp) {
    return Math.floorMod(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Returns the date, or raises 22008. Year 0 is 1 BC. */
  public static long createDate(long year, long month, long day) {
    try {
      return checkDate(
          LocalDate.of(Math.toIntExact(year), Math.toIntExact(month), Math.toIntExact(day))
              .toEpochDay());
    } catch (DateTimeException | ArithmeticException e) {
      throw new SqlException(
          DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%d-%02d-%02d\"".formatted(year, month, day),
          e);
    }
  }

  /** Returns a time of day up to 24:00:00, or raises 22008. Second 60 is accepted. */
  public static long createTime(long hour, long minute, long microseconds) {
    long time = hour * MICROSECONDS_PER_HOUR + minute * MICROSECONDS_PER_MINUTE + microseconds;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || microseconds < 0
        || microseconds >= 61 * MICROSECONDS_PER_SECOND
        || time > MICROSECONDS_PER_DAY) {
      throw new SqlException(
          DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%02d:%02d:%02d\""
              .formatted(hour, minute, microseconds / MICROSECONDS_PER_SECOND));
    }
    return time;
  }

  public static long addDays(long date, long days) {
    return isFinite(date) ? checkDate(date + days) : date;
  }

  public static long subtractDates(long left, long right) {
    if (!isFinite(left) || !isFinite(right)) {
      throw new SqlException(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
    }
    return left - right;
  }

  public static long addMicroseconds(long timestamp, long microseconds) {
    try {
      return isFinite(timestamp)
          ? checkTimestamp(Math.addExact(timestamp, microseconds))
          : timestamp;
    } catch (ArithmeticException _) {
      throw createRangeError("timestamp");
    }
  }

  /** Adds months and then days on the calendar of {@code timeZone}, and then elapsed time. */
  public static long addInterval(long timestamp, Interval interval, ZoneId timeZone) {
    if (!Intervals.isFinite(interval)) {
      if (!isFinite(timestamp) && timestamp != interval.microseconds()) {
        throw createRangeError("timestamp");
      }
      return interval.microseconds();
    }
    if (!isFinite(timestamp)) {
      return timestamp;
    }
    long result = timestamp;
    if (interval.months() != 0) {
      long local = TimeZones.convertToLocal(result, timeZone);
      result =
          replaceDate(
              local, getLocalDate(local).plusMonths(interval.months()).toEpochDay(), timeZone);
    }
    if (interval.days() != 0) {
      long local = TimeZones.convertToLocal(result, timeZone);
      result = replaceDate(local, convertToDate(local) + interval.days(), timeZone);
    }
    return addMicroseconds(result, interval.microseconds());
  }

  private static long replaceDate(long localTimestamp, long date, ZoneId timeZone) {
    return TimeZones.convertToInstant(
        convertToTimestamp(date) + getTimeOfDay(localTimestamp), timeZone);
  }

  /** Returns the difference in days and time, without months. */
  public static Interval subtractTimestamps(long left, long right) {
    if (!isFinite(left) || !isFinite(right)) {
      if (left == right) {
        throw createRangeError("interval");
      }
      return left > right ? Intervals.POSITIVE_INFINITE : Intervals.NEGATIVE_INFINITE;
    }
    try {
      long difference = Math.subtractExact(left, right);
      return new Interval(
          0, (int) (difference / MICROSECONDS_PER_DAY), difference % MICROSECONDS_PER_DAY);
    } catch (ArithmeticException _) {
      throw createRangeError("interval");
    }
  }

  /** Returns the difference of two local timestamps in months, days and time. */
  public static Interval computeAge(long left, long right) {
    if (!isFinite(left) || !isFinite(right)) {
      return subtractTimestamps(left, right);
    }
    if (left < right) {
      return Intervals.negate(computeAge(right, left));
    }
    LocalDate later = getLocalDate(left);
    LocalDate earlier = getLocalDate(right);
    long microseconds = getTimeOfDay(left) - getTimeOfDay(right);
    int days = later.getDayOfMonth() - earlier.getDayOfMonth();
    int months =
        (later.getYear() - earlier.getYear()) * MONTHS_PER_YEAR
            + later.getMonthValue()
            - earlier.getMonthValue();
    if (microseconds < 0) {
      microseconds += MICROSECONDS_PER_DAY;
      days--;
    }
    if (days < 0) {
      days += earlier.lengthOfMonth();
      months--;
    }
    return new Interval(months, days, microseconds);
  }

  /** Rounds to {@code precision} fractional digits of a second, halfway cases away from zero. */
  public static long roundMicroseconds(long microseconds, int precision) {
    long unit = Numerics.getPowerOfTen(6 - precision);
    if (microseconds > Long.MAX_VALUE - unit / 2 || microseconds < Long.MIN_VALUE + unit / 2) {
      throw createRangeError("interval");
    }
    return (microseconds + Long.signum(microseconds) * (unit / 2)) / unit * unit;
  }

  /** Rounds halfway cases away from 2000-01-01, PostgreSQL's epoch. */
  public static long roundTimestamp(long timestamp, int precision) {
    return isFinite(timestamp)
        ? roundMicroseconds(timestamp - EPOCH_2000_MICROSECONDS, precision)
            + EPOCH_2000_MICROSECONDS
        : timestamp;
  }
}
