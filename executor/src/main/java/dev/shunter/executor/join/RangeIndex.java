package dev.shunter.executor.join;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.sort.RowOrdering;
import dev.shunter.executor.sort.SortColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the rows of a key that satisfy one or two inequalities. The rows are sorted by the first
 * bound's operand, so its matches are a prefix. A tournament tree over the last bound's operand
 * skips the parts of that prefix without a match. This serves points, intervals and overlaps.
 * Immutable.
 */
final class RangeIndex {
  private final List<JoinBranch.Bound> bounds;
  private final Side probeSide;
  private final Batch operands;

  /** For each bound, the order in which the matching values precede the probe's value. */
  private final List<SortColumn> orders = new ArrayList<>();

  /** Node n holds the best row of the nodes 2n and 2n + 1; the second half is the sorted rows. */
  private final int[] tree;

  private final int leafCount;

  RangeIndex(
      List<JoinBranch.Bound> bounds,
      Side side,
      Batch rows,
      RowIndex index,
      EvaluationContext context) {
    this.bounds = bounds;
    probeSide = side.getOpposite();
    operands = evaluateOperands(side, rows, context);
    for (JoinBranch.Bound bound : bounds) {
      orders.add(
          new SortColumn(
              orders.size(),
              bound.type(),
              ValueOrdering.getComparator(bound.type()),
              bound.isLeftLower() != (side == Side.LEFT),
              bound.acceptsNull()));
    }
    int[] sortedRows = index.arrangeByKey(new RowOrdering(orders.subList(0, 1)).sortRows(operands));
    leafCount = sortedRows.length;
    tree = new int[2 * leafCount];
    System.arraycopy(sortedRows, 0, tree, leafCount, leafCount);
    Vector values = operands.columns().getLast();
    for (int node = leafCount - 1; node > 0; node--) {
      int first = tree[2 * node];
      int second = tree[2 * node + 1];
      tree[node] =
          orders.getLast().compareValues(values, first, values, second) <= 0 ? first : second;
    }
  }

  Batch evaluateProbeOperands(Batch probe, EvaluationContext context) {
    return evaluateOperands(probeSide, probe, context);
  }

  /**
   * Visits the candidates of {@code probeRow} from position {@code start} to {@code end}, while
   * {@code visitor} returns true.
   */
  void visitRows(Batch probeOperands, int probeRow, int start, int end, IntPredicate visitor) {

    int prefixEnd = start;
    for (int high = end; prefixEnd < high; ) {
      int middle = (prefixEnd + high) >>> 1;
      if (satisfiesBound(0, tree[leafCount + middle], probeOperands, probeRow)) {
        prefixEnd = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int low = leafCount + start, high = leafCount + prefixEnd;
        low < high;
        low = (low + 1) / 2, high /= 2) {
      if ((low % 2 == 1 && !visitSubtree(low, probeOperands, probeRow, visitor))
          || (high % 2 == 1 && !visitSubtree(high - 1, probeOperands, probeRow, visitor))) {
        return;
      }
    }
  }

  private boolean visitSubtree(int node, Batch probeOperands, int probeRow, IntPredicate visitor) {
    if (!satisfiesBound(bounds.size() - 1, tree[node], probeOperands, probeRow)) {
      return true;
    }
    return node >= leafCount
        ? visitor.test(tree[node])
        : visitSubtree(2 * node, probeOperands, probeRow, visitor)
            && visitSubtree(2 * node + 1, probeOperands, probeRow, visitor);
  }

  private boolean satisfiesBound(int index, int row, Batch probeOperands, int probeRow) {
    return probeOperands.getColumn(index).isNull(probeRow)
        ? bounds.get(index).acceptsNull()
        : orders
                .get(index)
                .compareValues(
                    operands.getColumn(index), row, probeOperands.getColumn(index), probeRow)
            <= 0;
  }

  private Batch evaluateOperands(Side side, Batch rows, EvaluationContext context) {
    return new Batch(
        bounds.stream().map(bound -> bound.evaluateOperand(side, rows, context)).toList(),
        rows.rowCount());
  }
}
