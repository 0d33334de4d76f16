package dev.shunter.core.conversion;

import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_DAY;
import static dev.shunter.core.error.SqlState.CANNOT_COERCE;
import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.shunter.core.datetime.DateTimeParser;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.Floats;
import dev.shunter.core.number.Integers;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.NamedFieldList;
import dev.shunter.core.type.ObjectNameResolver;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.type.ZeroBasedList;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Conversions between types, with the semantics of an explicit cast. */
public final class Casts {
  private Casts() {}

  public static @Nullable Object cast(
      @Nullable Object value, Type from, Type to, EvaluationContext context) {
    if (value == null) {
      return null;
    }
    Object converted = convert(value, from, to, context);
    return converted == null ? null : applyModifiers(converted, to);
  }

  /** Rounds, pads or truncates a value to the declared precision or length of {@code type}. */
  static Object applyModifiers(Object value, Type type) {
    int precision = type.precision();
    if (precision == Type.UNCONSTRAINED) {
      return value;
    }
    return switch (type.kind()) {
      case NUMERIC -> Numerics.constrain((BigDecimal) value, precision, type.scale());
      case VARCHAR -> Texts.getPrefix((String) value, precision);
      case BPCHAR -> {
        String text = Texts.getPrefix((String) value, precision);
        yield text + " ".repeat(precision - Texts.countCharacters(text));
      }
      case TIME -> DateTimes.roundMicroseconds((Long) value, precision);
      case TIMESTAMP, TIMESTAMPTZ -> DateTimes.roundTimestamp((Long) value, precision);
      case INTERVAL -> Intervals.round((Interval) value, precision);
      default -> value;
    };
  }

  private static @Nullable Object convert(
      Object value, Type from, Type to, EvaluationContext context) {
    TypeKind source = from.kind();
    ZoneId timeZone = context.timeZone();
    boolean isTargetString = TypeCategory.classify(to) == TypeCategory.STRING;
    if (source == to.kind()) {
      return to.components().isEmpty() ? value : castComponents((List<?>) value, from, to, context);
    }
    if (Types.isPaddedOpaque(from)) {
      return convert(value, Type.BPCHAR, to, context);
    }
    if (source == TypeKind.UNKNOWN || TypeCategory.classify(from) == TypeCategory.STRING) {
      String text =
          source == TypeKind.BPCHAR && isTargetString
              ? Texts.removePadding((String) value)
              : (String) value;
      return parseText(text, to, context);
    }
    if (TypeCategory.classify(from) == TypeCategory.NETWORK && to.kind() != TypeKind.NAME) {
      NetworkAddress address = NetworkAddress.parse((String) value);
      return (to.kind() == TypeKind.CIDR ? address.getNetwork() : address).format(to);
    }
    if (source == TypeKind.MONEY && to.kind() == TypeKind.NUMERIC) {
      return Money.convertToNumeric((Long) value);
    }
    if (isTargetString) {
      boolean hasOwnText =
          value instanceof ZeroBasedList
              || (source == TypeKind.BOOLEAN && to.kind() != TypeKind.NAME);
      return TextCodec.parse(
          to, hasOwnText ? value.toString() : formatValue(from, value, context), timeZone);
    }
    if (source == TypeKind.JSONB && to.kind() != TypeKind.JSON) {
      Object scalar = Jsonb.extractScalar((String) value, to);
      return scalar instanceof BigDecimal ? convert(scalar, Type.NUMERIC, to, context) : scalar;
    }
    return switch (to.kind()) {
      case BOOLEAN -> (Long) value != 0;
      case SMALLINT, INTEGER, BIGINT -> convertToInteger(value, from, to.kind());
      case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
          Integers.convertToObjectIdentifier((Long) value, source);
      case REAL, DOUBLE -> convertToFloat(value, to);
      case NUMERIC ->
          value instanceof Double number
              ? Numerics.convertFloat(number, source == TypeKind.REAL)
              : BigDecimal.valueOf((Long) value);
      case MONEY ->
          Money.convertNumeric(
              value instanceof Long amount ? BigDecimal.valueOf(amount) : (BigDecimal) value);
      case CHAR -> {
        long code = (Long) value;
        if (code != (byte) code) {
          throw new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range");
        }
        yield code == 0 ? "" : Character.toString((int) code & 0xff);
      }
      case DATE -> DateTimes.convertToDate(convertToLocal((Long) value, source, timeZone));
      case TIMESTAMP -> convertToLocal((Long) value, source, timeZone);
      case TIMESTAMPTZ ->
          TimeZones.convertToInstant(convertToLocal((Long) value, source, timeZone), timeZone);
      case TIME -> convertToTime(value, source, timeZone);
      case INTERVAL -> new Interval(0, 0, (Long) value);
      case JSON, JSONB -> TextCodec.parse(to, (String) value, timeZone);
      default -> throw new SqlException(CANNOT_COERCE, "cannot cast type " + from + " to " + to);
    };
  }

  /** Returns the text form, with catalog names for the OID alias types where they are known. */
  public static String formatValue(Type type, Object value, EvaluationContext context) {
    if (isObjectAlias(type)) {
      if (context.session() instanceof ObjectNameResolver resolver) {
        return resolver.formatName(type.kind(), (Long) value);
      }
      Type namedType =
          type.kind() == TypeKind.REGTYPE ? Types.findByOid(((Long) value).intValue()) : null;
      return namedType == null ? value.toString() : namedType.toString();
    }
    if (containsObjectAlias(type)) {
      Type namedType = replaceWithText(type, Casts::isObjectAlias);
      return TextCodec.format(
          namedType, castComponents((List<?>) value, type, namedType, context), context.timeZone());
    }
    return TextCodec.format(type, value, context.timeZone());
  }

