package dev.shunter.sandbox.standin;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.pgwire.ResultColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts DuckDB's results to batches of PostgreSQL's types. */
final class ResultConverter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;

  private ResultConverter() {}

  static List<ResultColumn> describeColumns(ResultSetMetaData metadata) throws SQLException {
    List<ResultColumn> columns = new ArrayList<>();
    for (int position = 1; position <= metadata.getColumnCount(); position++) {
      columns.add(
          new ResultColumn(
              metadata.getColumnLabel(position), mapType(metadata.getColumnTypeName(position))));
    }
    return columns;
  }

  static void readRows(ResultSet rows, List<ResultColumn> columns, BatchSink sink)
      throws SQLException {
    List<Type> types = columns.stream().map(ResultColumn::type).toList();
    BatchWriter writer = new BatchWriter(types, sink);
    while (rows.next()) {
      for (int index = 0; index < types.size(); index++) {
        appendValue(rows, index + 1, types.get(index), writer.getColumn(index));
      }
      writer.endRow();
    }
    writer.finish();
  }

  private static Type mapType(String typeName) {
    if (typeName.endsWith("[]") && !typeName.endsWith("[][]")) {
      return Type.createArray(mapType(typeName.substring(0, typeName.length() - 2)));
    }
    if (typeName.startsWith("DECIMAL")) {
      return Type.NUMERIC;
    }
    return switch (typeName) {
      case "BOOLEAN" -> Type.BOOLEAN;
      case "TINYINT", "UTINYINT", "SMALLINT" -> Type.SMALLINT;
      case "USMALLINT", "INTEGER" -> Type.INTEGER;
      case "UINTEGER", "BIGINT" -> Type.BIGINT;
      case "UBIGINT", "HUGEINT", "UHUGEINT" -> Type.NUMERIC;
      case "FLOAT" -> Type.REAL;
      case "DOUBLE" -> Type.DOUBLE;
      case "DATE" -> Type.DATE;
      case "TIME" -> Type.TIME;
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS" -> Type.TIMESTAMP;
      case "TIMESTAMP WITH TIME ZONE" -> Type.TIMESTAMPTZ;
      case "INTERVAL" -> Type.INTERVAL;
      case "UUID" -> Type.UUID;
      case "BLOB" -> Type.BYTEA;
      default -> Type.TEXT;
    };
  }

  private static void appendValue(ResultSet rows, int position, Type type, VectorBuilder output)
      throws SQLException {
    switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> {
        long value = rows.getLong(position);
        if (rows.wasNull()) {
          output.appendNull();
        } else {
          output.appendLong(value);
        }
      }
      case TIMESTAMP ->
          output.appendValue(convertValue(type, rows.getObject(position, LocalDateTime.class)));
      default -> output.appendValue(convertValue(type, rows.getObject(position)));
    }
  }

  private static @Nullable Object convertValue(Type type, @Nullable Object value)
      throws SQLException {
    if (value == null) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN, UUID -> value;
      case SMALLINT, INTEGER, BIGINT -> Long.valueOf(((Number) value).longValue());
      case REAL, DOUBLE -> Double.valueOf(((Number) value).doubleValue());
      case NUMERIC -> value instanceof BigInteger integer ? new BigDecimal(integer) : value;
      case DATE -> Long.valueOf(mapInfinity(((LocalDate) value).toEpochDay(), Integer.MAX_VALUE));
      case TIME -> Long.valueOf(((LocalTime) value).toNanoOfDay() / NANOS_PER_MICRO);
      case TIMESTAMP, TIMESTAMPTZ -> Long.valueOf(convertTimestamp(value));
      case INTERVAL -> TextCodec.parse(type, value.toString(), ZoneOffset.UTC);
      case BYTEA -> value instanceof Blob blob ? blob.getBytes(1, (int) blob.length()) : value;
      case ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (Object[]) ((Array) value).getArray()) {
          elements.add(convertValue(type.getElementType(), element));
        }
        yield elements;
      }
      default -> value.toString();
    };
  }

  private static long convertTimestamp(Object value) {
    OffsetDateTime time =
        switch (value) {
          case OffsetDateTime offsetTime -> offsetTime;
          case LocalDateTime localTime -> localTime.atOffset(ZoneOffset.UTC);
          case Timestamp timestamp -> timestamp.toLocalDateTime().atOffset(ZoneOffset.UTC);
          default -> throw SqlException.createUnsupported("a timestamp of " + value.getClass());
        };
    return mapInfinity(
        time.toEpochSecond() * MICROS_PER_SECOND + time.getNano() / NANOS_PER_MICRO,
        Long.MAX_VALUE);
  }

  /** DuckDB represents the infinities as plus and minus {@code infinity}. */
  private static long mapInfinity(long value, long infinity) {
    return value == infinity ? Long.MAX_VALUE : value == -infinity ? Long.MIN_VALUE : value;
  }
}
