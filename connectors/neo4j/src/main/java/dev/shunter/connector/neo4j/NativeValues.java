package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonEditor;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.type.Type;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the parameters and the results of a native query. */
final class NativeValues {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;

  private NativeValues() {}

  static @Nullable Object encodeArgument(NativeQuery query, Type type, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR -> value;
      case REAL, DOUBLE -> ((Number) value).doubleValue();
      case NUMERIC -> Double.valueOf(TextCodec.format(type, value, ZoneOffset.UTC));
      case UUID -> value.toString();
      case DATE, TIMESTAMP, TIMESTAMPTZ -> encodeTime(query, type, (Long) value);
      case ARRAY ->
          ((List<?>) value)
              .stream().map(each -> encodeArgument(query, type.getElementType(), each)).toList();
      default -> throw query.createUnsupportedArgument(type);
    };
  }

  /** Returns the JSON text of {@code value}. */
  static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case String text -> Jsonb.quote(text);
      case Double number -> {
        String text = TextCodec.format(Type.DOUBLE, number, ZoneOffset.UTC);
        yield Double.isFinite(number) ? text : Jsonb.quote(text);
      }
      case byte[] bytes -> Jsonb.quote("\\x" + HexFormat.of().formatHex(bytes));
      case List<?> elements ->
          JsonEditor.formatArray(elements.stream().map(NativeValues::formatValue));
      case Map<?, ?> entries ->
          entries.entrySet().stream()
              .map(entry -> formatValue(entry.getKey()) + ": " + formatValue(entry.getValue()))
              .sorted()
              .collect(Collectors.joining(", ", "{", "}"));
      case Structure structure -> formatStructure(structure);
      default -> value.toString();
    };
  }

  /** As in Neo4j's HTTP API, a node or a relationship is the map of its properties. */
  private static String formatStructure(Structure value) {
    List<@Nullable Object> fields = value.fields();
    return switch (value.tag()) {
      case Structure.NODE, Structure.UNBOUND_RELATIONSHIP -> formatValue(fields.get(2));
      case Structure.RELATIONSHIP -> formatValue(fields.get(4));
      case Structure.PATH -> formatValue(listPathElements(fields));
      case Structure.POINT_2D, Structure.POINT_3D -> formatValue(fields.subList(1, fields.size()));
      case Structure.DATE -> formatTime(value, Type.DATE);
      case Structure.LOCAL_TIME -> formatTime(value, Type.TIME);
      case Structure.ZONED_TIME -> formatTime(value, Type.JSONB);
      case Structure.LOCAL_DATE_TIME -> formatTime(value, Type.TIMESTAMP);
      case Structure.OFFSET_DATE_TIME, Structure.ZONED_DATE_TIME ->
          formatTime(value, Type.TIMESTAMPTZ);
      case Structure.DURATION -> formatTime(value, Type.INTERVAL);
      default -> throw SqlException.createUnsupported("a Bolt structure with tag " + value.tag());
    };
  }

  /**
   * The indexes alternate between a relationship, signed by its direction and from 1, and a node.
   */
  private static List<@Nullable Object> listPathElements(List<@Nullable Object> fields) {
    List<?> nodes = (List<?>) Objects.requireNonNull(fields.get(0));
    List<?> relationships = (List<?>) Objects.requireNonNull(fields.get(1));
    List<@Nullable Object> elements = new ArrayList<>(nodes.subList(0, 1));
    for (Object entry : (List<?>) Objects.requireNonNull(fields.get(2))) {
      int index = ((Long) entry).intValue();
      elements.add(
          elements.size() % 2 == 1 ? relationships.get(Math.abs(index) - 1) : nodes.get(index));
    }
    return elements;
  }

  private static String formatTime(Structure value, Type type) {
    Object converted = GraphValues.convertValue(value, type);
    if (converted == null) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, type + " out of range");
    }
    return converted instanceof String json
        ? json
        : Jsonb.quote(TextCodec.format(type, converted, ZoneOffset.UTC));
  }

  private static Structure encodeTime(NativeQuery query, Type type, long time) {
    long seconds = Math.floorDiv(time, MICROS_PER_SECOND);
    long nanos = Math.floorMod(time, MICROS_PER_SECOND) * NANOS_PER_MICRO;
    Structure encoded =
        switch (type.kind()) {
          case DATE -> Structure.create(Structure.DATE, time);
          case TIMESTAMP -> Structure.create(Structure.LOCAL_DATE_TIME, seconds, nanos);
          default -> Structure.create(Structure.OFFSET_DATE_TIME, seconds, nanos, 0L);
        };
    if (GraphValues.convertValue(encoded, type) == null) {
      throw NativeQuery.createFailure(
          SqlState.DATETIME_FIELD_OVERFLOW,
          query.backend(),
          "a parameter of type " + type + " is out of range");
    }
    return encoded;
  }
}
