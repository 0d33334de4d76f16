package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.sql.compensation.Calendars.MICROSECONDS_PER_DAY;

import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.compensation.CalendarSyntax;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Dates and timestamps in ClickHouse. Its temporal types saturate or wrap outside their ranges, so
 * the canonical form is an integer: days or microseconds since 1970. The stored form is used where
 * it is exact, because only that form prunes.
 */
public final class ClickHouseCalendar implements CalendarSyntax {
  /**
   * From 1971 to 2105, every key function that allows pruning keeps the order of dates and times.
   */
  public static final long FIRST_ORDERED_DAY = LocalDate.of(1971, 1, 2).toEpochDay();

  public static final long LAST_ORDERED_DAY = LocalDate.of(2105, 1, 1).toEpochDay();

  private static final int MICROSECOND_PRECISION = 6;

  /** Makes every supported timestamp positive, so that a division rounds it down. */
  private static final long DAY_SHIFT = 10_000_000;

  private static final String DATE32 = "Date32";

  /**
   * A Date32 stores any day, but its literals and calendar functions are exact only in this range.
   */
  private static final long FIRST_DATE32_DAY = LocalDate.of(1900, 1, 1).toEpochDay();

  private static final long LAST_DATE32_DAY = LocalDate.of(2299, 12, 31).toEpochDay();

  /** The last day that every temporal type holds; the narrow ones start at 1970. */
  private static final long LAST_COMMON_DAY = LocalDate.of(2105, 12, 31).toEpochDay();

  /** Converts a temporal column, where a date column may be read as a timestamp. */
  static SqlExpression readColumn(String text, String storageType, Type type) {
    NativeType nativeType = NativeType.parse(storageType);
    long unit = nativeType.getUnitMicroseconds();
    String canonical;
    if (type.kind() == TypeKind.DATE) {
      canonical = "toInt32(" + text + ")";
    } else if (unit == 0) {
      // toUnixTimestamp64Micro would round a time before 1970 up.
      canonical =
          formatFloorQuotient(
              "reinterpretAsInt64(" + text + ")",
              Math.powExact(10L, nativeType.getIntegerArgument(0) - MICROSECOND_PRECISION));
    } else if (nativeType.name().equals("DateTime64")) {
      canonical = "toUnixTimestamp64Micro(" + text + ")";
    } else {
      canonical = "(toInt64(" + text + ") * " + unit + ")";
    }
    SqlExpression value = new SqlExpression(canonical, type);
    return unit == 0 ? value : value.withStored(text, storageType);
  }

  /** Compares a stored temporal value with a constant in the stored type, if that is exact. */
  static @Nullable String formatStoredComparison(
      ComparisonOperator operator, SqlExpression value, long constant) {
    NativeType nativeType = getStoredType(value);
    long microseconds = toMicroseconds(value, constant);
    long remainder = Math.floorMod(microseconds, nativeType.getUnitMicroseconds());
    String literal = formatStoredLiteral(nativeType, microseconds - remainder);
    ComparisonOperator storedOperator =
        remainder == 0 ? operator : ClickHouseComparisons.findFloorOperator(operator);
    return literal == null || storedOperator == null
        ? null
        : "("
            + formatComparisonOperand(
                value, operator == ComparisonOperator.EQUAL && isOrdered(microseconds))
            + " "
            + storedOperator.getSymbol()
            + " "
            + literal
            + ")";
  }

  /**
   * ClickHouse prunes by a key such as {@code toDate(column)} as if it were monotonic, although it
   * wraps around before 1970 and after 2149. It does not match that key with a function of the
   * column, but still prunes by the column's own bounds.
   */
  private static String formatComparisonOperand(SqlExpression value, boolean isPruningExact) {
    if (isPruningExact || !isKeyOperand(value)) {
      return value.getStoredText();
    }
    return (getStoredType(value).isDate() ? "toDate32(%s)" : "toTimeZone(%s, 'UTC')")
        .formatted(value.getStoredText());
  }

  static boolean isKeyOperand(SqlExpression value) {
    return ClickHouseValues.isTemporal(value.type())
        && NativeType.isKeyOperand(Objects.requireNonNull(value.stored()).storageType());
  }

  private static boolean isOrdered(long microseconds) {
    return microseconds >= FIRST_ORDERED_DAY * MICROSECONDS_PER_DAY
        && microseconds <= LAST_ORDERED_DAY * MICROSECONDS_PER_DAY;
  }

  private static String formatFloorQuotient(String dividend, long divisor) {
    return "intDiv(%1$s - positiveModulo(%1$s, toInt64(%2$d)), toInt64(%2$d))"
        .formatted(dividend, divisor);
  }

  /** Formats a constant in the stored type of {@code value}, if that type holds it. */
  static @Nullable String formatStoredKey(SqlExpression value, long constant) {
    NativeType nativeType = getStoredType(value);
    long microseconds = toMicroseconds(value, constant);
    return microseconds % nativeType.getUnitMicroseconds() == 0
            && (isOrdered(microseconds) || !isKeyOperand(value))
        ? formatStoredLiteral(nativeType, microseconds)
        : null;
  }

  @Override
  public String formatEpochDays(SqlExpression date) {
    return date.text();
  }

  @Override
  public String formatEpochMicroseconds(SqlExpression timestamp) {
    return timestamp.text();
  }

  @Override
  public SqlExpression createDate(String epochDays) {
    return new SqlExpression(epochDays, Type.DATE);
  }

