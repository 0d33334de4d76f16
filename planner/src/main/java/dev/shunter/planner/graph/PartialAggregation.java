package dev.shunter.planner.graph;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a block's aggregation into a partial one over one input, below the remaining joins, and a
 * merge above them. A join repeats a partial group exactly as it would have repeated each of the
 * group's rows, so sums of partial sums and counts stay exact.
 */
public final class PartialAggregation {
  private static final FunctionRegistry FUNCTIONS = BuiltInFunctions.getRegistry();
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "bool_and", "bool_or", "every");
  private static final Set<TypeKind> SUMMABLE_KINDS =
      EnumSet.of(
          TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.DOUBLE);

  private static final int MAXIMUM_VARIANCE_PRECISION = 32;

  /** Enough digits that rounding the root of such a variance twice equals rounding it once. */
  private static final long ROOT_SCALE = 300;

  private record Signature(String name, List<Type> argumentTypes) {}

  /** One search splits an aggregation hundreds of times, and overload resolution is slow. */
  private static final Map<Signature, Resolved<AggregateFunction>> RESOLVED_AGGREGATES =
      Caffeine.newBuilder()
          .maximumSize(1000)
          .<Signature, Resolved<AggregateFunction>>build()
          .asMap();

  /**
   * The rewritten plan.
   *
   * @param operators replace the block's operators
   */
  public record Split(PlanNode partial, List<PlanNode> operators) {}

  /** Create the numeric sum and count of an argument's values within one partial group. */
  private record Weights(Supplier<Expression> sum, Supplier<Expression> count) {}

  private final Set<Column> inputColumns;
  private final boolean isNullPadded;
  private final Predicate<Expression> isFailureTolerated;
  private final Predicate<Expression> isPushable;
  private final IntSupplier columnIds;
  private final Map<Column, Expression> definitions = new HashMap<>();
  private final Map<Column, Expression> partialInputs = new LinkedHashMap<>();
  private final Set<Column> partialKeys = new LinkedHashSet<>();
  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final Map<Column, Expression> mergeInputs = new LinkedHashMap<>();
  private final List<AggregateCall> mergeCalls = new ArrayList<>();

  private boolean hasInexactKey;

  private PartialAggregation(
      PlanNode input,
      boolean isNullPadded,
      Predicate<Expression> isFailureTolerated,
      Predicate<Expression> isPushable,
      IntSupplier columnIds) {
    this.isFailureTolerated = isFailureTolerated;
    this.isPushable = isPushable;
    inputColumns = new HashSet<>(input.columns());
    this.isNullPadded = isNullPadded;
    this.columnIds = columnIds;
  }

  /** Returns the index of the aggregation that directly follows the joins, or -1. */
  public static int findAggregate(List<PlanNode> operators) {
    int index = !operators.isEmpty() && operators.getFirst() instanceof Project ? 1 : 0;
    return index < operators.size() && operators.get(index) instanceof Aggregate ? index : -1;
  }

  /**
   * Splits the aggregation in {@code operators}, or returns null if that would not be exact.
   *
   * @param joinColumns the columns that the remaining joins and filters read
   * @param isNullPadded whether {@code input} is yet to be the right input of a left join
   * @param isPreserved whether the remaining joins and filters, if any, keep every row of {@code
   *     input}
   * @param isPushable a group key that fails this test is computed from its parts by the merge
   */
  public static @Nullable Split splitAggregate(
      PlanNode input,
      List<PlanNode> operators,
      Set<Column> joinColumns,
      boolean isNullPadded,
      boolean isPreserved,
      Predicate<Expression> isPushable,
      IntSupplier columnIds) {
    return splitAggregate(
        input,
        operators,
        joinColumns,
        isNullPadded,
        isPreserved,
        _ -> false,
        isPushable,
        columnIds);
  }

  /**
   * As above, but the partial aggregation may also evaluate an argument that can fail, if that
   * passes {@code isFailureTolerated}.
   */
  public static @Nullable Split splitAggregate(
      PlanNode input,
      List<PlanNode> operators,
      Set<Column> joinColumns,
      boolean isNullPadded,
      boolean isPreserved,
      Predicate<Expression> isFailureTolerated,
      Predicate<Expression> isPushable,
      IntSupplier columnIds) {
    int aggregateIndex = findAggregate(operators);
    if (aggregateIndex < 0) {
      return null;
    }
    PartialAggregation rewrite =
        new PartialAggregation(input, isNullPadded, isFailureTolerated, isPushable, columnIds);
    if (operators.getFirst() instanceof Project project) {
      project
          .assignments()
          .forEach(each -> rewrite.definitions.put(each.column(), each.expression()));
    }
    if (rewrite.definitions.values().stream().anyMatch(ExpressionProperties::isVolatile)) {
      return null;
    }
    input.columns().stream().filter(joinColumns::contains).forEach(rewrite::addInputKey);
    Aggregate aggregate = (Aggregate) operators.get(aggregateIndex);
    List<Assignment> results = new ArrayList<>();
    for (Column key : aggregate.keys()) {
      rewrite.passColumn(key);
      results.add(Assignment.createIdentity(key));
    }
    for (AggregateCall call : aggregate.calls()) {
      Expression result = rewrite.splitCall(call);
      if (result == null) {
        return null;
      }
      results.add(new Assignment(call.output(), result));
    }
    // Without keys an empty input yields a row, which only the merge of partial calls ignores.
    boolean isGlobal =
        isPreserved
            && aggregate.keys().isEmpty()
            && aggregate.calls().stream().noneMatch(rewrite.mergeCalls::contains);
    if ((rewrite.partialKeys.isEmpty() && !isGlobal)
        || rewrite.hasInexactKey
        || !rewrite.partialKeys.stream()
            .allMatch(key -> aggregate.keys().contains(key) || isExactKey(key))) {
      return null;
    }
    PlanNode partial =
        new Aggregate(
            createProject(input, rewrite.partialInputs),
            List.copyOf(rewrite.partialKeys),
            rewrite.partialCalls);
    PlanNode mergeInput = createProject(partial, rewrite.mergeInputs);
    PlanNode merge = new Aggregate(mergeInput, aggregate.keys(), rewrite.mergeCalls);
    List<PlanNode> rewritten =
        new ArrayList<>(List.of(mergeInput, merge, new Project(merge, results)));
    rewritten.addAll(operators.subList(aggregateIndex + 1, operators.size()));
    return new Split(partial, rewritten);
  }

  /** Grouping merges 1.0 with 1.00 and 0 with -0, which later expressions could tell apart. */
  public static boolean isExactKey(Column key) {
    return isExactType(key.type());
  }

  private static boolean isExactType(Type type) {
    return type.kind() != TypeKind.ARRAY
        && type.kind() != TypeKind.RECORD
        && !Types.hasSeveralSpellings(type);
  }

  private @Nullable Expression splitCall(AggregateCall call) {
    String name = call.function().getName();
    boolean isIdempotent = IDEMPOTENT_FUNCTIONS.contains(name);
    boolean isInside =
        call.arguments().stream()
            .map(this::getDefinition)
            .allMatch(
                value ->
                    isComputableInside(value)
                        || (isFailureTolerated.test(value) && isPushableInside(value)));
    if (!isInside && splitTimeDifference(call) instanceof Expression merged) {
      return merged;
    }
    if (call.isDistinct() || (isIdempotent && !isInside)) {
      call.listReadColumns().forEach(this::passColumn);
      mergeCalls.add(call);
      return new ColumnReference(call.output());
    }
    if (!call.ordering().isEmpty()) {
      return null;
    }
    if (!isInside) {
      return weighByCount(call);
    }
    Type resultType = call.output().type();
    if (isIdempotent) {
      return convert(addMerged(name, name, call), resultType);
    }
    if (name.equals("count")) {
      return new Coalesce(
          List.of(
              convert(addMerged("count", "sum", call), Type.BIGINT), new Literal(0L, Type.BIGINT)),
          Type.BIGINT);
    }
    if (call.arguments().size() != 1
        || !SUMMABLE_KINDS.contains(call.arguments().getFirst().type().kind())) {
      return null;
    }
    if (name.equals("sum")) {
      return convert(addMerged("sum", "sum", call), resultType);
    }
    if (name.equals("avg")) {
      Type type = resultType.withoutModifiers();
      Expression sum = convert(addMerged("sum", "sum", call), type);
      Expression count = convert(addMerged("count", "sum", call), type);
      return type.kind() == TypeKind.DOUBLE
          ? checkDeviation(divideFloatSum(sum, count), call)
          : createScalar("/", sum, count);
    }
    return name.matches("(var|stddev).*") ? splitVariance(call) : null;
  }

  /**
   * Aggregates the difference of two timestamps as numbers of seconds and days, for a backend that
   * has no intervals. Returns null for any other call.
   */
  private @Nullable Expression splitTimeDifference(AggregateCall call) {
    String name = call.function().getName();
    if (!Set.of("sum", "avg", "min", "max").contains(name)
        || call.isDistinct()
        || !(getDefinition(call.arguments().getFirst()) instanceof Call difference)
        || difference.type().kind() != TypeKind.INTERVAL
        || !difference.arguments().stream()
            .map(operand -> operand.type().kind())
            .allMatch(kind -> kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
        || !difference.function().getName().equals("-")) {
      return null;
    }
    Expression seconds = createScalar("extract", new Literal("epoch", Type.TEXT), difference);
    Expression days = createScalar("extract", new Literal("day", Type.TEXT), difference);
    if (!isComputableInside(seconds) || !isComputableInside(days)) {
      return null;
    }
    if (IDEMPOTENT_FUNCTIONS.contains(name)) {
      return createScalar(
          "justify_hours", createInterval(addMerged(name, seconds, call), "seconds"));
    }
    // A sum of intervals does not carry hours over to days.
    Expression dayCount = addMerged("sum", days, call);
    Expression daySeconds =
        createScalar(
            "*",
            dayCount,
            new Literal(BigDecimal.valueOf(DateTimes.SECONDS_PER_DAY), Type.NUMERIC));
    Expression sum =
        createScalar(
            "+",
            createInterval(dayCount, "days"),
            createInterval(
                createScalar("-", addMerged("sum", seconds, call), daySeconds), "seconds"));
    return name.equals("sum")
        ? sum
        : createScalar("/", sum, convert(addMerged("count", days, call), Type.DOUBLE));
  }

  /** Goes through text, since the product of an interval and a float would be rounded. */
  private static Expression createInterval(Expression count, String unit) {
    return new Cast(
        createScalar("||", new Cast(count, Type.TEXT), new Literal(" " + unit, Type.TEXT)),
        Type.INTERVAL);
  }

  /** Unlike {@code sum / count}, an average is 0 for a sum of -0, and underflows without error. */
  private static Expression divideFloatSum(Expression sum, Expression count) {
    Expression zero = new Literal(0.0, Type.DOUBLE);
    Expression dividend = createScalar("+", sum, zero);
    Expression magnitude = createScalar("abs", sum);
    Expression bound = createScalar("*", count, new Literal(Double.MIN_VALUE, Type.DOUBLE));
    // 2 * magnitude <= bound, in a form that cannot overflow.
    Expression underflows =
        new Comparison(
            ComparisonOperator.LESS_OR_EQUAL, magnitude, createScalar("-", bound, magnitude));
    return Predicates.createIf(
        underflows, createScalar("*", dividend, zero), createScalar("/", dividend, count));
  }

  /** PostgreSQL's average of floats fails if the square of a finite deviation overflows. */
  private Expression checkDeviation(Expression average, AggregateCall call) {
    Expression range =
        createScalar("-", addMerged("max", "max", call), addMerged("min", "min", call));
    Expression overflows =
        Predicates.conjoin(
            new Comparison(
                ComparisonOperator.GREATER,
                range,
                new Literal(Math.sqrt(Double.MAX_VALUE), Type.DOUBLE)),
            new Comparison(
                ComparisonOperator.LESS,
                range,
                new Literal(Double.POSITIVE_INFINITY, Type.DOUBLE)));
    return Predicates.createIf(overflows, createScalar("*", range, range), average);
  }

  /**
   * Computes the variance or deviation of exact numbers from their count, sum and sum of squares.
   */
  private @Nullable Expression splitVariance(AggregateCall call) {
    Expression argument = getDefinition(call.arguments().getFirst());
    Type type = argument.type();
    if (!Types.isInteger(type)
        && !(type.kind() == TypeKind.NUMERIC
            && type.scale() >= 0
            && type.scale() <= type.precision()
            && type.precision() <= MAXIMUM_VARIANCE_PRECISION)) {
      return null;
    }
    Expression square =
        createScalar("*", convert(argument, Type.NUMERIC), convert(argument, Type.NUMERIC));
    Expression count = convert(addMerged("count", "sum", call), Type.NUMERIC);
    Expression sum = convert(addMerged("sum", "sum", call), Type.NUMERIC);
    Expression squares = addMerged("sum", square, call);
    String name = call.function().getName();
    Expression zero = new Literal(BigDecimal.ZERO, Type.NUMERIC);
    Expression degrees =
        name.endsWith("_pop")
            ? count
            : createScalar("-", count, new Literal(BigDecimal.ONE, Type.NUMERIC));
    Expression numerator =
        createScalar("-", createScalar("*", count, squares), createScalar("*", sum, sum));
    Expression result = createScalar("/", numerator, createScalar("*", count, degrees));
    if (name.startsWith("stddev")) {
      // The deviation has the variance's scale, which sqrt would not choose by itself.
      Expression root =
          createScalar(
              "sqrt", createScalar("round", result, new Literal(ROOT_SCALE, Type.INTEGER)));
      result =
          createScalar(
              "round",
              root,
              new Coalesce(
                  List.of(createScalar("scale", result), new Literal(0L, Type.INTEGER)),
                  Type.INTEGER));
    }
    return new Expression.Case(
        List.of(
            new Comparison(ComparisonOperator.LESS_OR_EQUAL, degrees, zero),
            new Comparison(ComparisonOperator.LESS_OR_EQUAL, numerator, zero)),
        List.of(new Literal(null, Type.NUMERIC), zero),
        result,
        Type.NUMERIC);
  }

  private static Expression createScalar(String name, Expression... operands) {
    var resolved =
        FUNCTIONS.resolveScalar(
            name, Stream.of(operands).map(operand -> operand.type().withoutModifiers()).toList());
    return new Call(resolved.function(), List.of(operands), resolved.resultType());
  }

  /**
   * Merges a call whose argument the backend cannot compute: it groups by the argument's parts, and
   * counts. It sums a factor of a product, or an arm of a CASE, that it can compute.
   */
  private @Nullable Expression weighByCount(AggregateCall call) {
    String name = call.function().getName();
    Expression argument = getDefinition(call.arguments().getFirst());
    boolean isExactSum =
        (name.equals("sum") || name.equals("avg"))
            && (Types.isInteger(argument.type()) || argument.type().kind() == TypeKind.NUMERIC);
    if (isNullPadded
        || !(isExactSum || name.equals("count"))
        || !Constants.hasColumns(argument)
        || ExpressionProperties.isVolatile(argument)) {
      return null;
    }
    if (call.filter() != null) {
      passColumn(call.filter());
    }
    Weights weights = createWeights(argument, isExactSum);
    UnaryOperator<Expression> summer =
        term -> {
          Column column = new Column(columnIds.getAsInt(), "term", Type.NUMERIC);
          mergeInputs.put(column, term);
          return new ColumnReference(addCall(mergeCalls, "sum", List.of(column), call.filter()));
        };
    Supplier<Expression> counter = () -> summer.apply(weights.count.get());
    if (!isExactSum) {
      return new Coalesce(
          List.of(convert(counter.get(), Type.BIGINT), Constants.createBigint(0)), Type.BIGINT);
    }
    Expression sum = summer.apply(weights.sum.get());
    return name.equals("avg")
        ? createScalar("/", sum, counter.get())
        : convert(sum, call.output().type());
  }

  private Weights createWeights(Expression argument, boolean splitsProduct) {
    if (argument instanceof Expression.Case(var conditions, var results, var otherwise, _)
        && (results.stream().anyMatch(this::isAggregableArm) || isAggregableArm(otherwise))) {
      List<Expression> keyConditions = conditions.stream().map(this::extractKeys).toList();
      List<Weights> arms = results.stream().map(this::createArmWeights).toList();
      Weights lastArm = createArmWeights(otherwise);
      Function<Function<Weights, Supplier<Expression>>, Expression> chooser =
          part ->
              new Expression.Case(
                  keyConditions,
                  arms.stream().map(part).map(Supplier::get).toList(),
                  part.apply(lastArm).get(),
                  Type.NUMERIC);
      return new Weights(() -> chooser.apply(Weights::sum), () -> chooser.apply(Weights::count));
    }
    NumericProduct product =
        splitsProduct ? NumericProduct.trySplit(argument, this::isComputableInside) : null;
    Expression value = extractKeys(product == null ? argument : product.outerFactor());
    List<Column> factors = product == null ? List.of() : addFactor(product.innerFactor());
    return new Weights(
        () ->
            createScalar(
                "*",
                convert(value, Type.NUMERIC),
                product == null ? addPositiveCount() : addWeight("sum", factors)),
        () ->
            Predicates.createGuarded(
                Predicates.createIsNotNull(value), addWeight("count", factors)));
  }

  /** All rows of a group take the same arm of a CASE, whose conditions are among the keys. */
  private Weights createArmWeights(Expression arm) {
    if (!isAggregableArm(arm)) {
      // The inner factor of a product could overflow in a row that takes another arm.
      return createWeights(arm, false);
    }
    List<Column> factors = addFactor(arm);
    return new Weights(() -> addWeight("sum", factors), () -> addWeight("count", factors));
  }

  /** The partial aggregation computes the arm for all rows, so it must not even overflow. */
  private boolean isAggregableArm(Expression arm) {
    return Constants.hasColumns(arm)
        && ExpressionProperties.getFailureMode(arm) == FailureMode.NEVER
        && isComputableInside(arm);
  }

  private List<Column> addFactor(Expression factor) {
    Column column = new Column(columnIds.getAsInt(), "factor", factor.type());
    partialInputs.put(column, factor);
    return List.of(column);
  }

  /** A partial aggregate without keys counts 0 for an empty input, whose sum is NULL. */
  private Expression addPositiveCount() {
    Expression count = addWeight("count", List.of());
    Expression zero = new Literal(BigDecimal.ZERO, Type.NUMERIC);
    return Predicates.createGuarded(new Comparison(ComparisonOperator.GREATER, count, zero), count);
  }

  private Expression addWeight(String function, List<Column> factors) {
    return convert(
        new ColumnReference(addCall(partialCalls, function, factors, null)), Type.NUMERIC);
  }

  /** Returns the merged aggregate {@code name} of {@code argument}, with the filter of a call. */
  private Expression addMerged(String name, Expression argument, AggregateCall original) {
    Column column = new Column(columnIds.getAsInt(), "argument", argument.type());
    definitions.put(column, argument);
    return addMerged(
        name,
        name.equals("count") ? "sum" : name,
        createCall(name, List.of(column), original.filter(), columnIds.getAsInt()));
  }

  /** Adds a partial call and the call that merges it, and returns the merged value. */
  private Expression addMerged(String partialName, String mergeName, AggregateCall call) {
    Column filter = call.filter();
    boolean isFilterInside = filter != null && isComputableInside(filter);
    call.arguments().forEach(column -> partialInputs.put(column, getDefinition(column)));
    if (filter != null && isFilterInside) {
      partialInputs.put(filter, getDefinition(filter));
    } else if (filter != null) {
      passColumn(filter);
    }
    Column partial =
        addCall(partialCalls, partialName, call.arguments(), isFilterInside ? filter : null);
    Column mergeInput = partial;
    if (isNullPadded && call.arguments().isEmpty() && !isFilterInside) {
      // count(*) counts a left row without a match once.
      mergeInput = new Column(columnIds.getAsInt(), partial.name(), Type.BIGINT);
      mergeInputs.put(
          mergeInput,
          new Coalesce(
              List.of(new ColumnReference(partial), new Literal(1L, Type.BIGINT)), Type.BIGINT));
    } else {
      mergeInputs.put(partial, new ColumnReference(partial));
    }
    return new ColumnReference(
        addCall(mergeCalls, mergeName, List.of(mergeInput), isFilterInside ? null : filter));
  }

  private Column addCall(
      List<AggregateCall> calls, String name, List<Column> arguments, @Nullable Column filter) {
    AggregateCall call = createCall(name, arguments, filter, columnIds.getAsInt());
    calls.add(call);
    return call.output();
  }

  /** Creates a call of a built-in aggregate function, whose output has the id {@code columnId}. */
  public static AggregateCall createCall(
      String name, List<Column> arguments, @Nullable Column filter, int columnId) {
    Resolved<AggregateFunction> resolved =
        RESOLVED_AGGREGATES.computeIfAbsent(
            new Signature(
                name, arguments.stream().map(column -> column.type().withoutModifiers()).toList()),
            signature -> FUNCTIONS.resolveAggregate(name, signature.argumentTypes()));
    Column output = new Column(columnId, name, resolved.resultType());
    return new AggregateCall(output, resolved.function(), arguments, false, filter, List.of());
  }

  /** Makes an input column of the original aggregation available to the merge. */
  private void passColumn(Column column) {
    Expression definition = getDefinition(column);
    if (isComputableInside(column) && !Expressions.collectColumns(definition).isEmpty()) {
      partialInputs.put(column, definition);
      partialKeys.add(column);
      mergeInputs.put(column, new ColumnReference(column));
    } else {
      mergeInputs.put(column, extractKeys(definition));
    }
  }

  /** Makes keys of the largest pushable parts of {@code expression}, and restates it over them. */
  private Expression extractKeys(Expression expression) {
    if (expression instanceof ColumnReference(var column)) {
      if (inputColumns.contains(column)) {
        addInputKey(column);
      }
      return expression;
    }
    if (canBeKey(expression)) {
      Column key = new Column(columnIds.getAsInt(), "key", expression.type());
      partialInputs.put(key, expression);
      partialKeys.add(key);
      return new ColumnReference(key);
    }
    Expression truncated = TimeBuckets.truncateArgument(expression, this::canBeKey);
    return Expressions.mapChildren(truncated, this::extractKeys);
  }

  /** A part of an expression may lie in an arm of a CASE, so it must not even overflow. */
  private boolean canBeKey(Expression part) {
    return Constants.hasColumns(part)
        && isExactType(part.type())
        && ExpressionProperties.getFailureMode(part) == FailureMode.NEVER
        && isComputableInside(part);
  }

  /** Adds a key that a later expression reads. */
  private void addInputKey(Column column) {
    hasInexactKey |= !isExactKey(column);
    partialInputs.put(column, new ColumnReference(column));
    partialKeys.add(column);
  }

  private boolean isComputableInside(Column column) {
    return isComputableInside(getDefinition(column));
  }

  private boolean isComputableInside(Expression definition) {
    return ExpressionProperties.isSafe(definition) && isPushableInside(definition);
  }

  private boolean isPushableInside(Expression definition) {
    return inputColumns.containsAll(Expressions.collectColumns(definition))
        && isPushable.test(definition)
        && (!isNullPadded || propagatesNull(definition));
  }

  private Expression getDefinition(Column column) {
    return definitions.getOrDefault(column, new ColumnReference(column));
  }

  /** Tests whether an expression is NULL whenever all its columns are. */
  private static boolean propagatesNull(Expression expression) {
    boolean isStrict =
        switch (expression) {
          case Cast _, Expression.Not _ -> true;
          case Call call -> call.function().isStrict();
          case Comparison comparison -> !comparison.operator().getSymbol().contains("DISTINCT");
          default -> false;
        };
    return expression instanceof ColumnReference
        || (isStrict
            && Expressions.getChildren(expression).stream()
                .anyMatch(PartialAggregation::propagatesNull));
  }

  private static Expression convert(Expression expression, Type type) {
    return expression.type().kind() == type.kind() ? expression : new Cast(expression, type);
  }

  private static PlanNode createProject(PlanNode input, Map<Column, Expression> assignments) {
    return new Project(
        input,
        assignments.entrySet().stream()
            .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
            .toList());
  }
}
