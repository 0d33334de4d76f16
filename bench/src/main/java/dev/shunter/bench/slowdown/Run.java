package dev.shunter.bench.slowdown;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query as its client timed it.
 *
 * @param execution names the class and the plan that answered; null if the query failed, or its
 *     planner failed before the row was read
 */
public record Run(QueryRecord record, @Nullable Execution execution) {
  /** Pairs records with the executions that have their observation ids. */
  public static List<Run> matchExecutions(
      List<QueryRecord> records,
      Function<QueryRecord, @Nullable String> observationIds,
      List<Execution> executions) {
    Map<String, Execution> executionsById = new HashMap<>();
    for (Execution execution : executions) {
      if (execution.observationId() != null) {
        executionsById.put(execution.observationId(), execution);
      }
    }
    return records.stream()
        .map(record -> new Run(record, executionsById.get(observationIds.apply(record))))
        .toList();
  }

  /** Returns the time from sending to the answer; for an error or a timeout, a lower bound. */
  double getMillis() {
    return (record.endNanos() - record.startNanos()) / 1e6;
  }

  long getStartNanos() {
    return record.startNanos();
  }

  /** Returns the template's name; for a generated query, whose template is unique, its text. */
  String getTemplate() {
    Query query = record.query();
    return query.queryClass() == QueryClass.GENERATED ? query.text() : query.templateName();
  }

  String getClassId() {
    return execution == null ? "" : execution.classId();
  }

  String getPlanId() {
    return execution == null ? "" : execution.planId();
  }
}
