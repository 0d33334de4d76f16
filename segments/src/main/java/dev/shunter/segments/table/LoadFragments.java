package dev.shunter.segments.table;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the fragments that read segments. */
final class LoadFragments {
  /** Beyond this many ranges of a column, the narrowest gaps between them are read too. */
  private static final int MAXIMUM_RANGE_COUNT = 32;

  private LoadFragments() {}

  /** Returns a fragment with the columns of {@code scan} and at least the rows of the segments. */
  static PlanNode createFragment(PlanNode.Scan scan, SegmentMap segments) {
    if (segments.findWholeTable() != null) {
      return scan;
    }
    List<Expression> alternatives = new ArrayList<>();
    for (int columnIndex : segments.getRangeColumns()) {
      Column column = scan.columns().get(scan.columnIndexes().indexOf(columnIndex));
      List<Region> regions =
          segments.findConflicting(new Region(columnIndex, Long.MIN_VALUE, Long.MAX_VALUE)).stream()
              .map(Segment::getRegion)
              .toList();
      if (regions.getFirst().value() != null) {
        alternatives.add(createValueCondition(column, regions));
        continue;
      }
      int start = 0;
      for (int end : findRangeEnds(regions)) {
        Region range =
            new Region(columnIndex, regions.get(start).low(), regions.get(end - 1).high());
        alternatives.add(createCondition(column, range));
        start = end;
      }
      if (regions.getFirst().hasNulls()) {
        alternatives.add(new Expression.IsNull(new Expression.ColumnReference(column)));
      }
    }
    return new PlanNode.Filter(
        scan, alternatives.size() == 1 ? alternatives.getFirst() : new Expression.Or(alternatives));
  }

  /** Returns the ascending indexes before which a range ends: at the widest gaps, and the end. */
  private static List<Integer> findRangeEnds(List<Region> regions) {
    Stream<Integer> gapEnds =
        IntStream.range(1, regions.size())
            .filter(index -> regions.get(index).low() - 1 != regions.get(index - 1).high())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    index -> (double) regions.get(index - 1).high() - regions.get(index).low()))
            .limit(MAXIMUM_RANGE_COUNT - 1);
    return Stream.concat(gapEnds, Stream.of(regions.size())).sorted().toList();
  }

  private static Expression createValueCondition(Column column, List<Region> regions) {
    Type type = column.type().kind() == TypeKind.VARCHAR ? Type.TEXT : column.type();
    return new Expression.ArrayComparison(
        ComparisonOperator.EQUAL,
        false,
        new Expression.ColumnReference(column),
        new Expression.Literal(
            regions.stream().map(Region::value).toList(), Type.createArray(type)));
  }

  /** Returns the condition that {@code rangeColumn} lies within the bounds of {@code range}. */
  static Expression createCondition(Column rangeColumn, Region range) {
    Expression column = new Expression.ColumnReference(rangeColumn);
    long low = range.low();
    long high = range.high();
    Type type = Types.isInteger(column.type()) ? Type.BIGINT : column.type();
    List<Expression> bounds = new ArrayList<>(2);
    if (low != Long.MIN_VALUE) {
      bounds.add(
          new Expression.Comparison(
              ComparisonOperator.GREATER_OR_EQUAL, column, new Expression.Literal(low, type)));
    }
    if (high != Long.MAX_VALUE) {
      bounds.add(
          new Expression.Comparison(
              ComparisonOperator.LESS, column, new Expression.Literal(high + 1, type)));
    }
    return bounds.isEmpty()
        ? new Expression.Not(new Expression.IsNull(column))
        : Expressions.combineConjuncts(bounds);
  }
}
