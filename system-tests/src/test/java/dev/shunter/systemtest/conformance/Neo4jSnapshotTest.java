package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One state of a written graph, without the plugin. The balances of all accounts sum to zero. */
final class Neo4jSnapshotTest extends Neo4jFixture {
  private static final int ACCOUNT_COUNT = 2000;
  private static final int ITEM_COUNT = 60_000;

  /** A scan of this many nodes has three parts. */
  private static final int LEDGER_ENTRY_COUNT = 15_000;

  /** A search for this many keys has three parts. */
  private static final int KEY_COUNT = 4500;

  private static final long COMMIT_INTERVAL_MILLIS = 20;

  /** Compares 400,000 pairs, which takes many commit intervals on any machine. */
  private static final String LONG_QUERY =
      "SELECT count(*), sum(a.balance) FROM account a JOIN account b ON a.id + b.id > 0"
          + " WHERE b.id <= 200";

  private static final String MARKED_QUERY =
      "SELECT balance FROM account WHERE id = 1 AND element_id <> 'marker'";

  @Override
  protected boolean hasPlugin() {
    return false;
  }

  @BeforeAll
  void createGraph() {
    createIndex("account", "id");
    runCypher(
        "UNWIND range(1, %d) AS id CREATE (:account {id: id, balance: 0})"
            .formatted(ACCOUNT_COUNT));
    runCypher("UNWIND range(1, %d) AS id CREATE (:item {id: id})".formatted(ITEM_COUNT));
    createIndex("ledger", "id");
    runCypher(
        "UNWIND range(1, %d) AS id CREATE (:ledger {id: id, amount: 0})"
            .formatted(LEDGER_ENTRY_COUNT));
    runCypher("CREATE (:versions {account: 0})");
    harness.discoverTables();
  }

  @Test
  void keepsReadsThatCommitsToOtherLabelsSeparate() {
    try (BackendSession session = harness.openSession(true, 2)) {
      for (int id = 1; id <= 3; id++) {
        assertThat(readBalance(session, id)).isNotNull();
        runCypher("CREATE (:other)");
      }
      session.verifySnapshot();
      assertThat(session.findSnapshotId()).isNotNull();
    }
  }

