package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.support.EmptyBackend;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions, privileges, locks and connections. */
abstract class MySqlDatabaseSuite extends MySqlIndexSuite {
  MySqlDatabaseSuite(Engines engines) {
    super(engines);
  }

  @Test
  void refusesRelationsOutsideTheSnapshot() throws SQLException {
    createTables(
        "CREATE TABLE unsafe (id int) ENGINE = MyISAM; CREATE VIEW derived AS SELECT id FROM unsafe");
    assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
        .map(UnservedRelation::formatMessage)
        .anyMatch(message -> message.matches(".*derived.*it is a view.*"))
        .anyMatch(message -> message.matches(".*unsafe.*storage engine MyISAM.*"));
    assertThat(harness.getConnector().mayHaveRelation("store", "unsafe")).isTrue();
    assertThat(harness.getConnector().mayHaveRelation("store", "Unsafe'🚚")).isFalse();
  }

  /** The change follows the session's snapshot, and precedes its first read of the table. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE altered MODIFY amount decimal(9,2)",
        "ALTER TABLE altered ENGINE = MyISAM",
        "ALTER TABLE altered DROP PRIMARY KEY",
        "ALTER TABLE altered DROP amount",
        "ALTER TABLE altered RENAME COLUMN amount TO former, ADD amount text",
        "TRUNCATE altered",
        "DROP TABLE altered"
      })
  void detectsAChangedTable(String change) throws SQLException {
    createTables(
        """
        DROP TABLE IF EXISTS altered, stable; CREATE TABLE stable AS SELECT 1 AS id;
        CREATE TABLE altered (id int PRIMARY KEY, amount int); INSERT INTO altered VALUES (1, 1)\
        """);
    assertThat(harness.readRows("SELECT id FROM altered")).containsExactly("1");
    try (BackendSession session = harness.openSession(true, 1)) {
      assertThat(harness.prepareQuery("SELECT id FROM stable").readRows(session)).hasSize(1);
      executeScript(change);
      assertThatThrownBy(() -> harness.prepareQuery("SELECT * FROM altered").readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  @Test
  void keepsTheSnapshotAfterAnAbortedStatement() throws SQLException {
    createTables(
        """
        CREATE TABLE counters AS
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 300)
        SELECT n FROM series\
        """);
    BoundFragment product =
        harness.prepareQuery("SELECT a.n FROM counters a, counters b, counters c");
    try (BackendSession session = harness.openSession(true, 1)) {
      for (int round = 0; round < 5; round++) {
        assertThatThrownBy(
                () ->
                    product.executeIn(
                        session,
                        1,
                        _ -> {
                          throw new IllegalStateException("enough rows");
                        }))
            .hasMessage("enough rows");
        executeScript("INSERT INTO counters VALUES (0)");
        assertThat(harness.prepareQuery("SELECT count(*) FROM counters").readRows(session))
            .containsExactly("300");
      }
    }
  }

  @Test
  void releasesTheLocksOfASessionAfterItsDeadline() throws SQLException {
    createTables("CREATE TABLE locked AS SELECT 1 AS id");
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    try (BackendSession session =
        harness.getConnector().openSession(new SessionOptions(true, 1, deadlineNanos))) {
      assertThat(harness.prepareQuery("SELECT id FROM locked").readRows(session)).hasSize(1);
      executeScript("SET lock_wait_timeout = 60; DROP TABLE locked");
    }
  }

  @Test
  void readsOnlyInReadOnlyTransactions() throws Exception {
    createTables("CREATE TABLE watched AS SELECT 1 AS id");
    try (BackendSession session = harness.openSession(true, 1)) {
      harness.prepareQuery("SELECT id FROM watched").readRows(session);
      assertThat(
              Sql.queryLong(
                  writer,
                  "SELECT count(*) FROM information_schema.innodb_trx WHERE trx_is_read_only"
                      + " AND trx_isolation_level = 'REPEATABLE READ'"))
          .isPositive();
    }
  }

  @Test
  void servesOnlyTheGrantedColumns() throws SQLException {
    createTables(
        """
        CREATE TABLE staff (id int PRIMARY KEY, name text, salary int); INSERT INTO staff VALUES (1, 'a', 9);
        CREATE USER clerk@localhost IDENTIFIED BY 'x';
        GRANT SELECT (name), UPDATE (salary) ON store.staff TO clerk@localhost\
        """);
    try (ConnectorHarness clerk = createHarness(Map.of("user", "clerk", "password", "x"))) {
      assertThat(clerk.discoverTables().readRows("SELECT * FROM staff")).containsExactly("a");
    }
  }

  @Test
  void obeysARevocationOnAnOpenConnection() throws SQLException {
    createTables(
        """
        CREATE TABLE notes (id int); INSERT INTO notes VALUES (1);
        CREATE USER intern@localhost IDENTIFIED BY 'x'; GRANT SELECT ON store.* TO intern@localhost\
        """);
    try (ConnectorHarness intern = createHarness(Map.of("user", "intern", "password", "x"))) {
      assertThat(intern.discoverTables().readRows("SELECT id FROM notes")).containsExactly("1");
      executeScript("REVOKE SELECT ON store.* FROM intern@localhost");
      assertThat(intern.runUnpushed("SELECT id FROM notes", UTC).errorCode()).startsWith("40001");
    }
  }

  /** MY5. The server caches roles and global privileges for each connection. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON store.* TO `a ``role`  | REVOKE `a ``role` FROM auditor@localhost
          GRANT SELECT ON store.* TO `a ``role`  | DROP ROLE `a ``role`
          GRANT SELECT ON *.* TO `a ``role`      | REVOKE SELECT ON *.* FROM `a ``role`
          GRANT SELECT ON *.* TO auditor@localhost | REVOKE SELECT ON *.* FROM auditor@localhost
          DROP ROLE `a ``role`; GRANT SELECT ON *.* TO auditor@localhost | REVOKE SELECT ON *.* FROM auditor@localhost
          """)
  void obeysARevokedRoleOrGlobalPrivilege(String grant, String revocation) throws SQLException {
    executeScript(
        """
        DROP TABLE IF EXISTS ledger; DROP USER IF EXISTS auditor@localhost; DROP ROLE IF EXISTS `a ``role`;
        CREATE TABLE ledger (id int); INSERT INTO ledger VALUES (1);
        CREATE USER auditor@localhost IDENTIFIED BY 'x'; CREATE ROLE `a ``role`;
        GRANT INSERT ON store.* TO auditor@localhost; GRANT `a ``role` TO auditor@localhost;
        SET DEFAULT ROLE `a ``role` %s auditor@localhost; %s\
        """
            .formatted(engines == Engines.MARIADB ? "FOR" : "TO", grant));
    Map<String, Object> keys = Map.of("user", "auditor", "password", "x");
    try (ConnectorHarness reader = createHarness(keys);
        ConnectorHarness poller = createHarness(keys)) {
      assertThat(reader.discoverTables().readRows("SELECT id FROM ledger")).containsExactly("1");
      Set<Table> tables = Set.of(poller.discoverTables().getTable("ledger"));
      executeScript(revocation);
      assertThat(reader.runUnpushed("SELECT id FROM ledger", UTC).errorCode()).startsWith("40001");
      assertThat(poller.getConnector().findChangedTables(tables)).isEqualTo(tables);
    }
  }

  @Test
  void rejectsTextThatPostgresCannotHold() throws SQLException {
    createTables("CREATE TABLE nul (body text); INSERT INTO nul VALUES (X'6100')");
    assertThat(harness.runUnpushed("SELECT body FROM nul", UTC).errorCode()).isEqualTo("22021");
    Table table = harness.getTable("nul");
    assertThat(ReadGuarantees.findFor(table).getFailingRows(table.columns().getFirst()))
        .as("a view must not let a reader's filter expose the error of a hidden row")
        .isEqualTo(ReadGuarantees.FailingRows.ANY);
  }

  @Test
  void omitsThePasswordFromErrors() {
    try (ConnectorHarness refused = createHarness(Map.of("password", "wrong-secret"))) {
      assertThatThrownBy(refused::discoverTables)
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining("Access denied")
          .hasMessageNotContaining("wrong-secret");
    }
  }

  /** A query with {@code LIMIT 0} sends no statement, and relies on this check. */
  @Test
  void findsTheChangedTables() throws SQLException {
    createTables(
        "CREATE TABLE kept (id int); CREATE TABLE widened (id int); CREATE TABLE gone (id int)");
    Set<Table> changed = Set.of(harness.getTable("widened"), harness.getTable("gone"));
    executeScript("ALTER TABLE widened ADD note text; DROP TABLE gone");
    assertThat(
            harness
                .getConnector()
                .findChangedTables(Sets.union(changed, Set.of(harness.getTable("kept")))))
        .isEqualTo(changed);
  }

