package dev.shunter.engine.probe;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.model.TableStatistics;
import dev.shunter.planner.PlanningSubject;
import java.time.Duration;

/** Refuses a query that returns a whole table which was recently measured as too large. */
public final class ResultSizeCheck {
  /** The least that any value takes in a result. */
  private static final int VALUE_BYTE_COUNT = 4;

  private static final Duration COUNT_LIFETIME = Duration.ofMinutes(10);

  private ResultSizeCheck() {}

  public static void refuseIfKnownTooLarge(PlanningSubject subject, long byteLimit) {
    PlanNode root = subject.query().plan();
    PlanNode node = root;
    while (node instanceof PlanNode.Project || node instanceof PlanNode.Sort) {
      node = Plans.getChildren(node).getFirst();
    }
    TableStatistics table =
        node instanceof PlanNode.Scan scan
            ? subject.estimation().findStatistics(scan.table())
            : null;
    if (table != null
        && subject.estimation().model().time() - table.updateTime() < COUNT_LIFETIME.toMillis()
        && table.rowCount()
                * Math.exp(-3 * table.logDeviation())
                * root.columns().size()
                * VALUE_BYTE_COUNT
            > byteLimit) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the %d rows of table %s exceed the result limit of %d bytes"
                  .formatted(table.rowCount(), table.name(), byteLimit))
          .withHint("Add a filter, an aggregate or a LIMIT.");
    }
  }
}
