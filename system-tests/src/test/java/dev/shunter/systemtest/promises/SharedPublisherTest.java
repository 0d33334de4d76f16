package dev.shunter.systemtest.promises;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.systemtest.support.MemberLinks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three planners share one publisher of each real engine, also while publishers fail. */
final class SharedPublisherTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final List<String> PLANNERS = List.of("planner1", "planner2", "planner3");

  /** One column of the table's first row gets the values. */
  private record Probe(String tableName, String columnName, IntFunction<Object> values) {
    TableDefinition getTable() {
      return sandbox.getDataset().schema().getTable(tableName);
    }

    String getBackend() {
      return tableName.substring(0, tableName.indexOf('.'));
    }

    /** Reads the key, since an update drops a copy of ClickHouse that lacks its columns. */
    String formatQuery() {
      return "SELECT max(%s), count(nullif(%s, 0)) FROM %s"
          .formatted(columnName, getTable().primaryKey().getFirst(), tableName);
    }
  }

  private static final List<Probe> PROBES =
      List.of(
          new Probe("sales.orders", "priority", value -> value),
          new Probe("warehouse.shipments", "lane_id", value -> value),
          new Probe("events.carrier_events", "delay_minutes", value -> value),
          new Probe("routes.lanes", "transit_hours", value -> value),
          new Probe("lake.invoices", "amount", value -> BigDecimal.valueOf(100L * value, 2)));

  private static final Map<String, Connection> CONNECTIONS = new HashMap<>();
  private static final Map<String, WriteSession> WRITERS = new HashMap<>();
  private static final Map<String, Integer> LOG_LENGTHS = new HashMap<>();
  private static final Map<String, Integer> RESTART_LOG_LENGTHS = new HashMap<>();
  private static List<List<String>> lastPublishers;
  private static Sandbox sandbox;
  private static MemberLinks links;

  /** Exceeds all generated values. */
  private static int lastValue = 100_000_000;

  @BeforeAll
  static void startSandbox() throws Exception {
    sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("shared-publisher")
                .engines(Engines.REAL)
                .plannerCount(PLANNERS.size())
                .copyShare(null)
                .build());
    links = new MemberLinks(sandbox, PLANNERS);
    for (Probe probe : PROBES) {
      WRITERS.put(probe.getBackend(), sandbox.openWriteSession(probe.getBackend()));
    }
  }

  @AfterAll
  static void stopSandbox() throws Exception {
    for (WriteSession writer : WRITERS.values()) {
      writer.close();
    }
    sandbox.close();
    links.close();
  }

  @BeforeEach
  void waitForAllPlanners() throws Exception {
    waitForCopies(PLANNERS);
    for (String backend : List.of("sales", "events")) {
      waitUntil(
          "both standbys follow the feed of " + backend,
          TIMEOUT,
          () -> {
            String publisher = findPublisher(backend);
            return PLANNERS.stream()
                .allMatch(
                    planner -> planner.equals(publisher) || isFollowingFeed(planner, backend));
          });
    }
    // The versions then have states that the standbys' feeds cover.
    checkCurrentAnswers(PLANNERS);
    waitForCopies(PLANNERS);
    lastPublishers = listPublishers(PLANNERS.getFirst());
    PLANNERS.forEach(planner -> LOG_LENGTHS.put(planner, readLog(planner).length()));
  }

  @Test
  void readsEachEngineOnOnePlannerForAll() throws Exception {
    String barrierQuery = "SELECT name, barrier_count FROM shunter.backends ORDER BY name";
    Map<String, List<List<String>>> earlierCounts = new HashMap<>();
    for (String planner : PLANNERS) {
      earlierCounts.put(planner, readRows(getConnection(planner), barrierQuery));
    }

    checkCurrentAnswers(PLANNERS);

    // A role can pass to a planner that has returned after another test.
    Set<List<String>> publishers = new HashSet<>(lastPublishers);
    for (String planner : PLANNERS) {
      List<List<String>> counts = new ArrayList<>(readRows(getConnection(planner), barrierQuery));
      publishers.addAll(listPublishers(planner));
      counts.removeAll(earlierCounts.get(planner));
      assertThat(counts)
          .as("the backends whose barriers %s has read", planner)
          .map(row -> List.of(row.getFirst(), planner))
          .isSubsetOf(publishers);
      assertThat(
              readRows(
                  getConnection(planner),
                  "SELECT DISTINCT publisher FROM shunter.copies WHERE saved_ms IS NOT NULL"))
          .as("the publishers of the copies that %s has loaded", planner)
          .isSubsetOf(List.of(List.of(planner)));
    }
    try (Connection postgres =
        ((PostgresServer) sandbox.getBackendServer("sales")).openConnection()) {
      assertThat(Long.valueOf(readValue(postgres, "SELECT count(*) FROM pg_replication_slots")))
          .isEqualTo(PLANNERS.size());
    }
  }

  @Test
  void survivesTheDeathOfAPublisher() throws Exception {
    String publisher = findPublisher("sales");
    sandbox.kill(publisher);
    try {
      checkFailover(publisher);
    } finally {
      RESTART_LOG_LENGTHS.put(publisher, readLog(publisher).length());
      sandbox.start(publisher);
    }
  }

  @Test
  void survivesThePauseOfAPublisher() throws Exception {
    String publisher = findPublisher("events");
    sandbox.pause(publisher);
    try {
      checkFailover(publisher);
    } finally {
      sandbox.resume(publisher);
    }
    waitForCopies(PLANNERS);
    checkCurrentAnswers(PLANNERS);
  }

  @Test
  void survivesThePartitionOfAPublisher() throws Exception {
    String publisher = findPublisher("routes");
    links.isolatePlanner(publisher);
    try {
      checkFailover(publisher);
    } finally {
      links.isolatePlanner("");
    }
    waitForCopies(PLANNERS);
    checkCurrentAnswers(PLANNERS);
  }

  private static void checkFailover(String lostPlanner) throws Exception {
    List<String> others = PLANNERS.stream().filter(name -> !name.equals(lostPlanner)).toList();
    checkCurrentAnswers(others);
    waitForCopies(others);
    checkCurrentAnswers(others);
    CONNECTIONS.remove(lostPlanner).abort(Runnable::run);
    String logs =
        others.stream()
            .map(planner -> readLog(planner).substring(LOG_LENGTHS.get(planner)))
            .collect(Collectors.joining());
    assertThat(PROBES)
        .filteredOn(probe -> lastPublishers.contains(List.of(probe.getBackend(), lostPlanner)))
        .isNotEmpty()
        .allSatisfy(
            probe ->
                assertThat(logs)
                    .contains("Adopted the previous publisher's copy of " + probe.tableName)
                    .doesNotContain("Dropped the previous publisher's copy of " + probe.tableName));
  }

  private static boolean isFollowingFeed(String planner, String backend) {
    String log = readLog(planner);
    String suffix = " the change feed of backend " + backend + " as a standby";
    return log.lastIndexOf("planner follows" + suffix)
        > Math.max(
            log.lastIndexOf("all of" + suffix), RESTART_LOG_LENGTHS.getOrDefault(planner, 0));
  }

  private static String readLog(String planner) {
    return assertDoesNotThrow(() -> Files.readString(sandbox.getLogFile(planner)));
  }

  /** Each planner must return the value of a write that has just been acknowledged. */
  private static void checkCurrentAnswers(List<String> planners) throws Exception {
    for (Probe probe : PROBES) {
      TableDefinition table = probe.getTable();
      Object[] row = TableRows.readSample(sandbox.getDataset(), table, 1).rows().getFirst();
      String rowCount = Long.toString(sandbox.getDataset().countRows(table));
      for (String planner : planners) {
        Object value = probe.values.apply(++lastValue);
        WRITERS
            .get(probe.getBackend())
            .commitChanges(
                List.of(
                    new Change.Update(
                        RowFilter.createEqual(table, table.primaryKey(), row),
                        Map.of(probe.columnName, value))),
                WriteSession.Acknowledgement.DURABLE);
        assertThat(readRows(getConnection(planner), probe.formatQuery()))
            .as("%s on %s", probe.tableName, planner)
            .containsExactly(List.of(value.toString(), rowCount));
      }
    }
  }

  /** Waits until {@code planners} agree on publishers among them, whose copies serve all probes. */
  private static void waitForCopies(List<String> planners) throws Exception {
    waitUntil(
        "copies serve " + planners,
        TIMEOUT,
        () -> {
          List<String> missedProbes = new ArrayList<>();
          Set<List<List<String>>> views = new HashSet<>();
          for (String planner : planners) {
            views.add(listPublishers(planner));
            for (Probe probe : PROBES) {
              if (!readRows(getConnection(planner), "EXPLAIN ANALYZE " + probe.formatQuery())
                  .toString()
                  .contains("read from copies")) {
                missedProbes.add(probe.tableName + " on " + planner);
              }
            }
          }
          if (!missedProbes.isEmpty()) {
            throw new IllegalStateException("%s miss, with %s".formatted(missedProbes, views));
          }
          return views.size() == 1
              && views.iterator().next().stream().allMatch(row -> planners.contains(row.getLast()));
        });
  }

  private static List<List<String>> listPublishers(String planner) throws SQLException {
    return readRows(
        getConnection(planner),
        "SELECT name, coalesce(publisher, '') FROM shunter.backends ORDER BY name");
  }

  private static String findPublisher(String backend) throws SQLException {
    return readValue(
        getConnection(PLANNERS.getFirst()),
        "SELECT publisher FROM shunter.backends WHERE name = ?",
        backend);
  }

  private static Connection getConnection(String planner) throws SQLException {
    if (!CONNECTIONS.containsKey(planner)) {
      CONNECTIONS.put(planner, SharedFixtures.openConnection(sandbox, PLANNERS.indexOf(planner)));
    }
    return CONNECTIONS.get(planner);
  }
}
