package dev.shunter.core.conversion;

import static dev.shunter.core.datetime.DateTimes.EPOCH_2000_DAYS;
import static dev.shunter.core.datetime.DateTimes.EPOCH_2000_MICROSECONDS;
import static dev.shunter.core.datetime.DateTimes.INFINITY;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_DAY;
import static dev.shunter.core.datetime.DateTimes.NEGATIVE_INFINITY;
import static dev.shunter.core.error.SqlState.DATATYPE_MISMATCH;
import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.INVALID_BINARY_REPRESENTATION;
import static dev.shunter.core.error.SqlState.PROTOCOL_VIOLATION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary wire form of each type. */
public final class BinaryCodec {

  private static final int JSONB_VERSION = 1;

  private BinaryCodec() {}

  /** Decodes and validates a value that a client sent. */
  public static Object decode(Type type, byte[] bytes) {
    try {
      return decodeValue(type, ByteBuffer.wrap(bytes), true);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new SqlException(PROTOCOL_VIOLATION, "insufficient data left in message", e);
    }
  }

  public static byte[] encode(Type type, Object value) {
    ByteOutput output = new ByteOutput();
    writeValue(type, value, output);
    return output.toByteArray();
  }

  /** Writes a row that is not NULL, without a length prefix. */
  public static void write(Type type, Vector vector, int row, ByteOutput output) {
    switch (vector) {
      case LongVector longs -> writeLong(type, longs.values()[row], output);
      case DoubleVector doubles -> writeDouble(type, doubles.values()[row], output);
      case DecimalVector decimals ->
          BinaryNumeric.write(decimals.unscaledValues()[row], decimals.scale(), output);
      case ObjectVector objects -> writeValue(type, requireNonNull(objects.values()[row]), output);
    }
  }

  /**
   * Appends a value that a PostgreSQL server sent. Text is trusted to be valid, and the OIDs of
   * elements and fields, which may be those of the server's own types, are ignored.
   */
  public static void read(Type type, byte[] bytes, int offset, int length, VectorBuilder output) {
    switch (type.kind().getStorage()) {
      case LONG ->
          output.appendLong(convertLong(type, readFixedWidth(type, bytes, offset, length)));
      case DOUBLE ->
          output.appendDouble(convertDouble(type, readFixedWidth(type, bytes, offset, length)));
      case DECIMAL -> BinaryNumeric.read(bytes, offset, length, output);
      case OBJECT ->
          output.appendValue(
              Types.isString(type)
                  ? new String(bytes, offset, length, UTF_8)
                  : decodeValue(type, ByteBuffer.wrap(bytes, offset, length), false));
    }
  }