  @Test
  void comparesAnUnchangedDefinitionOnlyOnce() throws SQLException {
    createTables(
        "CREATE TABLE tickets (id int AUTO_INCREMENT PRIMARY KEY); INSERT INTO tickets VALUES ()");
    harness.readRows("SELECT id FROM tickets");
    long startCount = readCounters("Com_select");
    for (int rowCount = 2; rowCount <= 21; rowCount++) {
      executeScript("INSERT INTO tickets VALUES ()");
      assertThat(harness.readRows("SELECT id FROM tickets")).hasSize(rowCount);
    }
    assertThat(readCounters("Com_select") - startCount)
        .as("2 per query, or 5 with a comparison")
        .isLessThan(60);
  }

  /** The heartbeats of the slow session pass a result that is still being read. */
  @Test
  void releasesTheLocksOfASilentPlannerButNotOfASlowOne() throws Exception {
    createTables(
        "CREATE TABLE held AS SELECT 1 AS id; CREATE TABLE streamed AS %s SELECT a.n FROM series a, series b WHERE b.n <= 10"
            .formatted(SERIES));
    int port = sandbox.getBackendServer(EmptyBackend.NAME).getAddress().port();
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), port);
        ConnectorHarness silent = createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession silentSession = silent.openSession(true, 1);
        BackendSession slowSession = harness.openSession(true, 1)) {
      AtomicBoolean hasWaited = new AtomicBoolean();
      harness
          .prepareQuery("SELECT n FROM streamed")
          .executeIn(
              slowSession,
              1,
              _ -> {
                if (!hasWaited.getAndSet(true)) {
                  silent.prepareQuery("SELECT id FROM held").readRows(silentSession);
                  proxy.setInterceptor(_ -> false);
                  Tasks.callStep(
                      "drop the locked table",
                      () -> {
                        executeScript("SET lock_wait_timeout = 30; DROP TABLE held");
                        return true;
                      });
                }
              });
      assertThat(harness.prepareQuery("SELECT count(*) FROM streamed").readRows(slowSession))
          .containsExactly("9000");
    }
  }

  @Test
  void releasesItsLocksAfterALongWaitForAnother() throws SQLException {
    createTables("CREATE TABLE migrated (id int)");
    executeScript("LOCK TABLES migrated WRITE");
    try {
      assertThatThrownBy(() -> harness.readRows("SELECT id FROM migrated"))
          .isInstanceOf(SnapshotChangedException.class);
    } finally {
      executeScript("UNLOCK TABLES");
    }
  }

  @Test
  void reportsARefusedConnectionAsTheFailureOfOneQuery() throws SQLException {
    createTables(
        """
        CREATE TABLE seats AS SELECT 1 AS id; CREATE USER single@localhost IDENTIFIED BY 'x' WITH MAX_USER_CONNECTIONS 1;
        GRANT SELECT ON store.* TO single@localhost\
        """);
    try (ConnectorHarness single =
            createHarness(Map.of("user", "single", "password", "x")).discoverTables();
        BackendSession session = single.openSession(true, 1)) {
      single.prepareQuery("SELECT id FROM seats").readRows(session);
      assertThatThrownBy(() -> single.readRows("SELECT id FROM seats"))
          .isExactlyInstanceOf(SqlException.class)
          .hasMessageContaining("has no free connection");
      assertThatCode(single.getConnector()::checkHealth).doesNotThrowAnyException();
    }
  }

  @Test
  void chargesEachRowToTheStatementAndBuffersNoOther() throws SQLException {
    createTables(
        "CREATE TABLE images (image longblob); INSERT INTO images %s SELECT repeat('x', 3000000) FROM series WHERE n <= 16"
            .formatted(SERIES));
    BoundFragment scan = harness.prepareQuery("SELECT image FROM images");
    try (BackendSession session = harness.openSession(true, 1)) {
      assertThatCode(
              () ->
                  new LimitedMeter(20_000_000).runAction(() -> scan.executeIn(session, 1, _ -> {})))
          .doesNotThrowAnyException();
      assertThatThrownBy(
              () ->
                  new LimitedMeter(2_000_000).runAction(() -> scan.executeIn(session, 1, _ -> {})))
          .hasMessage("out of memory");
    }
    assertThat(harness.readRows("SELECT count(*) FROM images")).containsExactly("16");
  }

  private static final class LimitedMeter extends WorkMeter {
    private final long byteLimit;

    LimitedMeter(long byteLimit) {
      this.byteLimit = byteLimit;
    }

    void runAction(Runnable action) {
      runAsCurrent(
          () -> {
            action.run();
            return true;
          });
    }

    @Override
    protected void reserveMemory(long byteCount) {
      if (byteCount > byteLimit) {
        throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
      }
    }
  }
}
