package dev.shunter.connector.lake.iceberg;

import dev.shunter.connector.lake.table.TypeWidening;
import dev.shunter.connector.lake.table.UnservedTableException;
import dev.shunter.core.type.Type;
import java.nio.ByteBuffer;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** The mapping from Iceberg's types and values to those of SQL. */
final class IcebergTypes {
  private IcebergTypes() {}

  static Type convertType(org.apache.iceberg.types.Type type) {
    return switch (type) {
      case Types.BooleanType _ -> Type.BOOLEAN;
      case Types.IntegerType _ -> Type.INTEGER;
      case Types.LongType _ -> Type.BIGINT;
      case Types.FloatType _ -> Type.REAL;
      case Types.DoubleType _ -> Type.DOUBLE;
      case Types.DecimalType decimal -> Type.createNumeric(decimal.precision(), decimal.scale());
      case Types.DateType _ -> Type.DATE;
      case Types.TimeType _ -> Type.TIME;
      case Types.TimestampType time -> time.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
      case Types.TimestampNanoType time ->
          time.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
      case Types.StringType _, Types.UnknownType _ -> Type.TEXT;
      case Types.UUIDType _ -> Type.UUID;
      case Types.BinaryType _, Types.FixedType _ -> Type.BYTEA;
      case Types.StructType _, Types.MapType _ -> Type.JSONB;
      case Types.ListType list -> TypeWidening.createListType(convertType(list.elementType()));
      default -> throw new UnservedTableException("the Iceberg type " + type + " is not supported");
    };
  }

  /** Boxes a value in Iceberg's internal representation. */
  static @Nullable Object convertValue(org.apache.iceberg.types.Type type, @Nullable Object value) {
    return switch (value) {
      case Long nanoseconds when type instanceof Types.TimestampNanoType ->
          Math.floorDiv(nanoseconds, 1000L);
      case Integer integer -> integer.longValue();
      case Float number -> number.doubleValue();
      case CharSequence text -> text.toString();
      case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
      case null, default -> value;
    };
  }
}
