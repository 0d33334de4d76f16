package dev.shunter.engine.report;

import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The {@link QueryTimes} of a finished query, and the sums that {@link QueryRecord} has. */
public record TimeBreakdown(List<QueryTimes.Part> parts) {
  /** Returns the milliseconds by label, to the microsecond. */
  public Map<String, Double> toMillisByLabel() {
    Map<String, Double> millisByLabel = new LinkedHashMap<>();
    parts.forEach(part -> millisByLabel.put(part.getLabel(), Math.round(part.nanos() / 1e3) / 1e3));
    return millisByLabel;
  }

  double getElapsedMillis() {
    return sumMillis(_ -> true);
  }

  double getPlanningMillis() {
    return sumMillis(Activity.PLANNING::equals);
  }

  double getDurabilityMillis() {
    return sumMillis(activity -> activity == Activity.MAJORITY || activity == Activity.COMMIT);
  }

  double getExecutionMillis() {
    return sumMillis(
        activity ->
            switch (activity) {
              case ADMISSION, PLANNING, MAJORITY, BACKEND_QUEUE, COMMIT -> false;
              case READ_INDEX, PENDING_RANGE, CONNECTION, STATEMENT, CPU_QUEUE, EXECUTION -> true;
            });
  }

  private double sumMillis(Predicate<Activity> condition) {
    long nanos = 0;
    for (QueryTimes.Part part : parts) {
      nanos += condition.test(part.activity()) ? part.nanos() : 0;
    }
    return nanos / 1e6;
  }
}
