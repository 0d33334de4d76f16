package dev.shunter.planner.estimation;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.model.Hashes;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the share of rows that conjuncts accept. */
final class SelectivityEstimator {
  private static final double KNOWN_DEVIATION = 0.5;
  private static final double UNKNOWN_DEVIATION = 1.5;
  private static final double DEFAULT_SELECTIVITY = 0.25;
  private static final double ASSUMED_ARRAY_LENGTH = 10;

  /** Several equalities between two inputs are rarely independent. */
  private static final double EXTRA_EQUALITY_EXPONENT = 0.25;

  /**
   * The selectivity of one conjunct, or of both bounds of a range.
   *
   * @param operand the expression that is compared with constants, if an index could serve that
   * @param arms the restrictions of each operand of an OR; empty for any other conjunct
   */
  record Restriction(
      @Nullable Expression operand,
      Quantity selectivity,
      long shape,
      List<List<Restriction>> arms) {
    Restriction(@Nullable Expression operand, Quantity selectivity, long shape) {
      this(operand, selectivity, shape, List.of());
    }
  }

  private static final class Bounds {
    @Nullable Expression lower;
    @Nullable Expression upper;
  }

  private final EstimationContext estimation;
  private final ColumnEstimator columns;
  private final Map<List<Expression>, Restriction> equalities = new HashMap<>();

  SelectivityEstimator(EstimationContext estimation, ColumnEstimator columns) {
    this.estimation = estimation;
    this.columns = columns;
  }

  List<Restriction> analyzeConjuncts(List<Expression> conjuncts) {
    List<Restriction> restrictions = new ArrayList<>();
    Map<Expression, Bounds> ranges = new LinkedHashMap<>();
    boolean hasEquality = false;
    for (Expression original : conjuncts) {
      Expression conjunct = moveConstantRight(original);
      if (conjunct instanceof Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL
          && !isConstant(right)) {
        Restriction equality = estimateEquality(left, right);
        double exponent = hasEquality ? EXTRA_EQUALITY_EXPONENT : 1;
        hasEquality = true;
        restrictions.add(
            new Restriction(
                null,
                Quantity.ONE.multiplyByPower(equality.selectivity(), exponent),
                equality.shape()));
      } else if (conjunct
              instanceof Comparison(_, Comparison(_, ColumnReference(Column column), _), _)
          && columns.findRowsPerPartition(column) instanceof Quantity rowCount) {
        // Of the rows of a partition that satisfy a bound, about one has a successor that does not.
        long shape = columns.getShape(conjunct);
        restrictions.add(
            new Restriction(
                null,
                Quantity.createConstant(1 / DEFAULT_SELECTIVITY)
                    .divide(rowCount)
                    .multiply(Quantity.createFactor(estimation, shape, KNOWN_DEVIATION)),
                shape));
      } else if (!addBound(ranges, conjunct)) {
        restrictions.add(estimateConjunct(conjunct));
      }
    }
    ranges.forEach((operand, bounds) -> restrictions.add(estimateRange(operand, bounds)));
    return restrictions;
  }

  /**
   * Estimates a join equality. Its second factor is specific to the filters on both tables, and
   * learns their correlation whatever the join order or method.
   */
  Restriction estimateEquality(Expression left, Expression right) {
    return equalities.computeIfAbsent(
        List.of(left, right),
        _ -> {
          long shape = Hashes.combine(columns.getShape(left) + columns.getShape(right), 0);
          long filters = columns.getFilterShape(left) + columns.getFilterShape(right);
          Quantity distinctCount =
              Quantity.getMaximum(columns.getDistinctCount(left), columns.getDistinctCount(right));
          Quantity selectivity =
              Quantity.createFactor(estimation, shape, KNOWN_DEVIATION)
                  .multiply(Quantity.createFactor(estimation, Hashes.combine(shape, filters), 1))
                  .divide(distinctCount);
          return new Restriction(null, selectivity, shape);
        });
  }

