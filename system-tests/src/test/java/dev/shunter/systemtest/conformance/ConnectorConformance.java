package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.ConformanceData.BACKEND;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;

/**
 * The suite that every connector passes. A subclass names its backend, and declares what it pushes
 * and how to observe the backend's running statements. This part covers snapshots and failures.
 */
public abstract class ConnectorConformance extends SemanticsConformance {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(1);
  private static final int FAILURE_TIMEOUT_SECONDS = 5;
  private static final int WRITE_COUNT = 12;
  private static final String LARGE_SCAN = "SELECT id, padding FROM numbers";
  private static final String ENTRY_SCAN = "SELECT entry_id FROM entries";
  private static final String LOOK_UP = "SELECT bucket FROM numbers WHERE id = 100";

  private final AtomicLong lastEntryId = new AtomicLong(100);

  protected ConnectorConformance(Engines engines, BackendKind kind) {
    super(engines, kind);
  }

  /**
   * Returns a query that the backend evaluates entirely, for at least 20 seconds; null if the
   * backend does no such work, as a file store does not.
   */
  protected String getSlowQuery() {
    return "SELECT count(*) FROM numbers a JOIN numbers b ON a.bucket = b.bucket"
        + " JOIN numbers c ON c.bucket = b.bucket WHERE a.id + b.id <> c.id";
  }

  /** Counts the connector's statements in the backend's own process list. */
  protected abstract long countRunningStatements() throws Exception;

  /** Tests whether a session keeps its snapshot, rather than only detecting that it lost it. */
  protected boolean hasSnapshots() {
    return true;
  }

  /** Commits one new row of the table {@code entries}, with this value in both columns. */
  protected void insertEntry(long entryId) throws Exception {
    Path directory = getServer().getAddress().directory().resolve("growth/entry-" + entryId);
    getServer().addRows(ConformanceData.createEntry(kind, entryId, directory));
  }

  @Test
  void estimatesTheRowCountWithoutAScan() {
    PreparedFragment estimate =
        harness.getConnector().prepareRowEstimate(harness.getTable("numbers"));
    if (estimate == null) {
      // The probes then read runs of the index.
      assertThat(
              harness
                  .runPushed(
                      "SELECT id FROM numbers WHERE id >= 5 ORDER BY id LIMIT 9", ZoneOffset.UTC)
                  .shortfall())
          .isNull();
      return;
    }
    BoundFragment count = harness.prepareQuery("SELECT id::bigint FROM numbers");
    assertThat(readNumbers(count, estimate).getAverage())
        .isCloseTo(readNumbers(count, count.prepared()).getCount(), withinPercentage(10));
  }

  @Test
  void samplesRowsFromTheWholeTable() {
    BoundFragment ids = harness.prepareQuery("SELECT id FROM numbers");
    PreparedFragment sample =
        harness
            .getConnector()
            .prepareSample(
                new PlanNode.Scan(harness.getTable("numbers"), ids.plan().columns(), List.of(0)),
                4000);
    if (sample == null) {
      // The probes then read ranges of the key.
      assertThat(
              harness
                  .runPushed(
                      "SELECT * FROM numbers WHERE id BETWEEN 5 AND 99 LIMIT 9", ZoneOffset.UTC)
                  .shortfall())
          .isNull();
      return;
    }
    LongSummaryStatistics all = readNumbers(ids, ids.prepared());
    LongSummaryStatistics sampled = readNumbers(ids, sample);
    assertThat(sampled.getCount()).isBetween(2000L, 6000L);
    assertThat(sampled.getAverage()).isCloseTo(all.getAverage(), withinPercentage(15));
  }

  /** Runs {@code prepared} in place of {@code query}, whose one column is an integer. */
  private LongSummaryStatistics readNumbers(BoundFragment query, PreparedFragment prepared) {
    try (BackendSession session = harness.openSession(false, 1)) {
      return new BoundFragment(query.plan(), prepared, query.context())
          .readRows(session).stream().mapToLong(Long::parseLong).summaryStatistics();
    }
  }

  @Test
  void hidesOrDetectsAWriteBetweenStatements() throws Exception {
    BoundFragment scan = harness.prepareQuery(ENTRY_SCAN);
    long entryId = lastEntryId.incrementAndGet();
    try (BackendSession session = harness.openSession(true, 2)) {
      List<String> before = scan.readRows(session);
      insertEntry(entryId);
      List<String> after = scan.readRows(session);
      session.verifySnapshot();
      assertThat(after).containsExactlyInAnyOrderElementsOf(before);
    } catch (SnapshotChangedException exception) {
      assertThat(hasSnapshots()).as("%s", exception).isFalse();
    }
    assertThat(harness.readRows(ENTRY_SCAN)).contains(Long.toString(entryId));
  }

