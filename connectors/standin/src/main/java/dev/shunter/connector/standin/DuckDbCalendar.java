package dev.shunter.connector.standin;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.compensation.CalendarSyntax;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;

/** DuckDB's calendar. It differs from PostgreSQL's for infinities and before year 1. */
final class DuckDbCalendar implements CalendarSyntax {
  @Override
  public String formatEpochDays(SqlExpression date) {
    return "(" + guardRange(date) + " - DATE '1970-01-01')";
  }

  @Override
  public String formatEpochMicroseconds(SqlExpression timestamp) {
    return "epoch_us(" + guardRange(timestamp) + ")";
  }

  @Override
  public SqlExpression createDate(String epochDays) {
    return new SqlExpression("(DATE '1970-01-01' + CAST(" + epochDays + " AS INTEGER))", Type.DATE);
  }

  @Override
  public SqlExpression createTimestamp(String epochMicroseconds, Type type) {
    return new SqlExpression("make_timestamp(" + epochMicroseconds + ")", type);
  }

  @Override
  public SqlExpression convertValue(SqlExpression value, Type type) {
    String typeName = type.kind() == TypeKind.DATE ? "DATE" : "TIMESTAMP";
    return new SqlExpression("CAST(" + value.text() + " AS " + typeName + ")", type);
  }

  @Override
  public String formatField(String field, SqlExpression date) {
    return "date_part('" + field + "', " + guardRange(date) + ")";
  }

  @Override
  public SqlExpression truncateDate(String unit, SqlExpression date) {
    return new SqlExpression(
        "CAST(date_trunc('" + unit + "', " + date.text() + ") AS DATE)", Type.DATE);
  }

  @Override
  public SqlExpression addMonths(SqlExpression date, String monthCount) {
    return new SqlExpression(
        "CAST(" + date.text() + " + to_months(" + monthCount + ") AS DATE)", Type.DATE);
  }

  @Override
  public String formatDate(SqlExpression date, String quotedPattern) {
    return "strftime(" + guardRange(date) + ", " + quotedPattern + ")";
  }

  private static String guardRange(SqlExpression value) {
    return value.constant() != null
        ? value.text()
        : DuckDbDialect.formatFailure(
            value.text() + " NOT BETWEEN DATE '0001-01-01' AND DATE '10000-01-01'", value.text());
  }
}
