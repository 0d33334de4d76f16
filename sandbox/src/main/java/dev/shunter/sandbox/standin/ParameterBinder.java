package dev.shunter.sandbox.standin;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds boxed values to a DuckDB statement. A type that the driver cannot carry exactly is bound as
 * text, which the statement casts.
 */
final class ParameterBinder {
  private static final int MAXIMUM_DECIMAL_PRECISION = 38;

  /** The driver converts earlier dates through the Julian calendar, which lacks ten days. */
  private static final int FIRST_GREGORIAN_YEAR = 1583;

  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

  private ParameterBinder() {}

  /** Returns the number of values, counting the elements of arrays. */
  static long bindParameters(
      PreparedStatement statement, List<Type> types, List<@Nullable Object> values)
      throws SQLException {
    long valueCount = 0;
    for (int index = 0; index < values.size(); index++) {
      Type type = types.get(index);
      Object value = values.get(index);
      if (value instanceof List<?> elements) {
        statement.setObject(index + 1, createArray(statement, type.getElementType(), elements));
        valueCount += elements.size();
      } else {
        statement.setObject(index + 1, value == null ? null : convertScalar(type, value));
        valueCount++;
      }
    }
    return valueCount;
  }

  private static Object createArray(PreparedStatement statement, Type elementType, List<?> elements)
      throws SQLException {
    String typeName =
        switch (elementType.kind()) {
          case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIMESTAMP, UUID ->
              elementType.kind().name();
          case BYTEA -> "BLOB";
          default -> "VARCHAR";
        };
    boolean isTemporal = typeName.equals("DATE") || typeName.equals("TIMESTAMP");
    if (isTemporal
        && elements.stream()
            .anyMatch(
                element ->
                    element != null && convertScalar(elementType, element) instanceof String)) {
      typeName = "VARCHAR";
    }
    @Nullable Object[] converted = new Object[elements.size()];
    for (int index = 0; index < converted.length; index++) {
      Object element = elements.get(index);
      if (element != null) {
        converted[index] =
            !typeName.equals("VARCHAR")
                ? convertScalar(elementType, element)
                : isTemporal
                    ? formatTime(elementType, (Long) element)
                    : formatText(elementType, element);
      }
    }
    return statement.getConnection().createArrayOf(typeName, converted);
  }

  private static Object convertScalar(Type type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN, BIGINT, DOUBLE, UUID, BYTEA -> value;
      case SMALLINT -> Short.valueOf(((Long) value).shortValue());
      case INTEGER -> Integer.valueOf(((Long) value).intValue());
      case REAL -> Float.valueOf(((Double) value).floatValue());
      case NUMERIC -> {
        BigDecimal decimal = (BigDecimal) value;
        yield Math.max(decimal.precision(), decimal.scale()) < MAXIMUM_DECIMAL_PRECISION
            ? decimal
            : decimal.toPlainString();
      }
      case DATE, TIMESTAMP -> {
        long time = (Long) value;
        if (isInfinite(time) || convertTime(type, time).getYear() < FIRST_GREGORIAN_YEAR) {
          yield formatTime(type, time);
        }
        yield type.kind() == TypeKind.DATE ? LocalDate.ofEpochDay(time) : convertTime(type, time);
      }
      case RECORD -> throw SqlException.createUnsupported("a parameter of type record");
      default -> formatText(type, value);
    };
  }

  private static LocalDateTime convertTime(Type type, long time) {
    return EPOCH.plus(time, type.kind() == TypeKind.DATE ? ChronoUnit.DAYS : ChronoUnit.MICROS);
  }

  /** DuckDB reads a negative year, but not PostgreSQL's suffix BC. */
  private static String formatTime(Type type, long time) {
    if (isInfinite(time)) {
      return formatText(type, time);
    }
    return convertTime(type, time)
        .format(
            type.kind() == TypeKind.DATE
                ? DateTimeFormatter.ISO_LOCAL_DATE
                : DateTimeFormatter.ISO_LOCAL_DATE_TIME)
        .replace("+", "");
  }

  private static String formatText(Type type, Object value) {
    return value instanceof String text ? text : TextCodec.format(type, value, ZoneOffset.UTC);
  }

  private static boolean isInfinite(long value) {
    return value == Long.MAX_VALUE || value == Long.MIN_VALUE;
  }
}