  /** The invariant: concurrent and consecutive scans of one session return the same rows. */
  @Test
  void showsOneSnapshotBesideAContinuousWriter() throws Exception {
    BoundFragment scan = harness.prepareQuery(ENTRY_SCAN);
    FutureTask<?> writer =
        startTask(
            () -> {
              for (int index = 0; index < WRITE_COUNT; index++) {
                insertEntry(lastEntryId.incrementAndGet());
                Thread.sleep(40);
              }
              return null;
            });
    Set<Integer> rowCounts = new HashSet<>();
    for (boolean isWriting = true; isWriting; ) {
      isWriting = !writer.isDone();
      try (BackendSession session = harness.openSession(true, 2)) {
        FutureTask<List<String>> concurrentScan = startTask(() -> scan.readRows(session));
        List<String> first = scan.readRows(session);
        List<String> second = concurrentScan.get();
        List<String> third = scan.readRows(session);
        session.verifySnapshot();
        assertThat(second).containsExactlyInAnyOrderElementsOf(first);
        assertThat(third).containsExactlyInAnyOrderElementsOf(first);
        rowCounts.add(first.size());
      } catch (SnapshotChangedException | ExecutionException exception) {
        if (hasSnapshots()
            || (exception instanceof ExecutionException
                && !(exception.getCause() instanceof SnapshotChangedException))) {
          throw exception;
        }
        isWriting = true;
      }
    }
    writer.get();
    assertThat(rowCounts).contains(harness.readRows(ENTRY_SCAN).size());
  }

  @Test
  void propagatesTheSinksExceptionAndContinuesTheSession() {
    RuntimeException enough = new IllegalStateException("enough rows");
    try (BackendSession session = harness.openSession(true, 1)) {
      BoundFragment scan = harness.prepareQuery(LARGE_SCAN);
      assertThatThrownBy(
              () ->
                  scan.executeIn(
                      session,
                      1,
                      _ -> {
                        throw enough;
                      }))
          .isSameAs(enough);
      assertThat(harness.prepareQuery(LOOK_UP).readRows(session)).containsExactly("3");
    }
  }

  @Test
  void cancelsInsideTheBackend() throws Exception {
    try (BackendSession session = harness.openSession(false, 1)) {
      if (getSlowQuery() != null) {
        FutureTask<?> query = startSlowQuery(session);
        session.cancel();
        assertFailure(query, SqlException.class);
        waitUntil("no statement runs", CANCEL_TIMEOUT, () -> countRunningStatements() == 0);
      }
      session.cancel();
      assertThatThrownBy(() -> harness.prepareQuery(LOOK_UP).readRows(session))
          .isInstanceOf(SqlException.class);
    }
    assertThat(harness.readRows(LOOK_UP)).containsExactly("3");
  }

  @Test
  void letsTheBackendEnforceTheDeadline() throws Exception {
    if (getSlowQuery() == null) {
      assertThat(countRunningStatements()).isZero();
      return;
    }
    SessionOptions options = new SessionOptions(false, 1, System.nanoTime() + SECONDS.toNanos(1));
    try (BackendSession session = harness.getConnector().openSession(options)) {
      assertThat(assertFailure(startSlowQuery(session), SqlException.class).getState().getCode())
          .isEqualTo("57014");
      waitUntil("no statement runs", CANCEL_TIMEOUT, () -> countRunningStatements() == 0);
    }
  }