  @Override
  public SqlExpression createTimestamp(String epochMicroseconds, Type type) {
    return new SqlExpression(epochMicroseconds, type);
  }

  @Override
  public SqlExpression convertValue(SqlExpression value, Type type) {
    if (value.stored() != null && getStoredType(value).isDate()) {
      return readColumn(value.stored().text(), value.stored().storageType(), type);
    }
    return new SqlExpression(
        type.kind() == TypeKind.DATE
            ? "(intDiv(%s + toInt64(%d), toInt64(%d)) - %d)"
                .formatted(
                    value.text(), DAY_SHIFT * MICROSECONDS_PER_DAY, MICROSECONDS_PER_DAY, DAY_SHIFT)
            : "(toInt64(" + value.text() + ") * " + MICROSECONDS_PER_DAY + ")",
        type);
  }

  @Override
  public String formatField(String field, SqlExpression date) {
    String template =
        switch (field) {
          case "year" -> "toYear(%s)";
          case "isoyear" -> "toISOYear(%s)";
          case "quarter" -> "toQuarter(%s)";
          case "month" -> "toMonth(%s)";
          case "week" -> "toISOWeek(%s)";
          case "day" -> "toDayOfMonth(%s)";
          // toDayOfYear is off by one on the last day of Date32.
          case "doy" -> "(toInt32(%1$s) - toInt32(makeDate32(toYear(%1$s), 1, 1)) + 1)";
          case "dow" -> "toDayOfWeek(%s, 2)";
          case "isodow" -> "toDayOfWeek(%s)";
          default -> throw new IllegalArgumentException(field);
        };
    // ClickHouse takes a cyclic field for monotonic within a period, and can misjudge that period.
    boolean isHidden = !field.equals("year") && date.stored() != null;
    String operand = formatDate32(date);
    return template.formatted(isHidden ? ClickHouseValues.hideFromPruning(operand) : operand);
  }

  @Override
  public SqlExpression truncateDate(String unit, SqlExpression date) {
    // toStartOfMonth and its relatives wrap around outside the years of Date.
    String template =
        switch (unit) {
          case "year" -> "makeDate32(toYear(%1$s), 1, 1)";
          case "quarter" -> "makeDate32(toYear(%1$s), toQuarter(%1$s) * 3 - 2, 1)";
          case "month" -> "addDays(%1$s, 1 - toDayOfMonth(%1$s))";
          case "week" -> "subtractDays(%1$s, toDayOfWeek(%1$s, 1))";
          default -> throw new IllegalArgumentException(unit);
        };
    return readColumn(template.formatted(formatDate32(date)), DATE32, Type.DATE);
  }

  @Override
  public SqlExpression addMonths(SqlExpression date, String monthCount) {
    String start = formatGuardedDate32(date, "31 * abs(" + monthCount + ")");
    return readColumn("addMonths(" + start + ", " + monthCount + ")", DATE32, Type.DATE);
  }

  @Override
  public String formatDate(SqlExpression date, String quotedPattern) {
    return "formatDateTime(" + formatDate32(date) + ", " + quotedPattern + ", 'UTC')";
  }

  private static String formatDate32(SqlExpression date) {
    return date.stored() == null || getStoredType(date).name().equals(DATE32)
        ? formatGuardedDate32(date, "0")
        : "toDate32(" + date.stored().text() + ")";
  }

  /**
   * Converts to Date32, and fails unless the date is at least {@code marginDays} inside the range
   * from {@link #FIRST_DATE32_DAY} to {@link #LAST_DATE32_DAY}.
   */
  private static String formatGuardedDate32(SqlExpression date, String marginDays) {
    String isOutside =
        "%1$s NOT BETWEEN %2$d + %4$s AND %3$d - %4$s"
            .formatted(date.text(), FIRST_DATE32_DAY, LAST_DATE32_DAY, marginDays);
    return "addDays(toDate32('1970-01-01'), "
        + date.text()
        + " - "
        + ClickHouseValues.formatFailure(isOutside)
        + ")";
  }

  private static @Nullable String formatStoredLiteral(NativeType nativeType, long microseconds) {
    long day = Math.floorDiv(microseconds, MICROSECONDS_PER_DAY);
    boolean isWide = nativeType.name().equals(DATE32) || nativeType.name().equals("DateTime64");
    if (day < (isWide ? FIRST_DATE32_DAY : 0)
        || day > (isWide ? LAST_DATE32_DAY : LAST_COMMON_DAY)) {
      return null;
    }
    if (nativeType.isDate()) {
      return "'" + LocalDate.ofEpochDay(day) + "'";
    }
    String text = TextCodec.format(Type.TIMESTAMP, microseconds, ZoneOffset.UTC);
    return isWide
        ? "toDateTime64('" + text + "', " + nativeType.getIntegerArgument(0) + ", 'UTC')"
        : "toDateTime('" + text + "', 'UTC')";
  }

  /** Clamps an infinite or distant {@code constant} to a value that no stored type holds either. */
  private static long toMicroseconds(SqlExpression value, long constant) {
    long unit = value.getKind() == TypeKind.DATE ? MICROSECONDS_PER_DAY : 1;
    long limit = DAY_SHIFT * MICROSECONDS_PER_DAY / unit;
    return Math.clamp(constant, -limit, limit) * unit;
  }

  private static NativeType getStoredType(SqlExpression value) {
    return NativeType.parse(Objects.requireNonNull(value.stored()).storageType());
  }
}
