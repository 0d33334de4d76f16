package dev.shunter.pgcatalog;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A type with its {@code atttypmod}, which can also hold what a {@link Type} cannot: the fields of
 * an interval, and a negative scale.
 *
 * @param modifier -1 for none
 */
record DeclaredType(Type type, int modifier) {
  private static final int MODIFIER_HEADER = 4;
  private static final int LOW_BITS = 0xffff;
  private static final int SCALE_BIT_COUNT = 11;
  private static final int ALL_INTERVAL_FIELDS = 0x7fff;
  private static final List<String> INTERVAL_FIELD_NAMES =
      List.of("year", "month", "day", "hour", "minute", "second");
  private static final List<Integer> INTERVAL_FIELD_BITS = List.of(2, 1, 3, 10, 11, 12);
  private static final int DEFAULT_DATETIME_PRECISION = 6;
  private static final int MAXIMUM_CHARACTER_BYTE_COUNT = 4;
  private static final int MAXIMUM_TEXT_BYTE_COUNT = 1 << 30;
  private static final Map<TypeKind, Integer> BINARY_PRECISIONS =
      Map.of(
          TypeKind.SMALLINT, 16,
          TypeKind.INTEGER, 32,
          TypeKind.BIGINT, 64,
          TypeKind.REAL, 24,
          TypeKind.DOUBLE, 53);

  /** Returns the unqualified result of {@code format_type}. */
  String formatName() {
    if (type.kind() == TypeKind.ARRAY) {
      return new DeclaredType(type.getElementType(), modifier).formatName() + "[]";
    }
    if (type.kind() == TypeKind.NUMERIC && modifier >= 0) {
      int unusedBitCount = Integer.SIZE - SCALE_BIT_COUNT;
      return "numeric(%d,%d)"
          .formatted(getPayload() >> 16, (getPayload() << unusedBitCount) >> unusedBitCount);
    }
    String name = Types.formatName(applyModifier());
    return findIntervalFields() instanceof String fields
        ? name.replace("interval", "interval " + fields)
        : name;
  }

  /** Sets the length, precision and scale columns of information_schema. */
  void describeModifiers(Row row) {
    TypeKind kind = type.kind();
    int precision = applyModifier().precision();
    boolean hasPrecision = precision != Type.UNCONSTRAINED;
    switch (kind) {
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE ->
          row.set("numeric_precision", BINARY_PRECISIONS.get(kind))
              .set("numeric_precision_radix", 2)
              .set("numeric_scale", Types.isInteger(type) ? 0 : null);
      case NUMERIC ->
          row.set("numeric_precision", modifier < 0 ? null : getPayload() >> 16)
              .set("numeric_precision_radix", 10)
              .set("numeric_scale", modifier < 0 ? null : getPayload() & LOW_BITS);
      case TEXT, VARCHAR, BPCHAR ->
          row.set("character_maximum_length", hasPrecision ? precision : null)
              .set(
                  "character_octet_length",
                  hasPrecision
                      ? precision * MAXIMUM_CHARACTER_BYTE_COUNT
                      : MAXIMUM_TEXT_BYTE_COUNT);
      case DATE -> row.set("datetime_precision", 0);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          row.set("datetime_precision", hasPrecision ? precision : DEFAULT_DATETIME_PRECISION);
      default -> {}
    }
    if (findIntervalFields() != null) {
      row.set("interval_type", formatName().replace("interval ", "").toUpperCase(Locale.ROOT));
    }
  }

  private int getPayload() {
    return modifier - MODIFIER_HEADER;
  }

  private Type applyModifier() {
    return Objects.requireNonNullElse(Types.findByOid(type.getCatalogOid(), modifier), type);
  }

  private @Nullable String findIntervalFields() {
    int fieldMask = modifier >> 16;
    if (type.kind() != TypeKind.INTERVAL || modifier < 0 || fieldMask == ALL_INTERVAL_FIELDS) {
      return null;
    }
    List<String> names =
        IntStream.range(0, INTERVAL_FIELD_BITS.size())
            .filter(index -> (fieldMask & (1 << INTERVAL_FIELD_BITS.get(index))) != 0)
            .mapToObj(INTERVAL_FIELD_NAMES::get)
            .toList();
    return switch (names.size()) {
      case 0 -> null;
      case 1 -> names.getFirst();
      default -> names.getFirst() + " to " + names.getLast();
    };
  }
}