  @Test
  void detectsAConstraintThatIsDroppedAfterTheSessionHasStarted() {
    runCypher("CREATE CONSTRAINT unique_code FOR (node:sku) REQUIRE node.code IS UNIQUE");
    Map<String, Object> table =
        Map.of(
            "label",
            "sku",
            "columns",
            List.of(Map.of("name", "code", "type", "bigint")),
            "primary_key",
            List.of("code"));
    try (ConnectorHarness declared = declareTable("sku", table);
        BackendSession session = declared.openSession(true, 1)) {
      assertThat(declared.readRows("SELECT code FROM sku")).isEmpty();
      runCypher("DROP CONSTRAINT unique_code");
      runCypher("CREATE (:sku {code: 1}), (:sku {code: 1})");
      declared.prepareQuery("SELECT code FROM sku").readRows(session);

      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** KC3. The first run is long only because it is delayed, as by a compilation. */
  @Test
  void repeatsALongReadOnce() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          BackendSession session = proxied.discoverTables().openSession(false, 1)) {
        AtomicInteger runCount = new AtomicInteger();
        var _ =
            proxy.delayRequests(
                "marker",
                () -> {
                  if (runCount.incrementAndGet() == 1) {
                    runCypher("CREATE (:other)");
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                  }
                });

        assertThat(proxied.prepareQuery(MARKED_QUERY).readRows(session)).hasSize(1);
        assertThat(runCount).hasValue(2);
      }
    }
  }

  /** HIST7. Each run takes 100 ms, beside a commit every 20 ms. */
  @Test
  void spendsATenthOfItsRunsOnHopelessRepeats() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration)) {
        BoundFragment query =
            proxied
                .discoverTables()
                .prepareQuery("SELECT id FROM item WHERE element_id = 'marker'");
        AtomicInteger runCount = new AtomicInteger();
        var _ =
            proxy.delayRequests(
                "marker",
                () -> {
                  runCount.incrementAndGet();
                  runCypher("CREATE (:other)");
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                });
        IntConsumer read =
            _ -> {
              try (BackendSession session = proxied.openSession(false, 1)) {
                assertThatThrownBy(() -> query.readRows(session)).hasMessageContaining("plugin");
              }
            };
        runBesideWriter(
            _ -> "CREATE (:other)",
            () -> {
              ParallelTasks.runTasks(40, 8, () -> {}, read);
              runCount.set(0);
              ParallelTasks.runTasks(200, 8, () -> {}, read);
            });

        assertThat(runCount).as("the runs of 200 reads").hasValueBetween(200, 240);
      }
    }
  }

  /**
   * KC3. The second response is complete before it is read. A duration near 0 would put all parts
   * of a read on one connection, where they do not fit between two commits.
   */
  @Test
  void measuresAPipelinedStatementWhoseResponseIsBuffered() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    Endpoint endpoint = new Endpoint("127.0.0.1", (Integer) configuration.get("port"), null);
    try (BoltConnection connection = new BoltConnection(endpoint, null, Map.of("scheme", "none"))) {
      connection.open(60_000);
      List<Request> requests =
          List.of(
              new Request(
                  "RETURN 1",
                  Map.of(),
                  null,
                  (_, _) -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2))),
              new Request(
                  "UNWIND range(1, 2000000) AS n RETURN sum(n % 7)", Map.of(), null, (_, _) -> {}));

      assertThat(connection.runStatements(requests, 60_000).getLast().durationNanos())
          .isGreaterThan(Duration.ofMillis(5).toNanos());
    }
  }

  /** The proxy stands for a busy server, which takes 200 ms for a look-up. */
  @Test
  @KnownBug(id = "HIST7", symptom = "longer than the intervals between commits")
  void answersALookUpOnAServerThatIsSlowerThanItsWriter() throws Exception {
    runOnSlowServer(1).forEach(CompletableFuture::join);
  }

  /** LIM37. A commit overlaps each of the first 30 runs, which take over a second together. */
  @Test
  @KnownBug(id = "HIST7", symptom = "longer than the intervals between commits")
  void repeatsAShortReadThirtyTimes() throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    Consumer<ConnectorHarness> delay =
        _ -> {
          if (runCount.incrementAndGet() <= 30) {
            runCypher("CREATE (:other)");
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(75));
          }
        };
    runLookups(1, delay, () -> {}).forEach(CompletableFuture::join);
  }

  /** KC6. Each read may be answered or get 40001, but none may be refused. */
  @Test
  void refusesNoReadOfTheBacklogAfterAnOutage() throws Exception {
    for (CompletableFuture<?> read : runOnSlowServer(80)) {
      if (read.isCompletedExceptionally()
          && !(read.exceptionNow() instanceof SnapshotChangedException)) {
        read.join();
      }
    }
  }

  /**
   * Commits overlap only the first runs, so one repeat would prove each read, as in {@link
   * #repeatsALongReadOnce}. Each repeat lasts until all other reads are repeated or have failed.
   */
  @Test
  @KnownBug(id = "KC6", symptom = "longer than the intervals between commits")
  void repeatsEachOfManyConcurrentReadsOnce() throws Exception {
    int clientCount = 24;
    CountDownLatch firstRuns = new CountDownLatch(clientCount);
    CountDownLatch admissions = new CountDownLatch(clientCount);
    CountDownLatch commits = new CountDownLatch(clientCount);
    AtomicInteger runCount = new AtomicInteger();
    Consumer<ConnectorHarness> delay =
        proxied -> {
          if (runCount.incrementAndGet() <= clientCount) {
            waitForAllClients(firstRuns);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
            // The health checks observe intervals between commits that are shorter than any run.
            synchronized (commits) {
              proxied.getConnector().checkHealth();
              runCypher("CREATE (:other)");
            }
            waitForAllClients(commits);
          } else {
            waitForAllClients(admissions);
          }
        };
    runLookups(clientCount, delay, admissions::countDown).forEach(CompletableFuture::join);
  }

  private static void waitForAllClients(CountDownLatch latch) {
    latch.countDown();
    assertThat(Uninterruptibles.awaitUninterruptibly(latch, Duration.ofMinutes(1))).isTrue();
  }

  /** Returns the ended look-ups of {@code clientCount} sessions. A commit overlaps each run. */
  private List<CompletableFuture<?>> runOnSlowServer(int clientCount) throws Exception {
    Consumer<ConnectorHarness> delay =
        _ -> {
          runCypher("CREATE (:other)");
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        };
    return runLookups(clientCount, delay, () -> {});
  }

  /** Runs {@code delay} before each run of a look-up, and {@code onEnd} after each look-up. */
  private List<CompletableFuture<?>> runLookups(
      int clientCount, Consumer<ConnectorHarness> delay, Runnable onEnd) throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
        BoundFragment query =
            proxied
                .discoverTables()
                .prepareQuery("SELECT id FROM item WHERE element_id = 'marker'");
        var _ = proxy.delayRequests("marker", () -> delay.accept(proxied));
        Runnable read =
            () -> {
              try (BackendSession session = proxied.openSession(false, 1)) {
                query.readRows(session);
              } finally {
                onEnd.run();
              }
            };
        return Stream.<CompletableFuture<?>>generate(
                () -> CompletableFuture.runAsync(read, clients))
            .limit(clientCount)
            .toList();
      }
    }
  }

  /** KA16, LIM38. Takes the steps of a query that divides, with a search before and after it. */
  @Test
  @KnownBug(id = "LIM12", symptom = "the column has widened")
  void findsAFractionThatOnlyTheQuerysStateHas() {
    runCypher("CREATE (:parcel {id: 1, weight: 1}), (:parcel {id: 2, weight: 7})");
    Table table = harness.discoverTables().getTable("parcel");
    Set<Integer> columnIndexes =
        Set.of(table.columns().stream().map(TableColumn::name).toList().indexOf("weight"));
    ColumnSearch search = harness.getConnector().findInferredSchema().getColumnSearch();

    assertThat(search.searchFractions(table, columnIndexes, Duration.ofMinutes(1))).isTrue();
    runCypher("MATCH (p:parcel {id: 1}) SET p.weight = 0.5");
    assertThat(harness.readRows("SELECT weight / 2 FROM parcel WHERE id = 2")).containsExactly("3");
    runCypher("MATCH (p:parcel {id: 1}) SET p.weight = 1");
    assertThat(search.searchFractions(table, columnIndexes, Duration.ofMinutes(1))).isTrue();

    assertThat(harness.getConnector().findInferredSchema().isOutdated(table))
        .as("the column has widened")
        .isTrue();
  }

  @Test
  void detectsATransferThatWasReversed() {
    try (BackendSession session = harness.openSession(true, 1)) {
      readBalance(session, 1);
      runCypher(formatTransfer(5));
      readBalance(session, ACCOUNT_COUNT);
      runCypher(formatTransfer(-5));
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  @Test
  void detectsAPhantomThatWasRemoved() {
    try (BackendSession session = harness.openSession(true, 1)) {
      assertThat(readBalance(session, -1)).isNull();
      runCypher("CREATE (:account {id: -1, balance: 7}), (:account {id: -2, balance: -7})");
      assertThat(readBalance(session, -2)).isEqualTo(-7);
      runCypher("MATCH (a:account) WHERE a.id < 0 DELETE a");
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnInvariantBetweenDistantReadsOfChangingRows(boolean isReversed) {
    runBesideWriter(
        number -> formatTransfer(isReversed && number % 2 == 0 ? -1 : 1),
        () -> {
          for (int index = 0; index < 5; index++) {
            assertThat(
                    this.<Long>runWithRetry(
                        harness,
                        session -> {
                          long firstBalance = readBalance(session, 1);
                          LockSupport.parkNanos(Duration.ofMillis(70).toNanos());
                          return firstBalance + readBalance(session, ACCOUNT_COUNT);
                        }))
                .isZero();
          }
        });
  }

  /** The backend's queue bounds the number of concurrent sessions. */
  @Test
  void keepsAnInvariantInConcurrentSessions() {
    assertInvariantInSessions(4);
  }

  @Test
  @KnownBug(id = "KC13", symptom = "between (two )?commits", isIntermittent = true)
  void keepsAnInvariantInManyConcurrentSessions() {
    assertInvariantInSessions(32);
  }

  private void assertInvariantInSessions(int sessionCount) {
    BoundFragment others = harness.prepareQuery("SELECT sum(balance) FROM account WHERE id <> 1");
    Function<BackendSession, Long> total =
        session -> Long.parseLong(others.readRows(session).getFirst()) + readBalance(session, 1);
    runBesideWriter(
        _ -> formatTransfer(1),
        () ->
            ParallelTasks.runTasks(
                128,
                sessionCount,
                () -> {},
                _ -> assertThat(runWithRetry(harness, total)).isZero()));
  }

  /** Neo4j's own reads are not repeatable even within a statement, so a sum could be torn. */
  @Test
  void keepsAnInvariantWithinOneStatement() {
    BoundFragment total = harness.prepareQuery("SELECT sum(balance) FROM account");
    runBesideWriter(
        number -> formatTransfer(number % 2 == 0 ? -1 : 1),
        () -> {
          for (int index = 0; index < 300; index++) {
            try (BackendSession session = harness.openSession(false, 1)) {
              assertThat(total.readRows(session)).containsExactly("0");
              session.verifySnapshot();
            }
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void validatesACopyByBookmarkOrDeclaredVersion(boolean isDeclared) {
    String versionUpdate = " WITH 1 AS done MATCH (v:versions) SET v.account = v.account + 1";
    try (ConnectorHarness copying =
        declareAccounts(
            isDeclared
                ? Map.of("version", Map.of("label", "versions", "property", "account"))
                : Map.of())) {
      Set<CopySource.Scope> scopes =
          Set.of(new CopySource.Scope(copying.getTable("account"), null));
      Supplier<Object> barrier =
          () ->
              copying
                  .getConnector()
                  .findCopySource()
                  .readBarrier(scopes, System.nanoTime() + Duration.ofMinutes(1).toNanos());
      Object earlierStates = barrier.get();
      runCypher(formatTransfer(1) + versionUpdate);
      Object states = barrier.get();
      assertThat(states).isNotEqualTo(earlierStates).isEqualTo(barrier.get());

      runCypher("CREATE (:other)");
      assertThat(barrier.get().equals(states)).isEqualTo(isDeclared);
    }
  }

  /**
   * KC13. The proxy commits before two requests of each read, so the intervals between commits do
   * not depend on the machine. On one connection, an earlier part has ended before such a commit.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsAnInvariantBetweenThePartsOfASearchOrScan(boolean isScan, boolean isConcurrent)
      throws Exception {
    // The first key is listed twice.
    String keys =
        IntStream.concat(IntStream.rangeClosed(1, KEY_COUNT), IntStream.of(1))
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    String query =
        "SELECT amount FROM ledger" + (isScan ? "" : " WHERE id = ANY ('{" + keys + "}')");
    // Entry 1 pays entries of every part. Only the sum of all parts is zero.
    String transfer =
        "MATCH (entry:ledger) WHERE entry.id IN [1, 2, 3, 4, 2000, 4000]"
            + " SET entry.amount = entry.amount + CASE entry.id WHEN 1 THEN -5 ELSE 1 END";
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration)) {
        BoundFragment amounts = proxied.discoverTables().prepareQuery(query);
        for (int first = 1; first <= 3; first++) {
          for (int second = first + 1; second <= 7; second++) {
            // The connector splits a statement only if it has seen a recent commit.
            runCypher(transfer);
            assertThat(proxied.readRows("SELECT id FROM ledger WHERE id = 1")).hasSize(1);
            Set<Integer> commitNumbers = Set.of(first, second);
            AtomicInteger requestCount = new AtomicInteger();
            var _ =
                proxy.delayRequests(
                    "amount",
                    () -> {
                      if (commitNumbers.contains(requestCount.incrementAndGet())) {
                        runCypher(transfer);
                      }
                    });

            List<String> rows = readVerifiedRows(proxied, amounts, isConcurrent);

            assertThat(rows).hasSize(isScan ? LEDGER_ENTRY_COUNT : KEY_COUNT);
            assertThat(rows.stream().mapToLong(Long::parseLong).sum())
                .as("the sum beside commits before the requests %s", commitNumbers)
                .isZero();
            assertThat(requestCount).as("three parts and a repeat").hasValueGreaterThan(3);
          }
        }
      }
    }
  }

  private static List<String> readVerifiedRows(
      ConnectorHarness target, BoundFragment query, boolean hasSpareConnections) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    SessionOptions options =
        new SessionOptions(
            false,
            1,
            deadlineNanos,
            (count, action) -> action.accept(hasSpareConnections ? count : 0));
    try (BackendSession session = target.getConnector().openSession(options)) {
      List<String> rows = query.readRows(session);
      session.verifySnapshot();
      return rows;
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void verifiesTheRowsOfAnAbortedStatement(boolean changesRow, boolean isCancelled) {
    // The rows are wide, so that even one part of the scan overflows its buffer and is streamed.
    BoundFragment scan = harness.prepareQuery("SELECT id, '" + "x".repeat(200) + "' FROM item");
    String write = changesRow ? "MATCH (i:item {id: %s}) SET i.id = -i.id" : "CREATE (:other)";
    try (BackendSession session = harness.openSession(false, 1)) {
      assertThatThrownBy(
              () ->
                  scan.executeIn(
                      session,
                      1,
                      batch -> {
                        runCypher(write.formatted(batch.getColumn(0).getValue(0)));
                        throw new IllegalStateException("enough rows");
                      }))
          .hasMessage("enough rows");
      if (isCancelled) {
        session.cancel();
      }
      if (changesRow) {
        assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
      } else {
        session.verifySnapshot();
      }
    }
  }

  @Test
  void rejectsALongReadOfSmallTablesSoThatShunterEvaluatesIt() {
    runBesideWriter(
        _ -> "CREATE (:other)",
        () ->
            assertThatThrownBy(() -> harness.readRows(LONG_QUERY))
                .isInstanceOf(PushdownRejectedException.class));
  }

  @Test
  void namesTheRemedyForALongRead() {
    String query = "SELECT count(*) FROM item a JOIN account b ON a.id + b.id > 0 WHERE b.id <= 7";
    runBesideWriter(
        _ -> "CREATE (:other)",
        () -> {
          SnapshotChangedException failure =
              catchThrowableOfType(SnapshotChangedException.class, () -> harness.readRows(query));
          assertThat(failure).hasMessageContainingAll("plugin", "\"version\"", "\"append_only\"");
          assertThat(failure.isRetryable()).isFalse();
        });
  }

  @Test
  void provesALongReadByADeclaredVersion() {
    try (ConnectorHarness declared =
        declareAccounts(Map.of("version", Map.of("label", "versions", "property", "account")))) {
      runBesideWriter(
          _ -> "CREATE (:other)",
          () -> assertThat(declared.readRows(LONG_QUERY)).containsExactly("400000|0"));
      runBesideWriter(
          number ->
              formatTransfer(number % 2 == 0 ? -1 : 1)
                  + " WITH 1 AS done MATCH (v:versions) SET v.account = v.account + 1",
          () ->
              assertThatThrownBy(() -> declared.readRows(LONG_QUERY))
                  .isInstanceOf(SnapshotChangedException.class));
    }
  }

  @Test
  void provesLongReadsOfATableThatGrowsMeanwhile() {
    String append =
        "CREATE (:account {id: %1$d, balance: %1$d}), (:account {id: %1$d, balance: -%1$d})";
    try (ConnectorHarness declared =
        declareAccounts(Map.of("append_only", true, "sequence_property", "id"))) {
      BoundFragment pairs = declared.prepareQuery(LONG_QUERY);
      BoundFragment count = declared.prepareQuery("SELECT 200 * count(*), 0 FROM account");
      runBesideWriter(
          number -> append.formatted(ACCOUNT_COUNT + number),
          () -> {
            try (BackendSession session = declared.openSession(true, 1)) {
              assertThat(pairs.readRows(session)).isEqualTo(count.readRows(session));
              session.verifySnapshot();
            }
          });
      // A row below the sequence maximum cannot be left out, so it is detected.
      List<String> writes = new ArrayList<>(List.of(append.formatted(ACCOUNT_COUNT + 1)));
      assertThat(
              this.<Boolean>runWithRetry(
                  declared,
                  session -> {
                    List<String> earlierRows = count.readRows(session);
                    writes.forEach(this::runCypher);
                    writes.clear();
                    return earlierRows.equals(count.readRows(session));
                  }))
          .isTrue();
    } finally {
      runCypher("MATCH (a:account) WHERE a.id > " + ACCOUNT_COUNT + " DELETE a");
    }
  }

  private ConnectorHarness declareAccounts(Map<String, Object> keys) {
    Map<String, Object> table = new HashMap<>(keys);
    table.put("label", "account");
    return declareTable("account", table);
  }

  /** Runs {@code attempt}, and once more on the retained snapshot if its verification fails. */
  private <T> T runWithRetry(ConnectorHarness target, Function<BackendSession, T> attempt) {
    try {
      return runAttempt(target.getConnector()::openSession, attempt);
    } catch (SnapshotChangedException exception) {
      if (exception.getRetainedSnapshot() == null) {
        throw exception;
      }
      return runAttempt(exception.getRetainedSnapshot(), attempt);
    }
  }

  private static <T> T runAttempt(RetainedSnapshot source, Function<BackendSession, T> attempt) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    try (BackendSession session = source.openSession(new SessionOptions(true, 1, deadlineNanos))) {
      T result = attempt.apply(session);
      session.verifySnapshot();
      return result;
    }
  }

  private Long readBalance(BackendSession session, long id) {
    List<String> rows =
        harness.prepareQuery("SELECT balance FROM account WHERE id = $1", id).readRows(session);
    return rows.isEmpty() ? null : Long.valueOf(rows.getFirst());
  }

  private static String formatTransfer(int amount) {
    return "MATCH (a:account {id: 1}), (b:account {id: %d}) SET a.balance = a.balance - %2$d, b.balance = b.balance + %2$d"
        .formatted(ACCOUNT_COUNT, amount);
  }

  /** {@code statements} returns the text of each commit, numbered from 1. */
  private void runBesideWriter(LongFunction<String> statements, Runnable reader) {
    AtomicLong commitCount = new AtomicLong();
    Runnable commit = () -> runCypher(statements.apply(commitCount.incrementAndGet()));
    commit.run();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      ScheduledFuture<?> writer =
          executor.scheduleAtFixedRate(commit, 0, COMMIT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      reader.run();
      assertThat(writer.isDone()).as("the writer has failed").isFalse();
    }
  }
}