  @Test
  void reportsAStreamThatIsCut() throws Exception {
    int port = getServer().getAddress().port();
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), port);
        ConnectorHarness proxied =
            new ConnectorHarness(BACKEND, replacePort(port, proxy.getPort())).discoverTables()) {
      proxy.setResponseBudget(300_000);
      assertUnavailable(startTask(() -> proxied.readRows(LARGE_SCAN)));
      proxy.setResponseBudget(Long.MAX_VALUE);
      waitUntilAnswering(proxied);
    }
  }

  @Test
  void reportsAFrozenBackendAndResumes() throws Exception {
    BoundFragment lookUp = harness.prepareQuery(LOOK_UP);
    sandbox.pause(BACKEND);
    try (BackendSession session = harness.openSession(false, 1)) {
      FutureTask<?> query = startTask(() -> lookUp.readRows(session));
      assertUnavailable(startTask(() -> checkHealth(harness)));
      session.cancel();
      assertFailure(query, SqlException.class);
    } finally {
      sandbox.resume(BACKEND);
    }
    waitUntilAnswering(harness);
  }

  /** A difference would discard a table's plans whenever the two kinds of read alternate. */
  @Test
  void readsEachTableByNameAsADiscoveryDoes() {
    Connector connector = harness.getConnector();
    List<Table> tables = connector.discoverTables();
    RelationListing listing = connector.listRelations(RelationFilter.ALL);
    for (Table table : tables) {
      ExposedName name = ExposedName.getFrom(table);
      Discovery read =
          connector.readRelations(
              RelationFilter.ALL, Set.of(name, new ExposedName(name.schema(), "it's absent")));
      if (read != null) {
        assertThat(read.tables()).contains(table);
      }
      if (listing != null) {
        assertThat(read).isNotNull();
        assertThat(listing.relations()).extracting(ListedRelation::name).contains(name);
      }
    }
    assertThat(tables).isNotEmpty();
  }

  @Test
  void reportsADeadBackendAndResumes() throws Exception {
    sandbox.kill(BACKEND);
    try (ConnectorHarness late = new ConnectorHarness(BACKEND, getConfiguration())) {
      try {
        assertUnavailable(startTask(() -> harness.readRows(LOOK_UP)));
        assertUnavailable(startTask(() -> checkHealth(harness)));
        assertUnavailable(startTask(late::discoverTables));
      } finally {
        sandbox.start(BACKEND);
      }
      waitUntil("tables are discovered", START_TIMEOUT, () -> late.discoverTables() != null);
      waitUntilAnswering(late);
    }
    waitUntilAnswering(harness);
  }

  /** Discards one statement's request, while all other connections work. */
  protected final void assertRecoveryFromOneDroppedConnection() throws Exception {
    int port = getServer().getAddress().port();
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), port);
        ConnectorHarness proxied =
            new ConnectorHarness(BACKEND, replacePort(port, proxy.getPort())).discoverTables();
        BackendSession session = proxied.openSession(false, 1)) {
      BoundFragment lookUp =
          proxied.prepareQuery("SELECT id FROM numbers WHERE padding = 'marker'");
      AtomicBoolean isDropped = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isDropped.getAndSet(true));
      FutureTask<?> query = startTask(() -> lookUp.readRows(session));
      waitUntil("the request is discarded", START_TIMEOUT, isDropped::get);
      waitUntil(
          "the statement on the dropped connection ends",
          Duration.ofSeconds(10),
          () -> checkHealth(proxied) == null && query.isDone());
    }
  }

  protected static <T> FutureTask<T> startTask(Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    Thread.startVirtualThread(task);
    return task;
  }

  protected final FutureTask<?> startSlowQuery(BackendSession session) throws InterruptedException {
    BoundFragment fragment = harness.prepareQuery(getSlowQuery());
    FutureTask<?> query = startTask(() -> fragment.readRows(session));
    waitUntil(
        "the statement runs", START_TIMEOUT, () -> query.isDone() || countRunningStatements() > 0);
    return query;
  }

  private static Void checkHealth(ConnectorHarness target) {
    target.getConnector().checkHealth();
    return null;
  }

  private static void waitUntilAnswering(ConnectorHarness target) throws InterruptedException {
    waitUntil(
        "the backend answers",
        START_TIMEOUT,
        () -> checkHealth(target) == null && target.readRows(LOOK_UP).equals(List.of("3")));
  }

  private static void assertUnavailable(FutureTask<?> task) {
    assertThat(assertFailure(task, BackendUnavailableException.class))
        .hasMessageContaining(BACKEND);
  }

  private static <T extends Throwable> T assertFailure(FutureTask<?> task, Class<T> type) {
    return type.cast(
        assertThatThrownBy(() -> task.get(FAILURE_TIMEOUT_SECONDS, SECONDS))
            .isInstanceOf(ExecutionException.class)
            .cause()
            .isInstanceOf(type)
            .actual());
  }

  /** Replaces the backend's port, whether a key holds it as a number or inside a URI. */
  private Map<String, Object> replacePort(int port, int newPort) {
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    configuration.replaceAll(
        (_, value) ->
            switch (value) {
              case Integer number when number == port -> newPort;
              case String text -> text.replace(":" + port, ":" + newPort);
              default -> value;
            });
    return configuration;
  }
}