  static SqlException createFormatError(Type type) {
    return new SqlException(
        INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
  }

  private static long readFixedWidth(Type type, byte[] bytes, int offset, int length) {
    if (length != Types.getLength(type)) {
      throw createFormatError(type);
    }
    long bits = bytes[offset];
    for (int index = 1; index < length; index++) {
      bits = (bits << 8) | (bytes[offset + index] & 0xff);
    }
    return bits;
  }

  private static long convertLong(Type type, long bits) {
    return switch (type.kind()) {
      case BOOLEAN -> bits != 0 ? 1 : 0;
      case SMALLINT, INTEGER, BIGINT, MONEY -> bits;
      case DATE ->
          bits == Integer.MAX_VALUE
              ? INFINITY
              : bits == Integer.MIN_VALUE
                  ? NEGATIVE_INFINITY
                  : DateTimes.checkDate(bits + EPOCH_2000_DAYS);
      case TIME -> {
        if (bits < 0 || bits > MICROSECONDS_PER_DAY) {
          throw new SqlException(DATETIME_FIELD_OVERFLOW, "time out of range");
        }
        yield bits;
      }
      case TIMESTAMP, TIMESTAMPTZ -> DateTimes.addMicroseconds(bits, EPOCH_2000_MICROSECONDS);
      default -> bits & 0xffff_ffffL;
    };
  }

  private static double convertDouble(Type type, long bits) {
    return type.kind() == TypeKind.REAL
        ? Float.intBitsToFloat((int) bits)
        : Double.longBitsToDouble(bits);
  }

  /** Decodes all remaining bytes of {@code input}. */
  private static Object decodeValue(Type type, ByteBuffer input, boolean checksOids) {
    if (type.kind().getStorage() != Storage.OBJECT) {
      VectorBuilder builder = new VectorBuilder(type, 1);
      read(type, input.array(), input.arrayOffset() + input.position(), input.remaining(), builder);
      return requireNonNull(builder.build().getValue(0));
    }
    Object value =
        switch (type.kind()) {
          case INTERVAL -> {
            long microseconds = input.getLong();
            int days = input.getInt();
            yield new Interval(input.getInt(), days, microseconds);
          }
          case UUID -> new UUID(input.getLong(), input.getLong());
          case INET, CIDR -> NetworkAddress.read(type, input).format(type);
          case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE ->
              RangeCodec.formatValue(RangeCodec.readBinary(type, input));
          case BYTEA -> {
            byte[] bytes = new byte[input.remaining()];
            input.get(bytes);
            yield bytes;
          }
          case CHAR -> {
            int code = input.get() & 0xff;
            yield code == 0 ? "" : Character.toString(code);
          }
          case ARRAY -> decodeArray(type, input, checksOids);
          case RECORD -> decodeRecord(type, input, checksOids);
          default -> {
            if (type.kind() == TypeKind.JSONB && input.get() != JSONB_VERSION) {
              throw createFormatError(type);
            }
            yield TextCodec.parse(type, Bytes.decodeUtf8(input), ZoneOffset.UTC);
          }
        };
    if (input.hasRemaining()) {
      throw createFormatError(type);
    }
    return value;
  }

  private static List<@Nullable Object> decodeArray(
      Type type, ByteBuffer input, boolean checksOids) {
    int dimensionCount = input.getInt();
    input.getInt();
    int elementOid = input.getInt();
    if (checksOids && elementOid != type.getElementType().getOid()) {
      throw new SqlException(
          DATATYPE_MISMATCH,
          "binary data has array element type "
              + elementOid
              + " instead of expected "
              + type.getElementType().getOid());
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (dimensionCount != 0) {
      int length = input.getInt();
      if (dimensionCount != 1 || input.getInt() != 1) {
        throw SqlException.createUnsupported(
            "an array with several dimensions or a lower bound other than 1");
      }
      for (int index = 0; index < length; index++) {
        elements.add(decodeComponent(type.getElementType(), input, checksOids));
      }
    }
    return elements;
  }

  private static List<@Nullable Object> decodeRecord(
      Type type, ByteBuffer input, boolean checksOids) {
    if (input.getInt() != type.components().size()) {
      throw createFormatError(type);
    }
    List<@Nullable Object> fields = new ArrayList<>();
    for (Type fieldType : type.components()) {
      if (input.getInt() != fieldType.getOid() && checksOids) {
        throw createFormatError(type);
      }
      fields.add(decodeComponent(fieldType, input, checksOids));
    }
    return fields;
  }

  private static @Nullable Object decodeComponent(Type type, ByteBuffer input, boolean checksOids) {
    int length = input.getInt();
    if (length == -1) {
      return null;
    }
    Object value = decodeValue(type, input.slice(input.position(), length), checksOids);
    input.position(input.position() + length);
    return value;
  }

  private static void writeLong(Type type, long value, ByteOutput output) {
    switch (type.kind()) {
      case BOOLEAN -> output.writeByte((int) value);
      case SMALLINT -> output.writeShort((int) value);
      case BIGINT, TIME, MONEY -> output.writeLong(value);
      case DATE ->
          output.writeInt(
              DateTimes.isFinite(value)
                  ? (int) (value - EPOCH_2000_DAYS)
                  : value > 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
      case TIMESTAMP, TIMESTAMPTZ ->
          output.writeLong(DateTimes.isFinite(value) ? value - EPOCH_2000_MICROSECONDS : value);
      default -> output.writeInt((int) value);
    }
  }

  private static void writeDouble(Type type, double value, ByteOutput output) {
    if (type.kind() == TypeKind.REAL) {
      output.writeInt(Float.floatToIntBits((float) value));
    } else {
      output.writeLong(Double.doubleToLongBits(value));
    }
  }

  private static void writeValue(Type type, Object value, ByteOutput output) {
    switch (value) {
      case Boolean flag -> output.writeByte(flag ? 1 : 0);
      case Long number -> writeLong(type, number, output);
      case Double number -> writeDouble(type, number, output);
      case BigDecimal number -> BinaryNumeric.write(number, output);
      case byte[] bytes -> output.writeBytes(bytes);
      case Interval interval -> {
        output.writeLong(interval.microseconds());
        output.writeInt(interval.days());
        output.writeInt(interval.months());
      }
      case UUID uuid -> {
        output.writeLong(uuid.getMostSignificantBits());
        output.writeLong(uuid.getLeastSignificantBits());
      }
      case List<?> elements -> writeComposite(type, elements, output);
      case String text when type.kind() == TypeKind.INET || type.kind() == TypeKind.CIDR ->
          NetworkAddress.parse(text).write(type, output);
      case String text when type.kind().isRange() ->
          RangeCodec.writeBinary(RangeCodec.parseValue(type, text), output);
      case String text when type.kind() == TypeKind.CHAR ->
          output.writeByte(text.isEmpty() ? 0 : text.charAt(0));
      default -> {
        if (type.kind() == TypeKind.JSONB) {
          output.writeByte(JSONB_VERSION);
        }
        output.writeUtf8((String) value);
      }
    }
  }

  private static void writeComposite(Type type, List<?> elements, ByteOutput output) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    if (isArray) {
      output.writeInt(elements.isEmpty() ? 0 : 1);
      output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
      output.writeInt(type.getElementType().getOid());
      if (!elements.isEmpty()) {
        output.writeInt(elements.size());
        output.writeInt(1);
      }
    } else {
      output.writeInt(elements.size());
    }
    for (int index = 0; index < elements.size(); index++) {
      Type elementType = type.getComponentType(index);
      if (!isArray) {
        output.writeInt(elementType.getOid());
      }
      output.writeInt(-1);
      Object element = elements.get(index);
      if (element != null) {
        int start = output.size();
        writeValue(elementType, element, output);
        output.setInt(start - Integer.BYTES, output.size() - start);
      }
    }
  }
}
