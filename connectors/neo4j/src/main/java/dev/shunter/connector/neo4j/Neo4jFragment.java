package dev.shunter.connector.neo4j;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;

/**
 * A fragment that translates to Cypher. Each execution translates it again, because the scale of a
 * numeric parameter and the form of a LIKE pattern shape the statement.
 *
 * @param isFullScan whether it reads all rows of its tables, whatever its arguments
 */
record Neo4jFragment(PlanNode plan, String text, boolean isFullScan) implements PreparedFragment {
  @Override
  public String getNativeText() {
    return text;
  }
}
