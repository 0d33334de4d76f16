package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RepeatTimeBudget;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One state of a graph that is written meanwhile. The balances of all accounts sum to zero. */
final class Neo4jSnapshotTest extends Neo4jFixture {
  private static final int ACCOUNT_COUNT = 2000;
  private static final int ITEM_COUNT = 60_000;
  private static final long COMMIT_INTERVAL_MILLIS = 20;

  /** Compares 400,000 pairs, which takes many commit intervals on any machine. */
  private static final String LONG_QUERY =
      "SELECT count(*), sum(a.balance) FROM account a JOIN account b ON a.id + b.id > 0"
          + " WHERE b.id <= 200";

  private static final Duration WAIT_DURATION = Duration.ofSeconds(12);
  private static final String MARKED_QUERY =
      "SELECT balance FROM account WHERE id = 1 AND element_id <> 'marker'";

  @BeforeAll
  void createGraph() {
    createIndex("account", "id");
    runCypher(
        "UNWIND range(1, %d) AS id CREATE (:account {id: id, balance: 0})"
            .formatted(ACCOUNT_COUNT));
    runCypher("UNWIND range(1, %d) AS id CREATE (:item {id: id})".formatted(ITEM_COUNT));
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

  /** HIST13: the query has spent its time in the queue, behind repeats that succeed. */
  @Test
  void repeatsAReadBeyondTheTimeBudgetOnceWritersHaveStopped() throws InterruptedException {
    RepeatTimeBudget budget = createBudget(Duration.ofHours(1));
    try (BackendSession session = openSession(harness, true, budget)) {
      readBalance(session, 1);
      runCypher("CREATE (:other)");
      readBalance(session, 2);
      harness.getConnector().checkHealth();
      Thread.sleep(1100);
      harness.getConnector().checkHealth();

      session.verifySnapshot();

      assertThat(session.findSnapshotId()).isNotNull();
      assertThat(Duration.ofNanos(-budget.getRemainingNanos()))
          .as("the time beyond the limit, which omits the wait before the pause")
          .isLessThan(Duration.ofMinutes(30));
    }
  }

  /** KC3. */
  @Test
  void repeatsAShortReadThirtyTimesBeyondTheTimeBudget() throws Exception {
    assertThirtyRepeats(createBudget(Duration.ofSeconds(5)), 0, 0);
  }

  /** KC3. The second connector stands for the first one after its server's warm-up. */
  @Test
  void repeatsAShortReadThirtyTimesAfterAWaitForARestartedServer() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    int port = PortAllocator.allocateRange(1);
    int serverPort = (Integer) configuration.put("port", port);
    RepeatTimeBudget budget = createBudget(WAIT_DURATION);
    try (ConnectorHarness restarted = new ConnectorHarness("store", configuration)) {
      assertThatThrownBy(restarted.getConnector()::checkHealth)
          .isInstanceOf(BackendUnavailableException.class);
      try (DroppingProxy _ = new DroppingProxy(port, () -> serverPort, "");
          BackendSession session = openSession(restarted.discoverTables(), true, budget)) {
        BoundFragment query = restarted.prepareQuery("SELECT balance FROM account WHERE id = 1");
        query.readRows(session);
        runCypher("CREATE (:other)");
        query.readRows(session);
        session.verifySnapshot();
      }
    }

    assertThirtyRepeats(budget, 1, budget.getSpentNanos() - WAIT_DURATION.toNanos());
  }

  /** KC3. */
  @Test
  void repeatsAShortReadThirtyTimesAfterAWaitWithoutWriters() throws Exception {
    RepeatTimeBudget budget = createBudget(WAIT_DURATION);
    try (BackendSession session = openSession(harness, true, budget)) {
      readBalance(session, 1);
      runCypher("CREATE (:other)");
      readBalance(session, 2);
      harness.getConnector().checkHealth();
      Thread.sleep(1100);
      harness.getConnector().checkHealth();
      session.verifySnapshot();
    }

    assertThirtyRepeats(budget, 1, budget.getSpentNanos() - WAIT_DURATION.toNanos());
  }

