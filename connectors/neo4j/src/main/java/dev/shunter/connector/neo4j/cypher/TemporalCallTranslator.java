package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Translates a call on a date or a timestamp. */
final class TemporalCallTranslator extends CallArguments {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;
  private static final Set<String> TRUNCATION_UNITS =
      Set.of("year", "quarter", "month", "week", "day", "hour", "minute", "second");

  /** The patterns of {@code to_char} that yield a prefix of an ISO date. */
  private static final Set<String> DATE_PATTERNS = Set.of("YYYY", "YYYY-MM", "YYYY-MM-DD");

  TemporalCallTranslator(ExpressionTranslator translator, Expression.Call call) {
    super(translator, call);
  }

  /** Returns the date of {@code value} as ISO text. */
  static String formatDateText(String value) {
    return Guards.checkExpression(value, "1 <= %1$s.year <= 9999", "toString(date(%1$s))");
  }

  String translateOperation() {
    if (name.equals("to_char")) {
      String pattern = getConstant(1, "YYYY");
      requireSupport(DATE_PATTERNS.contains(pattern), "this pattern");
      return "left(" + formatDateText(getText(0)) + ", " + pattern.length() + ")";
    }
    requireSupport(getSignature().equals("+/2") || getSignature().equals("-/2"), name);
    boolean isDate = arguments.getFirst().type().kind() == TypeKind.DATE;
    TypeKind secondKind = arguments.getLast().type().kind();
    if (isDate && secondKind == TypeKind.DATE) {
      return "duration.inDays(" + getText(1) + ", " + getText(0) + ").days";
    }
    requireSupport(
        secondKind == TypeKind.INTERVAL || (isDate && secondKind == TypeKind.INTEGER), name);
    Interval interval =
        secondKind == TypeKind.INTEGER
            ? new Interval(0, getConstant(1, 0L).intValue(), 0)
            : getConstant(1, new Interval(0, 0, 0));
    long sign = name.equals("-") ? -1 : 1;
    requireSupport(interval.microseconds() != Long.MIN_VALUE, "an infinite interval");
    long micros = sign * interval.microseconds();
    // SQL adds the months, then the days, then the time.
    String months =
        context.addParameter(
            Structure.create(Structure.DURATION, sign * interval.months(), 0L, 0L, 0L));
    String rest =
        context.addParameter(
            Structure.create(
                Structure.DURATION,
                0L,
                sign * interval.days(),
                Math.floorDiv(micros, MICROS_PER_SECOND),
                Math.floorMod(micros, MICROS_PER_SECOND) * NANOS_PER_MICRO));
    String start = translator.translateToText(new Expression.Cast(arguments.getFirst(), type));
    return Guards.checkRange("((" + start + " + " + months + ") + " + rest + ")", type);
  }

  Term translateCalendarFunction() {
    if (arguments.getLast() instanceof Expression.Call(var function, var operands, _)
        && function.getName().equals("-")
        && operands.stream().allMatch(operand -> operand.type().kind() == TypeKind.TIMESTAMP)) {
      return translateEpochOfDifference(operands);
    }
    TypeKind kind = arguments.getLast().type().kind();
    requireSupport(
        arguments.size() == 2 && (kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP), name);
    String unit = getConstant(0, "year").toLowerCase(Locale.ROOT);
    if (name.equals("date_trunc")) {
      requireSupport(TRUNCATION_UNITS.contains(unit), "this unit");
      return new Term(
          type,
          Guards.bindValue(
              getText(1),
              "CASE WHEN %1$s IS NOT NULL THEN localdatetime.truncate('" + unit + "', %1$s) END"));
    }
    if (name.equals("extract") && unit.equals("epoch")) {
      return translateEpoch(arguments.getLast());
    }
    String field =
        switch (unit) {
          // SQL has no year 0.
          case "year" -> Guards.checkExpression(getText(1), "%1$s.year > 0", "%1$s.year");
          case "isoyear" ->
              Guards.checkExpression(getText(1), "%1$s.weekYear > 0", "%1$s.weekYear");
          case "quarter", "month", "week", "day" -> "(" + getText(1) + ")." + unit;
          case "isodow" -> "(" + getText(1) + ").dayOfWeek";
          case "dow" -> "((" + getText(1) + ").dayOfWeek % 7)";
          case "doy" -> "(" + getText(1) + ").ordinalDay";
          case "hour", "minute" -> {
            requireSupport(kind == TypeKind.TIMESTAMP, "this unit");
            yield "(" + getText(1) + ")." + unit;
          }
          default -> throw new UnsupportedPushdownException("this unit");
        };
    return new Term(type, type.kind() == TypeKind.DOUBLE ? "toFloat(" + field + ")" : field);
  }

  /** Returns the numeric seconds since 1970. */
  private Term translateEpoch(Expression value) {
    String text = translator.translateToText(value);
    String seconds = "duration.inDays(date('1970-01-01'), date(%1$s)).days * 86400";
    return value.type().kind() == TypeKind.DATE
        ? new Term(type, Guards.bindValue(text, seconds))
        : new Term(
            type,
            Guards.checkExpression(
                text,
                "%1$s.year <= 9999",
                "("
                    + seconds
                    + " + %1$s.hour * 3600 + %1$s.minute * 60 + %1$s.second) * 1000000 + %1$s.microsecond"),
            6);
  }

  /** Intervals are not operable, so this is the only supported use of a difference. */
  private Term translateEpochOfDifference(List<Expression> timestamps) {
    requireSupport(
        name.equals("extract") && getConstant(0, "epoch").equalsIgnoreCase("epoch"), "this unit");
    Term later = translateEpoch(timestamps.getFirst());
    Term earlier = translateEpoch(timestamps.getLast());
    return new Term(type, "(" + later.getText() + " - " + earlier.getText() + ")", later.scale());
  }
}
