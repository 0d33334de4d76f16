package dev.shunter.connector.lake;

import com.google.common.base.Suppliers;
import dev.shunter.connector.lake.parquet.KeyHashes;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the zone test of a predicate for the parameter values of one execution. */
final class ZoneTestBuilder {
  private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;
  private static final List<TypeKind> INTEGER_KINDS =
      List.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  private static final Set<String> PREFIX_FUNCTIONS = Set.of("~~", "starts_with", "^@");

  /** A non-decreasing function of a column; {@code mapping} returns null where it is undefined. */
  private record MonotonicOperand(Column column, Function<Object, @Nullable Object> mapping) {
    @Nullable Object mapBound(@Nullable Object bound) {
      return bound == null ? null : mapping.apply(bound);
    }
  }

  /** Tests the bounds of a zone's non-NULL values; a null bound is unknown. */
  private interface BoundsTest {
    boolean canMatch(@Nullable Object minimum, @Nullable Object maximum);
  }

  private final EvaluationContext context;

  ZoneTestBuilder(EvaluationContext context) {
    this.context = context;
  }

  ZoneTest buildTest(Expression predicate) {
    return switch (predicate) {
      case And(var operands) -> combineTests(operands, false);
      case Or(var operands) -> combineTests(operands, true);
      case IsNull(ColumnReference(var column)) -> ranges -> ranges.apply(column).canHaveNull();
      case Not(IsNull(ColumnReference(var column))) ->
          ranges -> ranges.apply(column).canHaveValue();
      case ColumnReference reference ->
          buildComparison(ComparisonOperator.EQUAL, reference, Literal.TRUE);
      case Not(ColumnReference reference) ->
          buildComparison(ComparisonOperator.EQUAL, reference, Literal.FALSE);
      case Comparison(var operator, var left, var right) when isConstant(right) ->
          buildComparison(operator, left, right);
      case Comparison(var operator, var left, var right) when isConstant(left) ->
          buildComparison(operator.swapOperands(), right, left);
      case ArrayComparison(var operator, var isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll && isConstant(array) ->
          buildMembership(value, array);
      case Call(var function, var arguments, _)
          when PREFIX_FUNCTIONS.contains(function.getName()) && isConstant(arguments.getLast()) ->
          buildPrefixTest(
              arguments.getFirst(), arguments.getLast(), function.getName().equals("~~"));
      default -> ZoneTest.ALWAYS;
    };
  }

  /** The texts with a prefix are consecutive in bytewise order, and start at the prefix. */
  private ZoneTest buildPrefixTest(Expression expression, Expression constant, boolean isPattern) {
    MonotonicOperand operand = findMonotonicOperand(expression);
    if (operand == null || !Types.isString(expression.type())) {
      return ZoneTest.ALWAYS;
    }
    return bindConstant(
        constant,
        value -> {
          String prefix = isPattern ? ((String) value).split("[%_\\\\]", 2)[0] : (String) value;
          Comparator<Object> order = ValueOrdering.getComparator(expression.type());
          return createBoundsTest(
              operand,
              (minimum, maximum) ->
                  (maximum == null || order.compare(maximum, prefix) >= 0)
                      && (minimum == null
                          || order.compare(minimum, prefix) < 0
                          || ((String) minimum).startsWith(prefix)));
        });
  }

  /** Combines operands whose result is {@code decisiveResult} as soon as one of them has it. */
  private ZoneTest combineTests(List<Expression> operands, boolean decisiveResult) {
    List<ZoneTest> tests = operands.stream().map(this::buildTest).toList();
    ZoneTest decisiveTest = decisiveResult ? ZoneTest.ALWAYS : ZoneTest.NEVER;
    if (tests.contains(decisiveTest)) {
      return decisiveTest;
    }
    return ranges -> {
      for (ZoneTest test : tests) {
        if (test.canMatch(ranges) == decisiveResult) {
          return decisiveResult;
        }
      }
      return !decisiveResult;
    };
  }

  private ZoneTest buildComparison(
      ComparisonOperator operator, Expression expression, Expression constant) {
    MonotonicOperand operand = findMonotonicOperand(expression);
    if (operand == null
        || operator == ComparisonOperator.DISTINCT
        || operator == ComparisonOperator.NOT_DISTINCT) {
      return ZoneTest.ALWAYS;
    }
    return bindConstant(
        constant,
        value -> {
          Comparator<Object> order = ValueOrdering.getComparator(expression.type());
          ZoneTest boundsTest =
              createBoundsTest(
                  operand,
                  (minimum, maximum) -> {
                    int minimumSign = minimum == null ? -1 : order.compare(minimum, value);
                    int maximumSign = maximum == null ? 1 : order.compare(maximum, value);
                    return switch (operator) {
                      case EQUAL -> minimumSign <= 0 && maximumSign >= 0;
                      case NOT_EQUAL -> minimumSign != 0 || maximumSign != 0;
                      case LESS -> minimumSign < 0;
                      case LESS_OR_EQUAL -> minimumSign <= 0;
                      case GREATER -> maximumSign > 0;
                      case GREATER_OR_EQUAL -> maximumSign >= 0;
                      case DISTINCT, NOT_DISTINCT -> true;
                    };
                  });
          return operator == ComparisonOperator.EQUAL
              ? addHashTest(boundsTest, expression, List.of(value))
              : boundsTest;
        });
  }

  private ZoneTest buildMembership(Expression expression, Expression array) {
    MonotonicOperand operand = findMonotonicOperand(expression);
    if (operand == null) {
      return ZoneTest.ALWAYS;
    }
    return bindConstant(
        array,
        elements -> {
          Comparator<Object> order = ValueOrdering.getComparator(expression.type());
          Object[] keys = ((List<?>) elements).stream().filter(Objects::nonNull).toArray();
          Arrays.sort(keys, order);
          if (keys.length == 0) {
            return ZoneTest.NEVER;
          }
          ZoneTest boundsTest =
              createBoundsTest(
                  operand,
                  (minimum, maximum) -> {
                    int position = minimum == null ? 0 : Arrays.binarySearch(keys, minimum, order);
                    int firstIndex = position >= 0 ? position : -position - 1;
                    return firstIndex < keys.length
                        && (maximum == null || order.compare(keys[firstIndex], maximum) <= 0);
                  });
          return addHashTest(boundsTest, expression, Arrays.asList(keys));
        });
  }

  private static ZoneTest addHashTest(
      ZoneTest boundsTest, Expression expression, List<Object> keys) {
    Column column = findHashedColumn(expression);
    if (column == null) {
      return boundsTest;
    }
    Supplier<KeyHashes> keyHashes = Suppliers.memoize(() -> KeyHashes.hashValues(keys.stream()));
    return ranges ->
        boundsTest.canMatch(ranges)
            && !(ranges.apply(column).hashes() instanceof KeyHashes hashes
                && !hashes.canIntersect(keyHashes.get()));
  }

  /** Returns the columns that {@code predicate} looks up by constant keys that can be hashed. */
  static Stream<Column> streamKeyColumns(Expression predicate) {
    return switch (predicate) {
      case And _, Or _ ->
          Expressions.getChildren(predicate).stream().flatMap(ZoneTestBuilder::streamKeyColumns);
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL && (isConstant(left) || isConstant(right)) ->
          Stream.ofNullable(findHashedColumn(isConstant(right) ? left : right));
      case ArrayComparison(var operator, var isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll && isConstant(array) ->
          Stream.ofNullable(findHashedColumn(value));
      default -> Stream.empty();
    };
  }

  /** Returns the column whose boxed values {@code expression} leaves as they are, or null. */
  private static @Nullable Column findHashedColumn(Expression expression) {
    return switch (expression) {
      case ColumnReference(var column) when KeyHashes.canHash(column.type()) -> column;
      case Cast(ColumnReference(var column), var type)
          when INTEGER_KINDS.contains(column.type().kind()) && type.kind() == TypeKind.BIGINT ->
          column;
      default -> null;
    };
  }

  private ZoneTest bindConstant(Expression constant, Function<Object, ZoneTest> testFactory) {
    Object value;
    try {
      value = ExpressionCompiler.evaluateConstant(constant, context);
    } catch (SqlException _) {
      // The row filter raises the error if a row reaches this operand.
      return ZoneTest.ALWAYS;
    }
    return value == null ? ZoneTest.NEVER : testFactory.apply(value);
  }

  private static ZoneTest createBoundsTest(MonotonicOperand operand, BoundsTest test) {
    return ranges -> {
      ValueRange range = ranges.apply(operand.column());
      return range.canHaveValue()
          && test.canMatch(operand.mapBound(range.minimum()), operand.mapBound(range.maximum()));
    };
  }

  static boolean isConstant(Expression expression) {
    return !Expressions.containsMatch(expression, ColumnReference.class::isInstance);
  }

  private static @Nullable MonotonicOperand findMonotonicOperand(Expression expression) {
    if (expression instanceof ColumnReference(var column)) {
      return new MonotonicOperand(column, value -> value);
    }
    if (!(expression instanceof Cast(ColumnReference(var column), var type))
        || type.precision() != Type.UNCONSTRAINED) {
      return null;
    }
    TypeKind source = column.type().kind();
    TypeKind target = type.kind();
    if (INTEGER_KINDS.contains(source)
        && INTEGER_KINDS.indexOf(target) >= INTEGER_KINDS.indexOf(source)) {
      return new MonotonicOperand(column, value -> value);
    }
    if (INTEGER_KINDS.contains(source) && target == TypeKind.NUMERIC) {
      return new MonotonicOperand(column, value -> BigDecimal.valueOf((Long) value));
    }
    if (source == TypeKind.DATE && target == TypeKind.TIMESTAMP) {
      return new MonotonicOperand(
          column,
          value ->
              isFinite((Long) value, Long.MAX_VALUE / MICROSECONDS_PER_DAY)
                  ? (Object) ((Long) value * MICROSECONDS_PER_DAY)
                  : null);
    }
    if (source == TypeKind.TIMESTAMP && target == TypeKind.DATE) {
      return new MonotonicOperand(
          column,
          value ->
              isFinite((Long) value, Long.MAX_VALUE)
                  ? (Object) Math.floorDiv((Long) value, MICROSECONDS_PER_DAY)
                  : null);
    }
    return null;
  }

  private static boolean isFinite(long value, long limit) {
    return value > -limit && value < limit;
  }
}