  /** KC3. The first run is long only because it is delayed, as by a compilation. */
  @Test
  void repeatsALongReadOnceBeyondTheTimeBudget() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          BackendSession session =
              openSession(proxied.discoverTables(), false, createBudget(WAIT_DURATION))) {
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

  /** HIST7. Only the first run is short, so the read has no claim to 30 repeats. */
  @Test
  void endsLongRepeatsOfAShortReadBeyondTheTimeBudget() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          BackendSession session =
              openSession(proxied.discoverTables(), true, createBudget(Duration.ofSeconds(5)))) {
        BoundFragment query = proxied.prepareQuery(MARKED_QUERY);
        BoundFragment otherQuery = proxied.prepareQuery("SELECT balance FROM account WHERE id = 2");
        for (int index = 0; index < 20; index++) {
          try (BackendSession warmUpSession = proxied.openSession(true, 1)) {
            query.readRows(warmUpSession);
            otherQuery.readRows(warmUpSession);
          }
        }
        query.readRows(session);
        runCypher("CREATE (:other)");
        otherQuery.readRows(session);
        AtomicInteger repeatCount = new AtomicInteger();
        var _ =
            proxy.delayRequests(
                "marker",
                () -> {
                  repeatCount.incrementAndGet();
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
                  runCypher("CREATE (:other)");
                });

        assertThatThrownBy(session::verifySnapshot).hasMessageContaining("commits");
        assertThat(repeatCount).hasValue(1);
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

  /** Also KC3. The proxy stands for a busy server, which takes 200 ms for a look-up. */
  @Test
  @KnownBug(id = "HIST7", symptom = "longer than the intervals between commits")
  void answersALookUpOnAServerThatIsSlowerThanItsWriter() throws Exception {
    runOnSlowServer(1).forEach(CompletableFuture::join);
  }

  /** Each read may be answered or get 40001, but none may be refused after it has run. */
  @Test
  @KnownBug(id = "KC6", symptom = "too many reads are waiting", isIntermittent = true)
  void refusesNoReadOfTheBacklogAfterAnOutage() throws Exception {
    for (CompletableFuture<?> read : runOnSlowServer(80)) {
      if (read.isCompletedExceptionally()
          && !(read.exceptionNow() instanceof SnapshotChangedException)) {
        read.join();
      }
    }
  }

  /** Returns the ended look-ups of {@code clientCount} sessions. A commit overlaps each run. */
  private List<CompletableFuture<?>> runOnSlowServer(int clientCount) throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
        BoundFragment query =
            proxied
                .discoverTables()
                .prepareQuery("SELECT id FROM item WHERE element_id = 'marker'");
        var _ =
            proxy.delayRequests(
                "marker",
                () -> {
                  runCypher("CREATE (:other)");
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                });
        Runnable read =
            () -> {
              try (BackendSession session = proxied.openSession(false, 1)) {
                query.readRows(session);
              }
            };
        return Stream.<CompletableFuture<?>>generate(
                () -> CompletableFuture.runAsync(read, clients))
            .limit(clientCount)
            .toList();
      }
    }
  }

  private static RepeatTimeBudget createBudget(Duration spentTime) {
    AtomicLong offsetNanos = new AtomicLong();
    RepeatTimeBudget budget = new RepeatTimeBudget(() -> System.nanoTime() + offsetNanos.get());
    budget.startCharge();
    offsetNanos.set(spentTime.toNanos());
    budget.stopCharge();
    return budget;
  }

  private static BackendSession openSession(
      ConnectorHarness target, boolean isMultiStatement, RepeatTimeBudget budget) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    return target
        .getConnector()
        .openSession(
            new SessionOptions(
                isMultiStatement, 1, deadlineNanos, SpareConnections.NONE, List.of(), budget));
  }

  /**
   * The proxy commits before each statement, so that only the last of the query's 30 repeats is
   * proven. {@code earlierCount} of them are already charged to {@code budget}, with {@code
   * earlierNanos}.
   */
  private void assertThirtyRepeats(RepeatTimeBudget budget, int earlierCount, long earlierNanos)
      throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration)) {
        var query = proxied.discoverTables().prepareQuery(MARKED_QUERY);
        for (int index = 0; index < 20; index++) {
          try (BackendSession session = proxied.openSession(false, 1)) {
            query.readRows(session);
          }
        }
        AtomicInteger runCount = new AtomicInteger();
        var _ =
            proxy.delayRequests(
                "marker",
                () -> {
                  if (runCount.incrementAndGet() <= 30 - earlierCount) {
                    runCypher("CREATE (:other)");
                  }
                });
        long startNanos = System.nanoTime() - earlierNanos;
        Throwable failure;
        try (BackendSession session = openSession(proxied, false, budget)) {
          failure = catchThrowable(() -> query.readRows(session));
        }

        // On a busy machine, the read may not be short.
        if (failure == null) {
          assertThat(runCount).hasValue(31 - earlierCount);
        } else {
          assertThat((System.nanoTime() - startNanos) / runCount.get())
              .as("the mean duration of the runs before %s", failure)
              .isGreaterThan(Duration.ofMillis(150).toNanos());
        }
      }
    }
  }

  /**
   * KA16. Takes the steps of a query that divides {@code weight}, with a search before and after
   * it.
   */
  @Test
  void dividesByTheCommittedTypeBesideATransientFraction() {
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

    assertThat(harness.getConnector().findInferredSchema().isOutdated(table)).isFalse();
  }

  /** KC3. The fifth request follows two parts and the immediate repeats, so it holds the queue. */
  @Test
  void sharesOneRepeatBetweenTheScansOfABacklog() throws Exception {
    runCypher("UNWIND range(1, 10000) AS id CREATE (:measurement {id: id})");
    CountDownLatch queuedScans = new CountDownLatch(3);
    SpareConnections waitObserver =
        new SpareConnections() {
          @Override
          public void borrowConnections(int desiredCount, IntConsumer action) {
            action.accept(0);
          }

          @Override
          public void lendOwnConnections(Runnable wait) {
            queuedScans.countDown();
            wait.run();
          }
        };
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration);
          ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
        BoundFragment scan = proxied.discoverTables().prepareQuery("SELECT id FROM measurement");
        Callable<List<String>> read =
            () -> {
              long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
              SessionOptions options =
                  new SessionOptions(
                      false,
                      1,
                      deadlineNanos,
                      waitObserver,
                      List.of(),
                      new RepeatTimeBudget(() -> 0));
              try (BackendSession session = proxied.getConnector().openSession(options)) {
                List<String> rows = scan.readRows(session);
                session.verifySnapshot();
                return rows;
              }
            };
        read.call();
        runCypher("CREATE (:other)");
        proxied.getConnector().checkHealth();
        AtomicInteger requestCount = new AtomicInteger();
        CompletableFuture<Boolean> queuedRepeat = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        var _ =
            proxy.delayRequests(
                "measurement",
                () -> {
                  if (requestCount.incrementAndGet() < 5) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                    runCypher("CREATE (:other)");
                  } else if (queuedRepeat.complete(true)) {
                    release.join();
                  }
                });
        List<Future<List<String>>> results = new ArrayList<>(List.of(clients.submit(read)));
        try {
          queuedRepeat.get(20, TimeUnit.SECONDS);
          IntStream.range(0, 3).forEach(_ -> results.add(clients.submit(read)));
          assertThat(queuedScans.await(20, TimeUnit.SECONDS)).as("the scans are queued").isTrue();
          // Scans replace a pushed operator only if they fit into the interval since the commit.
          Thread.sleep(50);
          assertThatThrownBy(() -> proxied.readRows("SELECT sum(id) FROM measurement"))
              .isInstanceOf(PushdownRejectedException.class);
        } finally {
          release.complete(true);
        }

        for (Future<List<String>> result : results) {
          assertThat(Set.copyOf(result.get())).hasSize(10_000);
        }
        assertThat(requestCount)
            .as("the requests, of which unshared scans need 8")
            .hasValueLessThan(8);
      }
    }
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

  /** The sessions' repeats overlap commits, so they queue and take each other's sums. */
  @Test
  void keepsAnInvariantInManyConcurrentSessions() {
    BoundFragment others = harness.prepareQuery("SELECT sum(balance) FROM account WHERE id <> 1");
    Function<BackendSession, Long> total =
        session -> Long.parseLong(others.readRows(session).getFirst()) + readBalance(session, 1);
    runBesideWriter(
        _ -> formatTransfer(1),
        () ->
            ParallelTasks.runTasks(
                128, 32, () -> {}, _ -> assertThat(runWithRetry(harness, total)).isZero()));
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
    String query = "SELECT balance FROM account ORDER BY id + 1";
    String versionUpdate = " WITH 1 AS done MATCH (v:versions) SET v.account = v.account + 1";
    try (ConnectorHarness copying =
        declareAccounts(
            isDeclared
                ? Map.of("version", Map.of("label", "versions", "property", "account"))
                : Map.of())) {
      List<String> earlierRows = copying.readRowsFromCopies(query);
      runCypher(formatTransfer(1) + versionUpdate);
      List<String> expected = harness.readRows(query);
      assertThat(copying.readRows(query)).isEqualTo(expected).isNotEqualTo(earlierRows);
      assertThat(copying.readRowsFromCopies(query)).isEqualTo(expected);

      Function<BackendSession, List<?>> versionReader =
          session -> session.readTableVersions(List.of(copying.getTable("account")));
      List<?> versions = runWithRetry(copying, versionReader);
      runCypher("CREATE (:other)");
      assertThat(runWithRetry(copying, versionReader).equals(versions)).isEqualTo(isDeclared);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnInvariantBetweenThePartsOfASearchOrScan(boolean isScan) {
    // The first and the last account are in different parts, and the first is listed twice.
    String keys =
        IntStream.concat(IntStream.rangeClosed(1, 3000), IntStream.of(1))
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    BoundFragment balances =
        harness.prepareQuery(
            "SELECT balance FROM account" + (isScan ? "" : " WHERE id = ANY ('{" + keys + "}')"));
    Runnable read =
        () -> {
          long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
          SessionOptions options =
              new SessionOptions(false, 1, deadlineNanos, (count, action) -> action.accept(count));
          try (BackendSession session = harness.getConnector().openSession(options)) {
            List<String> rows = balances.readRows(session);
            session.verifySnapshot();
            assertThat(rows).hasSize(ACCOUNT_COUNT);
            assertThat(rows.stream().mapToLong(Long::parseLong).sum()).isZero();
          }
        };
    // A read that a busy machine slows beyond the interval between commits rightly gets 40001.
    runBesideWriter(
        Math.max(COMMIT_INTERVAL_MILLIS, 2 * measureMedianMillis(read)),
        _ -> formatTransfer(1),
        () -> IntStream.range(0, 30).forEach(_ -> read.run()));
  }

  private long measureMedianMillis(Runnable read) {
    long[] durations = new long[21];
    for (int index = 0; index < durations.length; index++) {
      // A recent commit makes the connector send the same parts as beside a writer.
      runCypher(formatTransfer(1));
      long startNanos = System.nanoTime();
      read.run();
      durations[index] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
    Arrays.sort(durations);
    return durations[durations.length / 2];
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
          assertThat(failure).hasMessageContainingAll("\"version\"", "\"append_only\"");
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
    runBesideWriter(COMMIT_INTERVAL_MILLIS, statements, reader);
  }

  private void runBesideWriter(
      long intervalMillis, LongFunction<String> statements, Runnable reader) {
    AtomicLong commitCount = new AtomicLong();
    Runnable commit = () -> runCypher(statements.apply(commitCount.incrementAndGet()));
    commit.run();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      ScheduledFuture<?> writer =
          executor.scheduleAtFixedRate(commit, 0, intervalMillis, TimeUnit.MILLISECONDS);
      reader.run();
      assertThat(writer.isDone()).as("the writer has failed").isFalse();
    }
  }
}
