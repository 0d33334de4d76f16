package dev.shunter.server.account;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestCluster;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A role's {@code team_queries}, on three planners. */
class TeamLimitTest {
  @Test
  void queuesTheQueriesOfAllMembersAndPlanners(@TempDir Path directory) throws Exception {
    List<TestNode> nodes =
        TestCluster.startNodes(directory, TestNode.BASE_CONFIGURATION, "first", "second", "third");
    try (TestNode first = nodes.get(0);
        TestNode second = nodes.get(1);
        TestNode third = nodes.get(2);
        Connection admin = first.connect("admin");
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      runSql(
          admin,
          "CREATE USER bob IN ROLE analysts PASSWORD '" + TestNode.PASSWORD + "'",
          "ALTER ROLE analysts SET shunter.team_queries = 1");
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      second.backend.statementStart = release;
      try (Connection ana = second.connect("ana");
          Connection bob = third.connect("bob")) {
        Future<List<String>> running = threads.submit(() -> runSql(ana, "TABLE sales.orders"));
        waitUntil(() -> assertThat(release.getNumberOfDependents()).isPositive());
        // The coordinator frees the slot while a report of the second planner is late.
        runSql(bob, "SET shunter.queue_timeout = '300ms'");
        waitUntil(() -> assertThat(catchState(bob, "TABLE sales.orders")).isEqualTo("53000"));
        runSql(bob, "RESET ALL", "SET statement_timeout = '300ms'");
        waitUntil(() -> assertThat(catchState(bob, "TABLE sales.orders")).isEqualTo("57014"));
        waitUntil(() -> runSql(bob, "RESET ALL"));
        assertThat(runSql(bob, "SELECT 1")).containsExactly("1");
        assertThat(runSql(admin, "TABLE sales.orders")).hasSize(10);

        Future<List<String>> waiting = threads.submit(() -> runSql(bob, "TABLE sales.orders"));
        release.complete(true);
        assertThat(running.get()).hasSize(10);
        assertThat(waiting.get()).hasSize(10);
      } finally {
        release.complete(true);
      }
    }
  }
}
