package dev.shunter.core.expression;

import static dev.shunter.core.expression.ExpressionFixtures.CONTEXT;
import static dev.shunter.core.expression.ExpressionFixtures.createCall;
import static dev.shunter.core.expression.ExpressionFixtures.createLiteral;
import static dev.shunter.core.expression.ExpressionFixtures.createReference;
import static dev.shunter.core.expression.ExpressionFixtures.createVector;
import static dev.shunter.core.expression.ExpressionFixtures.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** QRY1140. The texts of all rows take 16 MB. */
class IntermediateValueTest {
  private static final int ROW_COUNT = 4001;
  private static final ColumnReference LENGTH = createReference(0, Type.INTEGER);
  private static final Expression TEXT =
      createCall("repeat", createLiteral(Type.TEXT, "x"), LENGTH);
  private static final Batch BATCH =
      new Batch(
          List.of(createVector(Type.INTEGER, LongStream.range(0, ROW_COUNT).boxed().toList())),
          ROW_COUNT);

  private static final class SmallMeter extends WorkMeter {
    long byteLimit = 1 << 20;
    long peakByteCount;

    @Override
    protected void reserveMemory(long byteCount) {
      if (byteCount > byteLimit) {
        throw new SqlException(SqlState.OUT_OF_MEMORY, byteCount + " bytes exceed " + byteLimit);
      }
      peakByteCount = Math.max(peakByteCount, byteCount);
    }

    <T> T runExpression(Expression expression, Function<CompiledExpression, T> action) {
      CompiledExpression compiled =
          ExpressionCompiler.compile(expression, List.of(LENGTH.column()));
      return runAsCurrent(() -> action.apply(compiled));
    }
  }

  private final SmallMeter meter = new SmallMeter();

  @Test
  void computesSmallResultsFromLargeValues() {
    assertThat(evaluateBatch(createCall("length", TEXT))).isEqualTo(listValues(BATCH.getColumn(0)));
    assertThat(evaluateBatch(createCall("left", TEXT, createLiteral(Type.INTEGER, "2"))))
        .isEqualTo(
            IntStream.range(0, ROW_COUNT).mapToObj(row -> "x".repeat(Math.min(row, 2))).toList());
    assertThat(meter.getChargedByteCount()).isZero();
  }

  @Test
  void leavesFreeMemoryToOtherThreads() {
    meter.byteLimit = Long.MAX_VALUE;
    assertThat(evaluateBatch(createCall("length", TEXT))).isEqualTo(listValues(BATCH.getColumn(0)));
    assertThat(meter.peakByteCount).isLessThan(5 << 20);
  }

  @Test
  void filtersTheRemainingRowsByLargeValues() {
    Expression condition =
        new And(
            List.of(
                createLowerBound(LENGTH, "1000"),
                createLowerBound(createCall("length", TEXT), "3997")));

    Batch result = meter.runExpression(condition, compiled -> compiled.filter(BATCH, CONTEXT));

    assertThat(listValues(result.getColumn(0))).containsExactly(3998L, 3999L, 4000L);
  }

  @Test
  void refusesResultsThatDoNotFit() {
    assertThatThrownBy(() -> evaluateBatch(createCall("upper", TEXT)))
        .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    assertThat(meter.getChargedByteCount()).isZero();
  }

  private static Expression createLowerBound(Expression value, String bound) {
    return new Comparison(ComparisonOperator.GREATER, value, createLiteral(Type.INTEGER, bound));
  }

  private List<Object> evaluateBatch(Expression expression) {
    return listValues(
        meter.runExpression(expression, compiled -> compiled.evaluate(BATCH, CONTEXT)));
  }
}
