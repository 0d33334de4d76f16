package dev.shunter.engine.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan as EXPLAIN and the console show it. Actual values are null unless the plan has run.
 *
 * @param reason why the plan was chosen
 * @param operatorMs the time in Shunter's own operators, summed over threads
 * @param queueMs the time for which statements waited for connections, summed over statements
 */
public record PlanDescription(
    String planId,
    String placement,
    String reason,
    double predictedMs,
    @Nullable Double actualMs,
    double operatorMs,
    double queueMs,
    Node root,
    List<Alternative> alternatives) {

  /**
   * One operator.
   *
   * @param site a backend's name, or {@code shunter}
   * @param nativeText set on the node that stands for a whole statement
   */
  public record Node(
      String site,
      String operator,
      String detail,
      @Nullable String nativeText,
      @Nullable Double predictedRows,
      @Nullable Interval rowInterval,
      @Nullable Long actualRows,
      @Nullable Double predictedMs,
      @Nullable Interval msInterval,
      @Nullable Double actualMs,
      List<Node> children) {}

  /** The range in which the model expects 90% of the actual values. */
  public record Interval(double low, double high) {}

  /**
   * Another plan of the query's class.
   *
   * @param costRatio its cost relative to the best-known plan in paired runs
   */
  public record Alternative(
      String planId,
      @Nullable String placement,
      @Nullable Double predictedMs,
      @Nullable Double measuredMs,
      @Nullable Double costRatio) {}
}
