package dev.shunter.bench.demo;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.Observation;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Compares, for one query of each template, the untrained model's plan with the learned one. */
final class PlacementChanges {
  private static final int PRINTED_CHANGE_COUNT = 10;
  private static final int REPETITION_COUNT = 2;

  private record Change(Query query, Observation before, Observation after) {}

  private final Endpoint planner;
  private final List<Query> queries;

  PlacementChanges(Endpoint planner, PeakWorkload workload) {
    this.planner = planner;
    queries =
        PeakWorkload.getWeights().keySet().stream()
            .map(template -> workload.drawQuery(template.getName()))
            .toList();
  }

  void printChanges() throws SQLException {
    try (Connection connection = planner.openConnection()) {
      List<Change> changes = new ArrayList<>();
      for (Query query : queries) {
        Change change =
            new Change(
                query,
                observeQuery(connection, "prior", query),
                observeQuery(connection, "learned", query));
        if (!change.before().placement().equals(change.after().placement())) {
          changes.add(change);
        }
      }
      System.out.printf(
          "%d of %d templates have another placement than under the untrained model%n",
          changes.size(), queries.size());
      if (changes.isEmpty()) {
        return;
      }
      changes.sort(
          Comparator.comparingDouble(
              change -> change.after().executionMillis() / change.before().executionMillis()));
      TextTable table =
          new TextTable(
              34, "template", "untrained ms", "learned ms", "statements, untrained -> learned");
      table.printHeadings();
      changes.stream()
          .limit(PRINTED_CHANGE_COUNT)
          .forEach(
              change ->
                  table.printRow(
                      change.query().templateName(),
                      change.before().executionMillis(),
                      change.after().executionMillis(),
                      change.before().placement() + "  ->  " + change.after().placement()));
      Query example = changes.getFirst().query();
      System.out.printf("%nEXPLAIN %s%n", example);
      Answer.executeQuery(connection, example.withText("EXPLAIN " + example.text())).rows().stream()
          .filter(line -> !line.strip().startsWith("|"))
          .forEach(line -> System.out.println("  " + line));
    }
  }

  /** Returns the fastest of several runs. */
  private static Observation observeQuery(Connection connection, String policy, Query query)
      throws SQLException {
    Sql.executeStatement(connection, "SET shunter.policy = " + Sql.quoteLiteral(policy));
    List<Observation> observations = new ArrayList<>();
    for (int run = 0; run < REPETITION_COUNT; run++) {
      Answer.executeQuery(connection, query);
      observations.add(Observation.readLast(connection));
    }
    return Collections.min(observations, Comparator.comparingDouble(Observation::executionMillis));
  }
}
