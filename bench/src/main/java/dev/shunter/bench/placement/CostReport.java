package dev.shunter.bench.placement;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.report.TextTable;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.profile.Capability;
import dev.shunter.sandbox.profile.Profile;
import dev.shunter.sandbox.profile.WorkUnit;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Compares the learned unit costs with the stand-ins' true ones, which no planner sees. */
final class CostReport {
  /** Backends whose true costs are closer than this ratio may be ranked either way. */
  private static final double DISTINCT_RATIO = 2;

  /** The same work in the units of the cost model and in those of a stand-in. */
  private record Operation(
      String name, Map<String, Double> features, Map<WorkUnit, Double> units) {}

  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation(
              "look-up",
              Map.of(
                  "searched_key",
                  1.0,
                  "sent_key",
                  1.0,
                  "indexed_row",
                  1.0,
                  "first_indexed_row",
                  1.0),
              Map.of(WorkUnit.SEEK, 1.0, WorkUnit.INDEXED_ROW, 1.0)),
          new Operation(
              "scan",
              Map.of("scanned_row", 1.0),
              Map.of(WorkUnit.SCANNED_ROW, 1.0, WorkUnit.FILTERED_ROW, 1.0)),
          new Operation("join", Map.of("joined_row", 2.5), Map.of(WorkUnit.JOINED_ROW, 3.0)),
          new Operation(
              "aggregate", Map.of("aggregated_row", 1.0), Map.of(WorkUnit.AGGREGATED_ROW, 1.0)),
          new Operation("top-N", Map.of("sorted_row", 0.3), Map.of(WorkUnit.SORTED_ROW, 1.0)),
          new Operation(
              "transfer", Map.of("returned_value", 1.0), Map.of(WorkUnit.TRANSFERRED_VALUE, 1.0)));

  private record Cost(double learnedMicros, double trueMicros) {
    double getQError() {
      return Math.max(learnedMicros / trueMicros, trueMicros / learnedMicros);
    }
  }

  private CostReport() {}

  /** Prints each cost, and returns the RESULT line. The lake runs no operators, and is omitted. */
  static String printCosts(BenchEnvironment environment) throws SQLException {
    Sandbox sandbox = environment.getSandbox();
    Map<List<String>, Double> unitMicros = readUnitCosts(environment);
    TextTable table = new TextTable(26, "ns per unit", "learned", "true");
    table.printHeadings();
    List<Cost> allCosts = new ArrayList<>();
    int pairCount = 0;
    int rankedPairCount = 0;
    for (Operation operation : OPERATIONS) {
      List<Cost> costs = new ArrayList<>();
      for (String backend : sandbox.getSpecification().schema().backends().keySet()) {
        Profile profile = sandbox.getStandin(backend).readProfile();
        if (profile
            .capabilities()
            .contains(
                operation.units.containsKey(WorkUnit.JOINED_ROW)
                    ? Capability.JOIN
                    : Capability.FILTER)) {
          Cost cost =
              new Cost(
                  sumCosts(
                      operation.features,
                      feature -> unitMicros.getOrDefault(List.of(backend, feature), Double.NaN)),
                  sumCosts(operation.units, unit -> profile.computeMicros(unit, 1)));
          table.printRow(
              operation.name + " in " + backend, 1000 * cost.learnedMicros, 1000 * cost.trueMicros);
          costs.add(cost);
        }
      }
      for (Cost cheap : costs) {
        for (Cost costly : costs) {
          if (costly.trueMicros >= DISTINCT_RATIO * cheap.trueMicros) {
            pairCount++;
            rankedPairCount += costly.learnedMicros > cheap.learnedMicros ? 1 : 0;
          }
        }
      }
      allCosts.addAll(costs);
    }
    return TextTable.formatResultLine(
        "unit_cost_q_error",
        LatencySummary.computeGeometricMean(allCosts.stream().mapToDouble(Cost::getQError)),
        "backend_pairs",
        pairCount,
        "backend_pairs_ranked_right",
        rankedPairCount);
  }

  private static <U> double sumCosts(Map<U, Double> amounts, ToDoubleFunction<U> unitCost) {
    return amounts.entrySet().stream()
        .mapToDouble(amount -> amount.getValue() * unitCost.applyAsDouble(amount.getKey()))
        .sum();
  }

  private static Map<List<String>, Double> readUnitCosts(BenchEnvironment environment)
      throws SQLException {
    Map<List<String>, Double> unitMicros = new HashMap<>();
    try (Connection connection =
            environment.listPlanners(PolicyRunner.LEARNED).getFirst().openConnection();
        var statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM shunter.costs")) {
      while (rows.next()) {
        unitMicros.put(
            List.of(rows.getString(1), rows.getString(2)), rows.getDouble(3) * rows.getDouble(5));
      }
    }
    return unitMicros;
  }
}
