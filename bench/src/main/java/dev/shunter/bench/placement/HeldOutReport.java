package dev.shunter.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.suite.Suite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Prints the held-out suite's measurements as they arrive, and then their summary. */
final class HeldOutReport {
  private static final double TRAP_RATIO = 10;

  private record Row(Timing firstRun, Timing thirdRun, HeldOutOracle.Result oracle) {
    double getFirstRatio() {
      return firstRun.millis() / oracle.cold().millis();
    }

    double getThirdRatio() {
      return thirdRun.millis() / oracle.warm().millis();
    }

    Timing getPolicyTiming(String policy) {
      return requireNonNull(oracle.fixedPolicies().get(policy));
    }

    boolean isTrap() {
      return oracle.fixedPolicies().values().stream()
          .anyMatch(timing -> timing.millis() >= TRAP_RATIO * oracle.warm().millis());
    }
  }

  private final List<Row> rows = new ArrayList<>();
  private final List<String> fixedPolicies;
  private final TextTable table;

  HeldOutReport(List<String> fixedPolicies) {
    this.fixedPolicies = fixedPolicies;
    table =
        new TextTable(
            10,
            "ms",
            "first",
            "second",
            "third",
            "cold oracle",
            "oracle",
            fixedPolicies,
            "first/oracle",
            "third/oracle");
    table.printHeadings();
  }

  /** Returns the higher of the first and the third run's ratios to the oracle. */
  double addQuery(Query query, List<Timing> runs, HeldOutOracle.Result oracle) {
    Row row = new Row(runs.getFirst(), runs.getLast(), oracle);
    rows.add(row);
    table.printRow(
        query.templateName(),
        runs,
        oracle.cold(),
        oracle.warm(),
        fixedPolicies.stream().map(row::getPolicyTiming).toList(),
        row.getFirstRatio(),
        row.getThirdRatio());
    return Math.max(row.getFirstRatio(), row.getThirdRatio());
  }

  String formatResultLine(long seed, double sizeFactor) {
    List<Row> traps = rows.stream().filter(Row::isTrap).toList();
    String bestPolicy = findBestPolicy(rows);
    return TextTable.formatResultLine(
        List.of(
            "suite",
            Suite.HELD_OUT.getLabel(),
            "queries",
            rows.size(),
            "seed",
            seed,
            "size_factor",
            sizeFactor),
        summarizeRatio("first_over_oracle", Row::getFirstRatio),
        List.of(
            "first_above_3x_plus_100ms",
            rows.stream()
                .filter(row -> row.firstRun().millis() > 3 * row.oracle().cold().millis() + 100)
                .count()),
        summarizeRatio("third_over_oracle", Row::getThirdRatio),
        List.of(
            "timeouts",
            rows.stream()
                .filter(row -> row.firstRun().isLowerBound() || row.thirdRun().isLowerBound())
                .count()),
        List.of(
            "best_fixed", bestPolicy, "best_fixed_over_learned", comparePolicy(rows, bestPolicy)),
        List.of(
            "traps_10x",
            traps.size(),
            "traps_best_fixed_over_learned",
            comparePolicy(traps, findBestPolicy(traps))),
        List.of("oracle_ms", computeMean(rows, row -> row.oracle().warm().millis())),
        List.of(
            "modelled_over_measured",
            sizeFactor > 1
                ? computeMean(
                    rows, row -> row.oracle().ranked().millis() / row.oracle().cold().millis())
                : Double.NaN));
  }

  private List<Object> summarizeRatio(String key, ToDoubleFunction<Row> ratio) {
    return List.of(
        key,
        computeMean(rows, ratio),
        key + "_max",
        rows.stream().mapToDouble(ratio).max().orElse(Double.NaN));
  }

  private String findBestPolicy(List<Row> selected) {
    return Collections.min(
        fixedPolicies, Comparator.comparingDouble(policy -> comparePolicy(selected, policy)));
  }

  private static double comparePolicy(List<Row> selected, String policy) {
    return computeMean(
        selected, row -> row.getPolicyTiming(policy).millis() / row.thirdRun().millis());
  }

  private static double computeMean(List<Row> selected, ToDoubleFunction<Row> value) {
    return LatencySummary.computeGeometricMean(selected.stream().mapToDouble(value));
  }
}
