package dev.shunter.server.view;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.testing.ReservedPorts.reservePort;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Creates views on one planner of three, and reads them on the others. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CreateViewTest {
  private static final String GRANTS = "sales.orders, reports, 'team:create'";

  private final TestNode[] nodes = new TestNode[3];
  private final MemoryBackend backend = new MemoryBackend();
  private Path directory;
  private String configuration;
  private Connection analyst;
  private Connection administrator;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    configuration =
        TestNode.BASE_CONFIGURATION.replace(
                "views:\n",
                "views:\n  reports.visible: SELECT s.* FROM sales.salaries s JOIN sales.orders o ON o.id = s.id + 8\n")
            + "cluster: {members: [{name: p0, host: 127.0.0.1, port: %d}, {name: p1, host: 127.0.0.1, port: %d}, {name: p2, host: 127.0.0.1, port: %d}]}\n"
                .formatted(reservePort(), reservePort(), reservePort());
    startNodes();
  }

  private void startNodes() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<TestNode>> starts =
          Stream.of("p0", "p1", "p2")
              .map(
                  name ->
                      threads.submit(
                          () ->
                              new TestNode(
                                  directory.resolve(name),
                                  configuration + "node: {name: " + name + "}\n",
                                  backend)))
              .toList();
      for (int index = 0; index < nodes.length; index++) {
        nodes[index] = starts.get(index).get();
      }
    }
  }

  @AfterAll
  void stopNodes() {
    Stream.of(nodes).forEach(TestNode::close);
  }

  @BeforeEach
  void openConnections() throws Exception {
    applyGrants(GRANTS);
    analyst = nodes[0].connect("ana");
    administrator = nodes[1].connect("admin");
  }

  @AfterEach
  void dropViews() throws SQLException {
    runSql(administrator, "DROP VIEW IF EXISTS team.a, team.b CASCADE");
    analyst.close();
    administrator.close();
  }

  private void applyGrants(String grants) throws Exception {
    nodes[0].writeUsers(TestNode.BASE_USERS.replace("sales.orders, reports", grants));
    nodes[0].importUsers();
  }

  /** CORE53. The view is replaced continuously, and {@code pg_sleep} separates the two calls. */
  @Test
  void evaluatesTheCatalogFunctionsOfAQueryOnOneCatalog() throws Exception {
    runSql(analyst, "CREATE VIEW team.a AS SELECT 0 AS n");
    String text =
        "SELECT pg_get_viewdef('team.a' || pg_sleep(0)) = pg_get_viewdef('team.a' || pg_sleep(1))";
    int value = 0;
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Future<List<String>> comparison = threads.submit(() -> runSql(administrator, text));
      while (!comparison.isDone()) {
        runSql(analyst, "CREATE OR REPLACE VIEW team.a AS SELECT " + ++value + " AS n");
      }
      assertThat(comparison.get()).containsExactlyElementsOf(runSql(analyst, "SELECT true"));
    }
    assertThat(runSql(administrator, "SELECT pg_get_viewdef('team.a')"))
        .containsExactly("SELECT " + value + " AS n;");
  }

  /** LIM28. A volatile query is not repeated, and its first catalog function runs after the DDL. */
  @Test
  void returnsTheDefinitionOfTheViewThatTheQueryReads() throws Exception {
    String definition = "SELECT min(id) AS n FROM sales.orders";
    runSql(analyst, "CREATE VIEW team.a AS " + definition);
    String text = "SELECT n, pg_get_viewdef('team.a' || pg_sleep(0 * n)) FROM team.a";
    String expectedRow = runSql(administrator, "TABLE team.a").getFirst() + "|" + definition;
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      backend.statementStart = new CompletableFuture<>();
      Future<List<String>> rows =
          threads.submit(() -> runSql(administrator, "SET shunter.policy = pull", text));
      try (Connection observer = nodes[1].connect("admin")) {
        TestNode.waitUntil(
            () -> assertThat(backend.statementStart.getNumberOfDependents()).isPositive());
        runSql(observer, "CREATE OR REPLACE VIEW team.a AS SELECT 77 AS n");
      } finally {
        backend.statementStart.complete(true);
      }
      assertThat(rows.get()).singleElement().isIn(expectedRow + ";", "77|SELECT 77 AS n;");
    }
  }

  @Test
  void showsEachChangeOnAnotherPlannerAtOnce() throws SQLException {
    runSql(analyst, "CREATE VIEW team.a AS SELECT 0 AS n");
    runSql(administrator, "PREPARE p AS SELECT n FROM team.a");
    for (int value = 1; value <= 5; value++) {
      runSql(
          analyst,
          "CREATE OR REPLACE VIEW team.a (n) AS SELECT id, note FROM sales.orders WHERE id = "
              + value
              + " -- comment");
      assertThat(runSql(administrator, "EXECUTE p")).containsExactly("" + value);
    }
    assertThat(
            runSql(
                administrator,
                "SELECT viewowner, definition FROM pg_views WHERE schemaname = 'team'"))
        .containsExactly("ana|SELECT id, note FROM sales.orders WHERE id = 5");
    assertThat(
            TestNode.readRows(
                analyst.getMetaData().getColumns(null, "team", "a", "%"),
                "COLUMN_NAME",
                "TYPE_NAME"))
        .containsExactly("n|int4", "note|text");
    runSql(analyst, "DROP VIEW team.a");
    assertThat(catchState(administrator, "EXECUTE p")).isEqualTo("42P01");
  }

  @Test
  void repeatsAQueryWhoseViewWasReplacedBeforeItFinished() throws Exception {
    runSql(analyst, "CREATE VIEW team.a AS SELECT min(id) AS n FROM sales.orders");
    try (Connection observer = nodes[1].connect("admin");
        ExecutorService threads = Executors.newCachedThreadPool()) {
      backend.statementStart = new CompletableFuture<>();
      Future<List<String>> rows =
          threads.submit(() -> runSql(administrator, "SET shunter.policy = pull", "TABLE team.a"));
      try {
        TestNode.waitUntil(
            () ->
                assertThat(
                        runSql(
                            observer,
                            "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query = 'TABLE team.a'"))
                    .hasSize(1));
        runSql(observer, "CREATE OR REPLACE VIEW team.a AS SELECT 77 AS n");
      } finally {
        backend.statementStart.complete(true);
      }
      assertThat(rows.get()).containsExactly("77");
    }
  }

  @Test
  void keepsViewsAcrossARestartOfAllPlanners() throws Exception {
    runSql(
        analyst,
        "CREATE RECURSIVE VIEW team.a (n) AS VALUES (1) UNION ALL SELECT n + 1 FROM a WHERE n < 3");
    analyst.close();
    administrator.close();
    stopNodes();
    startNodes();
    openConnections();
    assertThat(runSql(administrator, "TABLE team.a")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE VIEW team.a AS SELECT 1                            | 42P07
      CREATE VIEW reports.b AS SELECT 1                         | 42501
      CREATE VIEW b AS SELECT 1                                 | 42501
      CREATE VIEW sales.b AS SELECT 1                           | 25006
      CREATE VIEW pg_catalog.b AS SELECT 1                      | 25006
      CREATE TEMP VIEW b AS TABLE sales.salaries                | 42501
      CREATE TEMP VIEW team.b AS SELECT 1                       | 42P16
      CREATE VIEW team.b AS SELECT 1 x, 2 x                     | 42701
      CREATE VIEW team.b (x, y) AS SELECT 1                     | 42601
      CREATE VIEW team.b AS SELECT absent                       | 42703
      CREATE VIEW team.b AS SELECT $1::int                      | 42P02
      CREATE VIEW team.b WITH (security_invoker) AS SELECT 1    | 0A000
      CREATE OR REPLACE VIEW team.a AS SELECT 1.5 AS n          | 42P16
      CREATE OR REPLACE VIEW team.a AS TABLE team.a             | 42P17
      DROP VIEW team.a, team.absent                             | 42P01
      DROP VIEW sales.orders                                    | 42809
      DROP VIEW reports.total_pay                               | 42501
      """)
  void refusesAndChangesNothing(String text, String expectedState) throws SQLException {
    runSql(analyst, "CREATE VIEW team.a AS SELECT 1 AS n");
    assertThat(catchState(analyst, text)).isEqualTo(expectedState);
    assertThat(runSql(analyst, "SELECT definition FROM pg_views WHERE viewname IN ('a', 'b')"))
        .containsExactly("SELECT 1 AS n");
  }

  @Test
  void refusesViewsBeyondTheSizeLimitAtTheImplicitCommit() throws SQLException {
    String definition = " AS SELECT /*" + "x".repeat(5 << 20) + "*/ 1";
    runSql(analyst, "CREATE VIEW team.a" + definition);
    assertThat(catchState(analyst, "CREATE VIEW team.b" + definition)).isEqualTo("54000");
    assertThat(runSql(analyst, "SELECT viewname FROM pg_views WHERE schemaname = 'team'"))
        .containsExactly("a");
  }

  @Test
  void dropsDependentViewsOnlyWithCascade() throws SQLException {
    runSql(analyst, "CREATE VIEW team.a AS SELECT 1 AS n");
    runSql(administrator, "CREATE VIEW team.b AS TABLE team.a");
    assertThat(catchState(analyst, "TABLE team.b")).isEqualTo("42501");
    assertThat(catchState(analyst, "DROP VIEW team.b")).isEqualTo("42501");
    assertThat(catchState(analyst, "DROP VIEW team.a")).isEqualTo("2BP01");
    runSql(analyst, "DROP VIEW team.a CASCADE");
    assertThat(catchState(administrator, "TABLE team.b")).isEqualTo("42P01");
  }

  @Test
  void followsTransactionsAndSavepoints() throws SQLException {
    runSql(
        analyst,
        "BEGIN",
        "CREATE VIEW team.a AS SELECT 1 AS n",
        "SAVEPOINT s",
        "DROP VIEW team.a",
        "ROLLBACK TO s");
    assertThat(catchState(administrator, "TABLE team.a")).isEqualTo("42P01");
    runSql(analyst, "COMMIT", "BEGIN", "DROP VIEW team.a", "ROLLBACK");
    assertThat(catchState(analyst, "DROP VIEW team.a; CREATE VIEW team.a AS SELECT absent"))
        .isEqualTo("42703");
    assertThat(runSql(administrator, "TABLE team.a")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW team.b AS SELECT 2, CREATE VIEW team.b AS SELECT 3",
    "DROP VIEW team.a, CREATE VIEW team.b AS TABLE team.a",
    "CREATE VIEW team.b AS TABLE team.a, DROP VIEW team.a"
  })
  void refusesTheLaterOfConflictingCommits(String laterText, String earlierText) throws Exception {
    applyGrants(GRANTS + ", team");
    runSql(analyst, "CREATE VIEW team.a AS SELECT 1 AS n", "BEGIN", laterText);
    String listing = "SELECT viewname, definition FROM pg_views ORDER BY 1";
    List<String> expected = runSql(administrator, earlierText, listing);
    assertThat(catchState(analyst, "COMMIT")).isEqualTo("40001");
    assertThat(runSql(analyst, listing)).isEqualTo(expected);
  }

  @Test
  void keepsTemporaryViewsInTheirSession() throws SQLException {
    try (Connection other = nodes[0].connect("ana")) {
      runSql(
          analyst,
          "SET search_path = sales",
          "CREATE TEMP VIEW orders AS SELECT 1",
          "CREATE VIEW derived AS TABLE orders");
      assertThat(
              runSql(
                  other,
                  "SET search_path = sales",
                  "CREATE TEMP VIEW orders AS SELECT 2",
                  "TABLE orders"))
          .containsExactly("2");
      assertThat(runSql(analyst, "TABLE orders")).containsExactly("1");
      assertThat(
              runSql(
                  analyst,
                  "SELECT relpersistence, relnamespace = pg_my_temp_schema() FROM pg_class WHERE oid = 'derived'::regclass"))
          .containsExactly("t|t");
      assertThat(catchState(other, "TABLE derived")).isEqualTo("42P01");
      assertThat(runSql(analyst, "DISCARD TEMP", "TABLE orders")).hasSize(10);
    }
  }

  @Test
  void fixesNamesColumnsAndLiteralsAtCreation() throws SQLException {
    runSql(
        analyst,
        "SET search_path = sales",
        "SET TIME ZONE 'Asia/Tokyo'",
        "CREATE VIEW team.a AS SELECT *, extract(epoch FROM timestamptz '1970-01-01 09:00')::int FROM orders WHERE id = 1");
    backend.hasAddedColumn = true;
    try {
      assertThat(
              runSql(
                  administrator,
                  "SELECT added FROM sales.orders",
                  "CREATE TEMP VIEW orders AS SELECT 1",
                  "TABLE team.a"))
          .containsExactly("1|n,1|1.50|0");
      runSql(
          administrator,
          "CREATE VIEW team.b AS SELECT count(*) FROM sales.orders NATURAL JOIN sales.salaries");
    } finally {
      backend.hasAddedColumn = false;
    }
    assertThat(catchState(administrator, "TABLE team.b")).isEqualTo("42703");
  }

  @Test
  void readsWithTheCurrentGrantsOfTheOwner() throws Exception {
    runSql(
        analyst,
        "CREATE VIEW team.a AS SELECT max(amount) FROM sales.orders",
        "CREATE TEMP VIEW t AS TABLE sales.orders");
    applyGrants("sales.orders(amount)");
    assertThat(runSql(administrator, "TABLE team.a")).containsExactly("15.00");
    assertThat(catchState(analyst, "TABLE t")).isEqualTo("42501");
    applyGrants("sales.orders(id)");
    assertThat(catchState(administrator, "TABLE team.a")).isEqualTo("42501");
    nodes[0].runCommands("user remove ana", "user add ana --role analysts");
    assertThat(catchState(administrator, "TABLE team.a")).isEqualTo("42501");
    assertThat(
            runSql(
                administrator,
                "CREATE OR REPLACE VIEW team.a AS SELECT max(amount) FROM sales.orders",
                "TABLE team.a"))
        .containsExactly("15.00");
  }

  /** The granted view has the rows 1 and 2. A volatile query is not repeated after an error. */
  @Test
  void evaluatesNoDefinitionOnARowThatAnotherViewHides() throws SQLException {
    runSql(
        analyst,
        "CREATE TEMP VIEW t AS SELECT * FROM reports.visible WHERE id::int * 1000000000 > 0");
    assertThat(runSql(analyst, "SELECT random() FROM t WHERE id = 5")).isEmpty();
  }
}
