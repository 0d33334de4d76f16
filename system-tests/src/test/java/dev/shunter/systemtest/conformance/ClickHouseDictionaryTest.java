package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** LIM12: a dictionary over a table of the same server belongs to the query's snapshot. */
final class ClickHouseDictionaryTest extends ClickHouseFixture {
  private static final String TABLE_SOURCE = "DB '@' TABLE 'invoices'";

  /** The invoice is inserted after its order, and the session has not seen that order. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "default | DIRECT | DB '@' TABLE 'invoices' | dictionary",
        "default | DIRECT | TABLE invoices | lookup",
        "default | DIRECT | QUERY 'SELECT k, v FROM @.invoices' | dictionary",
        "default | DIRECT | HOST 'localhost' TABLE 'invoices' | called",
        "default | DIRECT | TABLE 'invoices' | forwarded",
        "default | HASHED | TABLE 'invoices' | dictionary",
        "default | HASHED | QUERY 'SELECT k, v FROM @.invoices' | lookup",
        "default | DIRECT | TABLE 'invoices' WHERE 'v > 0' | lookup",
        "dictionary_listing | HASHED | DB 'hidden_@' TABLE 'invoices' | lookup",
        "dictionary_reader | DIRECT | TABLE 'invoices' | lookup"
      })
  void rejectsALaterStateOfTheDictionary(String user, String layout, String source, String relation)
      throws Exception {
    assertLaterStateIsRejected(user, layout, source, relation);
  }

  /** The user cannot see the reloads or the table, or only a default expression has the call. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "dictionary_reader | HASHED | TABLE 'invoices' | lookup",
        "dictionary_listing | DIRECT | DB 'hidden_@' TABLE 'invoices' | lookup",
        "default | DIRECT | TABLE 'invoices' | computed"
      })
  @KnownBug(id = "LIM12", symptom = "Expecting code to raise a throwable")
  void rejectsALaterStateOfAnUntrackedDictionary(
      String user, String layout, String source, String relation) throws Exception {
    assertLaterStateIsRejected(user, layout, source, relation);
  }

  private void assertLaterStateIsRejected(
      String user, String layout, String source, String relation) throws Exception {
    createDictionary(layout, source);
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = openSession(own, relation)) {
      String query = "SELECT k FROM " + relation + " ORDER BY k";
      assertThat(own.prepareQuery("SELECT k FROM orders").readRows(session)).containsExactly("1");
      insertInvoice();
      assertThatThrownBy(
              () -> {
                own.prepareQuery(query).readRows(session);
                session.verifySnapshot();
              })
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(own.readRows(query)).containsExactly("1", "2");
    }
  }

  /** Only a reload changes a dictionary in memory, and only its table changes a direct one. */
  @ParameterizedTest
  @CsvSource({
    "default, HASHED, lookup, invoices",
    "default, HASHED, dictionary, invoices",
    "default, DIRECT, lookup, orders",
    "default, DIRECT, dictionary, orders",
    "dictionary_reader, HASHED, lookup, orders",
    "dictionary_reader, HASHED, lookup, invoices"
  })
  void acceptsInsertsThatDoNotChangeTheDictionary(
      String user, String layout, String relation, String changedTable) throws Exception {
    createDictionary(layout, TABLE_SOURCE);
    // The time of a reload has whole seconds, so it can cause a retry until its second has ended.
    Thread.sleep(1_100);
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = openSession(own, relation)) {
      assertThat(own.prepareQuery("SELECT k FROM orders").readRows(session)).containsExactly("1");
      executeStatements(
          "INSERT INTO @.orders VALUES (2, 2)", "INSERT INTO @." + changedTable + " VALUES (3, 3)");
      assertThat(own.prepareQuery("SELECT k FROM " + relation).readRows(session))
          .containsExactly("1");
      session.verifySnapshot();
    }
  }

  /** PUB855. Nothing changes the dictionaries or their tables. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "dictionary_reader | HASHED | DB 'hidden_@' TABLE 'invoices'",
        "dictionary_reader | HASHED | QUERY 'SELECT k, v FROM @.invoices'",
        "dictionary_reader | DIRECT | DB 'hidden_@' TABLE 'invoices'",
        "dictionary_reader | DIRECT | QUERY 'SELECT k, v FROM hidden_@.invoices'",
        "default | DIRECT | QUERY 'SELECT k, v FROM @.invoices'",
        "default | DIRECT | TABLE 'invoices' WHERE 'v > 0'"
      })
  void readsTwoDictionariesBesideInsertsIntoAnotherTable(String user, String layout, String source)
      throws Exception {
    createDictionary(layout, source);
    executeStatements(
        formatDictionary("other", layout, source),
        "CREATE VIEW @.combined AS SELECT k FROM @.lookup WHERE dictHas('@.other', k)");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = openSession(own, "combined")) {
      assertThat(own.readRows("SELECT k FROM dictionary JOIN other USING (k)"))
          .containsExactly("1");
      assertThat(own.prepareQuery("SELECT k FROM orders").readRows(session)).containsExactly("1");
      executeStatement("INSERT INTO @.orders VALUES (2, 2)");
      assertThat(own.prepareQuery("SELECT k FROM combined").readRows(session)).containsExactly("1");
      session.verifySnapshot();
    }
  }

  @Test
  void readsADirectDictionaryAloneWhileItsTableChanges() throws Exception {
    createDictionary("DIRECT", TABLE_SOURCE);
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(false, 1)) {
      assertThat(own.prepareQuery("SELECT k FROM dictionary").readRows(session))
          .containsExactly("1");
      executeStatement("INSERT INTO @.invoices VALUES (2, 2)");
      session.verifySnapshot();
    }
  }

  @ParameterizedTest
  @CsvSource({"dictionary", "lookup"})
  void readsADeclaredExternalDictionaryInItsOwnSnapshot(String relation) throws Exception {
    createDictionary("DIRECT", TABLE_SOURCE);
    try (ConnectorHarness own = createHarness(Map.of("external_tables", List.of("dictionary")));
        BackendSession session = openSession(own, relation)) {
      assertThat(own.prepareQuery("SELECT k FROM orders").readRows(session)).containsExactly("1");
      insertInvoice();
      assertThat(own.prepareQuery("SELECT k FROM " + relation).readRows(session))
          .containsExactlyInAnyOrder("1", "2");
      session.verifySnapshot();
    }
  }

  /** As a planner does, announces the relation of a later statement. */
  private static BackendSession openSession(ConnectorHarness own, String relation) {
    return own.getConnector()
        .openSession(
            new SessionOptions(
                true,
                1,
                System.nanoTime() + Duration.ofMinutes(2).toNanos(),
                SpareConnections.NONE,
                List.of(own.prepareQuery("SELECT k FROM " + relation).plan())));
  }

  private void insertInvoice() throws Exception {
    executeStatements(
        "INSERT INTO @.orders VALUES (2, 2)",
        "INSERT INTO @.invoices VALUES (2, 2)",
        "INSERT INTO hidden_@.invoices VALUES (2, 2)",
        "SYSTEM RELOAD DICTIONARY @.dictionary");
  }

  private static String formatDictionary(String name, String layout, String source) {
    return "CREATE DICTIONARY @.%s (k UInt64, v Int32) PRIMARY KEY k SOURCE(CLICKHOUSE(%s)) LAYOUT(%s())%s"
        .formatted(name, source, layout, layout.equals("DIRECT") ? "" : " LIFETIME(0)");
  }

  private void createDictionary(String layout, String source) throws Exception {
    createDatabase(
        "CREATE TABLE @.orders (k UInt64, v Int32) ORDER BY k AS SELECT 1, 1",
        "CREATE TABLE @.invoices (k UInt64, v Int32) ORDER BY k AS SELECT 1, 1",
        "CREATE DATABASE hidden_@",
        "CREATE TABLE hidden_@.invoices ORDER BY k AS SELECT * FROM @.invoices",
        formatDictionary("dictionary", layout, source),
        "CREATE TABLE @.computed (n UInt64, k UInt64 ALIAS 1 + dictHas('@.dictionary', n)) ORDER BY n",
        "INSERT INTO @.computed VALUES (0), (2)",
        "CREATE VIEW @.lookup AS SELECT number AS k FROM numbers(5) WHERE dictGet('@.dictionary', 'v', number) > 0",
        "CREATE VIEW @.called AS SELECT k FROM dictionary('@.dictionary')",
        "CREATE TABLE @.forwarded (k UInt64, v Int32) ENGINE = Dictionary('@.dictionary')",
        "SYSTEM RELOAD DICTIONARY @.dictionary");
  }
}
