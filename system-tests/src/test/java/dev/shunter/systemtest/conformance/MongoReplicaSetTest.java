package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.conformance.MongoDeployment.createHarness;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Faults of a replica set and of the connections to it. */
final class MongoReplicaSetTest {
  private static final String QUERY = "SELECT n FROM items";

  private final MongoDeployment deployment = new MongoDeployment();

  @AfterEach
  void stopServers() {
    deployment.close();
  }

  /** DOC3, and HIST3 = DOC17. */
  @Test
  void refusesASecondaryAndAStalledCommitPoint() throws Exception {
    Server primary = deployment.startServer("--replSet", "test");
    Server secondary = deployment.startServer("--replSet", "test");
    Server arbiter = deployment.startServer("--replSet", "test");
    primary.runAdminCommand(
        """
        {replSetInitiate: {_id: 'test', members: [{_id: 0, host: '%s'},
          {_id: 1, host: '%s', priority: 0}, {_id: 2, host: '%s', arbiterOnly: true}]}}
        """
            .formatted(primary.getAddress(), secondary.getAddress(), arbiter.getAddress()));
    primary.waitUntilPrimary();
    primary.runCommand("{insert: 'items', documents: [{n: 1}], writeConcern: {w: 2}}");
    try (ConnectorHarness harness = createHarness(primary.getUri());
        ConnectorHarness secondaryHarness = createHarness(secondary.getUri())) {
      waitUntilHealthy(harness);
      assertThat(harness.discoverTables().readRows(QUERY)).containsExactly("1");
      assertThatThrownBy(() -> secondaryHarness.discoverTables().readRows(QUERY))
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining("is not the primary");

      secondary.process().signalTree("STOP");
      primary.runCommand("{insert: 'items', documents: [{n: 2}], writeConcern: {w: 1}}");
      waitUntil(
          "the health check fails",
          Duration.ofSeconds(15),
          () -> catchThrowable(harness.getConnector()::checkHealth) != null);
      assertThatThrownBy(() -> harness.readRows(QUERY))
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining("majority");

      secondary.process().signalTree("CONT");
      waitUntilHealthy(harness);
      assertThat(harness.readRows(QUERY)).containsExactly("1", "2");
    }
  }

  /** DOC16. */
  @Test
  void reachesARestoredReplicaSetWithALowerElectionId() throws Exception {
    int port = PortAllocator.allocateRange(1);
    Server original = deployment.startPrimary("test", port);
    for (int count = 0; count < 2; count++) {
      original.runAdminCommand("{replSetStepDown: 1, force: true}");
      original.waitUntilPrimary();
    }
    try (ConnectorHarness harness = createHarness(original.getUri() + "?replicaSet=test")) {
      waitUntilHealthy(harness);
      original.process().kill();
      deployment.startPrimary("test", port).insertDocuments("items", "{n: 7}");

      waitUntilHealthy(harness);

      assertThat(harness.discoverTables().readRows(QUERY)).containsExactly("7");
    }
  }

  /** HIST2. */
  @Test
  void continuesOnNewConnectionsAfterTheOpenOnesAreDropped() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        // The driver's own monitor would reset the pool after its heartbeat.
        ConnectorHarness harness =
            createHarness(
                    "mongodb://127.0.0.1:" + proxy.getPort() + "/?heartbeatFrequencyMS=600000")
                .discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      ConnectorHarness.BoundFragment fragment = harness.prepareQuery(QUERY);
      fragment.readRows(session);
      openConnections(server, harness);
      proxy.dropConnections();
      CompletableFuture<List<String>> rows =
          CompletableFuture.supplyAsync(
              () -> fragment.readRows(session), Thread::startVirtualThread);

      waitUntilHealthy(harness);

