package dev.shunter.core.function.builtin;

import static dev.shunter.core.datetime.DateTimes.EPOCH_2000_DAYS;
import static dev.shunter.core.datetime.DateTimes.EPOCH_2000_MICROSECONDS;
import static dev.shunter.core.datetime.DateTimes.INFINITY;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_DAY;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.shunter.core.datetime.DateTimes.MONTHS_PER_YEAR;
import static dev.shunter.core.datetime.DateTimes.NEGATIVE_INFINITY;
import static dev.shunter.core.datetime.DateTimes.SECONDS_PER_DAY;
import static dev.shunter.core.error.SqlState.DATETIME_FIELD_OVERFLOW;
import static dev.shunter.core.error.SqlState.FEATURE_NOT_SUPPORTED;
import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.datetime.DateTimeFields;
import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.number.Floats;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions that construct, decompose and convert dates, times and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    FunctionDefinitions overflowing = fallible.withFailureMode(FailureMode.OVERFLOW);
    total.define(
        "now transaction_timestamp() timestamptz", EvaluationContext::transactionTimestamp);
    // A stable call without columns is evaluated once, when its statement starts.
    total
        .withVolatility(Volatility.STABLE)
        .defineBody("statement_timestamp() timestamptz", (_, _) -> DateTimes.readClock());
    total
        .withVolatility(Volatility.VOLATILE)
        .defineBody("clock_timestamp() timestamptz", (_, _) -> DateTimes.readClock());
    for (TypeKind kind :
        List.of(
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL)) {
      defineExtraction(
          kind == TypeKind.TIMESTAMPTZ ? fallible.withVolatility(Volatility.STABLE) : fallible,
          kind);
    }
    fallible.define(
        "date_trunc(text, timestamp) timestamp",
        (String unit, Long value) ->
            DateTimeFields.truncate(
                DateTimeFields.resolveTruncationUnit(unit, TypeKind.TIMESTAMP), value));
    fallible.define(
        "date_trunc(text, timestamptz) timestamptz",
        (String unit, Long value, EvaluationContext context) ->
            truncateInstant(unit, value, context.timeZone()));
    fallible.define(
        "date_trunc(text, timestamptz, text) timestamptz",
        (String unit, Long value, String zone, EvaluationContext context) ->
            truncateInstant(unit, value, TimeZones.resolveName(zone, context.timeZone(), value)));
    fallible.define(
        "date_trunc(text, interval) interval",
        (String unit, Interval value) ->
            DateTimeFields.truncateInterval(
                DateTimeFields.resolveTruncationUnit(unit, TypeKind.INTERVAL), value));
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      total.define("isfinite(" + type + ") bool", DateTimes::isFinite);
    }
    total.define("isfinite(interval) bool", Intervals::isFinite);
    fallible.define(
        "date_bin(interval, timestamp, timestamp) timestamp", DateTimeFunctions::findBinStart);
    fallible.define(
        "date_bin(interval, timestamptz, timestamptz) timestamptz",
        DateTimeFunctions::findBinStart);
    overflowing.define("justify_hours(interval) interval", Intervals::justifyHours);
    overflowing.define("justify_days(interval) interval", Intervals::justifyDays);
    overflowing.define("justify_interval(interval) interval", Intervals::justify);
    overflowing.define("age(timestamp, timestamp) interval", DateTimes::computeAge);
    overflowing.define(
        "age(timestamp) interval",
        (Long value, EvaluationContext context) ->
            DateTimes.computeAge(getMidnight(context), value));
    overflowing.define(
        "age(timestamptz) interval",
        (Long value, EvaluationContext context) ->
            DateTimes.computeAge(
                getMidnight(context), TimeZones.convertToLocal(value, context.timeZone())));
    overflowing.define(
        "age(timestamptz, timestamptz) interval",
        (Long left, Long right, EvaluationContext context) ->
            DateTimes.computeAge(
                TimeZones.convertToLocal(left, context.timeZone()),
                TimeZones.convertToLocal(right, context.timeZone())));
    defineZoneConversions(fallible);
    defineConstructors(fallible);
  }

  private static void defineExtraction(FunctionDefinitions definitions, TypeKind kind) {
    definitions.defineBody(
        "extract(text, " + kind.getCatalogName() + ") numeric",
        (values, context) -> {
          Object value = getArgument(values, 1);
          Number field =
              DateTimeFields.extract(
                  resolveUnit(getArgument(values, 0), kind, value),
                  kind,
                  value,
                  context.timeZone());
          return field instanceof Double infinity ? NonFiniteNumerics.fromDouble(infinity) : field;
        });
    definitions.defineBody(
        "date_part(text, " + kind.getCatalogName() + ") float8",
        (values, context) -> {
          TypeKind sourceKind = kind == TypeKind.DATE ? TypeKind.TIMESTAMP : kind;
          Object value =
              kind == TypeKind.DATE
                  ? DateTimes.convertToTimestamp(getArgument(values, 1))
                  : getArgument(values, 1);
          return DateTimeFields.extractDouble(
              resolveUnit(getArgument(values, 0), sourceKind, value),
              sourceKind,
              value,
              context.timeZone());
        });
  }

  private static DateTimeUnit resolveUnit(String unit, TypeKind kind, Object value) {
    boolean acceptsZoneUnits = kind == TypeKind.TIMESTAMP && !DateTimes.isFinite((Long) value);
    return DateTimeFields.resolveExtractionUnit(
        unit, acceptsZoneUnits ? TypeKind.TIMESTAMPTZ : kind);
  }

  private static long truncateInstant(String unit, long instant, ZoneId timeZone) {
    return DateTimeFields.truncateInstant(
        DateTimeFields.resolveTruncationUnit(unit, TypeKind.TIMESTAMPTZ), instant, timeZone);
  }

  private static long getMidnight(EvaluationContext context) {
    return DateTimeFields.truncate(
        DateTimeUnit.DAY,
        TimeZones.convertToLocal(context.transactionTimestamp(), context.timeZone()));
  }

  private static long findBinStart(Interval stride, long timestamp, long origin) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    if (!DateTimes.isFinite(origin) || !Intervals.isFinite(stride)) {
      throw DateTimes.createRangeError("origin or stride");
    }
    if (stride.months() != 0) {
      throw new SqlException(
          FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    try {
      long width =
          Math.addExact(
              Math.multiplyExact(stride.days(), MICROSECONDS_PER_DAY), stride.microseconds());
      if (width <= 0) {
        throw new SqlException(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
      }
      return DateTimes.addMicroseconds(
          timestamp, -Math.floorMod(Math.subtractExact(timestamp, origin), width));
    } catch (ArithmeticException _) {
      throw DateTimes.createRangeError("interval");
    }
  }

  private static void defineZoneConversions(FunctionDefinitions fallible) {
    fallible.define(
        "timezone(text, timestamptz) timestamp",
        (String zone, Long value, EvaluationContext context) ->
            DateTimes.isFinite(value)
                ? TimeZones.convertToLocal(
                    value, TimeZones.resolveName(zone, context.timeZone(), value))
                : value);
    fallible.define(
        "timezone(text, timestamp) timestamptz",
        (String zone, Long value, EvaluationContext context) ->
            DateTimes.isFinite(value)
                ? TimeZones.convertToInstant(
                    value, TimeZones.resolveName(zone, context.timeZone(), value))
                : value);
    fallible.define(
        "timezone(interval, timestamptz) timestamp",
        (Interval offset, Long value) -> shiftByOffset(value, offset, 1));
    fallible.define(
        "timezone(interval, timestamp) timestamptz",
        (Interval offset, Long value) -> shiftByOffset(value, offset, -1));
    Map.<String, UnaryOperator<Interval>>of(
            "date_add", UnaryOperator.identity(), "date_subtract", Intervals::negate)
        .forEach(
            (name, orient) -> {
              fallible.define(
                  name + "(timestamptz, interval) timestamptz",
                  (Long value, Interval interval, EvaluationContext context) ->
                      DateTimes.addInterval(value, orient.apply(interval), context.timeZone()));
              fallible.define(
                  name + "(timestamptz, interval, text) timestamptz",
                  (Long value, Interval interval, String zone, EvaluationContext context) ->
                      DateTimes.addInterval(
                          value,
                          orient.apply(interval),
                          TimeZones.resolveName(zone, context.timeZone(), value)));
            });
  }

  private static long shiftByOffset(long timestamp, Interval offset, int direction) {
    if (DateTimes.isFinite(timestamp) && (offset.months() != 0 || offset.days() != 0)) {
      throw new SqlException(
          INVALID_PARAMETER_VALUE, "interval time zone must not include months or days");
    }
    return DateTimes.addMicroseconds(
        timestamp,
        direction * (offset.microseconds() - offset.microseconds() % MICROSECONDS_PER_SECOND));
  }

  private static void defineConstructors(FunctionDefinitions fallible) {
    fallible.define("make_date(int4, int4, int4) date", DateTimeFunctions::createDate);
    fallible.define("make_time(int4, int4, float8) time", DateTimeFunctions::createTime);
    String fields = "int4, int4, int4, int4, int4, float8";
    fallible.defineBody(
        "make_timestamp(" + fields + ") timestamp", (values, _) -> createTimestamp(values));
    fallible
        .withVolatility(Volatility.STABLE)
        .defineBody(
            "make_timestamptz(" + fields + ") timestamptz",
            (values, context) ->
                TimeZones.convertToInstant(createTimestamp(values), context.timeZone()));
    fallible.defineBody(
        "make_timestamptz(" + fields + ", text) timestamptz",
        (values, context) -> {
          long local = createTimestamp(values);
          return TimeZones.convertToInstant(
              local, TimeZones.resolveIsoName(getArgument(values, 6), context.timeZone(), local));
        });
    List<String> intervalFields = List.of("int4", "int4", "int4", "int4", "int4", "int4", "float8");
    for (int count = 0; count <= intervalFields.size(); count++) {
      fallible
          .withFailureMode(FailureMode.OVERFLOW)
          .defineBody(
              "make_interval(" + String.join(", ", intervalFields.subList(0, count)) + ") interval",
              (values, _) -> createInterval(values));
    }
    fallible
        .withFailureMode(FailureMode.OVERFLOW)
        .define(
            "to_timestamp(float8) timestamptz",
            (Double seconds) -> {
              if (Double.isInfinite(seconds)) {
                return seconds > 0 ? INFINITY : NEGATIVE_INFINITY;
              }

              double microseconds =
                  Math.rint(
                      (seconds - EPOCH_2000_DAYS * SECONDS_PER_DAY) * MICROSECONDS_PER_SECOND);
              if (!(Math.abs(microseconds) < 0x1p63)) {
                throw DateTimes.createRangeError("timestamp");
              }
              return DateTimes.addMicroseconds(EPOCH_2000_MICROSECONDS, (long) microseconds);
            });
  }

  private static long createDate(long year, long month, long day) {
    if (year == 0) {
      throw DateTimes.createRangeError("date field value");
    }
    return DateTimes.createDate(year < 0 ? year + 1 : year, month, day);
  }

  private static long createTime(long hour, long minute, double seconds) {
    double microseconds = Math.rint(seconds * MICROSECONDS_PER_SECOND);
    return DateTimes.createTime(
        hour, minute, microseconds <= MICROSECONDS_PER_MINUTE ? (long) microseconds : -1);
  }

  private static long createTimestamp(@Nullable Object[] values) {
    long date = createDate(getArgument(values, 0), getArgument(values, 1), getArgument(values, 2));
    return DateTimes.addMicroseconds(
        DateTimes.convertToTimestamp(date),
        createTime(getArgument(values, 3), getArgument(values, 4), getArgument(values, 5)));
  }

  /** Takes a prefix of years, months, weeks, days, hours, minutes and seconds. */
  private static Interval createInterval(@Nullable Object[] values) {
    long[] counts = new long[6];
    Arrays.setAll(
        counts,
        index -> index < values.length ? FunctionDefinitions.<Long>getArgument(values, index) : 0);
    Interval interval =
        Intervals.create(
            counts[0] * MONTHS_PER_YEAR + counts[1],
            counts[2] * 7 + counts[3],
            counts[4] * MICROSECONDS_PER_HOUR + counts[5] * MICROSECONDS_PER_MINUTE);
    double seconds = values.length > 6 ? FunctionDefinitions.<Double>getArgument(values, 6) : 0;
    if (!Double.isFinite(seconds)) {
      throw DateTimes.createRangeError("interval");
    }
    return Intervals.add(
        interval,
        Intervals.multiply(
            new Interval(0, 0, 1), Floats.multiply(seconds, MICROSECONDS_PER_SECOND)));
  }
}
