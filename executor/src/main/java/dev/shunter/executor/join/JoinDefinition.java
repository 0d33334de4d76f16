package dev.shunter.executor.join;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.executor.hash.KeyIndex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The compiled condition of a join.
 *
 * @param conditionKeys the equalities of the condition, by which spilled rows are partitioned
 * @param testKeys the equalities of a mark's test
 * @param branches find the pairs that satisfy the condition and whose test can be true
 * @param residual the condition without its keys, or null if nothing remains
 * @param test a mark's whole test, or null if every pair passes it
 * @param isPlainMembership whether there is no condition, and the test is one equality
 */
record JoinDefinition(
    JoinKind kind,
    JoinKeys conditionKeys,
    JoinKeys testKeys,
    List<JoinBranch> branches,
    @Nullable PairPredicate residual,
    @Nullable PairPredicate test,
    boolean isPlainMembership,
    JoinOutput output) {
  /** A key id, a group offset, a row number and a match state. */
  private static final int TABLE_BYTE_COUNT_PER_ROW = 13;

  /** Two operands, two nodes of the tree, and the arrays of the sort. */
  private static final int RANGE_BYTE_COUNT_PER_ROW = 44;

  static JoinDefinition compile(
      JoinKind kind,
      Expression condition,
      @Nullable Mark mark,
      List<Column> left,
      List<Column> right) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(condition));
    JoinKeys conditionKeys = JoinKeys.extract(conjuncts, left, right);
    Expression test = mark == null ? Literal.TRUE : mark.test();
    JoinKeys testKeys =
        JoinKeys.extract(new ArrayList<>(Expressions.splitConjuncts(test)), left, right);
    return new JoinDefinition(
        kind,
        conditionKeys,
        testKeys,
        JoinBranch.compileBranches(conditionKeys.concatenate(testKeys), conjuncts, left, right),
        PairPredicate.compileConjuncts(conjuncts, left, right),
        PairPredicate.compile(test, left, right),
        condition.equals(Literal.TRUE) && test instanceof Comparison && !testKeys.isEmpty(),
        new JoinOutput(kind, left, right));
  }

  /**
   * Tests whether the table may hold {@code side}. Threads update a table's match states without
   * synchronization, which is sound only if they all write the same value and none counts.
   */
  boolean canBuildFrom(Side side) {
    return side == Side.RIGHT || (kind != JoinKind.SINGLE && test == null);
  }

  Side chooseBuildSide(long leftRowCount, long rightRowCount) {
    return leftRowCount < rightRowCount && canBuildFrom(Side.LEFT) ? Side.LEFT : Side.RIGHT;
  }

  /** Tests whether the join has no output if {@code side} has no rows. */
  boolean isEmptyWithout(Side side) {
    return side == Side.LEFT
        ? kind != JoinKind.FULL
        : kind == JoinKind.INNER || kind == JoinKind.SEMI;
  }

  /** Estimates what a table adds to the batches that it is built from: a copy and the indexes. */
  long estimateTableByteCount(long rowCount, long byteCount) {
    long indexByteCount = 0;
    for (JoinBranch branch : branches) {
      indexByteCount +=
          KeyIndex.estimateByteCount(branch.keys().types(), rowCount)
              + rowCount
                  * (TABLE_BYTE_COUNT_PER_ROW
                      + (branch.bounds().isEmpty() ? 0 : RANGE_BYTE_COUNT_PER_ROW));
    }
    int nullTestIndexCount =
        Math.min(testKeys.keys().size(), NullTestIndex.MAXIMUM_SEARCH_KEY_COUNT);
    return byteCount + indexByteCount * (1 + nullTestIndexCount);
  }
}
