package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** The ranges of the temporal constants that are sent to an engine. */
public final class Calendars {
  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  /** About 1,000 years, so that no sum with a supported timestamp leaves PostgreSQL's range. */
  private static final long MAXIMUM_INTERVAL_DAYS = 365_000;

  private static final long DAYS_PER_MONTH = 30;

  private Calendars() {}

  static boolean isInfinite(Type type, @Nullable Object value) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          value instanceof Long number && (number == Long.MIN_VALUE || number == Long.MAX_VALUE);
      default -> false;
    };
  }

  /** Throws for a date or timestamp outside the years 1 to 9999, the infinities included. */
  static void checkRange(Type type, @Nullable Object value) {
    if (value instanceof Long number) {
      long day =
          switch (type.kind()) {
            case DATE -> number;
            case TIMESTAMP, TIMESTAMPTZ -> Math.floorDiv(number, MICROSECONDS_PER_DAY);
            default -> 0;
          };
      requireSupport(day >= FIRST_DAY && day <= LAST_DAY, "a year outside 1 to 9999");
    }
  }

  /** Returns the length in microseconds by which PostgreSQL compares an interval. */
  static long getLength(Interval interval) {
    requireSupport(getMaximumFactor(interval) >= 1, "an interval above 1,000 years");
    return (interval.months() * DAYS_PER_MONTH + interval.days()) * MICROSECONDS_PER_DAY
        + interval.microseconds();
  }

  /** Returns the largest integer whose product with {@code interval} is supported. */
  static long getMaximumFactor(Interval interval) {
    double dayCount =
        Math.abs((double) interval.months()) * DAYS_PER_MONTH
            + Math.abs((double) interval.days())
            + Math.abs((double) interval.microseconds()) / MICROSECONDS_PER_DAY;
    return (long) (MAXIMUM_INTERVAL_DAYS / dayCount);
  }
}