  /** Returns an array or record type with text in place of each type that {@code isReplaced}. */
  private static Type replaceWithText(Type type, Predicate<Type> isReplaced) {
    return isReplaced.test(type)
        ? Type.TEXT
        : new Type(
            type.kind(),
            type.precision(),
            type.scale(),
            type.components().stream().map(each -> replaceWithText(each, isReplaced)).toList(),
            type.fieldNames(),
            type.definition());
  }

  private static Object parseText(String text, Type type, EvaluationContext context) {
    if (type.containsKind(TypeKind.OPAQUE)) {
      throw Types.createOpaqueError(type, "input from text");
    }
    if (isObjectAlias(type)
        && !text.chars().allMatch(Texts::isDigit)
        && context.session() instanceof ObjectNameResolver resolver) {
      return resolver.resolveName(type.kind(), text);
    }
    if (!type.components().isEmpty()
        && (containsObjectAlias(type) || (context.isDayFirst() && containsDateTime(type)))) {
      Type namedType = replaceWithText(type, each -> isObjectAlias(each) || isDateTime(each));
      return castComponents(
          (List<?>) TextCodec.parse(namedType, text, context.timeZone()), namedType, type, context);
    }
    if (type.kind().isRange()) {
      return RangeCodec.formatValue(
          RangeCodec.parseText(
              type, text, bound -> parseText(bound, type.getBoundType(), context)));
    }
    if (TypeCategory.classify(type) == TypeCategory.DATETIME) {
      return DateTimeParser.parse(
          type, text, context.timeZone(), context.isDayFirst(), context::transactionTimestamp);
    }
    return TextCodec.parse(type, text, context.timeZone());
  }

  /** Tests whether the text of {@code type} has a date or a time, also as a bound or an element. */
  public static boolean containsDateTime(Type type) {
    return isDateTime(type) || type.components().stream().anyMatch(Casts::containsDateTime);
  }

  private static boolean isDateTime(Type type) {
    return TypeCategory.classify(type.kind().isRange() ? type.getBoundType() : type)
        == TypeCategory.DATETIME;
  }

  /** Tests for the OID types whose text is a catalog name. */
  public static boolean isObjectAlias(Type type) {
    return Types.isObjectIdentifier(type) && type.kind() != TypeKind.OID;
  }

  /** Tests whether {@code type}, or an element or field at any depth, is an OID alias type. */
  public static boolean containsObjectAlias(Type type) {
    return isObjectAlias(type)
        || (!type.components().isEmpty()
            && type.components().stream().anyMatch(Casts::containsObjectAlias));
  }

  private static List<@Nullable Object> castComponents(
      List<?> elements, Type from, Type to, EvaluationContext context) {
    List<@Nullable Object> converted = new ArrayList<>(elements.size());
    for (Object element : elements) {
      int index = converted.size();
      converted.add(
          cast(element, from.getComponentType(index), to.getComponentType(index), context));
    }
    if (to.hasMixedFieldNames()) {
      return new NamedFieldList(NamedFieldList.getFieldNames(from, elements), converted);
    }
    return elements instanceof ZeroBasedList ? new ZeroBasedList(converted) : converted;
  }

  private static long convertToInteger(Object value, Type from, TypeKind target) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case String character -> character.isEmpty() ? 0 : (byte) character.charAt(0);
      case Double number -> Floats.roundToInteger(number, target);
      case BigDecimal number -> Numerics.roundToInteger(number, target);
      default ->
          Types.isObjectIdentifier(from) && target == TypeKind.INTEGER
              ? ((Long) value).intValue()
              : Integers.checkRange((Long) value, target);
    };
  }

  private static double convertToFloat(Object value, Type to) {
    boolean isReal = to.kind() == TypeKind.REAL;
    return switch (value) {
      case Double number -> isReal ? Floats.narrow(number) : number;
      case BigDecimal number when !NonFiniteNumerics.isFinite(number) ->
          NonFiniteNumerics.toDouble(number);
      case BigDecimal number ->
          Floats.checkParsed(
              isReal ? number.floatValue() : number.doubleValue(),
              number.signum() == 0,
              number,
              to);
      default -> isReal ? (double) ((Long) value).floatValue() : ((Long) value).doubleValue();
    };
  }

  private static long convertToLocal(long value, TypeKind source, ZoneId timeZone) {
    return switch (source) {
      case DATE -> DateTimes.convertToTimestamp(value);
      case TIMESTAMPTZ -> TimeZones.convertToLocal(value, timeZone);
      default -> value;
    };
  }

  private static @Nullable Long convertToTime(Object value, TypeKind source, ZoneId timeZone) {
    if (value instanceof Interval interval) {
      if (!Intervals.isFinite(interval)) {
        throw new SqlException(DATETIME_FIELD_OVERFLOW, "cannot convert infinite interval to time");
      }
      return Math.floorMod(interval.microseconds(), MICROSECONDS_PER_DAY);
    }
    long timestamp = convertToLocal((Long) value, source, timeZone);
    return DateTimes.isFinite(timestamp) ? Math.floorMod(timestamp, MICROSECONDS_PER_DAY) : null;
  }
}
