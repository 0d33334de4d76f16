package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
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
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a filter requires of the partition columns as a portable value, so that any planner
 * can list its files, and equal filters share one scope. An expression is a list of its kind, its
 * type, an attribute and its operands. A condition that has no encoding counts as true.
 */
final class PartitionFilter {
  private static final int FIRST_OPERAND_INDEX = 3;

  private final LakeFragment fragment;
  private final EvaluationContext context;

  private PartitionFilter(LakeFragment fragment, EvaluationContext context) {
    this.fragment = fragment;
    this.context = context;
  }

  /** Returns null if no condition remains. */
  static @Nullable List<?> encodeFilter(LakeFragment fragment, EvaluationContext context) {
    List<?> condition =
        new PartitionFilter(fragment, context).encodeCondition(new And(fragment.getConjuncts()));
    return condition == null
        ? null
        : List.of(
            fragment.getScan().columnIndexes().stream().map(Long::valueOf).toList(),
            context.timeZone().getId(),
            context.isDayFirst(),
            condition);
  }

  /** {@code filter} is a result of {@link #encodeFilter} for {@code table}. */
  static FileFinder createFinder(Table table, List<?> filter) {
    PlanNode.Scan scan =
        Plans.createScan(
            table,
            ((List<?>) filter.get(0)).stream().map(index -> ((Long) index).intValue()).toList());
    EvaluationContext context =
        new EvaluationContext(List.of(), ZoneId.of((String) filter.get(1)), 0, null)
            .withDayFirst((Boolean) filter.get(2));
    LakeFragment fragment =
        requireNonNull(
            LakeFragment.translateFragment(
                new PlanNode.Filter(scan, decodeExpression((List<?>) filter.get(3), scan))));
    return new FileFinder(fragment, fragment.getPredicate().createZoneTest(context), context);
  }

  /** Returns a condition that {@code condition} implies, or null for TRUE. */
  private @Nullable List<?> encodeCondition(Expression condition) {
    if (!(condition instanceof And || condition instanceof Or)) {
      return ZoneTestBuilder.isConstant(condition) ? null : encodeExpression(condition);
    }
    List<@Nullable List<?>> operands = new ArrayList<>();
    Expressions.getChildren(condition).forEach(operand -> operands.add(encodeCondition(operand)));
    if (condition instanceof And) {
      operands.removeIf(Objects::isNull);
    }
    return operands.isEmpty()
        ? null
        : createNode(condition instanceof And ? "and" : "or", Type.BOOLEAN, "", operands);
  }

  /** Returns null unless {@code expression} can be encoded exactly. */
  private @Nullable List<?> encodeExpression(Expression expression) {
    if (ZoneTestBuilder.isConstant(expression)) {
      try {
        Object value = ExpressionCompiler.evaluateConstant(expression, context);
        return createNode("literal", expression.type(), value, List.of());
      } catch (SqlException _) {
        // The row filter raises the error if a row reaches this operand.
        return null;
      }
    }
    return switch (expression) {
      case ColumnReference(var column)
          when fragment
              .getHandle()
              .partitionNames()
              .contains(fragment.getTableColumn(column).name()) ->
          encodeNode("column", expression, (long) fragment.getScan().columns().indexOf(column));
      case Comparison comparison -> encodeNode("compare", expression, comparison.operator().name());
      case ArrayComparison comparison ->
          encodeNode(comparison.isAll() ? "all" : "any", expression, comparison.operator().name());
      case Call(var function, var arguments, _) when isResolvable(function, arguments) ->
          encodeNode("call", expression, function.getName());
      case Cast _ -> encodeNode("cast", expression, "");
      case And _ -> encodeNode("and", expression, "");
      case Or _ -> encodeNode("or", expression, "");
      case Not _ -> encodeNode("not", expression, "");
      case IsNull _ -> encodeNode("null", expression, "");
      default -> null;
    };
  }

  private @Nullable List<?> encodeNode(String kind, Expression expression, Object attribute) {
    List<@Nullable List<?>> operands = new ArrayList<>();
    Expressions.getChildren(expression).forEach(operand -> operands.add(encodeExpression(operand)));
    return createNode(kind, expression.type(), attribute, operands);
  }

  private static @Nullable List<?> createNode(
      String kind, Type type, @Nullable Object attribute, List<@Nullable List<?>> operands) {
    if (!isPortable(type) || operands.stream().anyMatch(Objects::isNull)) {
      return null;
    }
    List<@Nullable Object> node = new ArrayList<>(Arrays.asList(kind, encodeType(type), attribute));
    node.addAll(operands);
    return node;
  }

  private static Expression decodeExpression(List<?> node, PlanNode.Scan scan) {
    Type type = decodeType((List<?>) node.get(1));
    Object attribute = node.get(2);
    List<Expression> operands =
        node.stream()
            .skip(FIRST_OPERAND_INDEX)
            .map(operand -> decodeExpression((List<?>) operand, scan))
            .toList();
    String kind = (String) node.getFirst();
    return switch (kind) {
      case "literal" -> new Literal(attribute, type);
      case "column" -> new ColumnReference(scan.columns().get(((Long) attribute).intValue()));
      case "compare" ->
          new Comparison(
              ComparisonOperator.valueOf((String) attribute), operands.get(0), operands.get(1));
      case "all", "any" ->
          new ArrayComparison(
              ComparisonOperator.valueOf((String) attribute),
              kind.equals("all"),
              operands.get(0),
              operands.get(1));
      case "call" -> new Call(resolveFunction((String) attribute, operands), operands, type);
      case "cast" -> new Cast(operands.getFirst(), type);
      case "and" -> Expressions.combineConjuncts(operands);
      case "or" -> new Or(operands);
      case "not" -> new Not(operands.getFirst());
      case "null" -> new IsNull(operands.getFirst());
      default -> throw new IllegalArgumentException("a partition filter has the kind " + kind);
    };
  }

  private static boolean isResolvable(ScalarFunction function, List<Expression> arguments) {
    try {
      return function.getVolatility() == Volatility.IMMUTABLE
          && function.equals(resolveFunction(function.getName(), arguments));
    } catch (SqlException _) {
      return false;
    }
  }

  private static ScalarFunction resolveFunction(String name, List<Expression> arguments) {
    return BuiltInFunctions.getRegistry()
        .resolveScalar(
            name, arguments.stream().map(argument -> argument.type().withoutModifiers()).toList())
        .function();
  }

  private static boolean isPortable(Type type) {
    return type.definition() == null
        && type.kind() != TypeKind.BYTEA
        && type.kind() != TypeKind.RECORD
        && type.components().stream().allMatch(PartitionFilter::isPortable);
  }

  private static List<?> encodeType(Type type) {
    return List.of(
        type.kind().name(),
        (long) type.precision(),
        (long) type.scale(),
        type.components().stream().map(PartitionFilter::encodeType).toList());
  }

  private static Type decodeType(List<?> values) {
    return new Type(
        TypeKind.valueOf((String) values.get(0)),
        ((Long) values.get(1)).intValue(),
        ((Long) values.get(2)).intValue(),
        ((List<?>) values.get(3)).stream().map(each -> decodeType((List<?>) each)).toList(),
        List.of(),
        null);
  }
}
