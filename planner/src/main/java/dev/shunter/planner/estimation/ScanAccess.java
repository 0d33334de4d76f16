package dev.shunter.planner.estimation;

import dev.shunter.core.plan.PlanNode.Scan;
import java.util.Map;

/**
 * How a statement reads one table.
 *
 * @param selectivities of the conditions that an index could serve, by the table's column index
 * @param accessedShare the share of the rows that the best existing access path reads
 * @param rows the rows that it reads
 */
public record ScanAccess(
    Scan scan, Map<Integer, Quantity> selectivities, Quantity accessedShare, Quantity rows) {}
