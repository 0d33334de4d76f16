package dev.shunter.sql.algebra;

import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.stream.IntStream;

/** Proves from the operands' types that exact arithmetic cannot overflow. */
public final class NumberBounds {
  /** The bounds of values that fit their declared precision. */
  public static final NumberBounds DECLARED = new NumberBounds(0);

  private final int excessDigitCount;

  private NumberBounds(int excessDigitCount) {
    this.excessDigitCount = excessDigitCount;
  }

  /** Returns the bounds in {@code plan}, where any numeric may come from any scanned column. */
  public static NumberBounds createFor(PlanNode plan) {
    return new NumberBounds(findExcessDigitCount(plan));
  }

  private static int findExcessDigitCount(PlanNode plan) {
    IntStream counts =
        plan instanceof PlanNode.Scan(var table, var _, var indexes)
                && ReadGuarantees.findFor(table) instanceof ReadGuarantees guarantees
            ? indexes.stream().map(table.columns()::get).mapToInt(guarantees::getExcessDigitCount)
            : Plans.getChildren(plan).stream().mapToInt(NumberBounds::findExcessDigitCount);
    return counts.max().orElse(0);
  }

  /** Tests for an integer or a numeric that is far from the limits of {@code numeric}. */
  public static boolean isBounded(Expression number) {
    return Double.isFinite(DECLARED.computeMagnitude(number));
  }

  /** Tests whether {@code operation}, a call or a cast, is exact arithmetic that cannot fail. */
  public boolean isTotal(Expression operation) {
    Type type = operation.type();
    double magnitude = computeResultMagnitude(operation);
    // A numeric can be NaN, which no integer holds. The margin of 1 covers rounding.
    return Types.isInteger(type)
        ? magnitude < getMagnitude(type)
            && Expressions.getChildren(operation).stream()
                .allMatch(each -> Types.isInteger(each.type()))
        : type.kind() == TypeKind.NUMERIC
            && (type.precision() == Type.UNCONSTRAINED || type.scale() >= 0)
            && magnitude + 1 < getMagnitude(type);
  }

  /** Returns an upper bound of the absolute value, which is infinite if none is known. */
  private double computeMagnitude(Expression number) {
    Type type = number.type();
    double factor = Types.isInteger(type) ? 1 : Math.pow(10, excessDigitCount);
    return Types.isInteger(type) || type.kind() == TypeKind.NUMERIC
        ? Math.min(factor * getMagnitude(type), computeResultMagnitude(number))
        : Double.POSITIVE_INFINITY;
  }

  /** At least 1, so that a product with an unknown bound is infinite. */
  private double computeResultMagnitude(Expression number) {
    return switch (number) {
      case Literal(Number value, var _) -> Math.max(1, Math.abs(value.doubleValue()));
      case Literal literal when literal.value() == null -> 1;
      case Cast cast -> computeMagnitude(cast.operand()) + 1;
      case Coalesce coalesce -> sumMagnitudes(coalesce.operands());
      case Case choice -> sumMagnitudes(choice.results()) + computeMagnitude(choice.otherwise());
      case Call(var function, var operands, var _) ->
          switch (function.getName()) {
            case "+", "-", "abs", "greatest", "least", "shunter.hold" -> sumMagnitudes(operands);
            case "*" ->
                computeMagnitude(operands.getFirst()) * computeMagnitude(operands.getLast());
            case "/" ->
                hasLargeDivisor(operands)
                    ? computeMagnitude(operands.getFirst()) / 2 + 1
                    : Double.POSITIVE_INFINITY;
            case "%", "mod" ->
                hasLargeDivisor(operands)
                    ? computeMagnitude(operands.getLast())
                    : Double.POSITIVE_INFINITY;
            default -> Double.POSITIVE_INFINITY;
          };
      default -> Double.POSITIVE_INFINITY;
    };
  }

  private static boolean hasLargeDivisor(List<Expression> operands) {
    return operands.getLast() instanceof Literal(Number divisor, var _)
        && divisor.doubleValue() >= 2;
  }

  private double sumMagnitudes(List<Expression> numbers) {
    return numbers.stream().mapToDouble(this::computeMagnitude).sum();
  }

  private static double getMagnitude(Type type) {
    if (Types.isInteger(type)) {
      return Math.scalb(1.0, Byte.SIZE * Types.getLength(type) - 1);
    }
    return type.precision() == Type.UNCONSTRAINED
        ? Double.POSITIVE_INFINITY
        : Math.pow(10, type.precision() - type.scale());
  }
}
