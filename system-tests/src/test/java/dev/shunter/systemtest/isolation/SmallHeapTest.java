package dev.shunter.systemtest.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Workloads whose plans or statements together exceed a planner's heap. */
final class SmallHeapTest {
  private static final String SUCCESS = "00000";

  private Sandbox sandbox;

  private void startPlanners(int plannerCount) {
    sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("small-heap")
                .plannerCount(plannerCount)
                .backends("sales")
                .plannerJavaOptions("-Xmx256m -XX:ActiveProcessorCount=4")
                .build());
  }

  @AfterEach
  void stopPlanner() {
    sandbox.close();
  }

  /** STR1. Each template has its own copy of the view's 500 kB of constants. */
  @Test
  void boundsThePlansOfDistinctTemplates() throws SQLException {
    startPlanners(1);
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          connection,
          "CREATE VIEW reports.active AS SELECT * FROM sales.orders WHERE status NOT IN (%s)"
              .formatted(joinItems(500, index -> "'" + "x".repeat(1000) + index + "'")));
    }
    assertThat(
            collectStates(
                500,
                4,
                "SELECT status AS column%d FROM reports.active WHERE order_id = 5"::formatted))
        .containsExactly(SUCCESS);
  }

  /** STR6. The peer's query log has 18 MB as JSON. */
  @Test
  void boundsConcurrentScansOfThePeersQueries() throws SQLException {
    startPlanners(2);
    String text =
        "SELECT status FROM sales.orders WHERE order_id = 5 /* " + "€".repeat(1900) + " */";
    try (Connection peer = SharedFixtures.openConnection(sandbox, 1)) {
      ParallelTasks.runTasks(20, 20, () -> {}, _ -> repeatOnPeer(text, 150));
      IntFunction<String> scan = _ -> "SELECT count(*) FROM shunter.queries";
      assertThat(collectStates(48, 24, scan)).isSubsetOf(SUCCESS, "53200");
      assertThat(collectStates(1, 1, scan)).containsExactly(SUCCESS);
      Sql.executeStatement(peer, text);
    }
  }

  /** STR5. */
  @Test
  void reservesTheMemoryOfAnalysis() {
    startPlanners(1);
    String rows = joinItems(30_000, index -> "(" + index + ", 'name" + index + "')");
    assertThat(
            collectStates(
                48,
                24,
                index ->
                    "SELECT count(*) AS column%d FROM sales.orders JOIN (VALUES %s) v (order_id, name) USING (order_id)"
                        .formatted(index, rows)))
        .isSubsetOf(SUCCESS, "53200");
    assertThat(collectStates(1, 1, _ -> "SELECT count(*) FROM sales.orders"))
        .containsExactly(SUCCESS);
  }

  private void repeatOnPeer(String text, int repeatCount) {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 1)) {
      for (int count = 0; count < repeatCount; count++) {
        Sql.executeStatement(connection, text);
      }
    } catch (SQLException exception) {
      throw new AssertionError(exception);
    }
  }

  private Set<String> collectStates(int queryCount, int clientCount, IntFunction<String> queries) {
    Set<String> states = ConcurrentHashMap.newKeySet();
    ParallelTasks.runTasks(
        queryCount,
        clientCount,
        () -> {},
        index -> {
          try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
            assertThat(Queries.readRows(connection, queries.apply(index))).hasSize(1);
            states.add(SUCCESS);
          } catch (SQLException exception) {
            states.add(exception.getSQLState());
          }
        });
    return states;
  }

  private static String joinItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(", "));
  }
}
