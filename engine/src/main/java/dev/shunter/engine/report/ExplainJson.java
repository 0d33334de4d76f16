package dev.shunter.engine.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** The result of EXPLAIN (FORMAT JSON), with PostgreSQL's keys where it has the same figure. */
public final class ExplainJson {
  private ExplainJson() {}

  public static String formatPlan(
      PlanDescription plan, long modelVersion, int replanCount, @Nullable TimeBreakdown times) {
    ArrayNode document = JsonNodeFactory.instance.arrayNode();
    ObjectNode root = document.addObject();
    addNode(root.putObject("Plan"), plan.root());
    root.put("Plan ID", plan.planId())
        .put("Placement", plan.placement())
        .put("Reason", plan.reason())
        .put("Predicted Time", plan.predictedMs())
        .put("Execution Time", plan.actualMs())
        .put("Abandoned Plans", replanCount)
        .put("Model Version", modelVersion)
        .removeNulls();
    if (times != null) {
      root.set("Times", times.toJson());
    }
    ArrayNode alternatives = root.putArray("Alternatives");
    for (PlanDescription.Alternative alternative : plan.alternatives()) {
      alternatives
          .addObject()
          .put("Plan ID", alternative.planId())
          .put("Placement", alternative.placement())
          .put("Predicted Time", alternative.predictedMs())
          .put("Measured Time", alternative.measuredMs())
          .put("Cost Ratio", alternative.costRatio())
          .removeNulls();
    }
    return document.toPrettyString();
  }

  private static void addNode(ObjectNode object, PlanDescription.Node node) {
    object
        .put("Node Type", node.operator())
        .put("Site", node.site())
        .put("Detail", node.detail())
        .put("Remote SQL", node.nativeText())
        .put("Plan Rows", node.predictedRows())
        .put("Actual Rows", node.actualRows())
        .put("Predicted Time", node.predictedMs())
        .put("Actual Total Time", node.actualMs())
        .removeNulls();
    addInterval(object, "Plan Rows Interval", node.rowInterval());
    addInterval(object, "Predicted Time Interval", node.msInterval());
    node.children().forEach(child -> addNode(object.withArrayProperty("Plans").addObject(), child));
  }

  private static void addInterval(
      ObjectNode object, String key, PlanDescription.@Nullable Interval interval) {
    if (interval != null) {
      object.putArray(key).add(interval.low()).add(interval.high());
    }
  }
}
