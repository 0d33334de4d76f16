package dev.shunter.core.expression;

import static dev.shunter.core.expression.ExpressionFixtures.CONTEXT;
import static dev.shunter.core.expression.ExpressionFixtures.createCall;
import static dev.shunter.core.expression.ExpressionFixtures.createLiteral;
import static dev.shunter.core.expression.ExpressionFixtures.createReference;
import static dev.shunter.core.expression.ExpressionFixtures.createVector;
import static dev.shunter.core.expression.ExpressionFixtures.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.ZeroBasedList;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpressionCompilerTest {
  private static final Map<Type, List<String>> TEXTS_BY_TYPE =
      Map.of(
          Type.BOOLEAN, List.of("t", "f"),
          Type.BIGINT, List.of("0", "1", "-3", "7", "3000000000"),
          Type.NUMERIC, List.of("0.00", "1.25", "-99.99", "9999999999999999.99"),
          Type.DOUBLE, List.of("0", "-0", "1.5", "NaN", "-1e10"),
          Type.TEXT, List.of("", "a", "ab", "Ａ", "🚚"));
  private static final List<Type> TYPES =
      List.of(Type.BOOLEAN, Type.BIGINT, Type.NUMERIC, Type.DOUBLE, Type.TEXT);
  private static final List<Column> COLUMNS =
      IntStream.range(0, TYPES.size())
          .mapToObj(index -> createReference(index, TYPES.get(index)).column())
          .toList();
  private static final ColumnReference KEY = createReference(0, Type.BIGINT);

  private final Random random = new Random(1);

  @Test
  void batchEvaluationEqualsRowByRowInterpretation() {
    int comparedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Expression expression = generateExpression(pick(TYPES), 4);
      int rowCount = random.nextInt(40);
      Batch batch =
          new Batch(
              TYPES.stream()
                  .map(
                      type ->
                          createVector(
                              type,
                              Stream.generate(() -> generateValue(type)).limit(rowCount).toList()))
                  .toList(),
              rowCount);
      CompiledExpression compiled = ExpressionCompiler.compile(expression, COLUMNS);
      List<Object> expected;
      try {
        expected =
            IntStream.range(0, rowCount)
                .mapToObj(row -> interpret(expression, batch, row))
                .toList();
      } catch (SqlException _) {
        assertThatThrownBy(() -> compiled.evaluate(batch, CONTEXT))
            .isInstanceOf(SqlException.class);
        continue;
      }
      assertThat(listValues(compiled.evaluate(batch, CONTEXT)))
          .as(() -> ExpressionFormatter.format(expression))
          .isEqualTo(expected);
      if (expression.type().equals(Type.BOOLEAN)) {
        int[] rows =
            IntStream.range(0, rowCount)
                .filter(row -> Objects.equals(expected.get(row), true))
                .toArray();
        assertThat(listValues(compiled.filter(batch, CONTEXT).getColumn(1)))
            .isEqualTo(listValues(batch.gather(rows, rows.length).getColumn(1)));
      }
      comparedCount++;
    }
    assertThat(comparedCount).isGreaterThan(10_000);
  }

  @Test
  void membershipUsesEachExecutionsOwnArray() {
    CompiledExpression compiled =
        ExpressionCompiler.compile(
            new ArrayComparison(
                ComparisonOperator.EQUAL,
                false,
                KEY,
                new Parameter(0, Type.createArray(Type.BIGINT))),
            List.of(KEY.column()));
    Batch batch =
        new Batch(List.of(createVector(Type.BIGINT, Arrays.asList(0L, 1L, null, 999_998L))), 4);
    for (long first = 0; first < 2; first++) {
      List<Long> keys = LongStream.iterate(first, key -> key + 2).limit(500_000).boxed().toList();
      assertThat(listValues(compiled.evaluate(batch, CONTEXT.withParameters(List.of(keys)))))
          .containsExactly(first == 0, first == 1, null, first == 0);
    }
  }

  @Test
  void zeroBasedArrayKeepsItsSubscripts() {
    Expression array =
        new Literal(new ZeroBasedList(List.of(5L, 7L)), Type.createArray(Type.SMALLINT));
    Expression one = createLiteral(Type.INTEGER, "1");
    assertThat(
            Stream.of(
                    createCall("array_subscript", array, one),
                    createCall("array_lower", array, one),
                    createCall("array_upper", array, one),
                    new Cast(array, Type.TEXT))
                .map(expression -> ExpressionCompiler.evaluateConstant(expression, CONTEXT)))
        .containsExactly(7L, 0L, 1L, "5 7");
  }

  @Test
  void volatileCallIsEvaluatedForEachRow() {
    Vector values =
        ExpressionCompiler.compile(createCall("random"), List.of())
            .evaluate(new Batch(List.of(), 10), CONTEXT);
    assertThat(listValues(values)).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void cancellationStopsABatchOfCalls() {
    CancellationToken cancellation = new CancellationToken();
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    cancellation.cancel(reason);
    CompiledExpression compiled = ExpressionCompiler.compile(createCall("random"), List.of());
    assertThatThrownBy(
            () ->
                compiled.evaluate(new Batch(List.of(), 10), CONTEXT.withCancellation(cancellation)))
        .isSameAs(reason);
  }

  @Test
  void onlyValuesThatAreHeldTogetherCountTowardTheBound() {
    Expression large =
        createCall(
            "repeat", createLiteral(Type.TEXT, "x"), createLiteral(Type.INTEGER, "10000000"));
    Expression[] operands = Collections.nCopies(20, large).toArray(Expression[]::new);
    assertThatThrownBy(
            () -> ExpressionCompiler.evaluateConstant(createCall("greatest", operands), CONTEXT))
        .hasMessageContaining("exceed");
    assertThat(
            ExpressionCompiler.evaluateConstant(
                new Or(Collections.nCopies(20, new IsNull(large))), CONTEXT))
        .isEqualTo(false);
  }

  @Test
  void oversizedResultsAreRefused() {
    Expression text = createLiteral(Type.TEXT, "x");
    assertThatThrownBy(
            () ->
                ExpressionCompiler.evaluateConstant(
                    createCall("repeat", text, createLiteral(Type.INTEGER, "1000000000")), CONTEXT))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    ColumnReference length = createReference(0, Type.INTEGER);
    Batch batch =
        new Batch(List.of(createVector(Type.INTEGER, Collections.nCopies(4096, 1_000_000L))), 4096);
    assertThatThrownBy(
            () ->
                ExpressionCompiler.compile(
                        createCall("repeat", text, length), List.of(length.column()))
                    .evaluate(batch, CONTEXT))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private Object generateValue(Type type) {
    return random.nextInt(6) == 0
        ? null
        : TextCodec.parse(type, pick(TEXTS_BY_TYPE.get(type)), ZoneOffset.UTC);
  }

  private Expression generateExpression(Type type, int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return random.nextInt(3) == 0
          ? new Literal(generateValue(type), type)
          : new ColumnReference(COLUMNS.get(TYPES.indexOf(type)));
    }
    Function<Type, Expression> operand = operandType -> generateExpression(operandType, depth - 1);
    int choice = random.nextInt(8);
    if (choice == 0) {
      return new Case(
          List.of(operand.apply(Type.BOOLEAN), operand.apply(Type.BOOLEAN)),
          List.of(operand.apply(type), operand.apply(type)),
          operand.apply(type),
          type);
    }
    if (choice == 1) {
      return new Coalesce(
          List.of(operand.apply(type), operand.apply(type), operand.apply(type)), type);
    }
    Type other = pick(TYPES);
    return switch (type.kind()) {
      case BOOLEAN ->
          switch (choice) {
            case 2 ->
                new And(List.of(operand.apply(type), operand.apply(type), operand.apply(type)));
            case 3 -> new Or(List.of(operand.apply(type), operand.apply(type)));
            case 4 ->
                random.nextBoolean()
                    ? new Not(operand.apply(type))
                    : new IsNull(operand.apply(other));
            case 5 ->
                new ArrayComparison(
                    pick(List.of(ComparisonOperator.values()).subList(0, 3)),
                    random.nextBoolean(),
                    operand.apply(other),
                    new Literal(
                        Stream.generate(() -> generateValue(other))
                            .limit(random.nextInt(6))
                            .toList(),
                        Type.createArray(other)));
            default ->
                new Comparison(
                    pick(List.of(ComparisonOperator.values())),
                    operand.apply(other),
                    operand.apply(other));
          };
      case TEXT ->
          choice < 5
              ? new Cast(operand.apply(other), type)
              : createCall("||", operand.apply(type), operand.apply(type));
      case NUMERIC ->
          switch (choice) {
            case 2 ->
                createCall(
                    "round",
                    operand.apply(type),
                    createLiteral(Type.INTEGER, Integer.toString(random.nextInt(-1, 5))));
            case 3 -> new Cast(operand.apply(type), Type.createNumeric(18, 1));
            default ->
                createCall(
                    pick(List.of("+", "-", "*", "/")),
                    operand.apply(type),
                    operand.apply(pick(List.of(type, Type.BIGINT))));
          };
      default ->
          createCall(
              pick(List.of("+", "-", "*", "/")),
              operand.apply(type),
              operand.apply(type.equals(Type.DOUBLE) ? pick(TYPES.subList(1, 4)) : type));
    };
  }

  /** The specification: boxed values, one row, short-circuit evaluation. */
  private static Object interpret(Expression expression, Batch batch, int row) {
    Function<Expression, Object> value = child -> interpret(child, batch, row);
    return switch (expression) {
      case ColumnReference reference -> batch.getColumn(reference.column().id()).getValue(row);
      case Literal literal -> literal.value();
      case Cast cast ->
          Casts.cast(value.apply(cast.operand()), cast.operand().type(), cast.type(), CONTEXT);
      case Call call -> {
        Object[] arguments = call.arguments().stream().map(value).toArray();
        yield Arrays.asList(arguments).contains(null)
            ? null
            : call.function().apply(arguments, CONTEXT);
      }
      case Comparison(var operator, var left, var right) ->
          compare(operator, left.type(), value.apply(left), value.apply(right));
      case ArrayComparison(var operator, var isAll, var left, var array) -> {
        Object leftValue = value.apply(left);
        yield connect(
            ((List<?>) value.apply(array))
                .stream()
                    .<Object>map(element -> compare(operator, left.type(), leftValue, element)),
            !isAll);
      }
      case And and -> connect(and.operands().stream().map(value), false);
      case Or or -> connect(or.operands().stream().map(value), true);
      case Not not -> value.apply(not.operand()) instanceof Boolean flag ? !flag : null;
      case IsNull isNull -> value.apply(isNull.operand()) == null;
      case Coalesce coalesce ->
          coalesce.operands().stream().map(value).filter(Objects::nonNull).findFirst().orElse(null);
      case Case searched ->
          value.apply(
              IntStream.range(0, searched.conditions().size())
                  .filter(
                      index -> Objects.equals(value.apply(searched.conditions().get(index)), true))
                  .mapToObj(searched.results()::get)
                  .findFirst()
                  .orElse(searched.otherwise()));
      case Parameter _, Constructor _ -> throw new AssertionError("not generated: " + expression);
    };
  }

  private static Boolean connect(Stream<Object> operands, Boolean decidingValue) {
    List<Object> undecided = new ArrayList<>();
    if (operands.peek(undecided::add).anyMatch(decidingValue::equals)) {
      return decidingValue;
    }
    return undecided.contains(null) ? null : !decidingValue;
  }

  private static Boolean compare(
      ComparisonOperator operator, Type type, Object left, Object right) {
    int order = Comparator.nullsLast(ValueOrdering.getComparator(type)).compare(left, right);
    if (operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT) {
      return (order != 0) == (operator == ComparisonOperator.DISTINCT);
    }
    return (left == null || right == null)
        ? null
        : operator.getSymbol().contains(order < 0 ? "<" : order > 0 ? ">" : "=");
  }
}
