package dev.shunter.engine.activity;

import dev.shunter.engine.report.PlanDescription;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.engine.report.RunTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that is known about a statement; {@code query} and {@code plan} are null if none ran.
 *
 * @param times null if no plan ran, or an earlier release recorded the statement
 * @param discardedPlan the longest run that another run has replaced
 */
public record QueryDetail(
    FinishedQuery summary,
    @Nullable QueryRecord query,
    @Nullable PlanDescription plan,
    List<String> parameters,
    @Nullable RunTimes times,
    @Nullable PlanDescription discardedPlan) {
  QueryDetail(FinishedQuery summary) {
    this(summary, null, null, List.of(), null, null);
  }
}
