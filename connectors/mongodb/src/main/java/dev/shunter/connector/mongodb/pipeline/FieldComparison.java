package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.codec.ValueEncoder;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Renders the comparison of a field with a value as a query that an index can answer.
 *
 * @param field with the type in which it is compared
 * @param isLocalTime whether the field holds local times, which are compared with instants
 * @param isInteger whether the column has an integer type, in which a fraction is a mismatch
 */
record FieldComparison(Field field, boolean isLocalTime, boolean isInteger) {
  private static final BsonDouble NAN = new BsonDouble(Double.NaN);
  private static final Duration LARGEST_TRANSITION = Duration.ofHours(25);

  static String getOperatorName(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> "$eq";
      case NOT_EQUAL, DISTINCT -> "$ne";
      case LESS -> "$lt";
      case LESS_OR_EQUAL -> "$lte";
      case GREATER -> "$gt";
      case GREATER_OR_EQUAL -> "$gte";
    };
  }

  BsonDocument createQuery(String operatorName, BsonValue operand) {
    return new BsonDocument(field.path(), new BsonDocument(operatorName, operand));
  }

  BsonDocument selectNothing() {
    return createQuery("$in", new BsonArray());
  }

  /** Selects the documents for which {@code field operator value} is true. */
  BsonDocument renderComparison(
      ComparisonOperator operator, @Nullable Object value, Bindings bindings) {
    BsonDocument query = renderExactComparison(operator, value, bindings);
    return findNearestFraction(value) instanceof BsonDouble fraction
        ? new BsonDocument("$or", new BsonArray(List.of(query, createQuery("$eq", fraction))))
        : query;
  }

  /**
   * A stored double 10.1 differs from the decimal 10.1, but equals it once the column is widened.
   * The query selects that double too, so that it is reported as a mismatch.
   */
  private @Nullable BsonDouble findNearestFraction(@Nullable Object value) {
    return isInteger && value instanceof BigDecimal number && number.doubleValue() % 1 != 0
        ? new BsonDouble(number.doubleValue())
        : null;
  }

  private BsonDocument renderExactComparison(
      ComparisonOperator operator, @Nullable Object value, Bindings bindings) {
    String operatorName = getOperatorName(operator);
    boolean isNullSafe =
        operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT;
    if (value == null) {
      return isNullSafe ? createQuery(operatorName, BsonNull.VALUE) : selectNothing();
    }
    Object stored = localizeValue(value, bindings);
    BsonValue encoded = encodeValue(stored, bindings);
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> encoded == null ? selectNothing() : createQuery("$eq", encoded);
      case DISTINCT -> encoded == null ? new BsonDocument() : createQuery("$ne", encoded);
      case NOT_EQUAL -> renderMembership(List.of(value), false, bindings);
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
        boolean isLower = operatorName.startsWith("$l");
        if (encoded == null) {
          long floor = ValueEncoder.floorToMilliseconds((Long) stored, field.type());
          yield createQuery(isLower ? "$lte" : "$gt", new BsonDateTime(floor));
        }
        yield encoded.isDouble() || field.type().kind() == TypeKind.NUMERIC
            ? renderRangeWithNan(operator, isLower, encoded)
            : createQuery(operatorName, encoded);
      }
    };
  }

  /** Selects the documents for which {@code field = ANY (values)} is {@code expectedResult}. */
  BsonDocument renderMembership(
      @Nullable List<?> values, boolean expectedResult, Bindings bindings) {
    if (values == null) {
      return selectNothing();
    }
    BsonArray members = new BsonArray(values.size() + 1);
    for (Object value : values) {
      if (value == null && !expectedResult) {
        return selectNothing();
      }
      BsonValue encoded =
          value == null ? null : encodeValue(localizeValue(value, bindings), bindings);
      if (encoded != null) {
        members.add(encoded);
      }
      if (expectedResult && findNearestFraction(value) instanceof BsonDouble fraction) {
        members.add(fraction);
      }
    }
    if (!expectedResult && !values.isEmpty()) {
      members.add(BsonNull.VALUE);
    }
    return createQuery(expectedResult ? "$in" : "$nin", members);
  }

  /** PostgreSQL puts NaN above all numbers, whereas a MongoDB range never contains it. */
  private BsonDocument renderRangeWithNan(
      ComparisonOperator operator, boolean isLower, BsonValue bound) {
    if (bound.equals(NAN)) {
      return switch (operator) {
        case LESS -> createQuery("$nin", new BsonArray(List.of(NAN, BsonNull.VALUE)));
        case LESS_OR_EQUAL -> createQuery("$ne", BsonNull.VALUE);
        case GREATER_OR_EQUAL -> createQuery("$eq", NAN);
        default -> selectNothing();
      };
    }
    BsonDocument range = createQuery(getOperatorName(operator), bound);
    return isLower
        ? range
        : new BsonDocument("$or", new BsonArray(Arrays.asList(range, createQuery("$eq", NAN))));
  }

  /** Returns null if no stored value equals {@code value}. */
  private @Nullable BsonValue encodeValue(Object value, Bindings bindings) {
    BsonValue encoded = ValueEncoder.encodeValue(value, field);
    if (encoded == null && field.type().kind() == TypeKind.NUMERIC) {
      throw bindings.createRejection("a numeric value has more than 34 digits");
    }
    return encoded;
  }

  /** Converts an instant to local time, which preserves order except around a clock change. */
  private Object localizeValue(Object value, Bindings bindings) {
    if (!isLocalTime || !DateTimes.isFinite((Long) value)) {
      return value;
    }
    ZoneRules rules = Objects.requireNonNull(bindings.arguments()).context().timeZone().getRules();
    Instant instant = Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS);
    ZoneOffset offset = rules.getOffset(instant);
    int changeSeconds =
        rules.getOffset(instant.plus(LARGEST_TRANSITION)).getTotalSeconds()
            - rules.getOffset(instant.minus(LARGEST_TRANSITION)).getTotalSeconds();
    if (!rules
        .getOffset(instant.plusSeconds(changeSeconds))
        .equals(rules.getOffset(instant.minusSeconds(changeSeconds)))) {
      throw bindings.createRejection("a timestamp lies at a change of the time zone's offset");
    }
    return Math.addExact(
        (Long) value, offset.getTotalSeconds() * DateTimes.MICROSECONDS_PER_SECOND);
  }
}
