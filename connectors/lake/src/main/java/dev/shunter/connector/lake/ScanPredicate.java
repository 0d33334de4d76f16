package dev.shunter.connector.lake;

import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import java.util.Comparator;
import java.util.List;

/** The filter of a scan, compiled for rows, for partitions and for zones. Immutable. */
final class ScanPredicate {
  /**
   * A conjunct that is evaluated on the rows that the earlier ones kept.
   *
   * @param canRunEarly whether it cannot fail, and so may be applied to a partition first
   */
  record Conjunct(List<Column> inputs, CompiledExpression expression, boolean canRunEarly) {
    /** Tests whether the path of {@code file} decides the conjunct, before any row is read. */
    boolean isDecidedByPartition(DataFile file, LakeFragment fragment) {
      return canRunEarly
          && !file.partitionValues().isEmpty()
          && inputs.stream().allMatch(column -> fragment.isPartitionValue(file, column));
    }

    /** Moves the entries of {@code rows} whose input row passes to the front, and counts them. */
    int retainMatches(
        List<Vector> inputVectors, int[] rows, int rowCount, EvaluationContext context) {
      LongVector matches =
          (LongVector) expression.evaluate(new Batch(inputVectors, rowCount), context);
      long[] values = matches.values();
      int matchCount = 0;
      for (int index = 0; index < rowCount; index++) {
        if (values[index] != 0 && !matches.isNull(index)) {
          rows[matchCount++] = rows[index];
        }
      }
      return matchCount;
    }
  }

  private final List<Expression> expressions;
  private final List<Column> keyColumns;
  private final List<Conjunct> conjuncts;

  ScanPredicate(List<Expression> expressions) {
    this.expressions = expressions;
    keyColumns =
        expressions.stream().flatMap(ZoneTestBuilder::streamKeyColumns).distinct().toList();
    conjuncts =
        expressions.stream()
            .sorted(Comparator.comparing(expression -> !isSafeEquality(expression)))
            .map(
                expression -> {
                  List<Column> inputs = List.copyOf(Expressions.collectColumns(expression));
                  return new Conjunct(
                      inputs,
                      ExpressionCompiler.compile(expression, inputs),
                      ExpressionProperties.getFailureMode(expression) == FailureMode.NEVER);
                })
            .toList();
  }

  List<Conjunct> getConjuncts() {
    return conjuncts;
  }

  /** Returns the columns for which the zone test can use {@code KeyHashes}. */
  List<Column> getKeyColumns() {
    return keyColumns;
  }

  ZoneTest createZoneTest(EvaluationContext context) {
    return new ZoneTestBuilder(context).buildTest(Expressions.combineConjuncts(expressions));
  }

  /** An equality usually keeps the fewest rows, so it goes first unless it can fail. */
  private static boolean isSafeEquality(Expression expression) {
    return expression instanceof Comparison comparison
        && comparison.operator() == ComparisonOperator.EQUAL
        && ExpressionProperties.getFailureMode(expression) == FailureMode.NEVER;
  }
}
