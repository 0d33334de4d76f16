package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.conformance.MongoDeployment.createHarness;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router and two shards, each of which holds half of the accounts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MongoShardedClusterTest {
  private static final String PROXY_HEADER = "PROXY TCP4 127.0.0.1 127.0.0.1 1 1\r\n";
  private static final int ACCOUNT_COUNT = 40_000;

  private final MongoDeployment deployment = new MongoDeployment();
  private final List<Server> shards = new ArrayList<>();
  private final int loadBalancerPort = PortAllocator.allocateRange(2);
  private Server router;
  private Server secondRouter;

  @BeforeAll
  void startCluster() throws Exception {
    Server configurationServer =
        deployment.startPrimary("config", PortAllocator.allocateRange(1), "--configsvr");
    router =
        deployment.startRouter(
            configurationServer, "--setParameter", "loadBalancerPort=" + (loadBalancerPort + 1));
    secondRouter =
        deployment.startRouter(
            configurationServer, "--setParameter", "loadBalancerPort=" + loadBalancerPort);
    for (String name : List.of("first", "second")) {
      shards.add(deployment.startPrimary(name, PortAllocator.allocateRange(1), "--shardsvr"));
      router.runAdminCommand("{addShard: '%s/%s'}".formatted(name, shards.getLast().getAddress()));
    }
    router.runAdminCommand("{enableSharding: 'store', primaryShard: 'first'}");
    router.runAdminCommand("{shardCollection: 'store.accounts', key: {_id: 1}}");
    router.runAdminCommand("{split: 'store.accounts', middle: {_id: 20000}}");
    router.runAdminCommand("{moveChunk: 'store.accounts', find: {_id: 20000}, to: 'second'}");
    router.insertSeries("accounts", ACCOUNT_COUNT, "{_id: %d, balance: 1}");
    router.runCommand(
        "{create: 'late_accounts', viewOn: 'accounts', pipeline: [{$match: {_id: {$gte: 30000}}}]}");
    router.runCommand("{create: 'readings', timeseries: {timeField: 'at'}}");
    router.runCommand("{create: 'log', capped: true, size: 10000}");
    List.of("readings", "log")
        .forEach(name -> router.insertDocuments(name, "{at: new Date(0), account: 30000}"));
    router.insertDocuments("closed", "{balance: 0}");
    router.runCommand(
        "{create: 'all_accounts', viewOn: 'accounts', pipeline: [{$unionWith: 'closed'}]}");
  }

  @AfterAll
  void stopCluster() {
    deployment.close();
  }

  /** KA16. The fraction is stored before the read of another document, and removed after it. */
  @ParameterizedTest
  @CsvSource({
    "accounts, balance, true",
    "late_accounts, balance, true",
    "all_accounts, balance, true",
    "readings, account, false",
    "log, account, false"
  })
  void searchesTheSnapshotOfASessionForFractions(String name, String column, boolean hasFraction) {
    MongoCollection<Document> accounts = router.getDatabase().getCollection("accounts");
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      accounts.updateOne(Filters.eq(35_000), Updates.set("balance", 0.5));
      try {
        harness.prepareQuery("SELECT balance FROM closed").readRows(session);
      } finally {
        accounts.updateOne(Filters.eq(35_000), Updates.set("balance", 1));
      }
      Table table = harness.getTable(name);
      int index = table.columns().stream().map(TableColumn::name).toList().indexOf(column);
      ColumnSearch search = harness.getConnector().findInferredSchema().getColumnSearch();

      assertThat(
              search.searchSnapshotFractions(
                  table, Set.of(index), TIMEOUT, session.findSnapshotId()))
          .isTrue();

      assertThat(harness.getConnector().findInferredSchema().isOutdated(table))
          .isEqualTo(hasFraction);
    }
  }

  /** DOC14. The transaction has committed on the first shard, and is prepared on the second. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(balance) FROM accounts",
        "SELECT sum(balance) OVER () FROM accounts LIMIT 1",
        "SELECT sum(balance) FROM accounts WHERE _id >= 0",
        "SELECT sum(balance) FROM all_accounts",
        "SELECT sum(balance) FROM (SELECT balance FROM accounts UNION ALL SELECT balance FROM closed) u"
      })
  void waitsForATransactionThatOneShardHasNotCommitted(String query) throws Exception {
    MongoCollection<Document> accounts = router.getDatabase().getCollection("accounts");
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables();
        ClientSession writer = router.client().startSession()) {
      Document firstAccount = accounts.find(Filters.eq(19_999)).first();
      writer.startTransaction();
      accounts.updateOne(writer, Filters.eq(19_999), Updates.inc("balance", -3));
      accounts.updateOne(writer, Filters.eq(39_999), Updates.inc("balance", 3));
      setCommitFailPoint("alwaysOn");
      CompletableFuture<?> commit;
      CompletableFuture<List<String>> rows;
      try {
        commit = CompletableFuture.runAsync(writer::commitTransaction, Thread::startVirtualThread);
        waitUntil(
            "the first shard has committed",
            TIMEOUT,
            () -> !accounts.find(Filters.eq(19_999)).first().equals(firstAccount));
        rows =
            CompletableFuture.supplyAsync(
                () -> harness.readRows(query), Thread::startVirtualThread);
        // Gives a read that does not wait the time to finish.
        var _ = catchThrowable(() -> rows.get(2, TimeUnit.SECONDS));
      } finally {
        setCommitFailPoint("off");
      }
      commit.join();

      assertThat(rows.join()).containsExactly(Integer.toString(ACCOUNT_COUNT));
    }
  }

  /** DOC14 and DOC20. An index build needs an exclusive lock, which a transaction would block. */
  @ParameterizedTest
  @ValueSource(ints = {10, ACCOUNT_COUNT})
  void holdsNoTransactionWhileRowsAreConsumed(int rowCount) {
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      List<Integer> rowCounts = new ArrayList<>();
      harness
          .prepareQuery("SELECT balance FROM accounts WHERE _id < " + rowCount)
          .executeIn(
              session,
              1,
              batch -> {
                if (rowCounts.isEmpty()) {
                  createAndDropIndex();
                }
                waitUntilNoTransactionIsOpen();
                rowCounts.add(batch.rowCount());
              });

      assertThat(rowCounts.stream().mapToInt(count -> count).sum()).isEqualTo(rowCount);
    }
  }

  /** DOC20. The fail point makes the command slow, inside a transaction and outside. */
  @Test
  void holdsNoTransactionDuringASlowCommand() {
    String failPoint = "{configureFailPoint: 'waitAfterPinningCursorBeforeGetMoreBatch', mode: %s}";
    Server shard = shards.getFirst();
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      long entryCount =
          shard
              .runAdminCommand(
                  failPoint.formatted(
                      "'alwaysOn', data: {shouldCheckForInterrupt: true, nss: 'store.accounts'}"))
              .getNumber("count")
              .longValue();
      CompletableFuture<List<String>> rows =
          CompletableFuture.supplyAsync(
              () -> harness.readRows("SELECT sum(balance) FROM accounts"),
              Thread::startVirtualThread);
      try {
        shard.runAdminCommand(
            """
            {waitForFailPoint: 'waitAfterPinningCursorBeforeGetMoreBatch',
             timesEntered: %d, maxTimeMS: 60000}
            """
                .formatted(entryCount + 1));
        createAndDropIndex();
      } finally {
        shard.runAdminCommand(failPoint.formatted("'off'"));
      }

      assertThat(rows.join()).containsExactly(Integer.toString(ACCOUNT_COUNT));
    }
  }

  /** DOC20. */
  @Test
  void holdsNoLockAfterItsPlannerIsLost() {
    createIndexAfterLostQuery("orphaned", "n");
  }

  /** On a busy machine, the command can exceed 400 ms, and then runs without a transaction. */
  @Test
  @KnownBug(id = "DOC20", symptom = "MongoExecutionTimeoutException", isIntermittent = true)
  void holdsNoLockAfterTheLastPlannerIsLostDuringAnAggregate() {
    createIndexAfterLostQuery("summed", "sum(n)");
  }

  /** The fail point drops the end of a transaction, as the death of a planner does. */
  private void createIndexAfterLostQuery(String collection, String expression) {
    Server shard = shards.getFirst();
    router.insertDocuments(collection, "{n: 1}");
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      shard.runAdminCommand(
          """
          {configureFailPoint: 'failCommand', mode: 'alwaysOn',
           data: {failCommands: ['abortTransaction'], failInternalCommands: true, errorCode: 8}}
          """);
      assertThat(harness.readRows("SELECT " + expression + " FROM " + collection))
          .containsExactly("1");

      router.runCommand(
          "{createIndexes: '%s', indexes: [{key: {n: 1}, name: 'n'}], maxTimeMS: 3000}"
              .formatted(collection));
    } finally {
      shard.runAdminCommand("{configureFailPoint: 'failCommand', mode: 'off'}");
      shard.runAdminCommand("{killAllSessions: []}");
    }
  }

  /** DOC20. The fail point refuses the scan, as for a user who may read only the view. */
  @Test
  void readsALargeViewWhoseSourceTheUserCannotRead() {
    router.runCommand(
        "{create: 'padded', viewOn: 'accounts', pipeline: [{$addFields: {padding: '%s'}}]}"
            .formatted("x".repeat(200)));
    String failPoint =
        """
        {configureFailPoint: 'failCommand', mode: '%s',
         data: {failCommands: ['find'], namespace: 'store.accounts', failInternalCommands: true, errorCode: 13}}
        """;
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      shards.getFirst().runAdminCommand(failPoint.formatted("alwaysOn"));

      assertThat(harness.readRows("SELECT padding FROM padded")).hasSize(ACCOUNT_COUNT);
    } finally {
      shards.getFirst().runAdminCommand(failPoint.formatted("off"));
    }
  }

  /** DOC20. The proxy drops the end of a transaction, as the death of a planner does. */
  @Test
  void endsTheTransactionOfALostPlannerAndNoOther() throws Exception {
    router.insertDocuments("abandoned", "{n: 1}");
    router.insertDocuments("orders", "{n: 1}");
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (DroppingProxy proxy = new DroppingProxy(secondRouter.port());
        ConnectorHarness lost =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables();
        ConnectorHarness survivor =
            createHarness("mongodb://" + router.getAddress() + "," + secondRouter.getAddress());
        MongoClient application = MongoClients.create(router.getUri() + "?appName=shunter");
        ClientSession session = application.startSession()) {
      session.startTransaction();
      application.getDatabase("store").getCollection("orders").insertOne(session, new Document());
      var _ = proxy.delayRequests("abortTransaction", release::join);
      assertThat(lost.readRows("SELECT sum(n) FROM abandoned")).containsExactly("1");

      CompletableFuture<?> indexBuild = startIndexBuild("abandoned");
      waitUntil(
          "the index build has ended",
          TIMEOUT,
          () -> {
            var _ = catchThrowable(survivor.getConnector()::checkHealth);
            return indexBuild.isDone();
          });

      indexBuild.join();
      session.commitTransaction();
    } finally {
      release.complete(true);
    }
  }

  /** DOC20. The view's reader is slow, and the fail point refuses the scan of its source. */
  @Test
  void keepsALongTransactionUntilACommandWaitsForItsLocks() {
    router.insertSeries("payments", 20_000, "{_id: %d}");
    router.runCommand(
        "{create: 'padded_payments', viewOn: 'payments', pipeline: [{$addFields: {padding: '%s'}}]}"
            .formatted("x".repeat(300)));
    String failPoint =
        """
        {configureFailPoint: 'failCommand', mode: '%s',
         data: {failCommands: ['find'], namespace: 'store.payments', failInternalCommands: true, errorCode: 13}}
        """;
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      shards.getFirst().runAdminCommand(failPoint.formatted("alwaysOn"));
      var query = harness.prepareQuery("SELECT padding FROM padded_payments");
      AtomicInteger batchCount = new AtomicInteger();
      query.executeIn(
          session,
          1,
          _ -> {
            for (int index = 0; batchCount.get() == 0 && index < 20; index++) {
              var _ = catchThrowable(harness.getConnector()::checkHealth);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
            }
            batchCount.incrementAndGet();
          });

      assertThatThrownBy(() -> query.executeIn(session, 1, _ -> startIndexBuild("payments").join()))
          .isInstanceOf(SnapshotChangedException.class);
    } finally {
      shards.getFirst().runAdminCommand(failPoint.formatted("off"));
    }
  }

  /** DOC26. */
  @Test
  void servesAUriWithATimeout() {
    try (ConnectorHarness harness =
        createHarness(router.getUri() + "?timeoutMS=30000&appName=reports").discoverTables()) {
      assertThat(harness.readRows("SELECT sum(balance) FROM closed")).containsExactly("0");
    }
  }

  /** DOC20. The proxy delays the end of the transaction, which the statement does not wait for. */
  @Test
  void endsItsTransactionsBeforeItCloses() throws Exception {
    router.insertDocuments("receipts", "{n: 1}");
    try (DroppingProxy proxy = new DroppingProxy(router.port());
        ConnectorHarness harness = createHarness("mongodb://127.0.0.1:" + proxy.getPort())) {
      CompletableFuture<?> delivery =
          proxy.delayRequests(
              "abortTransaction",
              () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1)));
      assertThat(harness.discoverTables().readRows("SELECT sum(n) FROM receipts"))
          .containsExactly("1");

      harness.getConnector().close();

      assertThat(delivery).isDone();
    }
  }

  /** STR16 = DOC27. */
  @Test
  void leavesNoCursorOfATransactionOpen() throws Exception {
    try (ConnectorHarness harness = createHarness(secondRouter.getUri()).discoverTables()) {
      long initialCount = countOpenCursors();
      for (int index = 0; index < 10; index++) {
        assertThat(harness.readRows("SELECT _id FROM accounts LIMIT 1")).hasSize(1);
      }

      waitUntil("the cursors are closed", TIMEOUT, () -> countOpenCursors() <= initialCount);
    }
  }

  private long countOpenCursors() {
    return secondRouter
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("metrics")
        .getDocument("cursor")
        .getDocument("open")
        .getNumber("total")
        .longValue();
  }

  /** HIST16. The fail point keeps the shard's majority commit point behind the write. */
  @ParameterizedTest
  @ValueSource(strings = {"readings", "log"})
  void refusesAReadWhileItsShardHasNoCurrentSnapshot(String table) {
    String failPoint = "{configureFailPoint: 'disableSnapshotting', mode: '%s'}";
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      router.insertDocuments("closed_later", "{}");
      shards.getFirst().runAdminCommand(failPoint.formatted("alwaysOn"));
      router.runCommand("{insert: 'closed_later', documents: [{}], writeConcern: {w: 1}}");

      assertThatThrownBy(() -> harness.readRows("SELECT account FROM " + table))
          .isInstanceOf(BackendUnavailableException.class);
    } finally {
      shards.getFirst().runAdminCommand(failPoint.formatted("off"));
      router.insertDocuments("closed_later", "{}");
    }
  }

  /** DOC43. The donor keeps the documents of a migrated chunk for 15 minutes. */
  @Test
  void readsNoOrphanedDocumentInALookup() {
    router.insertSeries("migrated", 2001, "{_id: %d, weight: 1}");
    router.runAdminCommand("{shardCollection: 'store.migrated', key: {_id: 1}}");
    router.runAdminCommand("{split: 'store.migrated', middle: {_id: 2000}}");
    router.runAdminCommand("{moveChunk: 'store.migrated', find: {_id: 0}, to: 'second'}");
    Server donor = shards.getFirst();
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      donor.runCommand("{profile: 2}");
      assertThat(harness.readRows("SELECT weight FROM migrated WHERE _id = 2000"))
          .containsExactly("1");
    } finally {
      donor.runCommand("{profile: 0}");
    }

    assertThat(
            donor
                .getDatabase()
                .getCollection("system.profile")
                .find(Filters.eq("ns", "store.migrated")))
        .isNotEmpty()
        .allSatisfy(entry -> assertThat(entry.get("docsExamined", 0)).isLessThanOrEqualTo(1));
  }

  /** HIST14. One router runs a long command, while the other's command is lost. */
  @Test
  void abortsOnlyTheLostCommandAmongSeveralRouters() throws Exception {
    try (DroppingProxy first = new DroppingProxy(router.port());
        DroppingProxy second = new DroppingProxy(secondRouter.port())) {
      assertOnlyTheLostCommandIsAborted(
          "mongodb://127.0.0.1:%d,127.0.0.1:%d".formatted(first.getPort(), second.getPort()),
          List.of(first, second));
    }
  }

  /** HIST14. The load balancer sends connections to two routers in turn. */
  @Test
  void abortsOnlyTheLostCommandAmongLoadBalancedRouters() throws Exception {
    AtomicInteger connectionCount = new AtomicInteger();
    try (DroppingProxy proxy =
        new DroppingProxy(
            0, () -> loadBalancerPort + connectionCount.getAndIncrement() % 2, PROXY_HEADER)) {
      assertOnlyTheLostCommandIsAborted(
          "mongodb://127.0.0.1:%d/?loadBalanced=true".formatted(proxy.getPort()), List.of(proxy));
    }
  }

  private void assertOnlyTheLostCommandIsAborted(String uri, List<DroppingProxy> proxies)
      throws Exception {
    router.insertDocuments("items", "{label: 'none'}");
    String failPoint =
        """
        {configureFailPoint: 'waitAfterPinningCursorBeforeGetMoreBatch', mode: '%s',
         data: {shouldCheckForInterrupt: true, nss: 'store.accounts'}}
        """;
    try (ConnectorHarness harness = createHarness(uri).discoverTables()) {
      Function<String, CompletableFuture<List<String>>> startQuery =
          query ->
              CompletableFuture.supplyAsync(
                  () -> harness.readRows(query), Thread::startVirtualThread);
      proxies.forEach(proxy -> proxy.dropNextRequest("marker"));
      shards.getFirst().runAdminCommand(failPoint.formatted("alwaysOn"));
      List<CompletableFuture<List<String>>> slowQueries =
          Stream.generate(() -> startQuery.apply("SELECT sum(balance) FROM accounts"))
              .limit(6)
              .toList();
      CompletableFuture<List<String>> lostQuery =
          startQuery.apply("SELECT label FROM items WHERE label = 'marker'");

      waitUntil(
          "the lost query has ended",
          Duration.ofSeconds(30),
          () -> {
            var _ = catchThrowable(harness.getConnector()::checkHealth);
            return lostQuery.isDone();
          });
      shards.getFirst().runAdminCommand(failPoint.formatted("off"));

      assertThatThrownBy(lostQuery::join).hasCauseInstanceOf(SnapshotChangedException.class);
      assertThat(slowQueries)
          .map(CompletableFuture::join)
          .containsOnly(List.of(Integer.toString(ACCOUNT_COUNT)));
    } finally {
      shards.getFirst().runAdminCommand(failPoint.formatted("off"));
    }
  }

  /**
   * HIST14. A load balancer announces its client with the PROXY protocol. On a busy machine, a
   * failed health check can end the query too.
   */
  @Test
  void abortsALostCommandBehindALoadBalancer() throws Exception {
    router.insertDocuments("labels", "{label: 'none'}");
    try (DroppingProxy proxy = new DroppingProxy(loadBalancerPort, PROXY_HEADER);
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:%d/?loadBalanced=true".formatted(proxy.getPort()))
                .discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      var query = harness.prepareQuery("SELECT label FROM labels WHERE label = 'marker'");
      proxy.dropNextRequest("marker");
      CompletableFuture<List<String>> lostQuery =
          CompletableFuture.supplyAsync(() -> query.readRows(session), Thread::startVirtualThread);
      try {
        waitUntil(
            "the lost query has ended",
            Duration.ofSeconds(30),
            () -> {
              var _ = catchThrowable(harness.getConnector()::checkHealth);
              return lostQuery.isDone();
            });
      } finally {
        session.cancel();
      }
      assertThat(catchThrowable(lostQuery::join).getCause())
          .isInstanceOfAny(SnapshotChangedException.class, BackendUnavailableException.class);
    }
  }

  /** DOC45. A router lists each pooled session that has run a transaction as an idle session. */
  @Test
  void abortsALostCommandOfASessionThatHasRunATransaction() throws Exception {
    String query = "SELECT sum(balance) FROM accounts WHERE _id < 10";
    try (DroppingProxy proxy = new DroppingProxy(router.port());
        ConnectorHarness harness =
            createHarness("mongodb://127.0.0.1:" + proxy.getPort()).discoverTables()) {
      IntStream.range(0, 10).forEach(_ -> harness.readRows(query));
      proxy.dropNextRequest("$sum");
      CompletableFuture<?> lostQuery =
          CompletableFuture.runAsync(() -> harness.readRows(query), Thread::startVirtualThread);

      waitUntil(
          "the lost query has ended",
          Duration.ofSeconds(30),
          () -> {
            var _ = catchThrowable(harness.getConnector()::checkHealth);
            return lostQuery.isDone();
          });

      // On a busy machine, a failed health check can end it first.
      assertThatThrownBy(lostQuery::join)
          .cause()
          .isInstanceOfAny(SnapshotChangedException.class, BackendUnavailableException.class);
    }
  }

  /** The timeout is below the lifetime of a transaction, 60 s. */
  private CompletableFuture<?> startIndexBuild(String collection) {
    return CompletableFuture.runAsync(
        () ->
            router.runCommand(
                "{createIndexes: '%s', indexes: [{key: {other: 1}, name: 'other'}], maxTimeMS: 30000}"
                    .formatted(collection)),
        Thread::startVirtualThread);
  }

  /** DOC23 and DOC7. */
  @Test
  void acceptsAnEquivalentReplacementUnlessTheSnapshotLacksTheCollection() {
    String rename = "{renameCollection: 'store.%s', to: 'store.%s'}";
    router.insertDocuments("totals", "{n: 1}");
    router.insertDocuments("new_totals", "{n: 2}");
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      router.runAdminCommand(rename.formatted("totals", "old_totals"));
      harness.prepareQuery("SELECT balance FROM closed").readRows(session);
      router.runAdminCommand(rename.formatted("new_totals", "totals"));

      assertThat(harness.readRows("SELECT n FROM totals")).containsExactly("2");
      assertThatThrownBy(
              () -> {
                harness.prepareQuery("SELECT n FROM totals").readRows(session);
                session.verifySnapshot();
              })
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  private void createAndDropIndex() {
    startIndexBuild("accounts").join();
    router.runCommand("{dropIndexes: 'accounts', index: 'other'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM late_accounts                                   | 10000
          SELECT count(*) FROM readings r JOIN accounts a ON a._id = r.account | 1
          SELECT count(*) FROM log l JOIN accounts a ON a._id = l.account      | 1
          SELECT max(a._id) FROM closed c JOIN accounts a ON a._id = c.balance | 0
          SELECT account FROM readings                                         | 30000
          SELECT _id FROM accounts ORDER BY _id DESC LIMIT 1                   | 39999
          """)
  void readsEveryKindOfCollection(String query, String expectedRow) {
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      assertThat(harness.readRows(query)).containsExactly(expectedRow);
    }
  }

  /** HIST6. */
  @Test
  void refusesAllQueriesWhileAShardIsFrozen() {
    try (ConnectorHarness harness = createHarness(router.getUri()).discoverTables()) {
      shards.getLast().process().signalTree("STOP");
      try {
        List<CompletableFuture<?>> queries =
            IntStream.range(0, 20)
                .<CompletableFuture<?>>mapToObj(
                    _ ->
                        CompletableFuture.runAsync(
                            () -> harness.readRows("SELECT balance FROM closed"),
                            Thread::startVirtualThread))
                .toList();
        assertThatThrownBy(harness.getConnector()::checkHealth)
            .isInstanceOf(BackendUnavailableException.class);
        assertThat(CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new)))
            .failsWithin(Duration.ofSeconds(15))
            .withThrowableThat()
            .withCauseInstanceOf(BackendUnavailableException.class);
      } finally {
        shards.getLast().process().signalTree("CONT");
      }
    }
  }

  private void setCommitFailPoint(String mode) {
    shards
        .getLast()
        .runAdminCommand("{configureFailPoint: 'hangBeforeCommitingTxn', mode: '" + mode + "'}");
  }

  private void waitUntilNoTransactionIsOpen() {
    for (Server shard : shards) {
      shard
          .process()
          .waitUntilReady(
              () -> {
                if (shard
                        .runAdminCommand("{serverStatus: 1}")
                        .getDocument("transactions")
                        .getNumber("currentOpen")
                        .intValue()
                    > 0) {
                  throw new IllegalStateException("a transaction is open");
                }
              });
    }
  }
}
