package dev.shunter.systemtest.promises;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One test per promise of docs/promises.md, on three planner processes and the stand-ins. */
class PromisesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String LOOKUP =
      """
      SELECT o.status, h.city FROM sales.orders o JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
      WHERE o.order_id = ?""";
  private static final String JOIN_REPORT =
      """
      SELECT count(*), sum(l.amount) FROM sales.orders o
      JOIN sales.order_lines l ON l.order_id = o.order_id WHERE o.priority = 1""";

  private static Sandbox sandbox;

  @BeforeAll
  static void startSandbox() {
    sandbox = Sandbox.up(SharedFixtures.createSandboxOptions("promises").build());
  }

  @AfterAll
  static void stopSandbox() {
    sandbox.close();
  }

  @AfterEach
  void restoreProcesses() throws Exception {
    for (String name : List.of("routes", getPlannerName(0), getPlannerName(1), getPlannerName(2))) {
      if (!sandbox.isRunning(name)) {
        sandbox.start(name);
      }
    }
    for (int index = 0; index < 3; index++) {
      int plannerIndex = index;
      waitUntil(
          "planner " + index + " answers", TIMEOUT, () -> findErrorCode(plannerIndex) == null);
    }
  }

  @Test
  void everyPolicyGivesTheReferenceAnswer() throws Exception {
    String query =
        """
        SELECT c.segment, l.mode, count(*), avg(s.revenue), count(DISTINCT e.event_type), sum(i.amount)
        FROM sales.customers c
        JOIN warehouse.shipments s ON s.customer_id = c.customer_id
        JOIN routes.lanes l ON l.lane_id = s.lane_id
        LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
        LEFT JOIN lake.invoices i ON i.order_id = s.order_id
        WHERE s.ship_date >= date '2026-10-01' GROUP BY 1, 2 ORDER BY 1, 2""";
    try (Connection reference = SharedFixtures.getReference().openConnection();
        Connection connection = connect(0)) {
      List<List<String>> expected = readRows(reference, query);
      assertThat(expected).isNotEmpty();
      for (String policy : "learned pull push bind prior random random random random".split(" ")) {
        connection.createStatement().execute("SET shunter.policy = " + policy);
        assertThat(readRows(connection, query)).as(policy).isEqualTo(expected);
      }
    }
  }

  @Test
  void observationsOfAKilledPlannerReachTheModel() throws Exception {
    List<String> observationIds = new ArrayList<>();
    try (Connection connection = connect(0)) {
      for (long orderId = 1; orderId <= 50; orderId++) {
        readRows(connection, LOOKUP, orderId);
        observationIds.add(readValue(connection, "SHOW shunter.last_observation_id"));
      }
      sandbox.kill(getPlannerName(0));
    }
    assertThat(observationIds).doesNotHaveDuplicates();
    waitUntil("a survivor answers", TIMEOUT, () -> findErrorCode(1) == null);
    try (Connection survivor = connect(1)) {
      for (String id : observationIds) {
        waitUntil(
            "observation " + id + " is in a model",
            Duration.ofSeconds(30),
            () -> readValue(survivor, "SELECT shunter.get_observation_version(?)", id) != null);
      }
    }
  }

  @Test
  void plannerWithoutAMajorityRefusesQueries() throws Exception {
    sandbox.kill(getPlannerName(1));
    sandbox.kill(getPlannerName(2));
    assertThat(findErrorCode(0)).isEqualTo("57P03");
  }

  @Test
  void planChangesWhenABackendsJoinsTurnSlow() throws Exception {
    String servedPlacement =
        "SELECT placement FROM shunter.queries WHERE NOT is_exploration AND placement LIKE '%order_lines%'"
            + " ORDER BY query_id DESC LIMIT 1";
    // LIM38: only this test disables copies, which would bypass the operators that it slows down.
    try (Sandbox slowed =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("slowed-join")
                    .backends("sales")
                    .copyShare(0.0)
                    .build());
        Connection connection = SharedFixtures.openConnection(slowed, 0)) {
      slowed.slow("sales", "transfer", 30);
      List<List<String>> expected = readRows(connection, JOIN_REPORT);
      waitUntil(
          "the join runs in the backend",
          TIMEOUT,
          () ->
              runRepeatedly(connection, expected)
                  && readValue(connection, servedPlacement).contains("+"));
      slowed.slow("sales", "transfer", 1);
      slowed.slow("sales", "join", 1000);
      waitUntil(
          "the join runs in Shunter",
          TIMEOUT,
          () ->
              runRepeatedly(connection, expected)
                  && !readValue(connection, servedPlacement).contains("+"));
    }
  }

  @Test
  void firstRunEscapesAJoinThatWouldTakeMinutes() throws Exception {
    String query =
        """
        SELECT count(*), sum(x.amount) FROM warehouse.shipment_charges x
        JOIN warehouse.shipments s ON s.shipment_id = x.shipment_id""";
    // Without probes, the first plan depends on no measured time.
    try (Sandbox untrained =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("first-run")
                    .plannerCount(1)
                    .backends("warehouse")
                    .explorationShare(0)
                    .build());
        Connection reference = SharedFixtures.getReference().openConnection();
        Connection connection = SharedFixtures.openConnection(untrained, 0)) {
      untrained.slow("warehouse", "join", 1e6);
      connection.createStatement().execute("SET statement_timeout = '60s'");
      assertThat(readRows(connection, "EXPLAIN " + query).toString())
          .containsPattern("Placement: warehouse\\(\\w+\\+");
      assertThat(readRows(connection, query)).isEqualTo(readRows(reference, query));
    }
  }

  @Test
  void versionsNeverGoBackwardsAcrossPlanners() throws Exception {
    try (Connection first = connect(0);
        Connection second = connect(1);
        Connection third = connect(2)) {
      List<Long> versions = new ArrayList<>();
      waitUntil(
          "six versions were seen",
          TIMEOUT,
          () -> {
            for (int index = 0; index < 60; index++) {
              Connection connection = List.of(first, second, third).get(index % 3);
              readRows(connection, LOOKUP, 1L + index);
              versions.add(Long.parseLong(readValue(connection, "SHOW shunter.model_version")));
            }
            return versions.stream().distinct().count() >= 6;
          });
      assertThat(versions).isSorted();
    }
  }

  @Test
  void deadBackendFailsOnlyTheQueriesThatNeedIt() throws Exception {
    sandbox.kill("routes");
    try (Connection connection = connect(0)) {
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> readRows(connection, LOOKUP, 1L))
          .withMessageContaining("routes")
          .extracting(SQLException::getSQLState)
          .isEqualTo("HV00N");
      assertThat(readValue(connection, "SELECT count(*) FROM sales.carriers")).isEqualTo("400");
    }
  }

  /** Experiments are earned by traffic, so the report runs among look-ups. */
  private static boolean runRepeatedly(Connection connection, List<List<String>> expected)
      throws SQLException {
    for (long id = 1; id <= 20; id++) {
      readRows(connection, "SELECT name FROM sales.carriers WHERE carrier_id = ?", id);
    }
    assertThat(readRows(connection, JOIN_REPORT)).isEqualTo(expected);
    return true;
  }

  private static String findErrorCode(int plannerIndex) {
    try (Connection connection = connect(plannerIndex)) {
      readRows(connection, LOOKUP, 1L);
      return null;
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static Connection connect(int plannerIndex) throws SQLException {
    return SharedFixtures.openConnection(sandbox, plannerIndex);
  }

  private static String getPlannerName(int plannerIndex) {
    return sandbox.getCluster().planners().get(plannerIndex).name();
  }
}
