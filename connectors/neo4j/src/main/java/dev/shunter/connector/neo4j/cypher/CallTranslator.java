package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.LikeRegexes;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Translates one call of an operator or a function. */
final class CallTranslator {
  private static final int MAXIMUM_CHARACTER_COUNT = 1 << 29;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;
  private static final Set<String> TRUNCATION_UNITS =
      Set.of("year", "quarter", "month", "week", "day", "hour", "minute", "second");

  private final ExpressionTranslator translator;
  private final StatementContext context;
  private final String name;
  private final List<Expression> arguments;
  private final Type type;

  CallTranslator(ExpressionTranslator translator, Expression.Call call) {
    this.translator = translator;
    context = translator.getContext();
    name = call.function().getName();
    arguments = call.arguments();
    type = call.type();
  }

  Term translateCall() {
    requireSupport(!arguments.isEmpty(), name);
    if (name.equals("date_trunc") || name.equals("extract") || name.equals("date_part")) {
      return translateCalendarFunction();
    }
    if (name.equals("greatest") || name.equals("least")) {
      return translateExtremum();
    }
    Type firstType = arguments.getFirst().type();
    return switch (firstType.kind()) {
      case SMALLINT, INTEGER, BIGINT -> translateIntegerOperation();
      case NUMERIC -> translateNumericOperation();
      case DOUBLE -> new Term(type, translateFloatOperation());
      case TEXT -> new Term(type, translateTextOperation());
      case DATE, TIMESTAMP -> new Term(type, translateTemporalOperation());
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  /** Ignores NULL arguments, and keeps the first of equal ones, such as 0.0 and -0.0. */
  private Term translateExtremum() {
    requireSupport(type.kind() != TypeKind.NUMERIC, "a choice between numeric values");
    String values =
        arguments.stream()
            .map(argument -> translator.translate(argument).getOrderedText())
            .collect(Collectors.joining(", "));
    return new Term(
        type,
        "reduce(best = null, candidate IN ["
            + values
            + "] | CASE WHEN best IS NULL OR candidate <> best AND candidate "
            + (name.equals("least") ? "<" : ">")
            + " best THEN candidate ELSE best END)");
  }

  private Term translateIntegerOperation() {
    requireSupport(arguments.stream().allMatch(argument -> Types.isInteger(argument.type())), name);
    String text =
        switch (getSignature()) {
          case "+/2", "-/2", "*/2" ->
              type.kind() == TypeKind.BIGINT
                  ? Guards.applyIntegerOperator(getText(0), name, getText(1))
                  : formatInfix();
          case "//2", "%/2" -> Guards.applyIntegerOperator(getText(0), name, getText(1));
          case "-/1" -> Guards.applyIntegerOperator("0", name, getText(0));
          case "abs/1" -> formatAbsoluteValue(getText(0));
          default -> throw new UnsupportedPushdownException(name);
        };
    return new Term(type, Guards.checkRange(text, type));
  }

  private Term translateNumericOperation() {
    Term first = translator.translate(arguments.getFirst());
    return switch (getSignature()) {
      case "+/2", "-/2" -> {
        Term second = translator.translate(arguments.getLast());
        int scale = Math.max(first.scale(), second.scale());
        yield new Term(
            type,
            Guards.applyIntegerOperator(
                ExpressionTranslator.rescaleTerm(first, scale),
                name,
                ExpressionTranslator.rescaleTerm(second, scale)),
            scale);
      }
      case "*/2" -> {
        Term second = translator.translate(arguments.getLast());
        yield new Term(
            type,
            Guards.applyIntegerOperator(first.getText(), name, second.getText()),
            first.scale() + second.scale());
      }
      case "-/1" ->
          new Term(type, Guards.applyIntegerOperator("0", name, first.getText()), first.scale());
      case "abs/1" -> new Term(type, formatAbsoluteValue(first.getText()), first.scale());
      case "round/1" -> roundNumeric(first, 0);
      case "round/2" -> roundNumeric(first, getConstant(1, 0L).intValue());
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  /** Rounds half away from zero. */
  private Term roundNumeric(Term value, int scale) {
    requireSupport(scale >= 0, "rounding to a negative scale");
    if (scale >= value.scale()) {
      return new Term(type, ExpressionTranslator.rescaleTerm(value, scale), scale);
    }
    String divisor = Guards.formatPowerOfTen(value.scale() - scale);
    return new Term(
        type,
        Guards.bindValue(
            value.getText(), "%1$s / " + divisor + " + %1$s %% " + divisor + " * 2 / " + divisor),
        scale);
  }

  private String translateFloatOperation() {
    requireSupport(
        arguments.stream().allMatch(argument -> argument.type().kind() == TypeKind.DOUBLE), name);
    return switch (getSignature()) {
      case "+/2", "-/2" -> Guards.checkRange(formatInfix(), type);
      // Products and quotients of such operands neither overflow nor underflow, which SQL reports.
      case "*/2", "//2" -> {
        String isModerate = "%1$s = 0 OR 1E-150 < abs(%1$s) < 1E150";
        yield Guards.checkRange(
            "("
                + Guards.checkExpression(getText(0), isModerate, "%1$s")
                + " "
                + name
                + " "
                + Guards.checkExpression(getText(1), isModerate, "%1$s")
                + ")",
            type);
      }
      case "-/1" -> "(-1.0 * " + getText(0) + ")";
      case "abs/1", "floor/1", "ceil/1" -> name + "(" + getText(0) + ")";
      case "sqrt/1" -> Guards.checkRange("sqrt(" + getText(0) + ")", type);
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  private String translateTextOperation() {
    return switch (getSignature()) {
      case "||/2" -> {
        requireSupport(arguments.getLast().type().kind() == TypeKind.TEXT, name);
        yield "(" + getText(0) + " + " + getText(1) + ")";
      }
      case "length/1", "char_length/1" -> "size(" + getText(0) + ")";
      case "starts_with/2" -> "(" + getText(0) + " STARTS WITH " + getText(1) + ")";
      case "~~/2", "~~*/2" -> formatLike(name.equals("~~*"));
      case "left/2", "right/2" -> name + "(" + getText(0) + ", " + addCount(1, 0) + ")";
      case "substring/2", "substr/2" -> "substring(" + getText(0) + ", " + addCount(1, 1) + ")";
      case "substring/3", "substr/3" ->
          "substring(" + getText(0) + ", " + addCount(1, 1) + ", " + addCount(2, 0) + ")";
      case "btrim/1", "ltrim/1" -> name + "(" + getText(0) + ", ' ')";
      // Neo4j's rtrim can keep the first character of a stored text that is all spaces.
      case "rtrim/1" -> "substring(rtrim('x' + " + getText(0) + ", ' '), 1)";
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  private String translateTemporalOperation() {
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

  private Term translateCalendarFunction() {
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

  private static String formatAbsoluteValue(String integer) {
    return Guards.checkExpression(integer, "%1$s >= -" + Long.MAX_VALUE, "abs(%1$s)");
  }

  /** Adds a constant length or position, reduced by {@code base}. */
  private String addCount(int argumentIndex, int base) {
    requireSupport(Types.isInteger(arguments.get(argumentIndex).type()), name);
    long count = getConstant(argumentIndex, 1L) - base;
    requireSupport(
        count >= 0 && count <= MAXIMUM_CHARACTER_COUNT, "a negative or very large count");
    return context.addParameter(count);
  }

  private String formatInfix() {
    return "(" + getText(0) + " " + name + " " + getText(1) + ")";
  }

  private String getSignature() {
    return name + "/" + arguments.size();
  }

  private String getText(int argumentIndex) {
    return translator.translateToText(arguments.get(argumentIndex));
  }

  @SuppressWarnings("unchecked")
  private <T> T getConstant(int argumentIndex, T typicalValue) {
    Object value = context.evaluateConstant(arguments.get(argumentIndex), typicalValue);
    if (value == null) {
      throw new UnsupportedPushdownException("a NULL argument of " + name);
    }
    return (T) value;
  }

  /** Cypher's regular expressions are Java's, and must match the whole text. */
  private String formatLike(boolean ignoresCase) {
    String regex = LikeRegexes.translatePattern(getConstant(1, "%"), ignoresCase);
    requireSupport(regex != null, "a pattern that ends with the escape character");
    return "(" + getText(0) + " =~ " + context.addParameter("(?s)" + regex + ".*") + ")";
  }
}
