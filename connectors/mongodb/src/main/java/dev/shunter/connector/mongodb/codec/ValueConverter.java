package dev.shunter.connector.mongodb.codec;

import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.bson.BsonBinarySubType;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** Converts BSON values to boxed SQL values, without rounding. */
final class ValueConverter {
  static final long MICROSECONDS_PER_MILLISECOND = 1000;
  static final long MILLISECONDS_PER_DAY = DateTimes.SECONDS_PER_DAY * 1000;

  /** Plain JSON where a BSON type has a natural form, and MongoDB's extended JSON otherwise. */
  private static final JsonWriterSettings JSON_SETTINGS =
      JsonWriterSettings.builder()
          .outputMode(JsonMode.RELAXED)
          .objectIdConverter((value, writer) -> writer.writeString(value.toHexString()))
          .dateTimeConverter(
              (value, writer) -> writer.writeString(Instant.ofEpochMilli(value).toString()))
          .binaryConverter(
              (value, writer) ->
                  writer.writeString(
                      value.getType() == BsonBinarySubType.UUID_STANDARD.getValue()
                          ? value.asUuid().toString()
                          : Base64.getEncoder().encodeToString(value.getData())))
          .decimal128Converter(
              (value, writer) -> {
                if (value.isFinite()) {
                  writer.writeNumber(value.toString());
                } else {
                  writer.writeString(value.toString());
                }
              })
          .build();

  private ValueConverter() {}

  /**
   * Converts a value that is not null.
   *
   * @return null only for the average of no rows
   * @throws ArithmeticException if the value does not fit the field's type
   */
  static @Nullable Object convertValue(BsonValue value, Field field) {
    Type type = field.type();
    if (field.encoding() == Encoding.AVERAGE) {
      long count = value.asArray().get(1).asNumber().longValue();
      return count == 0
          ? null
          : Numerics.divide(
              convertDecimal(value.asArray().get(0), type), BigDecimal.valueOf(count));
    }
    requireFit(!field.isComparable() || field.getAcceptedTypes().contains(value.getBsonType()));
    return switch (type.kind()) {
      case BOOLEAN -> value.asBoolean().getValue();
      case SMALLINT, INTEGER, BIGINT -> {
        long number = toBigDecimal(value).longValueExact();
        requireFit(number <= field.getMaximumInteger() && number >= ~field.getMaximumInteger());
        yield number;
      }
      case DOUBLE -> {
        double number = value.asNumber().doubleValue();
        requireFit(value.isDouble() || new BigDecimal(number).compareTo(toBigDecimal(value)) == 0);
        yield number;
      }
      case NUMERIC ->
          value.isDecimal128() && !value.asDecimal128().getValue().isFinite()
              ? convertNonFinite(value.asDecimal128().getValue(), field)
              : convertDecimal(value, type);
      case TEXT, VARCHAR ->
          value.isObjectId()
              ? value.asObjectId().getValue().toHexString()
              : value.asString().getValue();
      case TIMESTAMP, TIMESTAMPTZ ->
          Math.multiplyExact(value.asDateTime().getValue(), MICROSECONDS_PER_MILLISECOND);
      case DATE -> {
        requireFit(value.asDateTime().getValue() % MILLISECONDS_PER_DAY == 0);
        yield value.asDateTime().getValue() / MILLISECONDS_PER_DAY;
      }
      case UUID, BYTEA -> convertBinary(value, type);
      case ARRAY -> convertArray(value, field.withType(type.getElementType()));
      case JSONB -> Jsonb.normalize(formatJson(value));
      default -> throw new IllegalArgumentException("a field cannot have type " + type);
    };
  }

  static String formatJson(BsonValue value) {
    String json = new BsonDocument("", value).toJson(JSON_SETTINGS);
    return json.substring(json.indexOf(':') + 1, json.length() - 1);
  }

  private static Object convertBinary(BsonValue value, Type type) {
    requireFit(value.isBinary());
    if (type.kind() == TypeKind.BYTEA) {
      return value.asBinary().getData();
    }
    requireFit(value.asBinary().getType() == BsonBinarySubType.UUID_STANDARD.getValue());
    return value.asBinary().asUuid();
  }

  private static List<@Nullable Object> convertArray(BsonValue value, Field elementField) {
    requireFit(value.isArray());
    List<@Nullable Object> elements = new ArrayList<>();
    for (BsonValue element : value.asArray()) {
      elements.add(element.isNull() ? null : convertValue(element, elementField));
    }
    return elements;
  }

  /** An infinity that a pipeline computed is an overflow of Decimal128, and never fits. */
  private static BigDecimal convertNonFinite(Decimal128 value, Field field) {
    requireFit(
        !field.isComputed() && (value.isNaN() || field.type().precision() == Type.UNCONSTRAINED));
    return NonFiniteNumerics.fromDouble(value.doubleValue());
  }

  private static BigDecimal convertDecimal(BsonValue value, Type type) {
    BigDecimal number = toBigDecimal(value);
    if (type.precision() == Type.UNCONSTRAINED) {
      return number.setScale(Math.max(0, number.scale()));
    }
    BigDecimal scaled = number.setScale(type.scale());
    requireFit(scaled.precision() <= type.precision());
    return scaled;
  }

  private static BigDecimal toBigDecimal(BsonValue value) {
    if (value.isDouble()) {
      requireFit(Double.isFinite(value.asDouble().getValue()));
      return new BigDecimal(value.asDouble().getValue());
    }
    if (value.isDecimal128()) {
      Decimal128 decimal = value.asDecimal128().getValue();
      requireFit(decimal.isFinite());
      // Unlike bigDecimalValue, this accepts a negative zero.
      return new BigDecimal(decimal.toString());
    }
    return BigDecimal.valueOf(value.asNumber().longValue());
  }

  private static void requireFit(boolean fits) {
    if (!fits) {
      throw new ArithmeticException("the value does not fit its field");
    }
  }
}