      assertThatThrownBy(() -> rows.get(30, TimeUnit.SECONDS))
          .hasCauseInstanceOf(SnapshotChangedException.class);
      assertThat(harness.readRows(QUERY)).containsExactly("1");
    }
  }

  /** HIST2. Only the connection of one statement is dropped, while a long one runs beside it. */
  @Test
  void abortsOnlyTheStatementWhoseCommandIsLost() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables()) {
      String failPoint =
          "{configureFailPoint: 'shardWaitInFindBeforeMakingBatch', mode: '%s', data: {nss: 'store.items'}}";
      server.runAdminCommand(failPoint.formatted("alwaysOn"));
      proxy.dropNextRequest("atClusterTime");
      List<CompletableFuture<List<String>>> results =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> harness.readRows(QUERY), Thread::startVirtualThread))
              .limit(2)
              .toList();

      waitUntil(
          "one query has ended",
          Duration.ofSeconds(30),
          () -> {
            harness.getConnector().checkHealth();
            return results.stream().anyMatch(CompletableFuture::isDone);
          });
      server.runAdminCommand(failPoint.formatted("off"));

      assertThat(results)
          .map(
              result ->
                  result
                      .handle(
                          (rows, error) ->
                              error == null
                                  ? rows.toString()
                                  : error.getCause().getClass().getSimpleName())
                      .join())
          .containsExactlyInAnyOrder("[1]", "SnapshotChangedException");
    }
  }

  /** HIST19. */
  @Test
  void repeatsASearchForFractionsAfterTheConnectionsAreDropped() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables()) {
      CompletableFuture<Boolean> search =
          startDroppedSearch(proxy, harness, Duration.ofSeconds(30));

      waitUntil(
          "the search has ended",
          MongoDeployment.TIMEOUT,
          () -> {
            var _ = catchThrowable(harness.getConnector()::checkHealth);
            if (!search.isDone()) {
              proxy.dropConnections();
              var _ = catchThrowable(harness.getConnector()::checkHealth);
              var _ = catchThrowable(() -> search.get(5, TimeUnit.SECONDS));
            }
            return search.isDone();
          });

      assertThat(search.join()).isTrue();
    }
  }

  /** HIST19. */
  @Test
  void repeatsASearchForFractionsAfterOnlyItsConnectionIsDropped() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables()) {
      CompletableFuture<Boolean> search = startDroppedSearch(proxy, harness, Duration.ofSeconds(5));

      waitUntil(
          "the search has ended",
          MongoDeployment.TIMEOUT,
          () -> {
            var _ = catchThrowable(harness.getConnector()::checkHealth);
            return search.isDone();
          });

      assertThat(search.join()).as("the search is complete").isTrue();
    }
  }

  /** HIST19. */
  @Test
  void repeatsASampleAfterOnlyItsConnectionIsDropped() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables()) {
      var search = harness.getConnector().findInferredSchema().getColumnSearch();
      server.insertDocuments("items", "{late: 1}");
      proxy.dropNextRequest("count");

      search.sampleNewRows(harness.getTable("items"));

      assertThat(harness.getConnector().findInferredSchema().isOutdated(harness.getTable("items")))
          .isTrue();
    }
  }

  /** Returns once {@code proxy} has the request of a search of "items", which it discards. */
  private static CompletableFuture<Boolean> startDroppedSearch(
      DroppingProxy proxy, ConnectorHarness harness, Duration timeout) {
    CompletableFuture<?> request = proxy.delayRequests("anyElementTrue", () -> {});
    proxy.dropNextRequest("anyElementTrue");
    CompletableFuture<Boolean> search =
        CompletableFuture.supplyAsync(
            () ->
                harness
                    .getConnector()
                    .findInferredSchema()
                    .getColumnSearch()
                    .searchFractions(harness.getTable("items"), Set.of(1), timeout),
            Thread::startVirtualThread);
    request.join();
    return search;
  }

  /** HIST15. The secondary has no vote, and is locked as for a backup. */
  @Test
  void readsThePrimaryOnlyWhileThePreferredSecondaryLags() throws Exception {
    Server primary = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    Server secondary = deployment.startServer("--replSet", "test");
    BsonDocument configuration =
        primary.runAdminCommand("{replSetGetConfig: 1}").getDocument("config");
    configuration.put("version", new BsonInt32(configuration.getInt32("version").getValue() + 1));
    configuration
        .getArray("members")
        .add(
            BsonDocument.parse(
                "{_id: 1, host: '%s', votes: 0, priority: 0}".formatted(secondary.getAddress())));
    primary.runAdminCommand(new BsonDocument("replSetReconfig", configuration).toJson());
    primary.insertDocuments("items", "{n: 1}");
    waitUntil(
        "the member is a secondary",
        MongoDeployment.TIMEOUT,
        () -> secondary.runAdminCommand("{hello: 1}").getBoolean("secondary").getValue());
    secondary.runCommand("{profile: 2}");
    try (ConnectorHarness harness =
        createHarness(primary.getUri() + "?replicaSet=test&readPreference=secondaryPreferred")) {
      harness.discoverTables();
      waitUntil(
          "the secondary has run the query",
          MongoDeployment.TIMEOUT,
          () ->
              harness.readRows("SELECT sum(n) FROM items").equals(List.of("1"))
                  && secondary
                          .getDatabase()
                          .getCollection("system.profile")
                          .find(
                              BsonDocument.parse(
                                  "{'command.aggregate': 'items', 'command.readConcern.level': 'snapshot'}"))
                          .first()
                      != null);

      secondary.runCommand("{profile: 0}");
      secondary.runAdminCommand("{fsync: 1, lock: true}");
      primary.insertDocuments("items", "{n: 2}");

      assertThat(harness.readRows("SELECT sum(n) FROM items")).containsExactly("3");
    }
  }

  /** KC7 = KA22: the check of a session's assumptions runs once, under one timeout. */
  @Test
  void checksAnIndexOnceIfTheServerDoesNotRespond() throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertDocuments("items", "{n: 1}");
    server.runCommand("{createIndexes: 'items', indexes: [{key: {n: 1}, name: 'n'}]}");
    try (ConnectorHarness harness = createHarness(server.getUri()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      harness.prepareQuery(QUERY).readRows(session);
      server.process().signalTree("STOP");
      ConnectorHarness.BoundFragment lookup = harness.prepareQuery(QUERY + " WHERE n = 1");
      var _ =
          CompletableFuture.runAsync(() -> lookup.readRows(session), Thread::startVirtualThread);
      Thread.sleep(Duration.ofSeconds(8));
      session.cancel();

      // A repeated check would succeed, since the server responds again.
      server.process().signalTree("CONT");

      assertThatThrownBy(session::verifySnapshot).isInstanceOf(BackendUnavailableException.class);
    }
  }

  /** STR12. The command reaches the server after the first kill. */
  @Test
  void killsACursorThatOpensAfterTheCancellation() throws Exception {
    assertLateCursorIsKilled(1, Duration.ofSeconds(30));
  }

  /** The command reaches the server after all three kills. */
  @Test
  @KnownBug(id = "STR12", symptom = "no cursor is open")
  void killsACursorThatOpensAfterTheLastKill() throws Exception {
    assertLateCursorIsKilled(3, Duration.ofSeconds(10));
  }

  private void assertLateCursorIsKilled(int earlierKillCount, Duration timeout) throws Exception {
    Server server = deployment.startPrimary("test", PortAllocator.allocateRange(1));
    server.insertSeries("items", 20_000, "{n: %d}");
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      server.runCommand("{profile: 2}");
      CompletableFuture<?> delivery =
          proxy.delayRequests(
              "atClusterTime",
              () -> {
                session.cancel();
                server
                    .process()
                    .waitUntilReady(
                        () -> {
                          if (readMetric(server, "commands", "killSessions", "total")
                              < earlierKillCount) {
                            throw new IllegalStateException(
                                "the kill count is below " + earlierKillCount);
                          }
                        });
              });

      assertThatThrownBy(() -> harness.prepareQuery(QUERY).readRows(session))
          .hasMessageContaining("canceling statement");

      delivery.join();
      waitUntil(
          "the late command has ended",
          TIMEOUT,
          () ->
              server
                      .getDatabase()
                      .getCollection("system.profile")
                      .find(
                          BsonDocument.parse(
                              "{'command.readConcern.atClusterTime': {$exists: true}}"))
                      .first()
                  != null);
      waitUntil(
          "no cursor is open", timeout, () -> readMetric(server, "cursor", "open", "total") == 0);
    }
  }

  private static long readMetric(Server server, String group, String subgroup, String name) {
    return server
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("metrics")
        .getDocument(group)
        .getDocument(subgroup, new BsonDocument())
        .getNumber(name, new BsonInt32(0))
        .longValue();
  }

  /** Fills the driver's pool, by delaying concurrent queries. */
  private static void openConnections(Server server, ConnectorHarness harness) {
    server.runAdminCommand(
        """
        {configureFailPoint: 'failCommand', mode: {times: 4}, data: {failCommands: ['find'],
          appName: 'shunter', blockConnection: true, blockTimeMS: 500}}
        """);
    List.of(1, 2, 3, 4).stream()
        .map(
            _ ->
                CompletableFuture.runAsync(
                    () -> harness.readRows(QUERY), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void waitUntilHealthy(ConnectorHarness harness) throws Exception {
    waitUntil(
        "the health check succeeds",
        TIMEOUT,
        () -> catchThrowable(harness.getConnector()::checkHealth) == null);
  }
}
