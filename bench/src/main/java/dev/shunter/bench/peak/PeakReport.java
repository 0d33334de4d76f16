package dev.shunter.bench.peak;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.QueryClass;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prints the latency and the resources per query of a run, by template, by class and in total. */
final class PeakReport {
  private static final int LABEL_WIDTH = 34;

  private PeakReport() {}

  /**
   * {@code usageByTemplate} may be empty; a class's usage is weighted by its templates' traffic.
   */
  static void printReport(
      List<String> templateNames,
      List<QueryRecord> records,
      ResourceUsage usagePerQuery,
      Map<String, ResourceUsage> usageByTemplate) {
    System.out.println(
        "\nLatency from scheduled arrival; then per query: backend statements, rows from backends, CPU ms in total and by process group");
    TextTable table =
        new TextTable(
            LABEL_WIDTH, "template", LatencySummary.HEADINGS, usagePerQuery.getHeadings());
    table.printHeadings();
    for (String templateName : templateNames) {
      printGroup(
          table,
          templateName,
          records.stream()
              .filter(record -> record.query().templateName().equals(templateName))
              .toList(),
          usageByTemplate);
    }
    System.out.println();
    for (QueryClass queryClass : QueryClass.values()) {
      printGroup(
          table,
          "class " + queryClass.getLabel(),
          records.stream().filter(record -> record.query().queryClass() == queryClass).toList(),
          usageByTemplate);
    }
    table.printRow(
        "all (under load)",
        LatencySummary.summarizeRecords(records).getCells(),
        usagePerQuery.getCells());
    System.out.println();
  }

  private static void printGroup(
      TextTable table,
      String label,
      List<QueryRecord> records,
      Map<String, ResourceUsage> usageByTemplate) {
    if (!records.isEmpty()) {
      List<Double> usageCells =
          records.stream()
              .map(record -> usageByTemplate.get(record.query().templateName()))
              .filter(Objects::nonNull)
              .reduce((sum, usage) -> sum.addMultiple(usage, 1))
              .map(sum -> sum.divideBy(records.size()).getCells())
              .orElse(List.of());
      table.printRow(label, LatencySummary.summarizeRecords(records).getCells(), usageCells);
    }
  }
}
