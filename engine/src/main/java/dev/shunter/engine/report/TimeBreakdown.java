package dev.shunter.engine.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The {@link QueryTimes} of a finished query, and the sums that {@link QueryRecord} has. */
public record TimeBreakdown(List<QueryTimes.Part> parts) {
  /** Returns the milliseconds by label, to the microsecond. */
  ObjectNode toJson() {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    parts.forEach(part -> object.put(part.getLabel(), Math.round(part.nanos() / 1e3) / 1e3));
    return object;
  }

  /** Returns a text such as {@code 2.100 ms = planning 0.100 + statement:sales 2.000}. */
  String formatSum() {
    return parts.stream()
        .map(part -> String.format(Locale.ROOT, "%s %.3f", part.getLabel(), part.nanos() / 1e6))
        .collect(
            Collectors.joining(
                " + ", String.format(Locale.ROOT, "%.3f ms = ", getElapsedMillis()), ""));
  }

  double getElapsedMillis() {
    return sumMillis(_ -> true);
  }

  double getPlanningMillis() {
    return sumMillis(Activity.PLANNING::equals);
  }

  double getQueueMillis() {
    return sumMillis(
        activity -> activity == Activity.ADMISSION || activity == Activity.BACKEND_QUEUE);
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
