package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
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
      waitUntilMembersVote(primary, 3);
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

  /** The former primary learns of no election, and the connector knows only that member. */
  @Test
  void refusesTheTimeOfAFormerPrimary() throws Exception {
    try (MongoDeployment deployment = new MongoDeployment()) {
      String[] options = {"--replSet", "test", "--networkMessageCompressors", "disabled"};
      Server primary = deployment.startServer(options);
      Server successor = deployment.startServer(options);
      Server voter = deployment.startServer(options);
      try (CuttingProxy primaryLinks = createProxy(primary);
          CuttingProxy successorLinks = createProxy(successor);
          CuttingProxy voterLinks = createProxy(voter);
          ConnectorHarness harness = MongoDeployment.createHarness(primary.getUri())) {
        List<String> addresses =
            Stream.of(primaryLinks, successorLinks, voterLinks)
                .map(proxy -> "127.0.0.1:" + proxy.getPort())
                .toList();
        initiateSet(List.of(primary, successor, voter), addresses);
        FeedReplica replica = new FeedReplica(harness.discoverTables(), "items");

        Pattern primaryHeartbeat = Pattern.compile("(?s)from.{5}" + addresses.getFirst() + "\0");
        for (CuttingProxy links : List.of(successorLinks, voterLinks)) {
          links.setInterceptor(chunk -> !primaryHeartbeat.matcher(chunk).find());
        }
        primaryLinks.cutConnections();
        waitUntil(
            "the successor is elected",
            TIMEOUT,
            () -> catchThrowable(() -> successor.runAdminCommand("{replSetStepUp: 1}")) == null);
        successor.waitUntilPrimary();
        successor.runCommand(
            "{insert: 'items', documents: [{n: 2}], writeConcern: {w: 'majority'}}");

        assertThatThrownBy(replica::readBarrier).isInstanceOf(BackendUnavailableException.class);
        successor.process().kill();
        assertThatThrownBy(() -> harness.readRows("SELECT n FROM items"))
            .isInstanceOf(BackendUnavailableException.class);
        assertThat(primary.runAdminCommand("{hello: 1}").getBoolean("isWritablePrimary").getValue())
            .isTrue();
      }
    }
  }

  @Test
  void confirmsThePrimaryWithoutAWriteUnlessAnElectableMemberIsDown() throws Exception {
    try (MongoDeployment deployment = new MongoDeployment()) {
      Server primary = deployment.startServer("--replSet", "test");
      Server successor = deployment.startServer("--replSet", "test");
      Server voter = deployment.startServer("--replSet", "test");
      List<Server> members = List.of(primary, successor, voter);
      initiateSet(members, members.stream().map(Server::getAddress).toList());
      try (ConnectorHarness harness =
          MongoDeployment.createHarness(primary.getUri() + "?replicaSet=test").discoverTables()) {
        FeedReplica replica = new FeedReplica(harness, "items");
        waitUntil(
            "ten barriers in a row commit no transaction",
            TIMEOUT,
            () -> {
              long commitCount = countCommits(primary);
              IntStream.range(0, 10).forEach(_ -> replica.readBarrier());
              return countCommits(primary) == commitCount;
            });

        successor.process().kill();
        long commitCount = countCommits(primary);
        primary.runCommand("{insert: 'items', documents: [{n: 2}], writeConcern: {w: 1}}");
        assertThat(replica.advanceToBarrier())
            .map(row -> row.get(1))
            .containsExactlyInAnyOrder("1", "2");
        assertThat(countCommits(primary)).isGreaterThan(commitCount);
      }
    }
  }

  private static CuttingProxy createProxy(Server server) throws IOException {
    return new CuttingProxy(ServerSocketFactory.getDefault(), server.port());
  }

  private static long countCommits(Server server) {
    return server
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("transactions")
        .getNumber("totalCommitted")
        .longValue();
  }

  /** After the first election, only a command starts another. */
  private static void initiateSet(List<Server> members, List<String> addresses) throws Exception {
    Server primary = members.getFirst();
    primary.runAdminCommand(
        """
        {replSetInitiate: {_id: 'test', members: [{_id: 0, host: '%s'}],
          settings: {electionTimeoutMillis: 3600000, catchUpTimeoutMillis: 0}}}
        """
            .formatted(addresses.getFirst()));
    primary.waitUntilPrimary();
    addMember(primary, "{_id: 1, host: '%s'}".formatted(addresses.get(1)));
    addMember(primary, "{_id: 2, host: '%s', priority: 0}".formatted(addresses.get(2)));
    primary.runCommand("{insert: 'items', documents: [{n: 1}], writeConcern: {w: 3}}");
    for (Server member : members) {
      waitUntilMembersVote(member, 3);
    }
  }

  private static void addMember(Server primary, String member) throws Exception {
    BsonDocument configuration =
        primary.runAdminCommand("{replSetGetConfig: 1}").getDocument("config");
    configuration.remove("term");
    configuration.put("version", new BsonInt32(configuration.getNumber("version").intValue() + 1));
    configuration.getArray("members").add(BsonDocument.parse(member));
    primary.runAdminCommand(new BsonDocument("replSetReconfig", configuration).toJson());
    waitUntilMembersVote(primary, configuration.getArray("members").size());
  }

  private static void waitUntilMembersVote(Server server, int memberCount) throws Exception {
    waitUntil(
        "all members vote",
        TIMEOUT,
        () ->
            server
                    .runAdminCommand("{replSetGetStatus: 1}")
                    .getNumber("votingMembersCount")
                    .intValue()
                == memberCount);
  }
}
