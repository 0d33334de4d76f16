package dev.shunter.engine.report;

import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.engine.report.PlanDescription.Alternative;
import dev.shunter.engine.report.PlanDescription.Interval;
import dev.shunter.engine.report.PlanDescription.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The result of EXPLAIN: one text column with one line per row. */
public final class ExplainText {
  private final List<String> lines = new ArrayList<>();

  /** {@code times} is null unless the query has run. */
  public ExplainText(
      PlanDescription plan,
      long modelVersion,
      int replanCount,
      @Nullable TimeBreakdown times,
      Function<String, @Nullable String> publishers) {
    addNode(plan.root(), "");
    lines.add("Placement: " + plan.placement());
    lines.add("Plan " + plan.planId() + ": " + plan.reason());
    StringJoiner time = new StringJoiner(", ", "Time: ", "");
    addFigure(time, "predicted %.3f ms", plan.predictedMs());
    addFigure(time, "actual %.3f ms", plan.actualMs());
    lines.add(time.toString());
    if (times != null) {
      lines.add("Elapsed: " + times.formatSum());
      for (QueryTimes.Part part : times.parts()) {
        if (part.activity() == QueryTimes.Activity.READ_INDEX
            && part.backend() instanceof String backend
            && publishers.apply(backend) instanceof String publisher) {
          lines.add("Publisher of " + backend + ": " + publisher);
        }
      }
    }
    if (replanCount > 0) {
      lines.add("Plans abandoned during execution: " + replanCount);
    }
    lines.add("Model version: " + modelVersion);
    if (!plan.alternatives().isEmpty()) {
      lines.add("Alternatives:");
    }
    for (Alternative alternative : plan.alternatives()) {
      StringJoiner figures = new StringJoiner(", ", " (", ")").setEmptyValue("");
      addFigure(figures, "predicted %.3f ms", alternative.predictedMs());
      addFigure(figures, "measured %.3f ms", alternative.measuredMs());
      addFigure(figures, "%.2fx the best-known cost", alternative.costRatio());
      String placement = alternative.placement() == null ? "" : " " + alternative.placement();
      lines.add("  " + alternative.planId() + placement + figures);
    }
  }

  public List<String> getLines() {
    return lines;
  }

  private void addNode(Node node, String indent) {
    StringJoiner figures = new StringJoiner(", ", "  (", ")").setEmptyValue("");
    addFigure(
        figures,
        "predicted rows %.0f" + formatInterval("%.0f", node.rowInterval()),
        node.predictedRows());
    addFigure(figures, "actual rows %d", node.actualRows());
    addFigure(
        figures,
        "predicted %.3f ms" + formatInterval("%.3f", node.msInterval()),
        node.predictedMs());
    addFigure(figures, "actual %.3f ms", node.actualMs());
    lines.add(
        (indent + "[" + node.site() + "] " + node.operator() + " " + node.detail()).stripTrailing()
            + figures);
    if (node.nativeText() != null) {
      node.nativeText().lines().forEach(line -> lines.add(indent + "  | " + line));
    }
    node.children().forEach(child -> addNode(child, indent + "  "));
  }

  private static String formatInterval(String format, @Nullable Interval interval) {
    return interval == null
        ? ""
        : String.format(
            Locale.ROOT, " [" + format + " to " + format + "]", interval.low(), interval.high());
  }

  private static void addFigure(StringJoiner figures, String format, @Nullable Number value) {
    if (value != null) {
      figures.add(String.format(Locale.ROOT, format, value));
    }
  }
}
