package dev.shunter.connector.mysql;

import static dev.shunter.connector.mysql.MySqlDialect.formatFailure;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.connector.sql.compensation.CalendarSyntax;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;

/** MySQL's operations on dates and timestamps, which end with the years 1 and 9999. */
final class MySqlCalendar implements CalendarSyntax {
  private static final String EPOCH = "TIMESTAMP'1970-01-01 00:00:00.000000'";

  /** Formats a stored date or timestamp, with NULL for one that the calendar does not have. */
  static String formatValidTime(String column, String value) {
    return ("(CASE WHEN year(%1$s) > 0 AND month(%1$s) > 0 AND day(%1$s) > 0"
            + " AND day(%1$s) <= day(last_day(%1$s)) THEN %2$s END)")
        .formatted(column, value);
  }

  @Override
  public String formatEpochDays(SqlExpression date) {
    return "datediff(" + date.text() + ", DATE'1970-01-01')";
  }

  @Override
  public String formatEpochMicroseconds(SqlExpression timestamp) {
    return "timestampdiff(MICROSECOND, " + EPOCH + ", " + timestamp.text() + ")";
  }

  @Override
  public SqlExpression createDate(String epochDays) {
    String days = formatFailure(epochDays + " NOT BETWEEN -719162 AND 2932896", epochDays);
    return new SqlExpression("(DATE'1970-01-01' + INTERVAL " + days + " DAY)", Type.DATE);
  }

  @Override
  public SqlExpression createTimestamp(String epochMicroseconds, Type type) {
    String microseconds =
        formatFailure(
            epochMicroseconds + " NOT BETWEEN -62135596800000000 AND 253402300799999999",
            epochMicroseconds);
    return new SqlExpression("(" + EPOCH + " + INTERVAL " + microseconds + " MICROSECOND)", type);
  }

  @Override
  public SqlExpression convertValue(SqlExpression value, Type type) {
    String typeName = type.kind() == TypeKind.DATE ? "DATE" : "DATETIME(6)";
    return new SqlExpression("CAST(" + value.text() + " AS " + typeName + ")", type);
  }

  @Override
  public String formatField(String field, SqlExpression date) {
    String template =
        switch (field) {
          case "year", "quarter", "month", "day" -> field + "(%s)";
          case "isoyear" -> "yearweek(%s, 3) DIV 100";
          case "week" -> "week(%s, 3)";
          case "doy" -> "dayofyear(%s)";
          case "dow" -> "dayofweek(%s) - 1";
          case "isodow" -> "weekday(%s) + 1";
          default -> throw new UnsupportedPushdownException("the field " + field);
        };
    return "CAST(" + template.formatted(date.text()) + " AS SIGNED)";
  }

  /** MAKEDATE would read a year below 100 as one of 1970 to 2069. */
  @Override
  public SqlExpression truncateDate(String unit, SqlExpression date) {
    String template =
        switch (unit) {
          case "year" -> "(%1$s - INTERVAL (dayofyear(%1$s) - 1) DAY)";
          case "quarter" ->
              "(%1$s - INTERVAL (day(%1$s) - 1) DAY - INTERVAL ((month(%1$s) - 1) MOD 3) MONTH)";
          case "month" -> "(%1$s - INTERVAL (day(%1$s) - 1) DAY)";
          case "week" -> "(%1$s - INTERVAL weekday(%1$s) DAY)";
          default -> throw new UnsupportedPushdownException("the unit " + unit);
        };
    return new SqlExpression(template.formatted(date.text()), Type.DATE);
  }

  @Override
  public SqlExpression addMonths(SqlExpression date, String monthCount) {
    String failureCondition =
        "12 * %s + %s + %s NOT BETWEEN 13 AND 120000"
            .formatted(formatField("year", date), formatField("month", date), monthCount);
    return new SqlExpression(
        "(%s + INTERVAL %s MONTH)"
            .formatted(date.text(), formatFailure(failureCondition, monthCount)),
        date.type());
  }

  @Override
  public String formatDate(SqlExpression date, String quotedPattern) {
    return "CAST(date_format(" + date.text() + ", " + quotedPattern + ") AS BINARY)";
  }
}
