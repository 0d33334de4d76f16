package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.TableChanges;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The change feed of a replica set of three members. */
final class MongoFeedFailoverTest {
  @Test
  void neverShowsAWriteThatAFailoverLoses() throws Exception {
    try (MongoDeployment deployment = new MongoDeployment()) {
      Server primary = deployment.startServer("--replSet", "test");
      Server successor = deployment.startServer("--replSet", "test");
      Server voter = deployment.startServer("--replSet", "test");
      primary.runAdminCommand(
          """
          {replSetInitiate: {_id: 'test', members: [{_id: 0, host: '%s', priority: 2},
            {_id: 1, host: '%s'}, {_id: 2, host: '%s', priority: 0}]}}
          """
              .formatted(primary.getAddress(), successor.getAddress(), voter.getAddress()));
      primary.waitUntilPrimary();
      primary.runCommand("{insert: 'items', documents: [{n: 1}], writeConcern: {w: 3}}");
      waitUntil(
          "all members vote",
          TIMEOUT,
          () ->
              primary
                      .runAdminCommand("{replSetGetStatus: 1}")
                      .getNumber("votingMembersCount")
                      .intValue()
                  == 3);
      try (ConnectorHarness harness =
          MongoDeployment.createHarness(primary.getUri() + "?replicaSet=test").discoverTables()) {
        FeedReplica replica = new FeedReplica(harness, "items");
        assertThat(replica.compareWithLoad()).isZero();

        String failPoint = "{configureFailPoint: 'stopReplProducer', mode: '%s'}";
        List.of(successor, voter)
            .forEach(member -> member.runAdminCommand(failPoint.formatted("alwaysOn")));
        primary.runCommand("{insert: 'items', documents: [{n: 2}], writeConcern: {w: 1}}");
        assertThat(replica.readChanges(Duration.ofMillis(500))).isEqualTo(TableChanges.Gap.LATE);

        primary.process().kill();
        List.of(successor, voter)
            .forEach(member -> member.runAdminCommand(failPoint.formatted("off")));
        successor.waitUntilPrimary();
        waitUntil(
            "a barrier succeeds", TIMEOUT, () -> catchThrowable(replica::readBarrier) == null);
        replica.assertReset();
        FeedReplica reloaded = new FeedReplica(harness, "items");
        successor.runCommand("{insert: 'items', documents: [{n: 3}], writeConcern: {w: 1}}");
        assertThat(reloaded.advanceToBarrier())
            .map(row -> row.get(1))
            .containsExactlyInAnyOrder("1", "3");
      }
    }
  }
}
