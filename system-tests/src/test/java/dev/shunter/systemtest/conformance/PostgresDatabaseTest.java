package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The PostgreSQL connector on databases as users have them. */
final class PostgresDatabaseTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String WORDS =
      """
      CREATE TABLE words (id int PRIMARY KEY, plain text, german varchar(9) %s, folded text %s,
        padded char(4), tags text[]);
      INSERT INTO words SELECT n, w, w, w, w, ARRAY[w]
      FROM unnest(ARRAY['a', 'B', 'b', 'ab', 'É', 'é', 'Z', '', NULL]) WITH ORDINALITY t(w, n);
      CREATE INDEX words_plain ON words (plain)
      """;

  private static PostgresFixture server;
  private static Connection connection;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
    connection = server.getConnection();
    server.executeStatement(WORDS.formatted("", ""));
    server.executeStatement(
        "CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
    server.executeStatement(
        "CREATE DATABASE western TEMPLATE template0 ENCODING 'WIN1252' LOCALE_PROVIDER libc");
    server.executeIn(
        "english",
        "CREATE COLLATION folding (provider = icu, locale = 'und-u-ks-level1', deterministic = false);"
            + WORDS.formatted("COLLATE \"de-x-icu\"", "COLLATE folding"));
    server.executeIn("western", WORDS.formatted("", ""));
  }

  @AfterAll
  static void stopServer() throws SQLException {

    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"english", "western"})
  void treatsTextAsTheReferenceInAnyLocale(String database) {
    List<String> templates =
        List.of(
            "SELECT id FROM words WHERE @ BETWEEN 'B' AND 'a' ORDER BY id",
            "SELECT id FROM words WHERE @ = 'b' OR @ IN ('É', 'ab') ORDER BY id",
            "SELECT id FROM words WHERE @ = '🚚' OR id = 1",
            "SELECT id FROM words ORDER BY @, id",
            "SELECT id FROM words WHERE @ ILIKE 'é' OR @ ~ '^[[:upper:]]' ORDER BY id",
            "SELECT upper(@), greatest(@, 'C'), @ || 'x' < 'a', id::text < @ FROM words ORDER BY id",
            "SELECT min(@), max(@), count(DISTINCT @), string_agg(@, '' ORDER BY @) FROM words",
            "SELECT @, count(*) FROM words GROUP BY @ ORDER BY 1 LIMIT 6",
            "SELECT a.id, b.id FROM words a JOIN words b ON a.@ = b.german ORDER BY 1, 2",
            "SELECT id FROM words WHERE @ IN (SELECT folded::text COLLATE pg_c_utf8 FROM words WHERE id < 3) ORDER BY id",
            "SELECT w FROM (SELECT (@)::text AS w FROM words UNION SELECT german COLLATE pg_c_utf8 FROM words) u ORDER BY w",
            "SELECT id, rank() OVER (ORDER BY @) FROM words WHERE tags < '{a}' ORDER BY id");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", database)).discoverTables()) {
      for (String column :
          List.of(
              "plain", "german COLLATE pg_c_utf8", "folded::text COLLATE pg_c_utf8", "padded")) {
        for (String template : templates) {
          String query = template.replace("@", column);
          PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
          assertThat(run.outcome())
              .as("%s as %s", query, run.nativeTexts())
              .isEqualTo(Outcome.queryReference(connection, "RESET ALL", query));
          if (database.equals("english")) {
            assertThat(run.shortfall()).as(query).isNull();
          }
        }
      }
    }
  }

  @Test
  void returnsEveryRowDespiteAFuzzySearchLimit() throws SQLException {
    server.executeStatement("CREATE DATABASE fuzzy");
    server.executeIn(
        "fuzzy",
        """
        CREATE TABLE tagged AS SELECT n, ARRAY[1] AS tags FROM generate_series(1, 20000) n;
        CREATE INDEX ON tagged USING gin (tags);
        CREATE VIEW matches AS SELECT n FROM tagged WHERE tags @> ARRAY[1];
        ALTER DATABASE fuzzy SET gin_fuzzy_search_limit = 10;
        ALTER DATABASE fuzzy SET enable_seqscan = off
        """);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "fuzzy")).discoverTables()) {
      assertThat(harness.readRows("SELECT count(*) FROM matches")).containsExactly("20000");
    }
  }

  /** PUB305. */
  @Test
  void resolvesZoneAbbreviationsAsTheReference() throws SQLException {
    String table = "CREATE TABLE arrivals AS SELECT timestamptz '2024-01-01 20:00Z' AS instant";
    server.executeStatement(table);
    server.executeStatement("CREATE DATABASE indian");
    server.executeIn(
        "indian", table + "; ALTER DATABASE indian SET timezone_abbreviations = 'India'");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "indian")).discoverTables()) {
      for (String expression :
          List.of(
              "instant AT TIME ZONE 'IST'",
              "instant::timestamp AT TIME ZONE 'ist'",
              "date_trunc('day', instant, 'IST')")) {
        String query = "SELECT " + expression + " FROM arrivals";
        assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome())
            .as(query)
            .isEqualTo(Outcome.queryReference(connection, "SET TIME ZONE 'UTC'", query));
      }
      for (String name : List.of("UTC", "Asia/Kolkata", "UTC+3", "+05:30")) {
        String query = "SELECT instant AT TIME ZONE '" + name + "' FROM arrivals";
        assertThat(harness.runPushed(query, ZoneOffset.UTC).shortfall()).as(query).isNull();
      }
      // Only PostgreSQL 18 reads this name as the abbreviation of the session's zone.
      assertThat(
              harness
                  .runPushed(
                      "SELECT instant AT TIME ZONE '+04' FROM arrivals", ZoneId.of("Asia/Dubai"))
                  .shortfall())
          .isNotNull();
    }
  }

  /** QRY521. */
  @Test
  void keepsNullElementsWhateverArrayNullsIs() throws SQLException {
    String table =
        """
        CREATE EXTENSION IF NOT EXISTS citext;
        CREATE TYPE tier AS ENUM ('basic', 'gold');
        CREATE TABLE members (surname citext, tier tier, labels text);
        INSERT INTO members VALUES ('Adams', 'basic', '{a,NULL}'), ('Null', 'gold', '{}')
        """;
    server.executeStatement("CREATE DATABASE with_nulls");
    server.executeStatement("CREATE DATABASE without_nulls");
    server.executeIn("with_nulls", table);
    server.executeIn(
        "without_nulls", table + "; ALTER DATABASE without_nulls SET array_nulls = off");
    try (ConnectorHarness harness =
            server.createHarness(Map.of("database", "without_nulls")).discoverTables();
        Connection reference = server.openDatabase("with_nulls")) {
      for (String expression :
          List.of(
              "surname IN ('adams', NULL)",
              "tier NOT IN ('basic', NULL)",
              "surname = ANY ('{}')",
              "surname = 'ADAMS' AND tier = 'basic'",
              "array_to_string(labels::text[], '+')")) {
        String query = "SELECT " + expression + " FROM members ORDER BY tier";
        assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome())
            .as(query)
            .isEqualTo(Outcome.queryReference(reference, "RESET ALL", query));
      }
    }
  }

  /** PUB307. */
  @Test
  void ignoresTheOperatorsAndAggregatesOfExtensions() throws SQLException {
    String table =
        "CREATE TABLE depots AS SELECT ARRAY[n, NULL] AS ids, n::varchar AS code FROM generate_series(1, 3) n";
    server.executeStatement(table);
    server.executeStatement("CREATE DATABASE extended");
    server.executeIn(
        "extended",
        table
            + """
            ; CREATE EXTENSION intarray;
            CREATE FUNCTION reject_arrays(int[], int[]) RETURNS boolean RETURN false;
            CREATE OPERATOR = (FUNCTION = reject_arrays, LEFTARG = int[], RIGHTARG = int[]);
            CREATE FUNCTION reject_texts(varchar, varchar) RETURNS boolean RETURN false;
            CREATE OPERATOR = (FUNCTION = reject_texts, LEFTARG = varchar, RIGHTARG = varchar);
            CREATE OPERATOR < (FUNCTION = reject_texts, LEFTARG = varchar, RIGHTARG = varchar);
            CREATE AGGREGATE max(int[]) (SFUNC = array_cat, STYPE = int[])
            """);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "extended")).discoverTables()) {
      for (String query :
          List.of(
              "SELECT ids @> ARRAY[1], ids && ARRAY[2], ids <@ ids FROM depots ORDER BY code",
              "SELECT ids = '{1,NULL}', ids IS DISTINCT FROM '{2,NULL}' FROM depots ORDER BY code",
              "SELECT count(*) FROM depots a JOIN depots b ON a.code = b.code OR a.code < b.code",
              "SELECT count(*) FROM depots a JOIN depots b ON a.ids IS NOT DISTINCT FROM b.ids",
              "SELECT count(*) FROM depots WHERE ids IN (SELECT ids FROM depots WHERE code > '1')",
              "SELECT nullif(ids, '{1,NULL}') FROM depots ORDER BY code",
              "SELECT max(ids) FROM depots")) {
        PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
        assertThat(run.outcome())
            .as("%s as %s", query, run.nativeTexts())
            .isEqualTo(Outcome.queryReference(connection, "RESET ALL", query));
      }
    }
  }

  /** PUB307. */
  @Test
  void ignoresAComparisonInASchemaThatPrecedesTheSystemCatalog() throws SQLException {
    String table =
        "CREATE TABLE trips AS SELECT date '2024-01-01' AS first_day, date '2024-01-01' AS last_day, timestamp '2024-01-01 12:00' AS start";
    server.executeStatement(table);
    server.executeStatement("CREATE DATABASE shadowed");
    server.executeIn(
        "shadowed",
        table
            + """
            ; CREATE FUNCTION reject_dates(date, date) RETURNS boolean RETURN false;
            CREATE OPERATOR = (FUNCTION = reject_dates, LEFTARG = date, RIGHTARG = date);
            CREATE OPERATOR <= (FUNCTION = reject_dates, LEFTARG = date, RIGHTARG = date);
            CREATE DOMAIN date AS timestamp;
            ALTER DATABASE shadowed SET search_path = store, public, pg_catalog
            """);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "shadowed")).discoverTables()) {
      for (String condition :
          List.of(
              "first_day = last_day",
              "first_day BETWEEN last_day AND last_day",
              "first_day IN (last_day, date '2020-01-01')",
              "first_day = ANY ('{2024-01-01}')",
              "first_day IN (SELECT last_day FROM trips)",
              "first_day IS NOT DISTINCT FROM date '2024-01-01'",
              "NOT (first_day IS DISTINCT FROM last_day)",
              "nullif(first_day, last_day) IS NULL",
              "start::date = first_day")) {
        String query = "SELECT count(*) FROM trips WHERE " + condition;
        PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
        assertThat(run.outcome().rows())
            .as("%s as %s", query, run.nativeTexts())
            .containsExactly("1");
      }
    }
  }

  /** QRY521. */
  @Test
  void keepsNullElementsOfAPaddedArrayWhateverArrayNullsIs() throws SQLException {
    server.executeStatement("CREATE DATABASE padded");
    server.executeIn(
        "padded",
        """
        CREATE COLLATION folding (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
        CREATE TABLE labels (id int, codes char(4)[] COLLATE folding);
        INSERT INTO labels VALUES (1, ARRAY['a', NULL, 'NULL']), (2, '{}'), (3, NULL);
        ALTER DATABASE padded SET array_nulls = off
        """);
    try (ConnectorHarness harness =
        server.createHarness(Map.of("database", "padded")).discoverTables()) {
      assertThat(harness.readRows("SELECT codes FROM labels WHERE id < 3 ORDER BY id"))
          .containsExactly("{\"a   \",NULL,\"NULL\"}", "{}");
      assertThat(harness.readRows("SELECT count(codes) FROM labels")).containsExactly("2");
    }
  }

  @Test
  void keepsEqualityOnACollatedColumnIndexable() throws SQLException {
    try (ConnectorHarness harness =
            server.createHarness(Map.of("database", "english")).discoverTables();
        Connection english = server.openDatabase("english")) {
      Sql.executeStatement(english, "SET enable_seqscan = off");
      String text =
          harness
              .prepareQuery("SELECT id FROM words WHERE plain = ANY($1)", List.of("a"))
              .prepared()
              .getNativeText();
      assertThat(
              Queries.readRows(english, "EXPLAIN " + text.replace("$1", "'{a}'::text[]"))
                  .toString())
          .contains("words_plain");
    }
  }

  /** PUB42. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"details ->> 'reference' | 'reference', 'a'", "left(code, 3) | 3, 'a'"})
  void usesAnExpressionIndexUnderALinguisticCollation(String expression, String arguments)
      throws SQLException {
    server.executeIn(
        "english",
        """
        DROP TABLE IF EXISTS parcels;
        CREATE TABLE parcels (id int, code text, details jsonb);
        CREATE INDEX parcels_expression ON parcels ((%s))
        """
            .formatted(expression));
    try (ConnectorHarness harness =
            server.createHarness(Map.of("database", "english")).discoverTables();
        Connection english = server.openDatabase("english")) {
      String text =
          harness
              .prepareQuery("SELECT id FROM parcels WHERE " + expression + " = 'a'")
              .prepared()
              .getNativeText();
      Sql.executeStatement(english, "SET enable_seqscan = off; PREPARE search AS " + text);
      assertThat(Queries.readRows(english, "EXPLAIN EXECUTE search(" + arguments + ")").toString())
          .as(text)
          .contains("parcels_expression");
    }
  }

  @Test
  void readsOrdinaryTypesAndMixedCaseNames() throws SQLException {
    server.executeStatement(
        """
        CREATE TYPE mood AS ENUM ('sad', 'happy');
        CREATE DOMAIN price AS numeric(6,2);
        CREATE DOMAIN small_price AS price;
        CREATE TABLE "Mixed ""Case" ("Id" smallint, r real, n numeric, u uuid, j json, b jsonb,
          bytes bytea, t time, z timestamptz, ts timestamp, d date, i interval, a int[], c char(4),
          p small_price, m mood, moods mood[], address inet, span int4range);
        INSERT INTO "Mixed ""Case" VALUES (1, 0.1, 0.1234567890123, gen_random_uuid(), '{"a":  1}',
          '{"b": [1.50]}', '\\x00ff', '23:59:59.999999', '2025-03-09 02:30+01', 'infinity',
          '0100-01-01 BC', '1 month -2 days 3 seconds', '{1,NULL}', 'ab', 9.5, 'sad', '{happy}',
          '10.0.0.0/8', '[1,5)');
        INSERT INTO "Mixed ""Case" ("Id", m) VALUES (2, 'happy')
        """);
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      for (String query :
          List.of(
              "SELECT m, moods, address FROM \"Mixed \"\"Case\" ORDER BY m",
              "SELECT * FROM \"Mixed \"\"Case\" ORDER BY \"Id\"",
              "SELECT b -> 'b', j ->> 'a', p * 2, r > 0.1 FROM \"Mixed \"\"Case\" WHERE c = 'ab' AND m = 'sad'")) {
        Outcome expected = Outcome.queryReference(connection, "SET TIME ZONE 'UTC'", query);
        assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome()).isEqualTo(expected);
        assertThat(harness.runUnpushed(query, ZoneOffset.UTC)).isEqualTo(expected);
      }
    }
  }

  @Test
  void discoversEverySchemaWithOnlyTheKeysThatHold() throws SQLException {
    server.executeStatement(
        """
        CREATE SCHEMA billing;
        CREATE TABLE billing.bills (a int, b int NOT NULL, c text, PRIMARY KEY (b, a));
        CREATE INDEX ON billing.bills (c, lower(c), a);
        CREATE TABLE billing.parent (id int PRIMARY KEY);
        CREATE TABLE billing.child () INHERITS (billing.parent);
        CREATE VIEW billing.totals AS SELECT count(*) FROM billing.bills
        """);
    try (ConnectorHarness harness = server.createHarness(Map.of())) {
      Map<String, Table> tables = new HashMap<>();
      harness
          .getConnector()
          .discoverTables()
          .forEach(table -> tables.put(table.getQualifiedName(), table));
      assertThat(tables).containsKeys("shop.words", "shop_billing.totals");
      assertThat(tables.get("shop_billing.bills").primaryKey()).containsExactly(1, 0);
      assertThat(tables.get("shop_billing.bills").accessPaths())
          .containsExactly(List.of(1, 0), List.of(2));
      assertThat(tables.get("shop_billing.parent").primaryKey()).isEmpty();
    }
  }

  @Test
  void followsAColumnWhoseTypeChanges() throws SQLException {
    server.executeStatement("CREATE TABLE widened AS SELECT 7::int8 AS value");
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      BoundFragment fragment = harness.prepareQuery("SELECT value FROM widened");
      for (int index = 0; index < 10; index++) {
        assertThat(readOnce(harness, fragment)).containsExactly("7");
      }
      server.executeStatement("ALTER TABLE widened ALTER value TYPE float8");
      assertThatThrownBy(() -> readOnce(harness, fragment))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(harness.discoverTables().readRows("SELECT value / 2 FROM widened"))
          .containsExactly("3.5");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE @ (id int)                                  | TRUNCATE @
      CREATE TABLE @ (id int)                                  | DROP TABLE @; CREATE TABLE @ (id int)
      CREATE TABLE @ (id int) PARTITION BY LIST (id); CREATE TABLE @_all PARTITION OF @ DEFAULT | TRUNCATE @_all
      CREATE TABLE @_base (id int); CREATE VIEW @ AS TABLE @_base | TRUNCATE @_base
      """)
  void neverReadsAReloadedTableAsEmpty(String definition, String removal) throws SQLException {
    String name = "reloaded" + Math.abs((long) (definition + removal).hashCode());
    server.executeStatement((definition + "; INSERT INTO @ VALUES (1)").replace("@", name));
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      BoundFragment scan = harness.prepareQuery("SELECT id FROM " + name);
      try (BackendSession session = harness.openSession(true, 1)) {
        harness.prepareQuery("SELECT count(*) FROM words").readRows(session);
        server.executeStatement((removal + "; INSERT INTO @ VALUES (2)").replace("@", name));
        assertThatThrownBy(() -> scan.readRows(session))
            .isInstanceOf(SnapshotChangedException.class);
      }
      try (BackendSession session = harness.openSession(true, 1)) {
        assertThat(scan.readRows(session)).containsExactly("2");
      }
    }
  }

  @Test
  void yieldsToDdlThatQueuesBetweenTwoConnectionsOfASession() throws Exception {
    server.executeStatement("CREATE TABLE contended AS SELECT generate_series(1, 3) AS id");
    FutureTask<?> truncation =
        new FutureTask<>(
            () -> {
              server.executeIn("postgres", "TRUNCATE contended");
              return null;
            });
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 4)) {
      harness.prepareQuery("SELECT count(*) FROM contended").readRows(session);
      Thread.startVirtualThread(truncation);
      waitUntil(
          "TRUNCATE waits for its lock",
          TIMEOUT,
          () -> Sql.queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
      // While one statement occupies the connection that holds the lock, the next needs another.
      BoundFragment count = harness.prepareQuery("SELECT max(id) FROM contended");
      assertThatThrownBy(
              () ->
                  harness
                      .prepareQuery("SELECT min(id) FROM contended")
                      .executeIn(session, 1, _ -> count.readRows(session)))
          .isInstanceOf(SnapshotChangedException.class);
    }
    truncation.get();
  }

  @Test
  void showsARowOnceThoughAnUpdateMovesItDuringASplitScan() throws SQLException {
    server.executeStatement("CREATE TABLE moving AS SELECT generate_series(1, 200000) AS id");
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 4)) {
      BoundFragment scan = harness.prepareQuery("SELECT id FROM moving");
      harness.prepareQuery("SELECT count(*) FROM words").readRows(session);
      server.executeStatement("UPDATE moving SET id = -id WHERE id % 1000 = 0");
      List<String> rows = new ArrayList<>();
      scan.executeIn(
          session,
          4,
          batch -> ConnectorHarness.formatRows(batch, scan.plan().columns(), ZoneOffset.UTC, rows));
      assertThat(rows.stream().mapToLong(Long::parseLong).sum()).isEqualTo(200_000L * 200_001 / 2);
      assertThat(countTransactions()).isGreaterThan(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsTheServerEndAnAbandonedTransaction(boolean isUsedAgain) throws Exception {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      BoundFragment scan = harness.prepareQuery("SELECT id FROM words");
      try (BackendSession session = openTransactionWithShortTimeout(harness, scan)) {
        waitUntil("the transaction ends", TIMEOUT, () -> countTransactions() == 0);
        if (isUsedAgain) {
          assertThatThrownBy(() -> scan.readRows(session)).isInstanceOf(SqlException.class);
        }
      }
      assertThat(readOnce(harness, scan)).hasSize(9);
    }
  }

  @Test
  void replacesPooledConnectionsThatTheServerClosed() throws SQLException {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      server.executeStatement(
          "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'shunter'");
      assertThat(harness.readRows("SELECT count(*) FROM words")).containsExactly("9");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"scram-sha-256", "md5", "password"})
  void authenticatesWithAPassword(String method) throws Exception {
    String user = "user " + method;
    server.executeStatement(
        "SET password_encryption = '%s'; CREATE ROLE \"%s\" LOGIN PASSWORD 'sécret'; GRANT SELECT (id) ON words TO \"%2$s\""
            .formatted(method.equals("md5") ? method : "scram-sha-256", user));
    Path rules = getDataDirectory().resolve("pg_hba.conf");
    Files.writeString(
        rules, "host all \"" + user + "\" samenet " + method + "\n" + Files.readString(rules));
    server.executeStatement("SELECT pg_reload_conf()");
    waitUntil(
        "a wrong password is refused",
        TIMEOUT,
        () ->
            findFailure(Map.of("user", user, "password", "wrong"))
                .contains("password authentication failed"));
    assertThat(findFailure(Map.of("user", user))).contains("requires a password");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("user", user, "password", "sécret")).discoverTables()) {
      assertThat(harness.readRows("SELECT * FROM words WHERE id = 2")).containsExactly("2");
    }
  }

  @Test
  void verifiesTheServersCertificateAsConfigured() throws Exception {
    assertThat(findFailure(Map.of("tls", Map.of("mode", "require"))))
        .contains("does not offer TLS");
    SandboxSecrets secrets =
        new SandboxSecrets(SharedFixtures.createDirectory("tls").resolve("secrets"));
    secrets.createFiles();
    installFile(secrets.getCertificateFile(), "server.crt");
    installFile(secrets.getKeyFile(), "server.key");
    server.executeStatement("ALTER SYSTEM SET ssl = on");
    server.executeStatement("SELECT pg_reload_conf()");
    waitUntil(
        "TLS works",
        TIMEOUT,
        () -> findFailure(Map.of("tls", Map.of("mode", "require"))).isEmpty());
    String authority = secrets.getAuthorityFile().toString();
    assertThat(
            findFailure(
                Map.of("tls", Map.of("mode", "verify_authority", "authority_file", authority))))
        .isEmpty();
    assertThat(findFailure(Map.of("tls", Map.of("mode", "verify_authority"))))
        .contains("certification path");
    assertThat(findFailure(Map.of("tls", Map.of("authority_file", authority))))
        .contains("subject alternative names");
  }

  /** Returns why the connector cannot reach the server, or an empty text if it can. */
  private static String findFailure(Map<String, Object> overrides) {
    try (ConnectorHarness harness = server.createHarness(overrides)) {
      harness.discoverTables();
      return "";
    } catch (BackendUnavailableException exception) {
      return exception.getMessage();
    }
  }

  private static List<String> readOnce(ConnectorHarness harness, BoundFragment fragment) {
    try (BackendSession session = harness.openSession(false, 1)) {
      return fragment.readRows(session);
    }
  }

  /**
   * Returns a session whose transaction was open after {@code scan}. If the deadline passes before
   * that is observed, another session gets twice the timeout.
   */
  private static BackendSession openTransactionWithShortTimeout(
      ConnectorHarness harness, BoundFragment scan) throws SQLException {
    for (long timeoutMillis = 700; ; timeoutMillis *= 2) {
      long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
      BackendSession session =
          harness.getConnector().openSession(new SessionOptions(true, 1, deadlineNanos));
      Throwable failure = catchThrowable(() -> scan.readRows(session));
      if (failure == null && countTransactions() > 0) {
        return session;
      }
      session.close();
      if (System.nanoTime() - deadlineNanos < 0 || 2 * timeoutMillis > TIMEOUT.toMillis()) {
        throw new AssertionError("no transaction is open after the scan", failure);
      }
    }
  }

  private static long countTransactions() throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'shunter' AND xact_start IS NOT NULL");
  }

  private static void installFile(Path source, String name) throws IOException, SQLException {
    Path file = Files.copy(source, getDataDirectory().resolve(name));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.setOwner(file, Files.getOwner(getDataDirectory()));
  }

  private static Path getDataDirectory() throws SQLException {
    return Path.of(Queries.readValue(connection, "SHOW data_directory"));
  }
}
