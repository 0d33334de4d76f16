package dev.shunter.sql.rewrite;

import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fact that an expression never decreases, or never increases, with one date or time column.
 *
 * @param marginDays the order holds for two values of the column that are at least this far apart
 */
record MonotonicTime(Column column, boolean isDecreasing, long marginDays) {
  /** More than any change of a time zone's offset. */
  private static final int ZONE_MARGIN_DAYS = 2;

  /** Adding months maps up to four days to the last day of a month, also in local time. */
  private static final int INTERVAL_MARGIN_DAYS = 4 + 2 * ZONE_MARGIN_DAYS;

  private static final long MAXIMUM_MARGIN_DAYS = 1_000;

  private static final Set<DateTimeUnit> MONOTONIC_FIELDS =
      Set.of(DateTimeUnit.YEAR, DateTimeUnit.ISO_YEAR, DateTimeUnit.EPOCH);

  /** The formats whose texts sort like their times, in the years 1 to 9999. */
  private static final Pattern SORTABLE_FORMAT =
      Pattern.compile(
          "(YYYY|yyyy)([-/.]?(MM|mm)([-/.]?(DD|dd)( (HH|hh)24(:(MI|mi)(:(SS|ss))?)?)?)?)?");

  /**
   * Returns null unless {@code expression} is known to be monotonic. A call of {@code to_char} is
   * monotonic only in the years 1 to 9999.
   */
  static @Nullable MonotonicTime analyzeExpression(Expression expression, boolean hasFixedOffset) {
    boolean isDecreasing = false;
    long marginDays = 0;
    Expression node = expression;
    while (!(node instanceof ColumnReference)) {
      List<Expression> operands = Expressions.getChildren(node);
      List<Expression> variables =
          operands.stream().filter(each -> !Constants.isValue(each)).toList();
      Step step = variables.size() == 1 ? classifyStep(node, variables.getFirst()) : null;
      if (step == null || marginDays > MAXIMUM_MARGIN_DAYS) {
        return null;
      }
      Expression operand = variables.getFirst();
      isDecreasing ^= isCall(node, "-") && operand.equals(operands.getLast());
      // A step converts to local time, back from it, or both.
      long zoneDays = usesVaryingOffset(node, operand, hasFixedOffset) ? ZONE_MARGIN_DAYS : 0;
      marginDays =
          switch (step) {
            case CONVERSION -> marginDays + zoneDays;
            // Two truncated values are equal, or at least half as far apart as the values.
            case TRUNCATION -> 2 * (marginDays + zoneDays) + zoneDays;
            // Quotients are rounded to different scales, which can swap two very close ones.
            case DIVISION -> marginDays + 1;
            case INTERVAL_ADDITION -> marginDays + INTERVAL_MARGIN_DAYS;
          };
      node = operand;
    }
    return isTime(node.type())
        ? new MonotonicTime(((ColumnReference) node).column(), isDecreasing, marginDays)
        : null;
  }

  private static boolean usesVaryingOffset(
      Expression node, Expression operand, boolean hasFixedOffset) {
    List<Expression> operands = Expressions.getChildren(node);
    if (isCall(node, "timezone") || (isCall(node, "date_trunc") && operands.size() == 3)) {
      return !operands.contains(new Literal("UTC", Type.TEXT));
    }
    return !hasFixedOffset
        && (node.type().kind() == TypeKind.TIMESTAMPTZ
            || operand.type().kind() == TypeKind.TIMESTAMPTZ);
  }

  private enum Step {
    CONVERSION,
    TRUNCATION,
    DIVISION,
    INTERVAL_ADDITION
  }

  private static @Nullable Step classifyStep(Expression node, Expression operand) {
    Type source = operand.type();
    if (isRounding(node)) {
      return Step.TRUNCATION;
    }
    if (isCall(node, "/")
        && isNumber(node.type())
        && Expressions.getChildren(node).getLast() instanceof Literal(Number divisor, _)
        && divisor.doubleValue() > 0) {
      return Step.DIVISION;
    }
    if (source.kind() == TypeKind.INTERVAL
        && isCall(operand, "-")
        && Expressions.getChildren(operand).stream().allMatch(each -> isTime(each.type()))) {
      // The difference of two times has no months, and less than 24 hours beside its days.
      DateTimeUnit field = findField(node);
      return field == DateTimeUnit.EPOCH || field == DateTimeUnit.DAY ? Step.TRUNCATION : null;
    }
    if (node instanceof Cast && isTime(source) && isTime(node.type())) {
      return node.type().kind() == TypeKind.DATE || node.type().precision() != Type.UNCONSTRAINED
          ? Step.TRUNCATION
          : Step.CONVERSION;
    }
    if (!(node instanceof Call(var function, var arguments, _)) || !isTime(source)) {
      return null;
    }
    return switch (function.getName()) {
      case "date_trunc", "date_bin" -> arguments.get(1).equals(operand) ? Step.TRUNCATION : null;
      case "extract", "date_part" ->
          findField(node) instanceof DateTimeUnit field && MONOTONIC_FIELDS.contains(field)
              ? Step.CONVERSION
              : null;
      case "timezone" -> Step.CONVERSION;
      case "to_char" -> hasSortableFormat(arguments) ? Step.CONVERSION : null;
      case "+", "-" ->
          arguments.stream().anyMatch(each -> each.type().kind() == TypeKind.INTERVAL)
              ? Step.INTERVAL_ADDITION
              : Step.CONVERSION;
      default -> null;
    };
  }

  private static boolean hasSortableFormat(List<Expression> arguments) {
    return (arguments.getFirst() instanceof ColumnReference
            || arguments.getFirst() instanceof Cast(ColumnReference _, _))
        && arguments.getLast() instanceof Literal(String format, _)
        && SORTABLE_FORMAT.matcher(format).matches();
  }

  /** Tests whether {@code node} only converts or rounds a number. */
  static boolean isRounding(Expression node) {
    List<Expression> operands = Expressions.getChildren(node);
    return operands.size() == 1
        && node.type().precision() == Type.UNCONSTRAINED
        && isNumber(node.type())
        && isNumber(operands.getFirst().type())
        && (node instanceof Cast
            || isCall(node, "floor")
            || isCall(node, "ceil")
            || isCall(node, "trunc")
            || isCall(node, "round"));
  }

  /** Returns the field that {@code node} extracts, or null. */
  static @Nullable DateTimeUnit findField(Expression node) {
    return (isCall(node, "extract") || isCall(node, "date_part"))
            && ((Call) node).arguments().getFirst() instanceof Literal(String name, _)
        ? DateTimeUnit.findByName(name)
        : null;
  }

  static boolean isCall(Expression node, String name) {
    return node instanceof Call call && call.function().getName().equals(name);
  }

  private static boolean isTime(Type type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isNumber(Type type) {
    return Types.isInteger(type)
        || type.kind() == TypeKind.NUMERIC
        || type.kind() == TypeKind.DOUBLE;
  }
}
