package dev.shunter.systemtest.upgrade;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.upgrade.Release.PREVIOUS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.PLANNERS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A cluster that the previous release has founded, with accounts, a view and a trained model. */
abstract class UpgradeFixture {
  /** Each stores something that the previous release cannot read. */
  static final List<String> NEW_STATEMENTS =
      List.of(
          "ALTER ROLE analysts SET shunter.team_queries = 5",
          "ALTER ROLE analysts SET shunter.wait_on_overload = on",
          "GRANT IMPERSONATE ON ROLE analysts TO ana",
          "GRANT EXECUTE ON FUNCTION sales.native_query TO analysts",
          "SET ROLE analysts; CREATE VIEW reports.of_role AS SELECT 1",
          "CREATE SCHEMA drafts",
          "COMMENT ON VIEW reports.events IS 'kept'",
          "ALTER VIEW reports.events OWNER TO analysts",
          "SET ROLE ana; CREATE TABLE reports.saved AS SELECT 2",
          "SET ROLE ana; CREATE MATERIALIZED VIEW reports.refreshed AS TABLE reports.events");

  private static final String QUERY =
      "SELECT count(*) FROM events.carrier_events e JOIN sales.carriers c USING (carrier_id)"
          + " WHERE c.carrier_id < 50";

  UpgradeCluster cluster;

  private String expectedCount;
  private String firstObservationId;
  private long highestVersion;

  @BeforeEach
  void foundCluster() throws Exception {
    try (Connection reference = SharedFixtures.getReference().openConnection()) {
      expectedCount = Queries.readValue(reference, QUERY);
    }
    cluster = new UpgradeCluster();
    cluster.startAll(PREVIOUS);
    cluster.runCommand(
        PREVIOUS,
        0,
        "role set analysts --grant sales.carriers,events,reports:create --statement-timeout 5min");
    cluster.runCommand(PREVIOUS, 0, "user add ana --role analysts");
    cluster.runSql(0, "ana", "CREATE VIEW reports.events AS " + QUERY);
    firstObservationId = runTrainedQuery(0);
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  /** Checks the founder's state on every planner, and that each one's observations are trained. */
  void verifyPlanners() throws Exception {
    for (int planner : PLANNERS) {
      assertThat(readVersion(planner)).isGreaterThanOrEqualTo(highestVersion);
      assertThat(isTrained(planner, firstObservationId)).as("the founder's observation").isTrue();
      assertRefused("42501", planner, "ana", "SELECT count(*) FROM sales.orders");
      runTrainedQuery(planner);
    }
  }

  /** Waits for the cluster to adopt the new formats, and checks the new state on every planner. */
  void verifyNewStatements() throws Exception {
    waitUntil(
        "the cluster accepts new state",
        TIMEOUT,
        () -> cluster.runSql(0, "admin", NEW_STATEMENTS.getFirst()).isEmpty());
    for (String text : NEW_STATEMENTS) {
      cluster.runSql(1, "admin", text);
    }
    for (int planner : PLANNERS) {
      assertThat(
              cluster.runSql(
                  planner, "admin", "SELECT rolconfig FROM pg_roles WHERE rolname = 'analysts'"))
          .containsExactly(
              "{statement_timeout=5min,shunter.team_queries=5,shunter.wait_on_overload=true}");
      assertThat(cluster.runSql(planner, "ana", "TABLE reports.of_role")).containsExactly("1");
      assertThat(cluster.runSql(planner, "ana", "TABLE reports.saved")).containsExactly("2");
      assertThat(cluster.runSql(planner, "ana", "TABLE reports.refreshed"))
          .containsExactly(expectedCount);
      assertThat(
              cluster.runSql(planner, "ana", "SELECT obj_description('reports.events'::regclass)"))
          .containsExactly("kept");
    }
  }

  void assertRefused(String expectedState, int planner, String user, String text) {
    assertThatExceptionOfType(SQLException.class)
        .as(text)
        .isThrownBy(() -> cluster.runSql(planner, user, text))
        .satisfies(
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }

  long getHighestVersion() {
    return highestVersion;
  }

  /** Returns the id of the query's observation. */
  private String runTrainedQuery(int planner) throws Exception {
    assertThat(cluster.runSql(planner, "ana", "TABLE reports.events"))
        .containsExactly(expectedCount);
    String id =
        cluster.runSql(planner, "ana", QUERY, "SHOW shunter.last_observation_id").getFirst();
    waitUntil("observation " + id + " is trained", TIMEOUT, () -> isTrained(planner, id));
    highestVersion = readVersion(planner);
    return id;
  }

  private boolean isTrained(int planner, String observationId) throws SQLException {
    String text = "SELECT shunter.get_observation_version('%s')".formatted(observationId);
    return cluster.runSql(planner, "admin", text).getFirst() != null;
  }

  private long readVersion(int planner) throws SQLException {
    return Long.parseLong(
        cluster.runSql(planner, "admin", "SHOW shunter.model_version").getFirst());
  }
}
