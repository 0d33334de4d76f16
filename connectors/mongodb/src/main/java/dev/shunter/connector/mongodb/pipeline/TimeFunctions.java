package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;
import static dev.shunter.connector.mongodb.pipeline.UnsupportedException.require;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.bson.BsonInt64;
import org.bson.BsonNull;

/**
 * The functions of dates and timestamps. MongoDB's time zone rules may differ from Shunter's, so
 * those that depend on the session's time zone run there only if it is UTC.
 */
record TimeFunctions(ExpressionTranslator expressions) {
  private static final long MILLISECONDS_PER_DAY = Duration.ofDays(1).toMillis();

  /** About 2,700 years, in days and in months, which keeps results within PostgreSQL's range. */
  private static final int MAXIMUM_DAY_COUNT = 1_000_000;

  private static final int MAXIMUM_MONTH_COUNT = 32_000;
  private static final Set<String> TRUNCATION_UNITS =
      Set.of("year", "quarter", "month", "week", "day", "hour", "minute", "second");
  private static final Map<String, String> DATE_PARTS =
      Map.of(
          "month", "$month",
          "day", "$dayOfMonth",
          "doy", "$dayOfYear",
          "isodow", "$isoDayOfWeek",
          "week", "$isoWeek",
          "hour", "$hour",
          "minute", "$minute");

  static Template translateCast(Operand time, Type to) {
    require(to.precision() == Type.UNCONSTRAINED);
    return switch (to.kind()) {
      case DATE -> truncateTime(time, "day");
      case TIMESTAMP -> getUtcTime(time);
      case TIMESTAMPTZ -> requireUtc(time.getValue());
      default -> throw new UnsupportedException();
    };
  }

  Template translateCall(Call call) {
    if (call.function().getName().equals("date_bin")) {
      return binTime(call.arguments());
    }
    require(call.arguments().size() == 2);
    Expression first = call.arguments().getFirst();
    Expression second = call.arguments().getLast();
    String name = call.function().getName();
    return switch (name) {
      case "+", "-" ->
          addToTime(expressions.translateValue(first), second, name.equals("+") ? 1 : -1);
      case "timezone" -> {
        require(first.equals(new Expression.Literal("UTC", Type.TEXT)));
        yield translateTime(second).getValue();
      }
      case "date_trunc" -> truncateTime(translateTime(second), readUnit(first));
      case "extract", "date_part" ->
          extractPart(translateTime(second), readUnit(first), call.type());
      default -> throw new UnsupportedException();
    };
  }

  private Operand translateTime(Expression expression) {
    Operand time = expressions.translateValue(expression);
    require(time.field().isTemporal());
    return time;
  }

  private Template binTime(List<Expression> arguments) {
    Template stride = createMilliseconds(arguments.getFirst());
    Template time = translateTime(arguments.get(1)).getValue();
    Template distance =
        createCall(
            "$subtract", createCall("$toLong", time), createMilliseconds(arguments.getLast()));
    return createCall(
        "$subtract",
        time,
        createCall(
            "$mod", createCall("$add", createCall("$mod", distance, stride), stride), stride));
  }

  /** Renders the stride or the origin of {@code date_bin}. */
  private static Template createMilliseconds(Expression argument) {
    require(Constant.isConstant(argument));
    return new Constant(argument)
        .createTemplate(
            (value, bindings) -> {
              if (value instanceof Long origin
                  && origin % 1000 == 0
                  && Math.abs(origin / 1000 / MILLISECONDS_PER_DAY) <= MAXIMUM_DAY_COUNT) {
                return new BsonInt64(origin / 1000);
              }
              if (value instanceof Interval stride
                  && stride.months() == 0
                  && stride.microseconds() % 1000 == 0) {
                long milliseconds =
                    stride.days() * MILLISECONDS_PER_DAY + stride.microseconds() / 1000;
                if (milliseconds > 0 && milliseconds / MILLISECONDS_PER_DAY <= MAXIMUM_DAY_COUNT) {
                  return new BsonInt64(milliseconds);
                }
              }
              throw bindings.createRejection(
                  "date_bin needs a positive stride and an origin in whole milliseconds");
            });
  }

