package dev.shunter.server.monitoring;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.shunter.engine.report.QueryRecord;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latency and the plan changes of one template since this node first ran it. */
public final class TemplateHistory {
  /** Consecutive runs, the last of which ended at {@code timeMs} since 1970. */
  public record Point(long timeMs, long runCount, double totalMs) {
    Point merge(Point later) {
      return new Point(later.timeMs, runCount + later.runCount, totalMs + later.totalMs);
    }
  }

  /** A class's queries switched plans at the template's run number {@code runIndex}. */
  public record PlanChange(
      Instant time, long runIndex, String classId, String oldPlacement, String newPlacement) {}

  /** An immutable copy of the history. */
  public record Summary(
      String templateId,
      String text,
      @JsonFormat(shape = JsonFormat.Shape.STRING) long latestQueryId,
      long runCount,
      double totalMs,
      long changeCount,
      List<Point> curve,
      List<PlanChange> changes) {}

  private record ClassState(QueryRecord query, long runIndex, long epochTime) {}

  private static final int POINT_LIMIT = 64;
  private static final int CHANGE_LIMIT = 20;
  private static final int CLASS_LIMIT = 64;

  private final List<Point> curve = new ArrayList<>();
  private final Deque<PlanChange> changes = new ArrayDeque<>();
  private final Map<String, ClassState> latestByClass = new HashMap<>();
  private QueryRecord latest;
  private long runCount;
  private long changeCount;

  TemplateHistory(QueryRecord first) {
    latest = first;
  }

  /** Adds a run, at which the latest epoch of its tables started at {@code epochTime}. */
  synchronized void addRun(QueryRecord query, long epochTime) {
    latest = query;
    runCount++;
    addPoint(new Point(query.finishedAt().toEpochMilli(), 1, query.elapsedMs()));
    if (query.reason().equals("predicted") || query.reason().equals("best_known")) {
      trackPlan(query, epochTime);
    }
  }

  synchronized Summary summarize() {
    return new Summary(
        latest.templateId(),
        latest.text(),
        latest.queryId(),
        runCount,
        curve.stream().mapToDouble(Point::totalMs).sum(),
        changeCount,
        List.copyOf(curve),
        List.copyOf(changes.reversed()));
  }

  /**
   * A point holds up to a quarter as many runs as precede it. The first runs, in which most is
   * learned, stay distinct, and 64 points cover millions of runs.
   */
  private void addPoint(Point run) {
    if (!curve.isEmpty() && 5 * curve.getLast().runCount() < runCount) {
      curve.add(curve.removeLast().merge(run));
      return;
    }
    if (curve.size() == POINT_LIMIT) {
      curve.addFirst(curve.removeFirst().merge(curve.removeFirst()));
    }
    curve.add(run);
  }

  /**
   * A table's new epoch gives all classes new ids. A new class then succeeds an outdated one: one
   * with its plan, or else the one that ran last.
   */
  private @Nullable ClassState removePredecessor(QueryRecord query, long epochTime) {
    return latestByClass.values().stream()
        .filter(state -> state.epochTime() < epochTime)
        .max(
            Comparator.comparing(
                    (ClassState state) -> state.query().planId().equals(query.planId()))
                .thenComparingLong(ClassState::runIndex))
        .map(state -> latestByClass.remove(state.query().classId()))
        .orElse(null);
  }

  private void trackPlan(QueryRecord query, long epochTime) {
    ClassState own = latestByClass.get(query.classId());
    ClassState state = own != null ? own : removePredecessor(query, epochTime);
    if (state == null && latestByClass.size() == CLASS_LIMIT) {
      return;
    }
    latestByClass.put(
        query.classId(),
        new ClassState(query, runCount, own != null ? own.epochTime() : epochTime));
    QueryRecord previous = state == null ? null : state.query();
    if (previous != null && !previous.planId().equals(query.planId())) {
      changeCount++;
      if (changes.size() == CHANGE_LIMIT) {
        changes.removeFirst();
      }
      changes.addLast(
          new PlanChange(
              query.finishedAt(),
              runCount,
              query.classId(),
              previous.placement(),
              query.placement()));
    }
  }
}
