package dev.shunter.connector.neo4j.schema;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts Neo4j's values to boxed SQL values. Only digits below a microsecond are dropped. */
public final class GraphValues {
  /** The years in which PostgreSQL's dates and Shunter's timestamps are valid. */
  public static final int MINIMUM_YEAR = -4712;

  public static final int MAXIMUM_YEAR = 294_000;

  private static final long MINIMUM_DAY = LocalDate.of(MINIMUM_YEAR, 1, 1).toEpochDay();
  private static final long MAXIMUM_DAY = LocalDate.of(MAXIMUM_YEAR, 12, 31).toEpochDay();
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;
  private static final int MAXIMUM_NUMERIC_DIGIT_COUNT = 16_383;

  private GraphValues() {}

  /** Returns null if {@code value} is null or does not fit {@code type}. */
  public static @Nullable Object convertValue(@Nullable Object value, Type type) {
    try {
      return switch (value) {
        case null -> null;
        case Structure structure -> convertStructure(structure, type);
        case List<?> elements ->
            type.kind() == TypeKind.ARRAY ? convertElements(elements, type.getElementType()) : null;
        default -> convertScalar(value, type);
      };
    } catch (ArithmeticException | NumberFormatException | SqlException exception) {
      return null;
    }
  }

  private static @Nullable Object convertScalar(Object value, Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> value instanceof Boolean ? value : null;
      case SMALLINT, INTEGER, BIGINT -> {
        Object integer =
            value instanceof Double number
                ? Long.valueOf(new BigDecimal(number).longValueExact())
                : value;
        yield integer instanceof Long number && IntegerRange.contains(type, number) ? number : null;
      }
      case DOUBLE ->
          value instanceof Long number
                  && new BigDecimal(number.doubleValue()).longValueExact() == number
              ? Double.valueOf(number.doubleValue())
              : value instanceof Double ? value : null;
      case NUMERIC ->
          value instanceof Number || value instanceof String
              ? convertNumeric(new BigDecimal(value.toString()), type)
              : null;
      case TEXT -> value instanceof String text && text.indexOf('\0') < 0 ? text : null;
      case UUID, JSON, JSONB ->
          value instanceof String text ? TextCodec.parse(type, text, ZoneOffset.UTC) : null;
      case BYTEA -> value instanceof byte[] ? value : null;
      default -> null;
    };
  }

  private static @Nullable BigDecimal convertNumeric(BigDecimal value, Type type) {
    if (Math.abs((long) value.scale()) > MAXIMUM_NUMERIC_DIGIT_COUNT) {
      return null;
    }
    if (type.precision() == Type.UNCONSTRAINED) {
      return value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY);
    }
    BigDecimal scaled = value.setScale(type.scale(), RoundingMode.UNNECESSARY);
    return scaled.precision() <= type.precision() ? scaled : null;
  }

  private static @Nullable Object convertStructure(Structure value, Type type) {
    TypeKind kind = type.kind();
    return switch (value.tag()) {
      case Structure.DATE ->
          kind == TypeKind.DATE && isValidDay(value.getLong(0)) ? value.fields().getFirst() : null;
      case Structure.LOCAL_TIME ->
          kind == TypeKind.TIME ? Long.valueOf(value.getLong(0) / NANOS_PER_MICRO) : null;
      case Structure.ZONED_TIME -> kind == TypeKind.JSONB ? convertZonedTime(value) : null;
      case Structure.LOCAL_DATE_TIME -> kind == TypeKind.TIMESTAMP ? convertTimestamp(value) : null;
      case Structure.OFFSET_DATE_TIME, Structure.ZONED_DATE_TIME ->
          kind == TypeKind.TIMESTAMPTZ ? convertTimestamp(value) : null;
      case Structure.DURATION ->
          kind == TypeKind.INTERVAL
              ? new Interval(
                  Math.toIntExact(value.getLong(0)),
                  Math.toIntExact(value.getLong(1)),
                  combineMicros(value.getLong(2), value.getLong(3)))
              : null;
      case Structure.POINT_2D, Structure.POINT_3D -> {
        List<?> coordinates = value.fields().subList(1, value.fields().size());
        yield convertValue(
            kind == TypeKind.JSONB ? formatJsonArray(coordinates) : coordinates, type);
      }
      default -> null;
    };
  }

  private static @Nullable List<Object> convertElements(List<?> elements, Type elementType) {
    List<Object> converted = new ArrayList<>(elements.size());
    for (Object element : elements) {
      // A stored list never holds null.
      Object value = convertValue(element, elementType);
      if (value == null) {
        return null;
      }
      converted.add(value);
    }
    return converted;
  }

  private static String formatJsonArray(List<?> numbers) {
    return numbers.stream()
        .map(number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString())
        .collect(Collectors.joining(", ", "[", "]"));
  }

  /** No SQL type of Shunter holds a time with an offset, so it becomes a JSON string. */
  private static String convertZonedTime(Structure value) {
    OffsetTime time =
        OffsetTime.of(
            LocalTime.ofNanoOfDay(value.getLong(0)),
            ZoneOffset.ofTotalSeconds(Math.toIntExact(value.getLong(1))));
    return '"' + DateTimeFormatter.ISO_OFFSET_TIME.format(time) + '"';
  }

  private static @Nullable Long convertTimestamp(Structure value) {
    return isValidDay(Math.floorDiv(value.getLong(0), SECONDS_PER_DAY))
        ? Long.valueOf(combineMicros(value.getLong(0), value.getLong(1)))
        : null;
  }

  private static long combineMicros(long seconds, long nanos) {
    return Math.addExact(Math.multiplyExact(seconds, MICROS_PER_SECOND), nanos / NANOS_PER_MICRO);
  }

  private static boolean isValidDay(long epochDay) {
    return epochDay >= MINIMUM_DAY && epochDay <= MAXIMUM_DAY;
  }
}
