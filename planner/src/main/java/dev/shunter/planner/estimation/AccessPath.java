package dev.shunter.planner.estimation;

import dev.shunter.core.catalog.Table;
import dev.shunter.planner.estimation.SelectivityEstimator.Restriction;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The most selective index or sort order of a table for some restrictions.
 *
 * @param selectivities of the restrictions that an index could serve, by the table's column index
 * @param share the share of the rows that it selects
 * @param isScattered whether those rows are spread over the table's storage
 * @param shape hashes the table and the restrictions by which the backend might skip rows
 */
record AccessPath(
    Map<Integer, Quantity> selectivities, Quantity share, boolean isScattered, long shape) {

  /** No engine searches an index for a restriction that keeps more of the rows than this. */
  private static final double UNSELECTIVE_SHARE = 0.7;

  static AccessPath choose(ColumnEstimator columns, Table table, List<Restriction> restrictions) {
    Map<Integer, Quantity> selectivities = new HashMap<>();
    long shape = columns.getTableShape(table);
    for (Restriction restriction : restrictions) {
      if (restriction.operand() != null
          && columns.findOrigin(restriction.operand()) instanceof ColumnOrigin origin) {
        selectivities.merge(origin.columnIndex(), restriction.selectivity(), Quantity::getMinimum);
        if (restriction.selectivity().getValue() < UNSELECTIVE_SHARE
            && canSkipRows(columns, origin)) {
          shape += restriction.shape();
        }
      }
    }
    Quantity share = computeShare(table.primaryKey(), selectivities);
    boolean isScattered = false;
    for (List<Integer> path : table.accessPaths()) {
      Quantity pathShare = computeShare(path, selectivities);
      if (pathShare.getLogValue() < share.getLogValue()) {
        share = pathShare;
        isScattered = columns.isScattered(ColumnOrigin.create(table, path.getFirst()));
      }
    }
    for (Restriction restriction : restrictions) {
      Quantity unionShare = computeUnionShare(columns, table, restriction.arms());
      if (unionShare.getValue() < Math.min(UNSELECTIVE_SHARE, share.getValue())) {
        share = unionShare;
        isScattered = true;
        shape += restriction.shape();
      }
    }
    return new AccessPath(selectivities, share, isScattered, shape);
  }

  /** Bounds the share that an OR selects by one index search for each of its {@code arms}. */
  private static Quantity computeUnionShare(
      ColumnEstimator columns, Table table, List<List<Restriction>> arms) {
    return arms.stream()
        .map(arm -> choose(columns, table, arm).share())
        .max(Comparator.comparingDouble(Quantity::getLogValue))
        .map(largest -> largest.multiply(Quantity.createConstant(arms.size())))
        .orElse(Quantity.ONE);
  }

  /** Zone maps skip rows by any column that follows the storage order. */
  private static boolean canSkipRows(ColumnEstimator columns, ColumnOrigin origin) {
    return columns.isClustered(origin)
        || origin.table().primaryKey().contains(origin.columnIndex())
        || origin.table().accessPaths().stream()
            .anyMatch(path -> path.contains(origin.columnIndex()));
  }

  private static Quantity computeShare(List<Integer> path, Map<Integer, Quantity> selectivities) {
    Quantity share = Quantity.ONE;
    for (int columnIndex : path) {
      Quantity selectivity = selectivities.get(columnIndex);
      if (selectivity == null) {
        break;
      }
      share = share.multiply(selectivity);
    }
    return share;
  }
}
