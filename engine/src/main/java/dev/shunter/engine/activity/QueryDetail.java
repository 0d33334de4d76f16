package dev.shunter.engine.activity;

import dev.shunter.engine.report.PlanDescription;
import dev.shunter.engine.report.QueryRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that is known about a statement; {@code query} and {@code plan} are null if none ran. */
public record QueryDetail(
    FinishedQuery summary,
    @Nullable QueryRecord query,
    @Nullable PlanDescription plan,
    List<String> parameters) {
  QueryDetail(FinishedQuery summary) {
    this(summary, null, null, List.of());
  }
}
