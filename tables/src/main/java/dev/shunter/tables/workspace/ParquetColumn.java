package dev.shunter.tables.workspace;

import com.google.common.primitives.Ints;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * How one file stores the values of a SQL type. A type without an exact counterpart in Parquet is
 * stored in PostgreSQL's text form, and an infinity as the extreme integer.
 */
record ParquetColumn(Type type, PrimitiveType field) {
  private static final int DECIMAL_PRECISION = 18;

  /** Chooses the form for {@code vectors}, which are all values of the file's column. */
  static ParquetColumn create(TableColumn column, List<Vector> vectors) {
    Types.PrimitiveBuilder<PrimitiveType> field =
        switch (column.type().kind()) {
          case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
          case SMALLINT, INTEGER -> Types.optional(PrimitiveTypeName.INT32);
          case DATE -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
          case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
          case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
          case BYTEA -> Types.optional(PrimitiveTypeName.BINARY);
          case TIME -> defineLong(LogicalTypeAnnotation.timeType(false, TimeUnit.MICROS));
          case TIMESTAMP -> defineLong(LogicalTypeAnnotation.timestampType(false, TimeUnit.MICROS));
          case TIMESTAMPTZ ->
              defineLong(LogicalTypeAnnotation.timestampType(true, TimeUnit.MICROS));
          case NUMERIC ->
              findCommonScale(vectors) instanceof Integer scale
                  ? defineLong(LogicalTypeAnnotation.decimalType(scale, DECIMAL_PRECISION))
                  : defineText();
          default ->
              column.type().kind().getStorage() == TypeKind.Storage.LONG
                  ? Types.optional(PrimitiveTypeName.INT64)
                  : defineText();
        };
    return new ParquetColumn(column.type(), field.named(column.name()));
  }

  /** Writes a row that is not NULL. */
  void writeValue(Vector vector, int row, RecordConsumer output) {
    switch (field.getPrimitiveTypeName()) {
      case BOOLEAN -> output.addBoolean(getLong(vector, row) != 0);
      case INT32 -> output.addInteger(Ints.saturatedCast(getLong(vector, row)));
      case INT64 -> output.addLong(getLong(vector, row));
      case FLOAT -> output.addFloat((float) ((DoubleVector) vector).values()[row]);
      case DOUBLE -> output.addDouble(((DoubleVector) vector).values()[row]);
      default ->
          output.addBinary(
              switch (Objects.requireNonNull(vector.getValue(row))) {
                case byte[] bytes -> Binary.fromConstantByteArray(bytes);
                case String text -> Binary.fromString(text);
                case Object value ->
                    Binary.fromString(TextCodec.format(type, value, ZoneOffset.UTC));
              });
    }
  }

  /** Appends the current value of {@code input}, which is not NULL. */
  void readValue(ColumnReader input, VectorBuilder output) {
    switch (field.getPrimitiveTypeName()) {
      case BOOLEAN -> output.appendLong(input.getBoolean() ? 1 : 0);
      case INT32 -> output.appendLong(widenInteger(input.getInteger()));
      case INT64 -> {
        if (field.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation decimal) {
          output.appendDecimal(input.getLong(), decimal.getScale());
        } else {
          output.appendLong(input.getLong());
        }
      }
      case FLOAT -> output.appendDouble(input.getFloat());
      case DOUBLE -> output.appendDouble(input.getDouble());
      default -> output.appendValue(decodeBinary(input.getBinary()));
    }
  }

  private Object decodeBinary(Binary value) {
    return switch (type.kind()) {
      case BYTEA -> value.getBytes();
      case NUMERIC, INTERVAL, UUID, ARRAY ->
          TextCodec.parse(type, value.toStringUsingUTF8(), ZoneOffset.UTC);
      default -> value.toStringUsingUTF8();
    };
  }

  private long widenInteger(int value) {
    if (type.kind() != TypeKind.DATE) {
      return value;
    }
    return switch (value) {
      case Integer.MIN_VALUE -> Long.MIN_VALUE;
      case Integer.MAX_VALUE -> Long.MAX_VALUE;
      default -> value;
    };
  }

  private static long getLong(Vector vector, int row) {
    return vector instanceof DecimalVector decimals
        ? decimals.unscaledValues()[row]
        : ((LongVector) vector).values()[row];
  }

  /** Returns null unless all numbers have one scale and fit {@link #DECIMAL_PRECISION}. */
  private static @Nullable Integer findCommonScale(List<Vector> vectors) {
    long bound = Numerics.getPowerOfTen(DECIMAL_PRECISION);
    Integer scale = null;
    for (Vector vector : vectors) {
      for (int row = 0; row < vector.size(); row++) {
        if (vector.isNull(row)) {
          continue;
        }
        if (!(vector instanceof DecimalVector decimals)
            || decimals.scale() > DECIMAL_PRECISION
            || (scale != null && scale != decimals.scale())
            || getLong(vector, row) <= -bound
            || getLong(vector, row) >= bound) {
          return null;
        }
        scale = decimals.scale();
      }
    }
    return scale;
  }

  private static Types.PrimitiveBuilder<PrimitiveType> defineLong(LogicalTypeAnnotation meaning) {
    return Types.optional(PrimitiveTypeName.INT64).as(meaning);
  }

  private static Types.PrimitiveBuilder<PrimitiveType> defineText() {
    return Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
  }
}
