package dev.shunter.engine.report;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.plans}: one measured plan of one query class.
 *
 * @param placement null if this node has not run the plan recently
 * @param costRatio the cost relative to the best-known plan in paired runs; null without any
 * @param changeCount how often the class's best-known plan was replaced
 */
public record PlanRow(
    String templateId,
    String classId,
    String planId,
    @Nullable String placement,
    boolean isBestKnown,
    long runCount,
    double elapsedMs,
    double costMs,
    int pairCount,
    @Nullable Double costRatio,
    int changeCount,
    Instant measuredAt) {}
