package dev.shunter.engine.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.queries}: one recent execution or experiment of a node.
 *
 * @param reason why the plan ran: predicted, best_known, fallback, experiment or forced
 * @param elapsedMs the time from the request's first byte to the durable observation. Only waits *
 *     for admission and in the queues of backends are outside {@code planningMs}, {@code
 *     executionMs} and {@code durabilityMs}
 * @param executionMs the part of it spent running plans, without waits in the queues of backends
 * @param bestKnownMs the expected execution time of the class's best-known plan, if there was one
 * @param replanCount how often the plan was changed while the query ran
 * @param incumbentPlanId the plan that the model prescribed; null if a peer does not send it
 * @param discardedMs the time, waits included, in runs that timed out
 * @param lowerBoundMs the latency that timeouts have shown the best-known plan to exceed
 * @param rivalMs for an experiment, the duration of the run that it repeats, without waits
 * @param times the parts of {@code elapsedMs} by label; null if a peer does not send them
 * @param isPlanVisible whether the query's user may learn about its plan; false in the record of a
 *     peer that does not send it
 */
public record QueryRecord(
    @JsonFormat(shape = JsonFormat.Shape.STRING) long queryId,
    Instant finishedAt,
    String userName,
    String text,
    @Nullable String observationId,
    String templateId,
    String classId,
    String planId,
    String placement,
    String policy,
    String reason,
    long modelVersion,
    boolean isExploration,
    double elapsedMs,
    double planningMs,
    double executionMs,
    double durabilityMs,
    double predictedMs,
    @Nullable Double bestKnownMs,
    long rowCount,
    long statementCount,
    long transferredRows,
    int replanCount,
    @Nullable String errorCode,
    String node,
    @Nullable String incumbentPlanId,
    double discardedMs,
    double lowerBoundMs,
    double rivalMs,
    @JsonColumn @Nullable String times,
    @NoColumn boolean isPlanVisible,
    @NoColumn @Nullable String accountId) {}
