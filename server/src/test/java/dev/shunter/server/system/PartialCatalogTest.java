package dev.shunter.server.system;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USER23 = CORE13: a planner that has never read the tables of the backend {@code archive}. */
class PartialCatalogTest {
  private static TestNode node;
  private static Connection connection;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory, password: valid}\n";
    try (TestNode first = new TestNode(directory, configuration, new MemoryBackend());
        Connection creator = first.connect("admin")) {
      runSql(creator, "CREATE VIEW team.items AS TABLE archive.orders");
    }
    node = new TestNode(directory, configuration.replace("valid", "wrong"), new MemoryBackend());
    connection = node.connect("admin");
  }

  @AfterAll
  static void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE information_schema.tables",
        "SELECT 1 FROM pg_tables WHERE schemaname IN ('sales', 'archive')",
        "SELECT 1 FROM pg_tables WHERE schemaname <> 'pg_catalog'",
        "SELECT 1 FROM pg_tables WHERE schemaname IN ('sales', 'archive') AND tablename = 'archive'",
        "SELECT 1 FROM information_schema.columns WHERE table_name = 'orders'",
        "SELECT 1 FROM information_schema.columns WHERE table_schema = 'team'",
        "SELECT to_regclass('archive.orders')",
        "SELECT 'archive.orders'::regclass",
        "CREATE OR REPLACE VIEW team.items AS SELECT id::text, note, amount FROM sales.orders"
      })
  void refusesWhatDependsOnTheMissingTables(String text) {
    assertThat(catchState(connection, text)).isEqualTo("HV00N");
  }

  @Test
  void describesTheOtherSchemas() throws SQLException {
    assertThat(runSql(connection, "SELECT tablename FROM pg_tables WHERE schemaname = 'sales'"))
        .containsExactlyInAnyOrder("orders", "salaries");
    assertThat(TestNode.readRows(connection.getMetaData().getColumns(null, "sales", "orders", "%")))
        .hasSize(3);
    assertThat(
            runSql(
                connection, "SELECT 1 FROM pg_attribute WHERE attrelid = 'sales.orders'::regclass"))
        .hasSize(3);
    try (Connection analyst = node.connect("ana")) {
      assertThat(runSql(analyst, "SELECT tablename FROM pg_tables")).contains("orders");
    }
  }

  /** USER84. The schema also has the view {@code items} of the undiscovered backend. */
  @Test
  void describesAViewBesideOneOfTheMissingBackend() throws SQLException {
    runSql(connection, "CREATE VIEW team.numbers AS SELECT 1 AS n");
    String text =
        "SELECT column_name FROM information_schema.columns WHERE table_schema = 'team' AND ";
    try {
      assertThat(runSql(connection, text + "table_name = 'numbers'")).containsExactly("n");
      for (String condition :
          List.of(
              "table_name IN ('numbers', 'items')",
              "table_name <> 'numbers'",
              "(table_name = 'numbers' OR column_name = 'id')")) {
        assertThat(catchState(connection, text + condition)).as(condition).isEqualTo("HV00N");
      }
    } finally {
      runSql(connection, "DROP VIEW team.numbers");
    }
  }

  /** SES2. */
  @Test
  void listsTheTypesForJdbc() throws SQLException {
    assertThat(TestNode.readRows(connection.getMetaData().getTypeInfo(), "TYPE_NAME"))
        .contains("int4")
        .doesNotContain("orders");
  }

  /** USER29. */
  @Test
  void answersWhatIsLimitedToTheSearchPathOrNamesNoMissingSchema() throws SQLException {
    String listing =
        "SELECT relname FROM pg_class WHERE relname = '%s' AND %s pg_table_is_visible(oid)";
    try (Connection client = node.connect("admin")) {
      runSql(client, "SET search_path = sales", "CREATE TEMP VIEW v AS TABLE orders");
      assertThat(runSql(client, listing.formatted("orders", ""))).containsExactly("orders");
      assertThat(runSql(client, listing.formatted("SELECT archive_id FROM t", ""))).isEmpty();
      assertThat(
              runSql(
                  client,
                  "SELECT 1 FROM information_schema.columns"
                      + " WHERE table_schema = 'sales' AND table_name ~ '^(archive_log)$'"))
          .isEmpty();
      assertThat(runSql(client, "SELECT 1 FROM pg_attribute WHERE attrelid = 'v'::regclass"))
          .hasSize(3);
      assertThat(catchState(client, listing.formatted("orders", "NOT"))).isEqualTo("HV00N");
      runSql(client, "SET search_path = sales, archive");
      assertThat(catchState(client, listing.formatted("orders", ""))).isEqualTo("HV00N");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM pg_tables WHERE schemaname <> 'sales'",
        "SELECT 1 FROM pg_tables WHERE schemaname NOT IN ('sales', 'team')",
        "SELECT 1 FROM pg_tables WHERE schemaname < 'sales'",
        "SELECT 1 FROM pg_tables WHERE schemaname !~ '^sales$'",
        "SELECT 1 FROM pg_tables WHERE schemaname ~ '^sales|ve$'",
        "SELECT 1 FROM pg_tables WHERE schemaname = 'sales' OR schemaname LIKE 'a%'",
        "SELECT 1 FROM pg_tables WHERE schemaname = 'sales' OR tablename = 'orders'",
        "SELECT 'sales', tablename FROM pg_tables",
        "SELECT 1 FROM pg_tables WHERE schemaname = 'sales' UNION ALL SELECT 2 FROM pg_tables",
        "SELECT (SELECT count(*) FROM pg_class) FROM pg_class WHERE pg_table_is_visible(oid)",
        "SELECT 1 FROM pg_tables a JOIN pg_tables b USING (tablename) WHERE a.schemaname = 'sales'",
        "SELECT 1 FROM pg_class WHERE oid <> 'sales.orders'::regclass",
        "SELECT 1 FROM (SELECT schemaname FROM pg_tables ORDER BY 1 LIMIT 9) t WHERE schemaname = 'sales'",
        "SELECT 1 FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = relnamespace AND nspname = 'sales'"
      })
  void refusesAListingThatNamesAnotherSchemaWithoutBeingLimitedToIt(String text) {
    assertThat(catchState(connection, text)).isEqualTo("HV00N");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM pg_tables WHERE schemaname LIKE 'sales%'",
        "SELECT count(*) FROM pg_constraint WHERE confrelid IN (SELECT pg_partition_ancestors('sales.orders') UNION ALL VALUES ('sales.orders'::regclass))",
        "SELECT 1 FROM pg_tables WHERE schemaname ~ '^(sales|team)$'",
        "SELECT 1 FROM pg_tables WHERE schemaname = 'sales' OR schemaname = 'team'",
        "SELECT 1 FROM pg_class WHERE relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'sales')",
        "SELECT 1 FROM pg_class WHERE relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname = 'sales')",
        "SELECT 1 FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'sales'",
        "SELECT (SELECT max(attname::text) FROM pg_attribute WHERE attrelid = c.oid) FROM pg_class c WHERE oid = 'sales.orders'::regclass"
      })
  void answersAListingThatIsLimitedToOtherSchemas(String text) throws SQLException {
    assertThat(runSql(connection, text)).isNotEmpty();
  }

  @Test
  void describesKeysAndIndexesToJdbc() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(TestNode.readRows(metadata.getTables(null, "sales", "%", null))).isNotEmpty();
    assertThat(TestNode.readRows(metadata.getPrimaryKeys(null, "sales", "orders"))).hasSize(1);
    assertThat(TestNode.readRows(metadata.getIndexInfo(null, "sales", "orders", false, false)))
        .hasSize(1);
    assertThat(TestNode.readRows(metadata.getImportedKeys(null, "sales", "orders"))).isEmpty();
  }

  /** USER61. SQLAlchemy lists the domains if it does not know the type of a column. */
  @Test
  void answersAListingOfDomainConstraints() throws SQLException {
    assertThat(runSql(connection, "SELECT conname FROM pg_constraint WHERE contypid != 0"))
        .isEmpty();
    assertThat(catchState(connection, "SELECT conname FROM pg_constraint WHERE contypid != 1"))
        .isEqualTo("HV00N");
    assertThat(catchState(connection, "SELECT conname FROM pg_constraint WHERE conrelid != 0"))
        .isEqualTo("HV00N");
  }
}
