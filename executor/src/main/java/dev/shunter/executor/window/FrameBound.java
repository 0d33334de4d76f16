package dev.shunter.executor.window;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.sort.SortColumn;
import java.util.List;
import java.util.Objects;

/** One end of a frame, compiled. */
@FunctionalInterface
interface FrameBound {
  /** Finds the bound for successive rows. It only moves forward, as PostgreSQL's does. */
  @FunctionalInterface
  interface Tracker {
    /** Returns the frame's first row, or the row after its last, within the partition. */
    int findRow(RowPosition position);
  }

  Tracker createTracker(WindowInput input, EvaluationContext context);

  static FrameBound compile(
      Unit unit, Bound bound, boolean isEnd, List<SortKey> ordering, List<Column> layout) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> (_, _) -> position -> position.partitionStart;
      case UNBOUNDED_FOLLOWING -> (_, _) -> position -> position.partitionEnd;
      case CURRENT_ROW ->
          unit == Unit.ROWS
              ? (_, _) -> position -> isEnd ? position.row + 1 : position.row
              : (_, _) -> position -> isEnd ? position.peerEnd : position.peerStart;
      case PRECEDING, FOLLOWING -> {
        Column value = Objects.requireNonNull(bound.value());
        Offset offset =
            new Offset(
                Columns.findIndex(value, layout), bound.kind() == BoundKind.PRECEDING, isEnd);
        yield switch (unit) {
          case ROWS -> (_, _) -> offset::findRow;
          case GROUPS -> (input, _) -> new GroupTracker(input, offset);
          case RANGE -> compileRange(ordering.getFirst(), value, isEnd, layout);
        };
      }
    };
  }

  private static FrameBound compileRange(
      SortKey key, Column boundary, boolean isEnd, List<Column> layout) {
    Expression keyValue = new ColumnReference(key.column());
    if (keyValue.type().kind() != boundary.type().kind()) {
      keyValue = new Cast(keyValue, boundary.type().withoutModifiers());
    }
    CompiledExpression compiledKey = ExpressionCompiler.compile(keyValue, layout);
    SortColumn boundaryColumn =
        SortColumn.create(new SortKey(boundary, key.isDescending(), key.isNullsFirst()), layout);
    return (input, context) ->
        new RangeTracker(
            new PageCursor(
                input,
                page -> new Batch(List.of(compiledKey.evaluate(page, context)), page.rowCount())),
            boundaryColumn,
            isEnd);
  }

  /** The offset of a ROWS or GROUPS bound. */
  record Offset(int columnIndex, boolean isPreceding, boolean isEnd) {
    /** Returns the distance from the current row or group to the bound. */
    long getDistance(RowPosition position) {
      if (position.isNull(columnIndex)) {
        throw createError(SqlState.NULL_VALUE_NOT_ALLOWED, "null");
      }
      long offset = Math.min(position.getLong(columnIndex), Integer.MAX_VALUE);
      if (offset < 0) {
        throw createError(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "negative");
      }
      return (isPreceding ? -offset : offset) + (isEnd ? 1 : 0);
    }

    int findRow(RowPosition position) {
      return Math.clamp(
          position.row + getDistance(position), position.partitionStart, position.partitionEnd);
    }

    private SqlException createError(SqlState state, String problem) {
      return new SqlException(
          state, "frame " + (isEnd ? "ending" : "starting") + " offset must not be " + problem);
    }
  }

  /** Steps over peer groups. */
  final class GroupTracker implements Tracker {
    private final WindowInput input;
    private final Offset offset;
    private int partitionStart = -1;
    private int row;
    private int groupIndex;

    GroupTracker(WindowInput input, Offset offset) {
      this.input = input;
      this.offset = offset;
    }

    @Override
    public int findRow(RowPosition position) {
      if (partitionStart != position.partitionStart) {
        partitionStart = position.partitionStart;
        row = partitionStart;
        groupIndex = 0;
      }
      long targetIndex = position.peerGroupIndex + offset.getDistance(position);
      while (groupIndex < targetIndex && row < position.partitionEnd) {
        row = input.findPeerEnd(row);
        groupIndex++;
      }
      return row;
    }
  }

  /** Steps over the rows that sort before a boundary value. A NULL boundary finds the NULL keys. */
  final class RangeTracker implements Tracker {
    private final PageCursor keys;
    private final SortColumn boundary;
    private final boolean isEnd;
    private int row;

    RangeTracker(PageCursor keys, SortColumn boundary, boolean isEnd) {
      this.keys = keys;
      this.boundary = boundary;
      this.isEnd = isEnd;
    }

    @Override
    public int findRow(RowPosition position) {
      Vector boundaries = position.getColumn(boundary.index());
      for (row = Math.max(row, position.partitionStart); row < position.partitionEnd; row++) {
        int keyRow = keys.seekRow(row);
        int comparison =
            boundary.compareValues(
                keys.getPage().getColumn(0), keyRow, boundaries, position.pageRow);
        if (isEnd ? comparison > 0 : comparison >= 0) {
          break;
        }
      }
      return row;
    }
  }
}
