package dev.shunter.core.conversion;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.BigDigits;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** SQL ordering and equality of boxed values that are not NULL. */
public final class ValueOrdering {
  private static final Comparator<Object> LONG_ORDER =
      (left, right) -> Long.compare((Long) left, (Long) right);
  private static final Comparator<Object> TEXT_ORDER =
      (left, right) -> Texts.compareText((String) left, (String) right);

  private ValueOrdering() {}

  public static Comparator<Object> getComparator(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> (left, right) -> Boolean.compare((Boolean) left, (Boolean) right);
      case SMALLINT,
          INTEGER,
          BIGINT,
          MONEY,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ,
          OID,
          REGCLASS,
          REGTYPE,
          REGPROC,
          REGNAMESPACE ->
          LONG_ORDER;
      case REAL, DOUBLE -> (left, right) -> compareDoubles((Double) left, (Double) right);
      case NUMERIC -> (left, right) -> ((BigDecimal) left).compareTo((BigDecimal) right);
      case TEXT, VARCHAR, NAME, CHAR, UNKNOWN, JSON, OPAQUE -> TEXT_ORDER;
      case CITEXT -> Comparator.comparing(value -> normalizeKey(type, value), TEXT_ORDER);
      case ENUM -> Comparator.comparingInt(label -> type.getEnumeration().getIndex((String) label));
      case INET, CIDR -> Comparator.comparing(value -> NetworkAddress.parse((String) value));
      case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE ->
          Comparator.comparing(value -> RangeCodec.parseValue(type, value));
      case BPCHAR ->
          (left, right) ->
              Texts.compareText(
                  Texts.removePadding((String) left), Texts.removePadding((String) right));
      case INTERVAL -> (left, right) -> Intervals.compare((Interval) left, (Interval) right);
      case UUID -> (left, right) -> compareUuids((UUID) left, (UUID) right);
      case BYTEA -> (left, right) -> compareBytes((byte[]) left, (byte[]) right);
      case JSONB -> (left, right) -> Jsonb.compare((String) left, (String) right);
      case ARRAY, RECORD -> createListComparator(type);
    };
  }

  /** Returns an object whose {@code equals} and {@code hashCode} implement SQL equality. */
  public static Object normalizeKey(Type type, Object value) {
    // Also covers the caller, which hashes and compares the key.
    WorkMeter.chargeLoop(
        value instanceof String text
            ? text.length() / 8
            : value instanceof byte[] bytes ? bytes.length / 8 : 0);
    return switch (type.kind()) {
      case REAL, DOUBLE -> (Double) value == 0 ? (Object) 0.0 : value;
      case NUMERIC -> BigDigits.stripTrailingZeros((BigDecimal) value);
      case BPCHAR -> Texts.removePadding((String) value);
      case CITEXT -> type.getCaseMapping().toLowerCase((String) value);
      case INTERVAL -> Intervals.computeSpan((Interval) value);
      case BYTEA -> ByteBuffer.wrap((byte[]) value);
      case NUMRANGE -> RangeCodec.parseValue(type, value).normalizeKey();
      case JSONB -> Jsonb.createKey((String) value);
      case ARRAY, RECORD -> {
        WorkMeter.chargeLoop(((List<?>) value).size());
        List<@Nullable Object> keys = new ArrayList<>();
        for (Object element : (List<?>) value) {
          keys.add(
              element == null ? null : normalizeKey(type.getComponentType(keys.size()), element));
        }
        yield keys;
      }
      default -> value;
    };
  }

  /** Orders NaN above all other values and equal to itself; the two zeros are equal. */
  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  private static int compareBytes(byte[] left, byte[] right) {
    WorkMeter.chargeLoop(Math.min(left.length, right.length) / 64);
    return Arrays.compareUnsigned(left, right);
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }

  private static Comparator<Object> createListComparator(Type type) {
    List<Comparator<Object>> comparators =
        type.components().stream()
            .map(component -> Comparator.nullsLast(getComparator(component)))
            .toList();
    return (left, right) -> {
      List<?> leftElements = (List<?>) left;
      List<?> rightElements = (List<?>) right;
      WorkMeter.chargeLoop(leftElements.size());
      for (int index = 0; index < Math.min(leftElements.size(), rightElements.size()); index++) {
        int order =
            comparators
                .get(Math.min(index, comparators.size() - 1))
                .compare(leftElements.get(index), rightElements.get(index));
        if (order != 0) {
          return order;
        }
      }
      return leftElements.size() - rightElements.size();
    };
  }
}
