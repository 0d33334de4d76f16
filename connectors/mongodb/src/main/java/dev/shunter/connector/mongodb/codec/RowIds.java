package dev.shunter.connector.mongodb.codec;

import com.google.common.hash.Hashing;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/**
 * Maps the {@code _id} of a document to two integers, by which a copy finds the row of a change
 * event. They hold an ObjectId or an integer exactly, and 127 bits of the SHA-256 of any other
 * value.
 */
public final class RowIds {
  public static final int PART_COUNT = 2;

  private static final long INTEGER_HIGH_PART = -1;
  private static final int COUNTER_BIT_COUNT = 24;
  private static final JsonWriterSettings EXACT_JSON =
      JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

  private RowIds() {}

  /** Returns the hidden fields of {@code table}, in the order of {@link #computeRowId}. */
  public static List<Field> createFields(String table) {
    return List.of(
        new Field(table, "__shunter_id_low", "_id", Type.BIGINT, Field.Encoding.ROW_ID_LOW, true),
        new Field(
            table, "__shunter_id_high", "_id", Type.BIGINT, Field.Encoding.ROW_ID_HIGH, true));
  }

  /** Returns the low part, which is selective, and the high part. */
  public static List<Object> computeRowId(BsonValue id) {
    return switch (normalizeNumbers(id)) {
      case BsonObjectId objectId -> {
        // The bytes are a time, a value that is constant for a writer, and a counter.
        ByteBuffer bytes = ByteBuffer.wrap(objectId.getValue().toByteArray());
        long seconds = Integer.toUnsignedLong(bytes.getInt());
        long rest = bytes.getLong();
        long counter = rest & ((1L << COUNTER_BIT_COUNT) - 1);
        yield List.of((seconds << COUNTER_BIT_COUNT) | counter, rest >>> COUNTER_BIT_COUNT);
      }
      case BsonInt64 integer -> List.of(integer.getValue(), INTEGER_HIGH_PART);
      case BsonValue other -> {
        String text = new BsonDocument("_id", other).toJson(EXACT_JSON);
        ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashUnencodedChars(text).asBytes());
        yield List.of(digest.getLong(), digest.getLong() | Long.MIN_VALUE);
      }
    };
  }

  /** A replacement can change the type of a number in {@code _id}, if the value stays equal. */
  private static BsonValue normalizeNumbers(BsonValue value) {
    return switch (value) {
      case BsonInt32 integer -> new BsonInt64(integer.getValue());
      case BsonDouble number when Double.isFinite(number.getValue()) ->
          normalizeDecimal(new BigDecimal(number.getValue()));
      case BsonDecimal128 number ->
          number.getValue().isFinite()
              ? normalizeDecimal(new BigDecimal(number.getValue().toString()))
              : new BsonDouble(number.doubleValue());
      case BsonArray array -> new BsonArray(array.stream().map(RowIds::normalizeNumbers).toList());
      case BsonDocument document -> {
        BsonArray entries = new BsonArray();
        document.forEach(
            (name, field) ->
                entries.addAll(List.of(new BsonString(name), normalizeNumbers(field))));
        yield new BsonDocument("fields", entries);
      }
      default -> value;
    };
  }

  private static BsonValue normalizeDecimal(BigDecimal number) {
    try {
      return new BsonInt64(number.longValueExact());
    } catch (ArithmeticException _) {
      return new BsonDocument("number", new BsonString(number.stripTrailingZeros().toString()));
    }
  }
}