  private Template addToTime(Operand time, Expression addend, int sign) {
    require(time.field().isTemporal());
    TypeKind addendKind = addend.type().kind();
    if (addendKind == TypeKind.DATE && sign < 0) {
      Template difference =
          createCall("$subtract", time.getValue(), translateTime(addend).getValue());
      return createCall("$toInt", createCall("$divide", difference, MILLISECONDS_PER_DAY));
    }
    require(Constant.isConstant(addend));
    require(addendKind == TypeKind.INTERVAL || addendKind == TypeKind.INTEGER);
    Constant amount = new Constant(addend);
    Template months = createAmount(amount, interval -> (long) sign * interval.months());
    Template milliseconds =
        createAmount(
            amount,
            interval ->
                sign * (interval.days() * MILLISECONDS_PER_DAY + interval.microseconds() / 1000));
    return createCall("$add", addMonths(getUtcTime(time), months), milliseconds);
  }

  /**
   * Up to MongoDB 8.0, {@code $dateAdd} loses a second from a time before 1970 with milliseconds.
   * So it only measures how far the start of the day moves.
   */
  private static Template addMonths(Template time, Template months) {
    Template day = createDocument("$dateTrunc", createDocument("date", "$$time", "unit", "day"));
    Template shiftedDay =
        createDocument(
            "$dateAdd", createDocument("startDate", day, "unit", "month", "amount", months));
    Template sum = createCall("$add", "$$time", createCall("$subtract", shiftedDay, day));
    Template shifted =
        createDocument("$let", createDocument("vars", createDocument("time", time), "in", sum));
    return Template.compose(
        List.of(shifted),
        bindings ->
            (months.render(bindings).equals(new BsonInt64(0)) ? time : shifted).render(bindings));
  }

  /** Renders one part of an interval, or of a number of days. */
  private static Template createAmount(Constant amount, ToLongFunction<Interval> part) {
    return amount.createTemplate(
        (value, bindings) -> {
          if (value == null) {
            return BsonNull.VALUE;
          }
          Interval interval =
              value instanceof Long days ? new Interval(0, days.intValue(), 0) : (Interval) value;
          if (interval.microseconds() % 1000 != 0
              || Math.abs(interval.microseconds() / 1000 / MILLISECONDS_PER_DAY) > MAXIMUM_DAY_COUNT
              || Math.abs((long) interval.days()) > MAXIMUM_DAY_COUNT
              || Math.abs((long) interval.months()) > MAXIMUM_MONTH_COUNT) {
            throw bindings.createRejection("an interval is too long, or finer than a millisecond");
          }
          return new BsonInt64(part.applyAsLong(interval));
        });
  }

  private static Template extractPart(Operand time, String unit, Type resultType) {
    boolean isDate = time.getType().kind() == TypeKind.DATE;
    require(!isDate || !Set.of("hour", "minute").contains(unit));
    Template value = getUtcTime(time);
    return switch (unit) {
      case "epoch" -> {
        Template milliseconds = createCall("$toLong", time.getValue());
        yield resultType.kind() == TypeKind.DOUBLE
            ? createCall("$divide", milliseconds, 1000)
            : createCall(
                "$trunc",
                createCall("$divide", createCall("$toDecimal", milliseconds), 1000),
                isDate ? 0 : 6);
      }
      case "year", "isoyear" -> {
        // PostgreSQL has no year 0.
        Template year = createCall(unit.equals("year") ? "$year" : "$isoWeekYear", value);
        yield createCall("$subtract", year, createCall("$cond", createCall("$gt", year, 0), 0, 1));
      }
      case "dow" -> createCall("$subtract", createCall("$dayOfWeek", value), 1);
      case "quarter" ->
          createCall(
              "$toInt", createCall("$ceil", createCall("$divide", createCall("$month", value), 3)));
      default -> {
        require(DATE_PARTS.containsKey(unit));
        yield createCall(DATE_PARTS.getOrDefault(unit, ""), value);
      }
    };
  }

  private static Template truncateTime(Operand time, String unit) {
    require(TRUNCATION_UNITS.contains(unit));
    return createDocument(
        "$dateTrunc",
        createDocument("date", getUtcTime(time), "unit", unit, "startOfWeek", "monday"));
  }

  private static Template getUtcTime(Operand time) {
    return time.getType().kind() == TypeKind.TIMESTAMPTZ
        ? requireUtc(time.getValue())
        : time.getValue();
  }

  private static Template requireUtc(Template value) {
    return Template.compose(
        List.of(value),
        bindings -> {
          if (bindings.arguments() != null
              && !bindings.arguments().context().timeZone().normalized().equals(ZoneOffset.UTC)) {
            throw bindings.createRejection("calendar functions of timestamptz need time zone UTC");
          }
          return value.render(bindings);
        });
  }

  private static String readUnit(Expression expression) {
    if (expression instanceof Literal literal && literal.value() instanceof String unit) {
      return unit.toLowerCase(Locale.ROOT);
    }
    throw new UnsupportedException();
  }
}
