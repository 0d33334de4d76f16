package dev.shunter.connector.mongodb.codec;

import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonEditor;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDouble;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** Converts the parameters and the results of a native query. */
public final class NativeValues {
  private NativeValues() {}

  public static BsonValue encodeArgument(NativeQuery query, Type type, @Nullable Object value) {
    if (value == null) {
      return BsonNull.VALUE;
    }
    return switch (type.kind()) {
      case BOOLEAN -> BsonBoolean.valueOf((Boolean) value);
      case SMALLINT, INTEGER, BIGINT -> ValueEncoder.encodeInteger((Long) value);
      case REAL, DOUBLE -> new BsonDouble(((Number) value).doubleValue());
      case NUMERIC -> encodeNumeric(query, TextCodec.format(type, value, ZoneOffset.UTC));
      case TEXT, VARCHAR -> new BsonString((String) value);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          new BsonDateTime(ValueEncoder.floorToMilliseconds((Long) value, type));
      case UUID -> new BsonBinary((UUID) value);
      case ARRAY ->
          new BsonArray(
              ((List<?>) value)
                  .stream()
                      .map(each -> encodeArgument(query, type.getElementType(), each))
                      .toList());
      default -> throw query.createUnsupportedArgument(type);
    };
  }

  /** Returns the JSON text of a field for a column of {@code type}, or null if it is missing. */
  public static @Nullable String formatField(@Nullable BsonValue value, Type type) {
    return value == null ? null : formatValue(value, type);
  }

  private static String formatValue(BsonValue value, Type type) {
    return switch (value) {
      case BsonArray array when type.kind() == TypeKind.ARRAY ->
          JsonEditor.formatArray(
              array.stream().map(each -> formatValue(each, type.getElementType())));
      case BsonBinary binary when type.kind() == TypeKind.BYTEA ->
          Jsonb.quote("\\x" + HexFormat.of().formatHex(binary.getData()));
      case BsonDouble number when type.kind() != TypeKind.JSON && type.kind() != TypeKind.JSONB ->
          Jsonb.quote(TextCodec.format(Type.DOUBLE, number.getValue(), ZoneOffset.UTC));
      default -> ValueConverter.formatJson(value);
    };
  }

  private static BsonValue encodeNumeric(NativeQuery query, String text) {
    try {
      return new BsonDecimal128(Decimal128.parse(text));
    } catch (NumberFormatException _) {
      throw NativeQuery.createFailure(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          query.backend(),
          "a numeric parameter does not fit a Decimal128");
    }
  }
}