  private Restriction estimateConjunct(Expression conjunct) {
    long shape = columns.getShape(conjunct);
    return switch (conjunct) {
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL && isConstant(right) ->
          estimateMembership(left, right, shape);
      case ArrayComparison(var operator, boolean isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll && isConstant(array) ->
          estimateMembership(value, array, shape);
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.NOT_EQUAL
              && isConstant(right)
              && findSampledOrigin(left) instanceof ColumnOrigin origin ->
          estimateExclusion(origin, right, shape);
      case ArrayComparison(var operator, boolean isAll, var value, var array)
          when operator == ComparisonOperator.NOT_EQUAL
              && isAll
              && isConstant(array)
              && findSampledOrigin(value) instanceof ColumnOrigin origin ->
          estimateExclusion(origin, array, shape);
      case ColumnReference flag -> estimateMembership(flag, Literal.TRUE, shape);
      case Not(ColumnReference flag) -> estimateMembership(flag, Literal.FALSE, shape);
      default -> estimateOpaque(conjunct, shape);
    };
  }

  private Restriction estimateMembership(Expression operand, Expression values, long shape) {
    ColumnOrigin origin = columns.findOrigin(operand);
    Quantity selectivity =
        Quantity.createValueDependent(
                estimation, new ValueProfile.Membership(columns.getShape(operand), origin, values))
            .divide(columns.getUnfilteredDistinctCount(operand));
    return new Restriction(operand, limitToOne(selectivity), shape);
  }

  private Restriction estimateExclusion(ColumnOrigin origin, Expression values, long shape) {
    return new Restriction(
        null,
        limitToOne(
            Quantity.createValueDependent(
                estimation, new ValueProfile.Exclusion(shape, origin, values))),
        shape);
  }

  private @Nullable ColumnOrigin findSampledOrigin(Expression operand) {
    ColumnOrigin origin = columns.findOrigin(operand);
    return origin == null || origin.findStatistics(estimation) == null ? null : origin;
  }

  private Restriction estimateRange(Expression operand, Bounds bounds) {
    long shape =
        Hashes.combine(
            columns.getShape(operand), bounds.lower == null ? 0 : 1, bounds.upper == null ? 0 : 1);
    TypeKind kind = operand.type().kind();
    ColumnOrigin origin = columns.findOrigin(operand);
    Quantity selectivity;
    if (kind.getStorage() == TypeKind.Storage.OBJECT) {
      List<Expression> constants = new ArrayList<>();
      constants.add(bounds.lower == null ? Literal.TRUE : bounds.lower);
      constants.add(bounds.upper == null ? Literal.TRUE : bounds.upper);
      selectivity = createOpaque(0.15, shape, constants);
    } else {
      boolean isKnown = findSampledOrigin(operand) != null;
      selectivity =
          Quantity.createValueDependent(
                  estimation,
                  new ValueProfile.Range(shape, kind, origin, bounds.lower, bounds.upper))
              .multiply(
                  Quantity.createFactor(
                      estimation, shape, isKnown ? KNOWN_DEVIATION : UNKNOWN_DEVIATION));
    }
    return new Restriction(operand, limitToOne(selectivity), shape);
  }

  private Restriction estimateOpaque(Expression conjunct, long shape) {
    List<Expression> constants = new ArrayList<>();
    Expressions.visitAll(
        conjunct,
        node -> {
          if (isConstant(node)) {
            constants.add(node);
          }
        });
    Quantity selectivity = createOpaque(guessSelectivity(conjunct), shape, constants);
    List<List<Restriction>> arms =
        conjunct instanceof Or or
            ? or.operands().stream()
                .map(Expressions::splitConjuncts)
                .map(this::analyzeConjuncts)
                .toList()
            : List.of();
    return new Restriction(null, limitToOne(selectivity), shape, arms);
  }

  private Quantity createOpaque(double prior, long shape, List<Expression> constants) {
    Quantity selectivity =
        Quantity.createConstant(prior)
            .multiply(Quantity.createFactor(estimation, shape, UNKNOWN_DEVIATION));
    return constants.isEmpty()
        ? selectivity
        : selectivity.multiply(
            Quantity.createValueDependent(estimation, new ValueProfile.Opaque(shape, constants)));
  }

  private double guessSelectivity(Expression predicate) {
    double guess =
        switch (predicate) {
          case Literal literal -> literal.equals(Literal.TRUE) ? 1 : 0;
          case Not not -> 1 - guessSelectivity(not.operand());
          case And and ->
              and.operands().stream()
                  .mapToDouble(this::guessSelectivity)
                  .reduce(1, (a, b) -> a * b);
          case Or or -> or.operands().stream().mapToDouble(this::guessSelectivity).sum();
          case IsNull isNull -> {
            ColumnOrigin origin = columns.findOrigin(isNull.operand());
            ColumnStatistics statistics = origin == null ? null : origin.findStatistics(estimation);
            yield statistics == null ? 0.1 : Math.max(0.02, statistics.nullFraction());
          }
          case Comparison(var operator, var left, _) when operator == ComparisonOperator.EQUAL ->
              1 / columns.getUnfilteredDistinctCount(left).getValue();
          case Comparison(var operator, _, _) when operator == ComparisonOperator.NOT_EQUAL -> 0.8;
          case Comparison(var operator, var left, var right)
              when operator == ComparisonOperator.DISTINCT && right.equals(Literal.TRUE) ->
              1 - guessSelectivity(left);
          case ArrayComparison comparison when comparison.isAll() -> 0.7;
          case ArrayComparison(var operator, _, ColumnReference value, ColumnReference _)
              when operator == ComparisonOperator.EQUAL ->
              Math.min(
                  DEFAULT_SELECTIVITY,
                  ASSUMED_ARRAY_LENGTH / columns.getUnfilteredDistinctCount(value).getValue());
          case Expression.Call call when call.function().getName().startsWith("~") -> 0.05;
          default -> DEFAULT_SELECTIVITY;
        };
    return Math.clamp(guess, 1e-9, 1);
  }

  /** Caps a selectivity softly, so that a factor that overshoots can still be trained down. */
  private static Quantity limitToOne(Quantity selectivity) {
    return selectivity.getLogValue() > 1 ? Quantity.ONE : selectivity;
  }

  private static boolean addBound(Map<Expression, Bounds> ranges, Expression conjunct) {
    if (!(conjunct instanceof Comparison(var operator, var left, var right))
        || !isConstant(right)) {
      return false;
    }
    switch (operator) {
      case GREATER, GREATER_OR_EQUAL ->
          ranges.computeIfAbsent(left, _ -> new Bounds()).lower = right;
      case LESS, LESS_OR_EQUAL -> ranges.computeIfAbsent(left, _ -> new Bounds()).upper = right;
      default -> {
        return false;
      }
    }
    return true;
  }

  private static Expression moveConstantRight(Expression conjunct) {
    return conjunct instanceof Comparison(var operator, var left, var right) && isConstant(left)
        ? new Comparison(operator.swapOperands(), right, left)
        : conjunct;
  }

  private static boolean isConstant(Expression expression) {
    return expression instanceof Literal || expression instanceof Parameter;
  }
}
