package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Validated copies of PostgreSQL tables. */
final class PostgresCopyTest {
  private static final String ALL_ROWS = "SELECT * FROM item ORDER BY id";
  private static PostgresFixture server;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    server.executeStatement(
        """
        DROP TABLE IF EXISTS item, other CASCADE;
        CREATE TABLE item (id int PRIMARY KEY, parent bigint, price numeric, twice int GENERATED ALWAYS AS (id * 2));
        INSERT INTO item SELECT id, nullif(id % 7, 0), 1.0 FROM generate_series(1, 5000) id;
        CREATE TABLE other AS SELECT id, -price AS price FROM item
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM item WHERE parent IN (3, 0, NULL, 3, 5) ORDER BY id DESC",
        "SELECT parent, sum(price), count(DISTINCT twice) FROM item WHERE parent = 2 GROUP BY 1",
        "SELECT i.id, o.price FROM item i LEFT JOIN other o ON o.id = i.parent ORDER BY -i.id LIMIT 9",
        "SELECT count(*) FROM item a, (SELECT FROM other LIMIT 20) b"
      })
  void evaluatesFragmentsAsTheBackendDoes(String query) {
    try (ConnectorHarness harness = createHarness()) {
      assertThat(harness.readRowsFromCopies(query)).isNotEmpty().isEqualTo(readExpected(query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET price = 1.00 WHERE id = 7",
        "DELETE FROM item WHERE id = 7",
        "INSERT INTO item VALUES (0)",
        "TRUNCATE item",
        "ALTER TABLE item ALTER price TYPE numeric USING price + 1",
        "ALTER TABLE item ALTER twice SET EXPRESSION AS (id * 3)"
      })
  void showsEachChangeToTheNextQuery(String change) throws SQLException {
    try (ConnectorHarness harness = createHarness()) {
      List<String> earlierRows = harness.readRowsFromCopies(ALL_ROWS);
      server.executeStatement(change);
      List<String> expected = readExpected(ALL_ROWS);
      assertThat(harness.readRows(ALL_ROWS)).isEqualTo(expected).isNotEqualTo(earlierRows);
      assertThat(harness.readRowsFromCopies(ALL_ROWS)).isEqualTo(expected);
    }
  }

  @Test
  void detectsAChangedDefinition() throws SQLException {
    try (ConnectorHarness harness = createHarness()) {
      harness.readRowsFromCopies(ALL_ROWS);
      server.executeStatement("ALTER TABLE item DROP CONSTRAINT item_pkey");
      assertThatThrownBy(() -> harness.readRows(ALL_ROWS))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  @Test
  void keepsAVersionBesideOtherWritesAndVacuum() throws SQLException {
    try (ConnectorHarness harness = createHarness()) {
      List<?> versions = readVersions(harness);
      server.executeStatement("DELETE FROM other");
      server.executeStatement("VACUUM FREEZE item");
      assertThat(readVersions(harness)).isEqualTo(versions);
    }
  }

  /** KA26. A sum of 64-bit hashes can be equal for two sets of rows. */
  @Test
  void givesEachStateItsOwnCryptographicDigest() throws SQLException {
    Set<String> digests = new HashSet<>();
    try (ConnectorHarness harness = createHarness()) {
      for (int id = 1; id <= 20; id++) {
        server.executeStatement("UPDATE item SET price = price WHERE id = " + id);
        Matcher digest = Pattern.compile("[0-9a-f]{64}").matcher(readVersions(harness).toString());
        assertThat(digest.find()).as("the version has a SHA-256 digest").isTrue();
        assertThat(digests.add(digest.group())).isTrue();
      }
    }
  }

  @Test
  void copiesNoRelationThatDependsOnMoreThanItsRows() throws SQLException {
    server.executeStatement(
        "CREATE VIEW recent AS SELECT id, now() FROM item; ALTER TABLE other ENABLE ROW LEVEL SECURITY");
    try (ConnectorHarness harness = createHarness()) {
      assertThat(Stream.of("item", "other", "recent"))
          .filteredOn(
              name ->
                  harness.getConnector().findCopySource().findTracking(harness.getTable(name))
                      != null)
          .containsExactly("item");
    }
  }

  @Test
  void givesConcurrentQueriesOneCurrentStateOfTwoTables() throws Exception {
    String query =
        "SELECT sum(i.price + o.price)::int, max(i.price)::int FROM item i JOIN other o USING (id)";
    AtomicInteger committedPrice = new AtomicInteger(1);
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (ConnectorHarness harness = createHarness();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable reader =
          () -> {
            while (isWriting.get()) {
              int minimumPrice = committedPrice.get();
              String row = harness.readRows(query).getFirst();
              assertThat(row).startsWith("0|");
              assertThat(Integer.parseInt(row.substring(2))).isGreaterThanOrEqualTo(minimumPrice);
            }
          };
      List<Future<?>> readers =
          List.of(threads.submit(reader), threads.submit(reader), threads.submit(reader));
      try {
        while (committedPrice.get() < 20) {
          harness.readRowsFromCopies(query);
          server.executeStatement(
              "WITH i AS (UPDATE item SET price = price + 1 WHERE id = 1) UPDATE other SET price = price - 1 WHERE id = 9");
          committedPrice.incrementAndGet();
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<?> result : readers) {
        result.get();
      }
    }
  }

  private static ConnectorHarness createHarness() {
    return server.createHarness(Map.of()).discoverTables();
  }

  private static List<?> readVersions(ConnectorHarness harness) {
    return List.copyOf(
        harness
            .getConnector()
            .findCopySource()
            .readBarrier(
                Set.of(new CopySource.Scope(harness.getTable("item"), null)),
                System.nanoTime() + TimeUnit.MINUTES.toNanos(1))
            .values());
  }

  private static List<String> readExpected(String query) {
    return Outcome.queryReference(server.getConnection(), "RESET ALL", query).rows();
  }
}
