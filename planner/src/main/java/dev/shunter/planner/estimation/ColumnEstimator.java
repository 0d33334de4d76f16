package dev.shunter.planner.estimation;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.TypeKind;
import dev.shunter.model.Hashes;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.sql.parameter.Constants;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tracks where each column of one query comes from, and estimates table sizes and distinct counts.
 * Shapes name tables and columns, not aliases, so all queries share what is learned under them.
 */
public final class ColumnEstimator {
  /** Errs high, so that a table of unknown size is read by keys rather than in full. */
  private static final double ASSUMED_ROW_COUNT = 4e6;

  private static final double UNKNOWN_DEVIATION = 2;
  private static final double PROBED_SIZE_DEVIATION = 0.1;
  private static final double PROBED_DISTINCT_DEVIATION = 0.5;
  private static final long DISTINCT_SALT = Hashes.hashText("distinct");
  private static final Set<String> BUCKETING_FUNCTIONS =
      Set.of("date_trunc", "date_bin", "extract", "date_part", "to_char", "width_bucket");

  /**
   * What is known about a column.
   *
   * @param distinctCount before any filter
   */
  private record Facts(@Nullable ColumnOrigin origin, long shape, Quantity distinctCount) {}

  private final EstimationContext estimation;
  private final Map<Column, Facts> facts = new HashMap<>();
  private final Map<Column, Quantity> filteredDistinctCounts = new HashMap<>();
  private final Set<Column> restrictedColumns = new HashSet<>();
  private final Map<Column, Long> filterShapes = new HashMap<>();
  private final Map<Column, Quantity> partitionSizes = new HashMap<>();
  private final Map<Table, Quantity> tableSizes = new HashMap<>();

  ColumnEstimator(EstimationContext estimation) {
    this.estimation = estimation;
  }

  public @Nullable ColumnOrigin findOrigin(Expression expression) {
    return expression instanceof ColumnReference(Column column) ? getFacts(column).origin() : null;
  }

  Quantity getTableSize(Table table) {
    return tableSizes.computeIfAbsent(
        table,
        _ -> {
          if (table.handle() instanceof Table.Unprobed unprobed) {
            return Quantity.createConstant(unprobed.getAssumedRowCount());
          }
          TableStatistics statistics = estimation.findStatistics(table);
          long key = Hashes.hashText(table.getQualifiedName());
          return statistics == null || statistics.isLowerBound()
              ? createCorrected(ASSUMED_ROW_COUNT, key, UNKNOWN_DEVIATION)
              : createCorrected(
                  Math.max(1, statistics.rowCount()),
                  Hashes.combine(key, statistics.epoch()),
                  Math.min(
                      UNKNOWN_DEVIATION,
                      Math.hypot(PROBED_SIZE_DEVIATION, statistics.logDeviation())));
        });
  }

  /** Returns the table's shape, which changes once, when its first statistics arrive. */
  long getTableShape(Table table) {
    TableStatistics statistics = estimation.findStatistics(table);
    boolean isProbed = statistics != null && !statistics.columns().isEmpty();
    return Hashes.combine(Hashes.hashText(table.getQualifiedName()), isProbed ? 1 : 0);
  }

  void addScan(Scan scan) {
    long tableShape = getTableShape(scan.table());
    for (int index = 0; index < scan.columns().size(); index++) {
      if (!facts.containsKey(scan.columns().get(index))) {
        ColumnOrigin origin = ColumnOrigin.create(scan.table(), scan.columnIndexes().get(index));
        long shape = Hashes.combine(tableShape, origin.nameHash());
        facts.put(
            scan.columns().get(index),
            new Facts(origin, shape, estimateDistinctCount(origin, shape)));
      }
    }
  }

  void addWindow(Window window, Quantity rowCount) {
    Quantity partitionCount = Quantity.ONE;
    for (Column key : window.partitionKeys()) {
      partitionCount =
          Quantity.getMaximum(partitionCount, getDistinctCount(new ColumnReference(key)));
    }
    for (WindowCall call : window.calls()) {
      if (call.name().equals("lead")) {
        partitionSizes.putIfAbsent(
            call.output(),
            Quantity.getMaximum(Quantity.ONE, rowCount.divide(partitionCount)).freezeFactors());
      }
    }
  }

  /** Returns the size of the window's partitions if {@code column} is a result of {@code lead}. */
  @Nullable Quantity findRowsPerPartition(Column column) {
    return partitionSizes.get(column);
  }

  void addComputed(Column column, Expression expression) {
    if (!facts.containsKey(column)) {
      facts.put(
          column,
          new Facts(findOrigin(expression), getShape(expression), getDistinctCount(expression)));
      filterShapes.put(column, getFilterShape(expression));
    }
  }

  /**
   * Records that a table's own filter leaves only some of a column's values. Columns that follow
   * the storage order rise together, so a filter on one narrows the ranges of the others too.
   */
  void restrictColumn(Scan scan, Column column, Quantity selectivity) {
    if (!restrictedColumns.add(column)) {
      return;
    }
    for (Column other : scan.columns()) {
      boolean isCorrelated = isClustered(column) && isClustered(other);
      if (isCorrelated || other.equals(column)) {
        filteredDistinctCounts.merge(
            other,
            Quantity.getMaximum(
                Quantity.ONE, getFacts(other).distinctCount().multiply(selectivity)),
            Quantity::getMinimum);
      }
    }
  }

