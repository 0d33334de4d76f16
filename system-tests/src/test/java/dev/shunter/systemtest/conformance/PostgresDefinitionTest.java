package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The PostgreSQL connector with a database's own types and settings, and with concurrent DDL. */
final class PostgresDefinitionTest {
  /** After this many executions, a connection checks only a table's version. */
  private static final int WARM_UP_COUNT = 6;

  private static PostgresFixture server;
  private static int tableCount;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
    server.executeStatement(
        """
        CREATE EXTENSION citext;
        CREATE COLLATION folding (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
        CREATE COLLATION german (provider = icu, locale = 'de');
        CREATE TYPE priority AS ENUM ('low', 'medium', 'high');
        CREATE TYPE period AS (level priority, days int4multirange);
        CREATE TYPE pair AS (name text, amount money);
        CREATE TABLE anchor (id int);
        CREATE TABLE words AS
          SELECT w COLLATE german AS german, w COLLATE "C" AS code, w::name COLLATE "C" AS label, w AS plain
          FROM unnest(ARRAY['Äpfel', 'apfel', 'Zoë b']) w;
        CREATE TYPE spelling AS (german text COLLATE german, code text COLLATE "C", label name, plain text);
        CREATE TYPE entry AS (spelling spelling, folded text COLLATE folding);
        CREATE TABLE entries AS SELECT s, ARRAY[s] AS list, (s, 'Alpha')::entry AS entry
          FROM (SELECT (german, code, label, plain)::spelling AS s FROM words) w;
        CREATE TABLE typed (id int, level priority, email citext, address inet, amount money, code char(4),
          token uuid, span int4multirange, folded text COLLATE folding, period period, pairs pair[]);
        INSERT INTO typed VALUES
          (1, 'high', 'Zürich', '10.0.0.1', 9, 'ab', md5('')::uuid, '{[1,5)}', 'Alpha', ('low', '{[1,2)}'), '{"(a,1)"}'),
          (2, 'medium', 'b', '9.0.0.1/8', 1000, 'c', NULL, '{[10,20)}', 'b', ('high', NULL), '{}'),
          (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, (NULL, NULL), NULL);
        INSERT INTO typed (id) VALUES (4)
        """);
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM typed ORDER BY level, id",
        "SELECT lower((s).code), lower((s).label), lower((s).plain), lower(s::text) FROM entries ORDER BY (s).plain",
        "SELECT lower((list[1]).code), lower((entry).spelling.code), (entry).folded::text || 'x' FROM entries ORDER BY 1",
        "SELECT lower((u).code), lower((u).plain) FROM (SELECT DISTINCT unnest(list) AS u FROM entries) e ORDER BY 1",
        "SELECT lower((w).code), lower((w).plain) FROM (SELECT w FROM words w) e ORDER BY 1",
        "SELECT lower(code), upper(label), initcap(label || 'é'), code ILIKE 'ä%', label ~* '^ä', code ~ '^[À-Ö]' FROM words ORDER BY code",
        "SELECT regexp_replace(w, '[[:alpha:]]', 'é', 'g'), lower(w COLLATE pg_c_utf8), lower('É'::name) FROM (SELECT plain COLLATE \"C\" AS w FROM words) s ORDER BY w",
        "SELECT german, count(*) FROM words WHERE german IN ('apfel', 'Äpfel') OR german LIKE 'Z%' GROUP BY 1 ORDER BY german COLLATE \"C\"",
        "SELECT count(*) FROM words WHERE german < 'b' COLLATE \"C\"",
        "SELECT max(level), max(email), max(address), max(amount), sum(amount * 2) FROM typed",
        "SELECT id FROM typed WHERE level >= 'medium' AND email LIKE 'zÜ%' AND address << '10.0.0.0/8'",
        "SELECT id, level::text = 'none', code::text IN ('ab ', 'c'), email::text = 'B' FROM typed ORDER BY id",
        "SELECT period IS NULL, period IS NOT NULL, (period).level, to_json(pairs) FROM typed ORDER BY id",
        "SELECT count(period), count(span), max(span::text) FROM typed WHERE folded::text COLLATE \"C\" <> 'alpha'"
      })
  void evaluatesADatabasesOwnTypesAsItDoes(String query) {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      Outcome expected = Outcome.queryReference(server.getConnection(), "RESET ALL", query);
      assertThat(expected.rows()).isNotEmpty();
      assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome()).isEqualTo(expected);
      assertThat(harness.runUnpushed(query, ZoneOffset.UTC)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "folded = code",
        "max(span)",
        "greatest(span, span)",
        "ARRAY[folded] @> ARRAY[folded]",
        "max(ARRAY[span])",
        "span || 'x'",
        "count(DISTINCT folded)",
        "coalesce(span, '{[1,1]}')",
        "to_json(span)"
      })
  void refusesOperationsOnOpaqueTypes(String expression) {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThatThrownBy(() -> harness.readRows("SELECT " + expression + " FROM typed"))
          .hasMessageContaining("::text");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM words ORDER BY german || 'x'",
        "SELECT 1 FROM words WHERE german BETWEEN 'a' AND 'b'",
        "SELECT upper(german::varchar) FROM words",
        "SELECT (SELECT upper(o.german)) FROM words o",
        "SELECT 1 FROM entries ORDER BY s",
        "SELECT 1 FROM entries ORDER BY (list[1]).german",
        "SELECT upper((entry).spelling.german) FROM entries",
        "SELECT rank() OVER (ORDER BY german) FROM words",
        "SELECT string_agg(plain, '' ORDER BY german) FROM words",
        "SELECT max(w) FROM (SELECT plain AS w FROM words UNION SELECT german FROM words) u",
        "WITH w AS (SELECT german FROM words) SELECT (SELECT 1 FROM w i WHERE i.german < o.german) FROM w o"
      })
  void refusesOrderAndCaseUnderABackendsCollation(String query) {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThatThrownBy(() -> harness.readRows(query))
          .hasMessageContaining("collation \"public.german (de)\"; add COLLATE");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      level   | level = 'high'
      level   | level IN ('high', 'low')
      level   | level = 'high'::varchar
      email   | email = 'ZÜRICH'
      email   | email IN ('ZÜRICH', 'x')
      address | address = '10.0.0.1'
      amount  | amount = '$9'
      folded  | folded = 'ALPHA'
      folded  | folded IN ('älpha', 'x')
      code    | code = ANY ('{ab,x}'::text[])
      token   | token::text IN ('d41d8cd9-8f00-b204-e980-0998ecf8427e', 'x')
      """)
  void searchesIndexes(String column, String condition) throws Exception {
    String name = "indexed" + tableCount++;
    server.executeStatement(
        "CREATE TABLE @ AS TABLE typed; INSERT INTO @ SELECT t.* FROM typed t, generate_series(1, 3000) WHERE id = 2; CREATE INDEX ON @ (#); ANALYZE @"
            .replace("@", name)
            .replace("#", column));
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThat(harness.readRows("SELECT id FROM " + name + " WHERE " + condition))
          .containsExactly("1");
    }
    waitUntil(
        "the index scan is reported",
        Duration.ofSeconds(10),
        () ->
            Sql.queryLong(
                    server.getConnection(),
                    "SELECT idx_tup_read FROM pg_stat_user_indexes WHERE relname = '" + name + "'")
                == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, a)",
        "ALTER TABLE @ ALTER a DROP NOT NULL",
        "ALTER TABLE @ ALTER a TYPE citext",
        "ALTER TABLE @ RENAME a TO c; ALTER TABLE @ RENAME b TO a; ALTER TABLE @ RENAME c TO b",
        "CREATE TABLE @_child () INHERITS (@)",
        "ALTER TYPE @_enum ADD VALUE 'w' BEFORE 'x'",
        "ALTER TYPE @_enum RENAME VALUE 'x' TO 'y'",
        "ALTER TYPE @_record ADD ATTRIBUTE y int",
        "ALTER TABLE @ RENAME TO @_old; CREATE TABLE @ (LIKE @_old)"
      })
  void detectsAChangedDefinitionInTheNextStatement(String change) throws SQLException {
    for (boolean isMultiStatement : List.of(false, true)) {
      String name = "changed" + tableCount++;
      server.executeStatement(
          "CREATE TYPE @_enum AS ENUM ('x'); CREATE TYPE @_record AS (x int); CREATE TABLE @ (id int PRIMARY KEY, a text NOT NULL, b text, e @_enum, r @_record)"
              .replace("@", name));
      try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
        BoundFragment count = harness.prepareQuery("SELECT count(*) FROM " + name);
        readRepeatedly(harness, count, isMultiStatement, "0");
        server.executeStatement(
            "INSERT INTO @ VALUES (1, ''); CREATE INDEX ON @ (b); ANALYZE @".replace("@", name));
        readRepeatedly(harness, count, isMultiStatement, "1");
        server.executeStatement(change.replace("@", name));
        try (BackendSession session = harness.openSession(isMultiStatement, 1)) {
          assertThatThrownBy(() -> count.readRows(session))
              .isInstanceOf(SnapshotChangedException.class);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      @      | 1 | ALTER TABLE @ ATTACH PARTITION @_spare FOR VALUES IN (2)       | 2
      @_view | 1 | ALTER TABLE @_rest ATTACH PARTITION @_spare FOR VALUES IN (2)  | 2
      @_root | 0 | ALTER TABLE @_spare INHERIT @_root                             | 1
      @      | 1 | ALTER TABLE @_rest DETACH PARTITION @_one                      | 0
      @      | 1 | DROP TABLE @_one                                               | 0
      @      | 1 | ALTER TABLE @ DETACH PARTITION @_rest                          | 0
      @      | 1 | BEGIN; SAVEPOINT s; TRUNCATE @_one; COMMIT                     | 0
      @_view | 1 | CREATE OR REPLACE VIEW @_view AS SELECT id FROM @ WHERE id > 1 | 0
      """)
  void detectsDdlAfterTheSnapshot(
      String relation, String earlierCount, String change, String laterCount) throws SQLException {
    for (String name : List.of(createHierarchy(), createWideHierarchy())) {
      try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
        BoundFragment count =
            harness.prepareQuery("SELECT count(*) FROM " + relation.replace("@", name));
        readRepeatedly(harness, count, true, earlierCount);
        assertChangeIsDetected(harness, count, change.replace("@", name));
        readRepeatedly(harness, count, true, laterCount);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM ANALYZE @",
        "CREATE INDEX ON @_one (id)",
        "BEGIN; TRUNCATE @; ROLLBACK",
        "INSERT INTO @ VALUES (1)"
      })
  void keepsASnapshotDespiteMaintenance(String maintenance) throws SQLException {
    String name = createHierarchy();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      harness.prepareQuery("SELECT id FROM anchor").readRows(session);
      server.executeStatement(maintenance.replace("@", name));
      assertThat(harness.prepareQuery("SELECT count(*) FROM " + name).readRows(session))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "libc LOCALE 'C'",
        "icu ICU_LOCALE 'en-US'",
        "builtin BUILTIN_LOCALE 'PG_UNICODE_FAST'"
      })
  void comparesCitextAsItsDatabaseDoes(String locale) throws SQLException {
    String database = "locale" + tableCount++;
    server.executeStatement(
        "CREATE DATABASE " + database + " TEMPLATE template0 LOCALE_PROVIDER " + locale);
    server.executeIn(
        database,
        "CREATE EXTENSION citext; CREATE TABLE words AS SELECT unnest('{a,A,é,É,i,İ,ΑΣ,ας,ασ}'::citext[]) AS w");
    String query =
        "SELECT count(*), count(DISTINCT w), count(*) FILTER (WHERE w IN ('É', 'I'::citext)) FROM words a JOIN words b USING (w)";
    try (ConnectorHarness harness =
            server.createHarness(Map.of("database", database)).discoverTables();
        Connection connection = server.openDatabase(database)) {
      Outcome expected = Outcome.queryReference(connection, "RESET ALL", query);
      assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome()).isEqualTo(expected);
      assertThat(harness.runUnpushed(query, ZoneOffset.UTC)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM typed WHERE folded::text = 'alpha'",
        "SELECT DISTINCT folded::text || 'x' FROM typed",
        "SELECT count(DISTINCT folded::text) FROM typed",
        "SELECT strpos(folded::text, 'ALPHA') FROM typed",
        "SELECT count(*) OVER (PARTITION BY f::text) FROM (SELECT folded AS f FROM typed) t",
        "SELECT 'alpha' IN (SELECT (entry).folded::text FROM entries)"
      })
  void refusesEqualityUnderANondeterministicCollation(String query) {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThatThrownBy(() -> harness.readRows(query))
          .hasMessageFindingMatch("collation \"public.folding .*\"; add COLLATE");
    }
  }

  @Test
  void detectsDdlOnAPartitionThatWasAddedAfterDiscovery() throws SQLException {
    String name = createHierarchy();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      server.executeStatement(
          "CREATE TABLE @_new PARTITION OF @ FOR VALUES IN (2) PARTITION BY LIST (id); CREATE TABLE @_leaf PARTITION OF @_new DEFAULT; INSERT INTO @ VALUES (2)"
              .replace("@", name));
      BoundFragment count = harness.prepareQuery("SELECT count(*) FROM " + name);
      readRepeatedly(harness, count, true, "2");
      assertChangeIsDetected(harness, count, "TRUNCATE " + name + "_leaf");
    }
  }

  @Test
  void readsAForeignTableInOneStateBesideAnotherStatement() throws Exception {
    server.executeStatement(
        """
        CREATE EXTENSION IF NOT EXISTS postgres_fdw;
        CREATE SERVER itself FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres');
        CREATE USER MAPPING FOR public SERVER itself OPTIONS (user '%s', password_required 'false');
        CREATE TABLE counter AS SELECT 1 AS n;
        CREATE FOREIGN TABLE remote_counter (n int) SERVER itself OPTIONS (table_name 'counter')
        """
            .formatted(server.getPort(), server.getConnection().getMetaData().getUserName()));
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 4)) {
      BoundFragment read = harness.prepareQuery("SELECT n FROM remote_counter");
      assertThat(read.readRows(session)).containsExactly("1");
      server.executeStatement("UPDATE counter SET n = 2");
      ParallelTasks.runTasks(
          40, 4, () -> {}, _ -> assertThat(read.readRows(session)).containsExactly("1"));
    }
  }

  /** HIST502: the idle session's query may wait, in another backend, for the same migration. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void endsAnIdleTransactionThatBlocksDdl(int connectionCount) throws SQLException {
    String name = createHierarchy();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession blocking = harness.openSession(true, connectionCount);
        BackendSession unrelated = harness.openSession(true, connectionCount)) {
      BoundFragment anchor = harness.prepareQuery("SELECT id FROM anchor");
      List<String> anchorRows = anchor.readRows(unrelated);
      harness.prepareQuery("SELECT count(*) FROM " + name).readRows(blocking);
      server.executeIn("postgres", "SET lock_timeout = '30s'; TRUNCATE " + name);
      assertThatThrownBy(() -> anchor.readRows(blocking))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(anchor.readRows(unrelated)).isEqualTo(anchorRows);
    }
  }

  /** HIST506. The proxy passes nothing on, as if the planner were paused. */
  @Test
  void releasesTheLocksOfASilentPlanner() throws Exception {
    String name = createHierarchy();
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), server.getPort());
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      harness.prepareQuery("SELECT count(*) FROM " + name).readRows(session);
      proxy.setInterceptor(_ -> resumption.join());
      try {
        server.executeIn("postgres", "SET lock_timeout = '12s'; TRUNCATE " + name);
      } finally {
        resumption.complete(true);
      }
    }
  }

  @Test
  void readsAParentAloneAndAPartitionByName() throws SQLException {
    String name = createHierarchy();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThat(harness.readRows("SELECT count(*) FROM ONLY " + name)).containsExactly("0");
      assertThat(harness.readRows("SELECT count(*) FROM " + name + "_one")).containsExactly("1");
    }
  }

  @Test
  void evaluatesViewsUnderTheDatabasesSettingsAndTheClientsTimeZone() throws SQLException {
    server.executeStatement("CREATE DATABASE european");
    server.executeIn(
        "european",
        """
        CREATE TABLE events AS SELECT '01/02/2024' AS day, timestamptz '2024-01-01 20:00+00' AS at, 'a\\b' AS path;
        CREATE VIEW days AS SELECT day::date AS parsed, at::date AS local FROM events;
        ALTER DATABASE european SET DateStyle = 'German, DMY';
        ALTER DATABASE european SET standard_conforming_strings = off
        """);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "european")).discoverTables()) {
      assertThat(harness.readRows("SELECT parsed::text FROM days")).containsExactly("2024-02-01");
      assertThat(harness.readRows("SELECT day::date FROM events WHERE path LIKE 'a\\\\b'"))
          .containsExactly("2024-01-02");
      assertThat(harness.runUnpushed("SELECT local FROM days", ZoneId.of("Asia/Tokyo")).rows())
          .containsExactly("2024-01-02");
      assertThat(harness.readRows("SELECT local FROM days")).containsExactly("2024-01-01");
    }
  }

  @Test
  void servesTheOtherTablesBesideUnreadableOnes() throws SQLException {
    server.executeStatement(
        """
        CREATE EXTENSION IF NOT EXISTS postgres_fdw;
        CREATE SERVER loopback FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'missing');
        CREATE USER MAPPING FOR public SERVER loopback OPTIONS (password_required 'false');
        CREATE FOREIGN TABLE broken (id int) SERVER loopback;
        CREATE ROLE restricted LOGIN;
        GRANT SELECT ON typed, broken TO restricted
        """
            .formatted(server.getPort()));
    try (ConnectorHarness harness =
        server.createHarness(Map.of("user", "restricted")).discoverTables()) {
      assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).toString())
          .contains("anchor", "grant SELECT");
      assertThatThrownBy(() -> harness.readRows("TABLE broken"))
          .hasMessageContaining("loopback")
          .isNotInstanceOf(BackendUnavailableException.class);
      assertThat(
              harness
                  .runUnpushed(
                      "SELECT count(*) FROM typed a JOIN typed b USING (level)", ZoneOffset.UTC)
                  .rows())
          .containsExactly("2");
    }
  }

  private static void assertChangeIsDetected(
      ConnectorHarness harness, BoundFragment fragment, String change) throws SQLException {
    try (BackendSession session = harness.openSession(true, 1)) {
      harness.prepareQuery("SELECT id FROM anchor").readRows(session);
      server.executeStatement(change);
      assertThatThrownBy(() -> fragment.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  private static String createHierarchy() throws SQLException {
    String name = "hierarchy" + tableCount++;
    server.executeStatement(
        """
        CREATE TABLE @ (id int) PARTITION BY LIST (id);
        CREATE TABLE @_rest PARTITION OF @ DEFAULT PARTITION BY LIST (id);
        CREATE TABLE @_one PARTITION OF @_rest FOR VALUES IN (1);
        INSERT INTO @ VALUES (1);
        CREATE VIEW @_view AS TABLE @;
        CREATE TABLE @_root (id int);
        CREATE TABLE @_child () INHERITS (@_root);
        CREATE TABLE @_spare AS SELECT 2 AS id
        """
            .replace("@", name));
    return name;
  }

  /** Gives each parent of a hierarchy more children than a statement's checks name. */
  private static String createWideHierarchy() throws SQLException {
    String name = createHierarchy();
    for (int index = 100; index < 140; index++) {
      server.executeStatement(
          """
          CREATE TABLE @_top# PARTITION OF @ FOR VALUES IN (#);
          CREATE TABLE @_inner# PARTITION OF @_rest FOR VALUES IN (-#);
          CREATE TABLE @_child# () INHERITS (@_root)
          """
              .replace("@", name)
              .replace("#", String.valueOf(index)));
    }
    return name;
  }

  private static void readRepeatedly(
      ConnectorHarness harness,
      BoundFragment fragment,
      boolean isMultiStatement,
      String expectedRow) {
    for (int count = 0; count < WARM_UP_COUNT; count++) {
      try (BackendSession session = harness.openSession(isMultiStatement, 1)) {
        assertThat(fragment.readRows(session)).containsExactly(expectedRow);
      }
    }
  }
}
