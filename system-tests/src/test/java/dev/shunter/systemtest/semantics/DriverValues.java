package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Converts samples to the Java values that the drivers of MongoDB and Neo4j store. */
final class DriverValues {
  private static final Set<Type> TEMPORAL_TYPES =
      Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
  private static final Set<Type> OTHER_TYPES =
      Set.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.DOUBLE,
          Type.NUMERIC,
          Type.TEXT);

  private DriverValues() {}

  /**
   * Returns the value of each sample, and removes from {@code samplesById} those that have none.
   */
  static Map<Integer, Object> convertSamples(Type type, Map<Integer, Sample> samplesById) {
    samplesById.values().removeIf(sample -> !isStorable(type, sample.text()));
    Map<Integer, Object> values = new LinkedHashMap<>();
    samplesById.forEach(
        (id, sample) ->
            values.put(id, sample.text() == null ? null : convertText(type, sample.text())));
    return values;
  }

  private static boolean isStorable(Type type, String text) {
    if (TEMPORAL_TYPES.contains(type)) {
      return text == null || !text.endsWith("infinity");
    }
    return OTHER_TYPES.contains(type)
        && (text == null
            || !type.equals(Type.NUMERIC)
            || (convertText(type, text) instanceof BigDecimal decimal
                && decimal.precision() <= MathContext.DECIMAL128.getPrecision()));
  }

  private static Object convertText(Type type, String text) {
    Object value = TextCodec.parse(type, text, ZoneOffset.UTC);
    return switch (type.kind()) {
      case DATE -> LocalDate.ofEpochDay((Long) value);
      case TIMESTAMP -> convertMicros((Long) value).toLocalDateTime();
      case TIMESTAMPTZ -> convertMicros((Long) value);
      default -> value;
    };
  }

  private static ZonedDateTime convertMicros(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS).atZone(ZoneOffset.UTC);
  }
}
