package dev.shunter.server.view;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Created views over tables that changed after the last discovery. */
class StaleCatalogTest {
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION.replace("type: memory", "type: memory, refresh_interval: 1h");
    node = new TestNode(directory, configuration, new MemoryBackend());
    connection = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  /** USER11. */
  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TEMP VIEW"})
  void expandsAStarToTheCurrentColumns(String kind) throws SQLException {
    node.backend.hasAddedColumn = true;
    runSql(connection, "CREATE " + kind + " recent AS SELECT * FROM sales.orders WHERE id = 1");
    assertThat(runSql(connection, "TABLE recent")).containsExactly("1|n,1|1.50|1");
  }

  /** USER11. */
  @Test
  void storesNoViewWhoseTablesCannotBeRead() {
    node.backend.isDown = true;
    assertThat(catchState(connection, "CREATE VIEW recent AS TABLE sales.orders"))
        .isEqualTo("HV00N");
  }

  /** HIST402. As in PostgreSQL, only the expansion of a row keeps the columns of the creation. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      true  | SELECT to_jsonb(o) FROM sales.orders o WHERE id = 1
      true  | SELECT orders::text FROM sales.orders WHERE id = 1
      true  | SELECT row_to_json(o.*) FROM sales.orders o (order_id) WHERE order_id = 1
      true  | SELECT (SELECT to_json(o)) FROM sales.orders o WHERE id = 1
      true  | SELECT json_agg(o) FROM (VALUES (1), (-1)) v (id) LEFT JOIN sales.orders o USING (id) WHERE v.id > 0
      true  | SELECT o::text, count(*) FROM sales.orders o WHERE id = 1 GROUP BY o
      false | SELECT (o).* FROM sales.orders o WHERE id = 1
      false | SELECT ROW(o.*)::text FROM sales.orders o WHERE id = 1
      false | SELECT to_json(s) FROM (TABLE sales.orders) s WHERE id = 1
      false | SELECT ((array_agg(o))[1]).* FROM sales.orders o WHERE id = 1
      false | SELECT * FROM unnest(ARRAY(SELECT o FROM sales.orders o WHERE id = 1))
      """)
  void addsALaterColumnToAWholeRow(boolean hasLaterColumn, String query) throws SQLException {
    runSql(connection, "CREATE VIEW recent AS " + query);
    List<String> earlierRows = runSql(connection, query);
    node.backend.hasAddedColumn = true;
    runSql(connection, "TABLE sales.orders");
    List<String> laterRows = runSql(connection, query);
    assertThat(laterRows).isNotEqualTo(earlierRows);
    assertThat(runSql(connection, "TABLE recent"))
        .isEqualTo(hasLaterColumn ? laterRows : earlierRows);
  }

  /** HIST680, which is QRY601. */
  @Test
  void keepsTheExpansionOfAWholeRowOfAnotherView() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW whole AS SELECT o FROM sales.orders o WHERE id = 1",
        "CREATE VIEW expanded AS SELECT (o).* FROM whole");
    List<String> earlierRows = runSql(connection, "TABLE expanded");
    node.backend.hasAddedColumn = true;
    waitUntil(() -> runSql(connection, "SELECT added FROM sales.orders"));
    assertThat(catchState(connection, "TABLE expanded")).as("the SQLSTATE of the view").isNull();
    assertThat(runSql(connection, "TABLE expanded")).isEqualTo(earlierRows);
  }

  /** SCALE3. The discovery takes 6 s. */
  @ParameterizedTest
  @ValueSource(strings = {"TABLE sales.prices", "SELECT added FROM sales.orders"})
  void waitsForASlowDiscoveryOfANewName(String query) throws SQLException {
    runSql(connection, "TABLE sales.orders");
    blockDiscovery();
    node.backend.tableNames = List.of("orders", "salaries", "prices");
    node.backend.hasAddedColumn = true;
    var _ = node.backend.discoveryStart.completeOnTimeout(true, 6, TimeUnit.SECONDS);
    assertThat(runSql(connection, query)).hasSize(10);
  }

  /** SCALE3. */
  @Test
  void waitsForASlowDiscoveryAfterAnExecutionHasMetAChangedTable() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    blockDiscovery();
    node.backend.hasAddedColumn = true;
    node.backend.statementError = new SnapshotChangedException("sales");
    CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS)
        .execute(
            () -> {
              node.backend.statementError = null;
              node.backend.discoveryStart.complete(true);
            });
    assertThat(runSql(connection, "SELECT * FROM sales.orders WHERE id = 1"))
        .containsExactly("1|n,1|1.50|1");
  }

  /** SCALE3. */
  @Test
  void reportsAnAbsentTableDuringADiscoveryAndTimesOutForANewOne() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    blockDiscovery();
    try {
      node.backend.tableNames = List.of("orders", "salaries", "prices");
      assertThat(catchState(connection, "TABLE sales.absent")).isEqualTo("42P01");
      assertThat(catchState(connection, "SET statement_timeout = '5s'", "TABLE sales.prices"))
          .isEqualTo("57014");
    } finally {
      node.backend.discoveryStart.complete(true);
    }
  }

  /** SCALE1141. The table of the query is unchanged, so the discovery cannot avoid the error. */
  @Test
  void reportsAGroupingErrorDuringADiscovery() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    blockDiscovery();
    node.backend.readsByName = true;
    try {
      assertThat(
              catchState(
                  connection,
                  "SET statement_timeout = '5s'",
                  "SELECT id, count(*) FROM sales.orders"))
          .as("the error during a discovery")
          .isEqualTo("42803");
    } finally {
      node.backend.discoveryStart.complete(true);
    }
  }

  /** SCALE3. */
  @Test
  void reportsTheOutageInsteadOfAnUnknownTable() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    node.backend.isDown = true;
    assertThat(catchState(connection, "TABLE sales.prices")).isEqualTo("HV00N");
  }

  /** QRY741. */
  @Test
  void findsADroppedTableWithALimitOfZero() throws SQLException {
    assertThat(runSql(connection, "TABLE sales.salaries LIMIT 0")).isEmpty();
    node.backend.tableNames = List.of("orders");
    assertThat(catchState(connection, "TABLE sales.salaries LIMIT 0")).isEqualTo("42P01");
  }

  /** SQL201. Without the new column, the aggregate belongs to the outer query. */
  @Test
  void discoversAColumnThatTakesOverTheNameOfAnAggregatedOuterColumn() throws SQLException {
    String query =
        "SELECT n, (SELECT count(added) FROM sales.orders) FROM (SELECT 1 AS n, 2 AS added) t";
    assertThat(catchState(connection, query)).isEqualTo("42803");
    node.backend.hasAddedColumn = true;
    assertThat(runSql(connection, query)).containsExactly("1|10");
  }

  /** SQL201. */
  @Test
  void discoversThatAnAmbiguousColumnWasRenamed() throws SQLException {
    String query = "SELECT DISTINCT note FROM sales.orders, (SELECT 'outer' AS note) t";
    assertThat(catchState(connection, query)).isEqualTo("42702");
    node.backend.noteColumnName = "remark";
    assertThat(runSql(connection, query)).containsExactly("outer");
  }

  /** Returns once a discovery waits for {@code discoveryStart}, so that no earlier one runs. */
  private void blockDiscovery() {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    node.backend.discoveryStart = start;
    waitUntil(
        () -> {
          catchState(connection, "SET statement_timeout = '1s'", "TABLE sales.absent");
          assertThat(start.getNumberOfDependents()).isPositive();
          runSql(connection, "RESET statement_timeout");
        });
  }

  /** USER12. */
  @Test
  void discoversATableThatOnlyAViewNames() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW inner_view AS TABLE sales.orders",
        "CREATE VIEW outer_view AS TABLE inner_view");
    node.backend.tableNames = List.of("salaries");
    assertThat(catchState(connection, "TABLE outer_view")).isEqualTo("42P01");
    node.backend.tableNames = List.of("orders", "salaries");
    assertThat(runSql(connection, "TABLE outer_view")).hasSize(10);
  }

  /** CORE7. */
  @Test
  void detectsANewDependentOfAViewThatWasDroppedAndCreatedAgain() throws SQLException {
    runSql(connection, "CREATE VIEW base AS SELECT 1 AS one");
    runSql(connection, "BEGIN", "DROP VIEW base", "CREATE VIEW base AS SELECT 2 AS two");
    try (Connection other = node.connect("admin")) {
      runSql(other, "CREATE VIEW dependent AS SELECT one FROM base");
    }
    assertThat(catchState(connection, "COMMIT")).isEqualTo("40001");
    assertThat(runSql(connection, "TABLE dependent")).containsExactly("1");
    runSql(
        connection,
        "BEGIN",
        "DROP VIEW base CASCADE",
        "CREATE VIEW base AS SELECT 2 AS two",
        "CREATE VIEW dependent AS SELECT two FROM base",
        "COMMIT");
    assertThat(runSql(connection, "TABLE dependent")).containsExactly("2");
  }

  /** USER13 = DOC18. pgJDBC would retry outside a transaction. */
  @Test
  void describesAnUnpreparedQueryWithTheColumnsOfItsResult() throws SQLException {
    connection.setAutoCommit(false);
    node.backend.hasAddedColumn = true;
    assertThat(runSql(connection, "SELECT * FROM sales.orders WHERE id = 1"))
        .containsExactly("1|n,1|1.50|1");
  }

  /** USER13, for a Describe of the statement. */
  @Test
  void describesANewStatementWithTheCurrentColumns() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    node.backend.hasAddedColumn = true;
    try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM sales.orders")) {
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(4);
    }
  }

  /** USER13. */
  @Test
  void checksAnUnchangedTableWithoutADiscovery() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    assertThat(node.backend.definitionCheckCount).as("the checks for a portal").hasValue(0);
    // The backend counts a discovery for each statement, so those of probes must wait.
    var statementStart = new CompletableFuture<Boolean>();
    node.backend.statementStart = statementStart;
    try {
      int discoveryCount = node.backend.discoveryCount.get();
      for (int id = 1; id <= 20; id++) {
        try (PreparedStatement statement =
            connection.prepareStatement("SELECT * FROM sales.orders WHERE id = " + id)) {
          assertThat(statement.getMetaData().getColumnCount()).isEqualTo(3);
        }
      }
      assertThat(node.backend.definitionCheckCount).hasValue(20);
      // The node's start can still request one.
      assertThat(node.backend.discoveryCount).hasValueLessThanOrEqualTo(discoveryCount + 1);
    } finally {
      statementStart.complete(true);
    }
  }

  /** USER13. */
  @Test
  void describesAStatementWhoseBackendIsDown() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    node.backend.isDown = true;
    try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM sales.orders")) {
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(3);
    }
  }

  /** USER24. pgJDBC keeps the description that precedes the error of a named statement. */
  @Test
  void keepsTheColumnsThatAFailedExecutionDescribed() throws SQLException {
    try (Connection client = node.connect("admin", "prepareThreshold=1");
        PreparedStatement statement =
            client.prepareStatement("SELECT * FROM sales.orders WHERE id = 1 / ?")) {
      statement.setInt(1, 0);
      assertThat(catchState(statement::executeQuery)).isEqualTo("22012");
      node.backend.hasAddedColumn = true;
      statement.setInt(1, 1);
      assertThat(TestNode.readRows(statement.executeQuery())).containsExactly("1|n,1|1.50|1");
    }
  }

  /** USER26. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET search_path = team",
        "CREATE OR REPLACE VIEW team.one AS SELECT 2 AS n",
      })
  void convertsATimeLiteralAgainAfterAChangeOfNames(String change) throws SQLException {
    runSql(
        connection,
        "CREATE VIEW team.one AS SELECT 1 AS n",
        "SET TimeZone = 'UTC'",
        "PREPARE p AS SELECT timestamptz '2024-01-01'::text FROM team.one",
        "SET TimeZone = 'Asia/Tokyo'");
    assertThat(runSql(connection, "EXECUTE p")).containsExactly("2024-01-01 09:00:00+09");
    assertThat(runSql(connection, change, "EXECUTE p")).containsExactly("2024-01-01 00:00:00+09");
  }

  /** USER5. */
  @Test
  void keepsAViewFromReadingALaterSchemaOfItsSearchPath() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW team.orders AS SELECT 1 AS id",
        "SET search_path = sales, team",
        "CREATE VIEW team.pairs AS SELECT count(*) FROM orders a, team.orders b");
    node.backend.tableNames = List.of("salaries");
    assertThat(catchState(connection, "TABLE team.pairs")).isEqualTo("42P01");
  }

  /** USER7, CORE3. A planner that lags sees a replacement only after its query has begun. */
  @Test
  void reportsNoErrorOfADefinitionThatWasReplaced() throws Exception {
    runSql(connection, "CREATE VIEW ratio AS SELECT 1 / (min(id) - 1) AS n FROM sales.orders");
    node.backend.statementStart = new CompletableFuture<>();
    try (Connection other = node.connect("admin")) {
      var state =
          CompletableFuture.supplyAsync(
              () -> catchState(connection, "TABLE ratio"), Thread::startVirtualThread);
      try {
        String query = "SELECT 1 FROM shunter.running_queries WHERE awaited_backends = '{sales}'";
        waitUntil(() -> assertThat(runSql(other, query)).hasSize(1));
        runSql(other, "CREATE OR REPLACE VIEW ratio AS SELECT 1 AS n, 2 AS added");
      } finally {
        node.backend.statementStart.complete(true);
      }
      assertThat(state.join()).isNull();
    }
  }

  /** STR13. */
  @Test
  void appliesTheTimeoutToTheSearchForAnUnknownName() throws SQLException {
    node.backend.discoveryStart = new CompletableFuture<>();
    try {
      runSql(connection, "SET statement_timeout = 200");
      assertThat(catchState(connection, "SELECT absent FROM sales.orders")).isEqualTo("57014");
    } finally {
      node.backend.discoveryStart.complete(true);
    }
  }

  /** USER18. The statement never gets beyond its Parse message. */
  @Test
  void countsASessionAsActiveFromItsFirstMessage() throws SQLException {
    String query =
        "SELECT state FROM pg_stat_activity WHERE pid = "
            + runSql(connection, "SELECT pg_backend_pid()").getFirst();
    node.backend.discoveryStart = new CompletableFuture<>();
    Thread client =
        Thread.startVirtualThread(
            () -> {
              while (!node.backend.discoveryStart.isDone()) {
                catchState(connection, "TABLE sales.absent");
              }
            });
    try (Connection observer = node.connect("admin")) {
      waitUntil(() -> assertThat(runSql(observer, query)).containsExactly("active"));
    } finally {
      node.backend.discoveryStart.complete(true);
      Uninterruptibles.joinUninterruptibly(client);
    }
  }

  /** CORE13. */
  @Test
  void keepsTheColumnsOfAViewWhoseTableWasDropped() throws SQLException {
    runSql(connection, "CREATE VIEW items AS SELECT id, note FROM sales.orders");
    node.backend.tableNames = List.of("salaries");
    assertThat(catchState(connection, "TABLE items")).isEqualTo("42P01");
    String replacement = "CREATE OR REPLACE VIEW items AS SELECT %s FROM sales.salaries";
    assertThat(catchState(connection, replacement.formatted("id"))).isEqualTo("42P16");
    assertThat(catchState(connection, replacement.formatted("id, note"))).isNull();
  }

  /** USER5. */
  @Test
  void resolvesARegclassLiteralWithTheSearchPathOfItsView() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW team.orders AS SELECT 1",
        "SET search_path = sales",
        "CREATE VIEW team.v AS SELECT 'Orders'::regclass::oid = 'sales.orders'::regclass::oid AS b",
        "SET search_path = team");
    assertThat(runSql(connection, "TABLE v")).containsExactly("t");
  }

  /** USER20. */
  @Test
  void findsANewTableInAnEarlierSchemaOfTheSearchPath() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.tableNames = List.of("orders", "salaries", "prices");
    assertThat(runSql(connection, "SELECT count(*) FROM prices")).containsExactly("10");
  }

  /** USER20. */
  @Test
  void bindsANewViewToANewTableInAnEarlierSchema() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.tableNames = List.of("orders", "salaries", "prices");
    runSql(connection, "CREATE VIEW team.total AS SELECT count(*) FROM \"prices\" p");
    assertThat(runSql(connection, "TABLE team.total")).containsExactly("10");
  }

  /** USER20. */
  @Test
  void refusesAnUnqualifiedNameDuringAnOutageOfAnEarlierSchema() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    runSql(connection, "SELECT prices.* FROM team.prices");
    assertThat(node.backend.nameSearchCount).hasValue(0);
    node.backend.isDown = true;
    assertThat(catchState(connection, "TABLE prices")).isEqualTo("HV00N");
    assertThat(runSql(connection, "TABLE team.prices")).containsExactly("1");
  }

  /** USER60. The first statement waits for the search's timeout. */
  @Test
  void waitsOnlyOnceForABackendWhoseSearchIsBlocked() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.nameSearchStart = new CompletableFuture<>();
    try {
      catchState(connection, "TABLE prices");
      long startNanos = System.nanoTime();
      for (int index = 0; index < 5; index++) {
        assertThat(catchState(connection, "SELECT " + index + " FROM prices")).isEqualTo("HV00N");
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
    } finally {
      node.backend.nameSearchStart.complete(true);
    }
  }

  /** USER20, USER62. The search reports an object that is no table, such as an empty directory. */
  @Test
  void findsANewTableWhoseNameAnotherObjectHad() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.unservedNames = List.of("prices");
    assertThat(runSql(connection, "TABLE prices")).containsExactly("1");
    node.backend.tableNames = List.of("orders", "salaries", "prices");
    assertThat(runSql(connection, "SELECT count(*) FROM prices")).containsExactly("10");
  }

  @Test
  @KnownBug(id = "USER62", symptom = "the discoveries for five statements.*less than")
  void needsNoDiscoveryPerStatementForAnObjectThatIsNoTable() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.unservedNames = List.of("prices");
    int earlierCount = node.backend.discoveryCount.get();
    for (int index = 0; index < 5; index++) {
      String query = "SELECT " + index + " FROM prices";
      waitUntil(() -> assertThat(runSql(connection, query)).hasSize(1));
    }
    assertThat(node.backend.discoveryCount.get() - earlierCount)
        .as("the discoveries for five statements")
        .isLessThan(3);
  }

  /** USER20. */
  @Test
  void refusesAnUnqualifiedNameWhileTheSearchOfAnEarlierSchemaIsBlocked() throws SQLException {
    runSql(connection, "CREATE VIEW team.prices AS SELECT 1", "SET search_path = sales, team");
    node.backend.nameSearchStart = new CompletableFuture<>();
    try {
      assertThatThrownBy(() -> runSql(connection, "SELECT count(*) FROM prices"))
          .hasFieldOrPropertyWithValue("SQLState", "HV00N")
          .hasMessageContainingAll("\"sales\"", "Qualify the name");
    } finally {
      node.backend.nameSearchStart.complete(true);
    }
  }

  /** FILE569. A reason can quote files and partition values. */
  @Test
  void showsTheReasonForAnUnservedTableOnlyWithAGrantOnIt() throws SQLException {
    runSql(connection, "CREATE VIEW reports.pay AS SELECT id FROM sales.salaries");
    node.backend.tableNames = List.of();
    node.backend.unservedRelations =
        List.of(
            new UnservedRelation("sales", "orders", "account=4711"),
            new UnservedRelation("sales", "salaries", "account=4711"));
    assertThatThrownBy(() -> runSql(connection, "TABLE sales.absent"))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> runSql(connection, "TABLE reports.pay")).hasMessageContaining("4711");
    try (Connection reader = node.connect("ana")) {
      assertThatThrownBy(() -> runSql(reader, "TABLE sales.orders")).hasMessageContaining("4711");
      for (String query :
          List.of(
              "TABLE reports.pay", "TABLE sales.salaries", "SELECT 'sales.salaries'::regclass")) {
        assertThatThrownBy(() -> runSql(reader, query))
            .hasFieldOrPropertyWithValue("SQLState", "42P01")
            .hasMessageNotContaining("4711");
      }
    }
  }
}
