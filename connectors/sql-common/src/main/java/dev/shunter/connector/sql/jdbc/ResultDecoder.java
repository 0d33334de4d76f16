package dev.shunter.connector.sql.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a result set to batches. So that no conversion of a driver is involved, a boolean
 * arrives as 0 or 1, a date or timestamp as its days or microseconds since 1970, and text as UTF-8
 * bytes. Types other than these, numbers and bytea arrive in a text form that PostgreSQL accepts.
 */
final class ResultDecoder {
  private static final int INITIAL_CAPACITY = 16;

  private final JdbcConnection connection;
  private final ResultSet result;
  private final List<Type> types;
  private boolean isExhausted;

  ResultDecoder(JdbcConnection connection, ResultSet result, List<Type> types) {
    this.connection = connection;
    this.result = result;
    this.types = types;
  }

  /** Tests whether the server has sent the end of the result. */
  boolean isExhausted() {
    return isExhausted;
  }

  /** Returns the next rows, which may be none at the end. */
  Batch readBatch() throws SQLException {
    List<VectorBuilder> builders =
        types.stream().map(type -> new VectorBuilder(type, INITIAL_CAPACITY)).toList();
    int targetRowCount = Batch.getTargetRowCount(types.size());
    int rowCount = 0;
    for (long byteCount = 0;
        rowCount < targetRowCount && byteCount < Batch.TARGET_BYTE_COUNT;
        rowCount++) {
      if (!connection.readRow(result)) {
        isExhausted = true;
        break;
      }
      byteCount = 0;
      for (int index = 0; index < types.size(); index++) {
        Object value = readValue(index + 1, types.get(index));
        builders.get(index).appendValue(result.wasNull() ? null : value);
        byteCount += builders.get(index).getBoxedByteCount();
      }
    }
    return new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount);
  }

  private @Nullable Object readValue(int position, Type type) throws SQLException {
    return switch (type.kind()) {
      case BOOLEAN -> result.getLong(position) != 0;
      case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> result.getLong(position);
      case REAL, DOUBLE -> result.getDouble(position);
      case NUMERIC -> result.getBigDecimal(position);
      case BYTEA -> result.getBytes(position);
      case TEXT, VARCHAR ->
          result.getBytes(position) instanceof byte[] bytes ? decodeText(bytes) : null;
      default ->
          result.getBytes(position) instanceof byte[] bytes
              ? TextCodec.parse(type, decodeText(bytes), ZoneOffset.UTC)
              : null;
    };
  }

  private static String decodeText(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (text.indexOf(0) >= 0
        || (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes))) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a text value of the backend contains a NUL character or invalid UTF-8");
    }
    return text;
  }
}
