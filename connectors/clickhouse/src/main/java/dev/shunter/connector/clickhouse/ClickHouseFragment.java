package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.plan.PlanNode;

/**
 * A fragment that ClickHouse can evaluate. ClickHouse has no prepared statements, so each execution
 * generates its own text, with the values as literals.
 */
record ClickHouseFragment(PlanNode plan, String text) implements PreparedFragment {
  /**
   * Tests whether ClickHouse evaluates {@code plan} exactly under {@code settings}. Any condition,
   * order or aggregate can select a skipping index or a projection, but a bare scan cannot.
   */
  static boolean isExact(PlanNode plan, ServerSettings settings) {
    return plan instanceof PlanNode.Scan
        || (settings.allowsPushdown()
            && (settings.canDisableIndexes()
                || FilteredScan.listScans(plan).stream()
                    .noneMatch(
                        scan ->
                            ClickHouseTable.getHandle(scan.scan().table())
                                .pruning()
                                .hasIndexes())));
  }

  @Override
  public String getNativeText() {
    return text;
  }

  /** ClickHouse splits a statement itself: the split count becomes its number of threads. */
  @Override
  public boolean isSplittable() {
    return true;
  }
}
