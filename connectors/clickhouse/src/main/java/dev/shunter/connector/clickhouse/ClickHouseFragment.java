package dev.shunter.connector.clickhouse;

import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.plan.PlanNode;

/**
 * A fragment that ClickHouse can evaluate. ClickHouse has no prepared statements, so each execution
 * generates its own text, with the values as literals.
 */
record ClickHouseFragment(PlanNode plan, String text) implements PreparedFragment {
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
