package dev.shunter.server.security;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A grant opens only the relation that it names, and only until its revocation. */
class GrantBoundaryTest {
  private final MemoryBackend backend = new MemoryBackend();
  private TestNode node;
  private Connection analyst;
  private Connection administrator;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    backend.tableNames = List.of("orders", "salaries", "orders(id)", "orders(id) old");
    backend.derivedSchemas = Map.of("sales", List.of("sales_eu", "sales_eu.orders"));
    node = new TestNode(directory, TestNode.BASE_CONFIGURATION, backend);
    analyst = node.connect("ana");
    administrator = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws SQLException {
    backend.statementStart.complete(true);
    analyst.close();
    administrator.close();
    node.close();
  }

  /** USER670. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sales.orders(id) | sales.orders | sales."orders(id)"
          sales."orders(id)" | sales."orders(id)" | sales.orders
          sales."orders(id)"(id) | sales."orders(id)" | sales.orders
          sales.orders(id) old | sales."orders(id) old" | sales.orders
          sales_eu.orders | sales_eu.orders | "sales_eu.orders".salaries
          "sales_eu.orders" | "sales_eu.orders".salaries | sales_eu.orders
          """)
  void appliesAGrantToOneRelation(String grant, String grantedName, String deniedName)
      throws Exception {
    applyGrants("'" + grant + "'");
    assertThat(catchState(analyst, "SELECT count(*) FROM " + deniedName)).isEqualTo("42501");
    assertThat(runSql(analyst, "SELECT count(id) FROM " + grantedName)).containsExactly("10");
  }

  /** USER671. */
  @ParameterizedTest
  @ValueSource(strings = {"", "EXPLAIN ANALYZE "})
  void refusesAVolatileQueryThatLosesItsGrantWhileItRuns(String prefix) throws Exception {
    applyGrants("sales.orders");
    assertThat(
            catchStateAcross(
                prefix + "SELECT id, random() FROM sales.orders", () -> applyGrants("reports")))
        .isEqualTo("42501");
  }

  /** USER671. */
  @ParameterizedTest
  @CsvSource({"team.visible, 40001", "team.unrelated,"})
  void refusesAVolatileQueryOnlyIfItsViewIsReplacedWhileItRuns(
      String replacedName, String expectedState) throws Exception {
    applyGrants("team.visible, 'team:create'");
    runSql(administrator, "CREATE VIEW team.visible AS SELECT id FROM sales.salaries");
    String replacement =
        "CREATE OR REPLACE VIEW %s AS SELECT id FROM sales.salaries WHERE id = 1"
            .formatted(replacedName);
    assertThat(
            catchStateAcross(
                "SELECT id, random() FROM team.visible", () -> runSql(administrator, replacement)))
        .isEqualTo(expectedState);
  }

  /** OPS761. */
  @ParameterizedTest
  @ValueSource(strings = {"id", "id, random()", "note::integer"})
  void reportsNoCountersOfARunThatLosesItsGrant(String outputs) throws Exception {
    applyGrants("sales.orders");
    String query = "SELECT " + outputs + " FROM sales.orders";
    assertThat(catchStateAcross(query, () -> applyGrants("reports"))).isEqualTo("42501");
    assertThat(
            runSql(
                analyst,
                "SELECT row_count FROM shunter.local_queries WHERE text = '" + query + "'"))
        .isEmpty();
  }

  /** OPS761. */
  @Test
  void runsNoCommandOfAQueryThatLosesItsGrant() throws Exception {
    applyGrants("sales.orders");
    try (Connection target = node.connect("ana")) {
      String query =
          "SELECT pg_terminate_backend(%s + 0 * id) FROM sales.orders WHERE id = 1"
              .formatted(runSql(target, "SELECT pg_backend_pid()").getFirst());
      assertThat(catchStateAcross(query, () -> applyGrants("reports"))).isEqualTo("42501");
      assertThat(catchState(target, "SELECT 1")).isNull();
    }
  }

