package dev.shunter.executor.copy;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.util.List;

/** Validated copies of what the scans of one fragment read. */
@FunctionalInterface
public interface CopiedRows {
  /** Returns at least the rows that pass the filter above {@code scan}, which has {@code tests}. */
  List<Batch> readRows(PlanNode.Scan scan, List<LocalFragment.IndexedTest> tests);
}
