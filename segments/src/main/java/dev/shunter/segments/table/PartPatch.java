package dev.shunter.segments.table;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.RowSelection;
import dev.shunter.segments.chunk.VisibleRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Replaces the rows in the changed ranges of rewritten parts: deletes them from the held chunks,
 * and selects them for a load. Both use the same ranges, so the load adds each row that the
 * deletion removes. Used once.
 */
final class PartPatch {
  private final PartRewrites rewrites;

  /** By the label of each source's chunks, the part that has taken its rows. */
  private final Map<Object, Object> partsByLabel = new HashMap<>();

  private final List<Constraint> alternatives = new ArrayList<>();
  private final Set<Object> changedParts;
  private final LongSummaryStatistics sortKeys = new LongSummaryStatistics();
  private boolean hasSortKeys;

  PartPatch(PartRewrites rewrites, Map<Object, Object> labelsByPart) {
    this.rewrites = rewrites;
    rewrites
        .sourcesByPart()
        .forEach(
            (part, sources) ->
                sources.forEach(source -> partsByLabel.put(labelsByPart.get(source), part)));
    Map<Integer, RangeSet<Long>> rangesByColumn = new TreeMap<>();
    for (KeyRange range : rewrites.changedRanges()) {
      rangesByColumn
          .computeIfAbsent(range.columnIndex(), _ -> TreeRangeSet.create())
          .add(Range.closed(range.low(), range.high()));
    }
    rangesByColumn.forEach(
        (columnIndex, ranges) ->
            alternatives.add(
                new Constraint(
                    columnIndex,
                    KeyRanges.createFromRanges(
                        ranges.asRanges().stream().mapToLong(Range::lowerEndpoint).toArray(),
                        ranges.asRanges().stream().mapToLong(Range::upperEndpoint).toArray()))));
    changedParts = new HashSet<>(alternatives.isEmpty() ? Set.of() : partsByLabel.values());
  }

  /** Returns the columns that a segment needs for a patch. */
  static BitSet getRangeColumns(PartRewrites rewrites) {
    BitSet columns = new BitSet();
    rewrites.changedRanges().forEach(range -> columns.set(range.columnIndex()));
    return columns;
  }

  /**
   * Returns the chunks of {@code segment} without the rows to be loaded. A whole table has all such
   * rows, so it also narrows the load to their parts and sort keys.
   */
  List<VisibleRows> deleteRows(Segment segment) {
    ChunkList heldChunks = segment.getChunks();
    List<VisibleRows> chunks = new ArrayList<>(heldChunks);
    boolean isWholeTable = segment.getRegion().isWholeTable();
    if (isWholeTable) {
      changedParts.clear();
      hasSortKeys =
          rewrites.sortColumnIndex() instanceof Integer index && segment.getColumns().get(index);
    }
    for (Constraint constraint : alternatives) {
      for (RowSelection selection : heldChunks.selectRows(List.of(constraint))) {
        if (partsByLabel.get(selection.getRows().part()) instanceof Object part
            && selection.findRows() instanceof IntArrayList rows
            && !rows.isEmpty()) {
          chunks.set(selection.getIndex(), deleteRows(chunks.get(selection.getIndex()), rows));
          if (isWholeTable) {
            changedParts.add(part);
            addSortKeys(selection.getRows(), rows);
          }
        }
      }
    }
    chunks.removeIf(rows -> rows.getRowCount() == 0);
    return chunks;
  }

  /** Returns the parts to be loaded, after {@link #deleteRows} of all segments. */
  Set<Object> getChangedParts() {
    return changedParts;
  }

  /** Returns the fragment of the load, after {@link #deleteRows} of all {@code segments}. */
  PlanNode createFragment(PlanNode.Scan scan, SegmentMap segments) {
    List<Expression> conjuncts = new ArrayList<>(List.of(createCondition(scan)));
    if (LoadFragments.createFragment(scan, segments) instanceof PlanNode.Filter filter) {
      conjuncts.add(filter.predicate());
    }
    return new PlanNode.Filter(scan, Expressions.combineConjuncts(conjuncts));
  }

  private Expression createCondition(PlanNode.Scan scan) {
    List<Expression> conditions = new ArrayList<>();
    for (Constraint constraint : alternatives) {
      Column column = getColumn(scan, constraint.columnIndex());
      KeyRanges ranges = constraint.keys();
      List<Long> keys = new ArrayList<>();
      for (int index = 0; index < ranges.getRangeCount(); index++) {
        if (ranges.getLow(index) == ranges.getHigh(index)) {
          keys.add(ranges.getLow(index));
        } else {
          Region range =
              new Region(constraint.columnIndex(), ranges.getLow(index), ranges.getHigh(index));
          conditions.add(LoadFragments.createCondition(column, range));
        }
      }
      if (!keys.isEmpty()) {
        Type keyType = Types.isInteger(column.type()) ? Type.BIGINT : column.type();
        conditions.add(
            new Expression.ArrayComparison(
                ComparisonOperator.EQUAL,
                false,
                new Expression.ColumnReference(column),
                new Expression.Literal(keys, Type.createArray(keyType))));
      }
    }
    Expression condition =
        conditions.size() == 1 ? conditions.getFirst() : new Expression.Or(conditions);
    if (hasSortKeys && rewrites.sortColumnIndex() instanceof Integer index) {
      Column column = getColumn(scan, index);
      Region range = new Region(index, sortKeys.getMin(), sortKeys.getMax());
      if (Region.clampBound(range.low(), column.type()) == range.low()
          && Region.clampBound(range.high(), column.type()) == range.high()) {
        return Expressions.combineConjuncts(
            List.of(condition, LoadFragments.createCondition(column, range)));
      }
    }
    return condition;
  }

  private void addSortKeys(VisibleRows chunk, IntArrayList rows) {
    if (hasSortKeys) {
      Vector keys =
          chunk
              .chunk()
              .gatherColumn(
                  Objects.requireNonNull(rewrites.sortColumnIndex()), rows.elements(), rows.size());
      for (int row = 0; row < rows.size(); row++) {
        if (keys.getValue(row) instanceof Long key) {
          sortKeys.accept(key);
        } else {
          hasSortKeys = false;
        }
      }
    }
  }

  private static VisibleRows deleteRows(VisibleRows chunk, IntArrayList rows) {
    BitSet deletedRows = new BitSet(chunk.chunk().getRowCount());
    if (chunk.deletedRows() != null) {
      deletedRows.or(chunk.deletedRows());
    }
    rows.forEach(deletedRows::set);
    return new VisibleRows(chunk.chunk(), chunk.part(), deletedRows, deletedRows.cardinality());
  }

  private static Column getColumn(PlanNode.Scan scan, int columnIndex) {
    return scan.columns().get(scan.columnIndexes().indexOf(columnIndex));
  }
}
