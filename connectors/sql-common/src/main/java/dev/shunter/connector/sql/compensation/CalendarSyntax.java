package dev.shunter.connector.sql.compensation;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.type.Type;

/** An engine's operations on dates and on timestamps in UTC. */
public interface CalendarSyntax {
  /** Formats a date as its number of days since 1970-01-01. */
  String formatEpochDays(SqlExpression date);

  /** Formats a timestamp as its number of microseconds since 1970-01-01. */
  String formatEpochMicroseconds(SqlExpression timestamp);

  SqlExpression createDate(String epochDays);

  SqlExpression createTimestamp(String epochMicroseconds, Type type);

  /** Converts between a date and a timestamp, in either direction. */
  SqlExpression convertValue(SqlExpression value, Type type);

  /**
   * Formats an integer field of a date: year, isoyear, quarter, month, week, day, doy, dow or
   * isodow.
   */
  String formatField(String field, SqlExpression date);

  /** Truncates a date to a year, quarter, month or week. */
  SqlExpression truncateDate(String unit, SqlExpression date);

  /** Adds the value of the integer expression {@code monthCount}. */
  SqlExpression addMonths(SqlExpression date, String monthCount);

  /** Formats a date by a pattern with {@code %Y}, {@code %m} and {@code %d}. */
  String formatDate(SqlExpression date, String quotedPattern);
}