  /** Tests whether filters leave a clustered column less than half of its range. */
  public boolean hasNarrowRange(Expression expression) {
    return expression instanceof ColumnReference(Column column)
        && isClustered(column)
        && 2 * getDistinctCount(expression).getValue()
            < getFacts(column).distinctCount().getValue();
  }

  /** Tests whether a probe found that other columns follow the storage order, but not this one. */
  boolean isScattered(ColumnOrigin origin) {
    TableStatistics statistics = estimation.findStatistics(origin.table());
    return statistics != null
        && statistics.columns().stream().anyMatch(ColumnStatistics::isClustered)
        && !origin.isClustered(estimation);
  }

  boolean isClustered(ColumnOrigin origin) {
    return origin.isClustered(estimation);
  }

  boolean isClustered(Column column) {
    ColumnOrigin origin = getFacts(column).origin();
    return origin != null && origin.isClustered(estimation);
  }

  void setFilterShape(Column column, long shape) {
    filterShapes.putIfAbsent(column, shape);
  }

  /** Returns the shape of the filtered table that an expression reads. */
  public long getFilterShape(Expression expression) {
    long shape = 0;
    for (Column column : Expressions.collectColumns(expression)) {
      shape += filterShapes.getOrDefault(column, 0L);
    }
    return shape;
  }

  /** Returns a column's distinct count without learned corrections, or NaN if it has no probe. */
  public double getProbedDistinctCount(Expression expression) {
    return findOrigin(expression) instanceof ColumnOrigin origin
            && origin.findStatistics(estimation) instanceof ColumnStatistics statistics
        ? statistics.distinctCount()
        : Double.NaN;
  }

  /** Returns the rows of a table per value of its column, or infinity for any other expression. */
  public double estimateRowsPerValue(Expression expression) {
    return findOrigin(expression) instanceof ColumnOrigin origin
        ? getTableSize(origin.table()).divide(getUnfilteredDistinctCount(expression)).getValue()
        : Double.POSITIVE_INFINITY;
  }

  public Quantity getUnfilteredDistinctCount(Expression expression) {
    return expression instanceof ColumnReference(Column column)
        ? getFacts(column).distinctCount()
        : getDistinctCount(expression);
  }

  public Quantity getDistinctCount(Expression expression) {
    if (expression instanceof ColumnReference(Column column)) {
      return filteredDistinctCounts.getOrDefault(column, getFacts(column).distinctCount());
    }
    Quantity largest = Quantity.ONE;
    for (Expression child :
        expression instanceof Case searched
                && searched.results().stream().anyMatch(Constants::hasColumns)
            ? searched.results()
            : Expressions.getChildren(expression)) {
      largest = Quantity.getMaximum(largest, getDistinctCount(child));
    }
    double bound =
        switch (expression) {
          case Expression.Predicate _ -> 2;
          case Case searched when searched.results().stream().noneMatch(Constants::hasColumns) ->
              searched.results().size() + 1;
          case Call call when BUCKETING_FUNCTIONS.contains(call.function().getName()) -> 30;
          case Cast cast when cast.type().kind() == TypeKind.DATE -> 100;
          default -> Double.NaN;
        };
    return Double.isNaN(bound)
        ? largest
        : Quantity.getMinimum(largest, Quantity.createConstant(bound));
  }

  /** Hashes an expression's structure without its constants. */
  public long getShape(Expression expression) {
    long shape =
        switch (expression) {
          case ColumnReference(Column column) -> getFacts(column).shape();
          case Literal _, Parameter _ -> 1;
          case Call call -> Hashes.hashText(call.function().getName());
          case Comparison comparison -> Hashes.hashText(comparison.operator().name());
          case ArrayComparison comparison -> Hashes.hashText("ANY" + comparison.operator());
          default -> Hashes.hashText(expression.getClass().getSimpleName());
        };
    for (Expression child : Expressions.getChildren(expression)) {
      shape = Hashes.combine(shape, getShape(child));
    }
    return shape;
  }

  private Facts getFacts(Column column) {
    return facts.computeIfAbsent(
        column, _ -> new Facts(null, Hashes.hashText(column.name()), Quantity.createConstant(100)));
  }

  private Quantity estimateDistinctCount(ColumnOrigin origin, long shape) {
    Quantity size = getTableSize(origin.table());
    if (origin.isUnique()
        || (origin.table().handle() instanceof Table.Unprobed && origin.isIndexed())) {
      return size;
    }
    long key = Hashes.combine(shape, DISTINCT_SALT);
    ColumnStatistics statistics = origin.findStatistics(estimation);
    if (statistics != null) {
      return createCorrected(
          Math.max(1, statistics.distinctCount()), key, PROBED_DISTINCT_DEVIATION);
    }
    return switch (origin.getColumn().type().kind()) {
      case BOOLEAN -> Quantity.createConstant(2);
      case BIGINT, UUID, TIMESTAMP, TIMESTAMPTZ ->
          size.multiply(createCorrected(0.2, key, UNKNOWN_DEVIATION));
      case INTEGER, DATE, NUMERIC, DOUBLE -> createCorrected(1000, key, UNKNOWN_DEVIATION);
      default -> createCorrected(origin.isIndexed() ? 100 : 20, key, UNKNOWN_DEVIATION);
    };
  }

  private Quantity createCorrected(double prior, long key, double deviation) {
    return Quantity.createConstant(prior)
        .multiply(Quantity.createFactor(estimation, key, deviation));
  }
}
