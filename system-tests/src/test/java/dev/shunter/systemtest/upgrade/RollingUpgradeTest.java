package dev.shunter.systemtest.upgrade;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.upgrade.Release.CURRENT;
import static dev.shunter.systemtest.upgrade.Release.PREVIOUS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.PLANNERS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Planners of both releases in one cluster. */
class RollingUpgradeTest extends UpgradeFixture {
  private final List<String> viewNames = new ArrayList<>();

  @Test
  void servesUnderEitherLeaderAndRollsBack() throws Exception {
    int last = cluster.findLeader(0);
    int first = (last + 1) % PLANNERS.size();
    int second = (last + 2) % PLANNERS.size();

    cluster.restart(first, CURRENT);
    electLeaderOf(PREVIOUS, last);
    verifyMixedCluster(first, last);

    cluster.restart(second, CURRENT);
    electLeaderOf(CURRENT, first);
    verifyMixedCluster(second, last);

    cluster.restart(first, PREVIOUS);
    cluster.restart(second, PREVIOUS);
    verifyPlanners();
    verifyViews();
  }

  /** Stops the leader of the other release until one of {@code release} has taken over. */
  private void electLeaderOf(Release release, int observer) throws Exception {
    for (int leader = awaitLeader(observer, -1);
        cluster.getRelease(leader) != release;
        leader = awaitLeader(observer, -1)) {
      cluster.stop(leader);
      awaitLeader(observer, leader);
      cluster.restart(leader, cluster.getRelease(leader));
    }
  }

  private int awaitLeader(int observer, int formerLeader) throws Exception {
    int[] leader = new int[1];
    waitUntil(
        "a leader other than " + formerLeader,
        TIMEOUT,
        () -> {
          leader[0] = cluster.findLeader(observer);
          return leader[0] >= 0 && leader[0] != formerLeader;
        });
    return leader[0];
  }

  private void verifyMixedCluster(int upgraded, int earlier) throws Exception {
    verifyPlanners();
    for (String text : NEW_STATEMENTS) {
      assertRefused("55000", upgraded, "admin", text);
    }
    for (int contact : List.of(upgraded, earlier)) {
      assertThatThrownBy(
              () -> cluster.runCommand(CURRENT, contact, "role set analysts --team-queries 5"))
          .hasMessageContaining("earlier release");
    }

    assertThat(cluster.runSql(upgraded, "ana", "CREATE TEMPORARY TABLE t AS SELECT 3", "TABLE t"))
        .containsExactly("3");
    verifyNewBackendTable();

    String query = "SELECT min(customer_id) FROM sales.customers";
    cluster.runSql(upgraded, "admin", "GRANT SELECT (customer_id) ON sales.customers TO ana");
    assertThat(cluster.runSql(earlier, "ana", query)).containsExactly("1");
    cluster.runCommand(PREVIOUS, earlier, "user alter ana --revoke sales.customers(customer_id)");
    assertRefused("42501", upgraded, "ana", query);

    for (int planner : List.of(upgraded, earlier)) {
      String name = "view_" + viewNames.size();
      cluster.runSql(planner, "ana", "CREATE VIEW reports.%1$s AS SELECT '%1$s'".formatted(name));
      viewNames.add(name);
    }
    verifyViews();
  }

  private void verifyNewBackendTable() throws Exception {
    String name = "table_" + viewNames.size();
    cluster.changeBackend("CREATE TABLE sales.%s AS SELECT 4 AS value".formatted(name));
    String listing = "SELECT tablename FROM pg_tables WHERE schemaname = 'sales'";
    for (int planner : PLANNERS) {
      assertThat(cluster.runSql(planner, "admin", "TABLE sales." + name)).containsExactly("4");
      assertThat(cluster.runSql(planner, "admin", listing)).contains(name);
    }
  }

  private void verifyViews() throws Exception {
    for (int planner : PLANNERS) {
      for (String name : viewNames) {
        assertThat(cluster.runSql(planner, "ana", "TABLE reports." + name)).containsExactly(name);
      }
    }
  }
}