  /** USER872. The owner's right on the inner view ends with that view. */
  @Test
  void reportsNoLostGrantIfAnInnerViewIsDropped() throws Exception {
    applyGrants("sales.orders, 'team:create'");
    runSql(
        analyst,
        "CREATE VIEW team.ids AS SELECT id FROM sales.orders",
        "CREATE VIEW team.visible AS TABLE team.ids");
    try (Connection owner = node.connect("ana")) {
      Callable<?> change =
          () ->
              runSql(
                  owner,
                  "BEGIN",
                  "CREATE OR REPLACE VIEW team.visible AS SELECT id FROM sales.orders",
                  "DROP VIEW team.ids",
                  "COMMIT");
      assertThat(catchStateAcross("SELECT id, random() FROM team.visible", change))
          .isEqualTo("40001");
    }
  }

  /** USER671. The view is replaced during the first run, and its grant revoked in the second. */
  @Test
  void refusesARepeatedQueryThatLosesItsGrantInTheSecondRun() throws Exception {
    applyGrants("team.visible, 'team:create'");
    runSql(administrator, "CREATE VIEW team.visible AS SELECT id FROM sales.salaries");
    Callable<?> changes =
        () -> {
          runSql(
              administrator, "CREATE OR REPLACE VIEW team.visible AS SELECT id FROM sales.orders");
          CompletableFuture<Boolean> firstStart = backend.statementStart;
          backend.statementStart = new CompletableFuture<>();
          firstStart.complete(true);
          TestNode.waitUntil(
              () -> assertThat(backend.statementStart.getNumberOfDependents()).isPositive());
          return applyGrants("reports");
        };
    assertThat(catchStateAcross("TABLE team.visible", changes)).isEqualTo("42501");
  }

  /** USER672. */
  @Test
  void letsNoUncommittedViewReplaceTheInputOfAView() throws Exception {
    applyGrants("team.visible, 'team:create'");
    runSql(analyst, "BEGIN", "CREATE VIEW team.ids AS SELECT generate_series(1, 10) AS id");
    runSql(
        administrator,
        "CREATE VIEW team.ids AS SELECT 1 AS id",
        "CREATE VIEW team.visible AS SELECT id FROM sales.salaries WHERE id IN (TABLE team.ids)");
    assertThat(runSql(analyst, "TABLE team.ids")).hasSize(10);
    assertThat(catchState(analyst, "TABLE team.visible")).isEqualTo("40001");
    assertThat(runSql(analyst, "ROLLBACK", "TABLE team.visible")).containsExactly("1");
  }

  /** USER672. */
  @Test
  void readsTheTransactionsOwnReplacementThroughAView() throws Exception {
    applyGrants("'team:create'");
    runSql(
        analyst,
        "CREATE VIEW team.ids AS SELECT 1 AS id",
        "CREATE VIEW team.visible AS TABLE team.ids",
        "BEGIN",
        "CREATE OR REPLACE VIEW team.ids AS SELECT 2 AS id");
    assertThat(runSql(analyst, "TABLE team.visible")).containsExactly("2");
  }

  /** Runs {@code change} while the analyst's query {@code text} waits for the backend. */
  private String catchStateAcross(String text, Callable<?> change) throws Exception {
    backend.statementStart = new CompletableFuture<>();
    CompletableFuture<String> state =
        CompletableFuture.supplyAsync(() -> catchState(analyst, text), Thread::startVirtualThread);
    TestNode.waitUntil(
        () -> assertThat(backend.statementStart.getNumberOfDependents()).isPositive());
    change.call();
    backend.statementStart.complete(true);
    return state.get();
  }

  private String applyGrants(String grants) throws Exception {
    node.writeUsers(TestNode.BASE_USERS.replace("sales.orders, reports", grants));
    return node.importUsers();
  }
}
