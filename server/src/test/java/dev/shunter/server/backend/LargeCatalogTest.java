package dev.shunter.server.backend;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the definitions that statements read from a backend with many tables. */
class LargeCatalogTest {
  private static final int TABLE_COUNT = 5000;
  private static final List<String> TABLE_NAMES =
      Stream.concat(
              IntStream.range(2, TABLE_COUNT).mapToObj(index -> "table" + index),
              Stream.of("orders", "salaries"))
          .toList();

  private final MemoryBackend backend = new MemoryBackend();
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    backend.readsByName = true;
    backend.tableNames = TABLE_NAMES;
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION.replace(
                "type: memory", "type: memory, refresh_interval: 1h"),
            backend);
    connection = node.connect("admin");
    // A configured view reads salaries, which the background must not read after this method.
    runSql(connection, "TABLE reports.total_pay");
    assertThat(backend.readTableNames).as("the tables read at the start").isSubsetOf("salaries");
    backend.readTableNames.clear();
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void readsOnlyTheTablesOfAQueryAndOnlyOnce() throws SQLException {
    for (int index = 0; index < 3; index++) {
      assertThat(
              runSql(
                  connection, "SELECT count(*) FROM sales.table70 JOIN sales.table80 USING (id)"))
          .containsExactly("10");
    }
    assertThat(backend.readTableNames).containsExactlyInAnyOrder("table70", "table80");
  }

  @Test
  void servesAChangeInTheNextQueryWithoutAListing() throws SQLException {
    runSql(connection, "TABLE sales.table70");
    int listingCount = backend.listingCount.get();
    backend.hasAddedColumn = true;
    backend.tableNames =
        Stream.concat(
                TABLE_NAMES.stream().filter(name -> !name.equals("table80")),
                Stream.of("staging", "other"))
            .toList();
    assertThat(runSql(connection, "SELECT added FROM sales.table70 WHERE id = 1"))
        .containsExactly("1");
    assertThat(runSql(connection, "SELECT count(*) FROM sales.staging")).containsExactly("10");
    assertThat(catchState(connection, "TABLE sales.table80")).isEqualTo("42P01");
    assertThat(catchState(connection, "SELECT misspelled FROM sales.table70")).isEqualTo("42703");
    assertThat(backend.readTableNames.elementSet()).containsExactlyInAnyOrder("table70", "staging");
    assertThat(backend.listingCount).hasValue(listingCount);
    assertThat(
            runSql(
                connection,
                "SELECT tablename FROM pg_tables WHERE tablename ~ '^(other|staging|table80)$'"))
        .containsExactlyInAnyOrder("other", "staging");
  }

  @Test
  void listsEveryTableWithoutReadingAny() throws SQLException {
    runSql(connection, "SET search_path = sales");
    for (String listing :
        List.of(
            "information_schema.tables WHERE table_schema = 'sales'",
            "pg_tables WHERE schemaname = 'sales' AND hasindexes AND NOT hastriggers",
            "pg_class WHERE relkind = 'i' AND relnamespace = 'sales'::regnamespace",
            "pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'sales' AND relkind = 'r'"
                + " AND pg_table_is_visible(c.oid) AND has_table_privilege(c.oid, 'SELECT') AND c.oid::regclass::text = relname")) {
      assertThat(runSql(connection, "SELECT count(*) FROM " + listing))
          .containsExactly("" + TABLE_COUNT);
    }
    assertThat(backend.readTableNames).isEmpty();
  }

  @Test
  void readsOnlyTheTablesWhoseColumnsAreListed() throws SQLException {
    List<String> oid = runSql(connection, "SELECT 'sales.table70'::regclass::oid");
    assertThat(
            runSql(
                connection, "SELECT attname FROM pg_attribute WHERE attrelid = " + oid.getFirst()))
        .containsExactly("id", "note", "amount");
    assertThat(runSql(connection, "SELECT 'sales.table70'::regclass::oid")).isEqualTo(oid);
    assertThat(
            runSql(
                connection,
                "SELECT count(*) FROM information_schema.columns WHERE table_name = 'table80'"))
        .containsExactly("3");
    assertThat(backend.readTableNames).containsExactlyInAnyOrder("table70", "table80");
    assertThat(
            runSql(
                connection,
                "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'sales'"))
        .containsExactly("" + 3 * TABLE_COUNT);
    assertThat(backend.readTableNames).doesNotHaveDuplicates();
  }

  @Test
  void needsFewReadsForAFunctionOfEveryTable() throws SQLException {
    int readCount = backend.readByNameCount.get();
    assertThat(
            runSql(
                connection,
                "SELECT sum(relnatts) FROM pg_class WHERE relkind = 'r' AND relnamespace = 'sales'::regnamespace"))
        .containsExactly("" + 3 * TABLE_COUNT);
    assertThat(backend.readByNameCount.get() - readCount).isLessThan(40);
  }

  @Test
  void testsAReplacedConnectorOnAFewTables() throws Exception {
    node.writeConfiguration(TestNode.BASE_CONFIGURATION.replace("backend-secret", "rotated"));
    runSql(connection, "SELECT pg_reload_conf()");
    assertThat(backend.connectorCount).hasValue(2);
    assertThat(runSql(connection, "SELECT total FROM reports.total_pay")).hasSize(1);
    assertThat(backend.readTableNames.elementSet()).hasSizeLessThan(5);
  }

  /** USER414. */
  @Test
  void servesNoListedTableInTheSchemaOfCreatedViews() throws SQLException {
    runSql(connection, "CREATE VIEW sales_hr.own AS SELECT 1 AS id");
    backend.derivedSchemas = Map.of("sales", List.of("sales_hr", "sales_east"));
    assertThat(runSql(connection, "SELECT count(*) FROM sales_east.table70")).containsExactly("10");
    assertThat(
            runSql(
                connection, "SELECT DISTINCT schemaname FROM pg_tables WHERE schemaname ~ 'sales'"))
        .containsExactlyInAnyOrder("sales", "sales_east");
    assertThat(catchState(connection, "TABLE sales_hr.table80")).isEqualTo("42P01");
    assertThat(runSql(connection, "TABLE sales_hr.own")).containsExactly("1");
  }

  @Test
  void refusesAnUnreadTableOfAnUnreachableBackend() throws SQLException {
    backend.isDown = true;
    assertThat(catchState(connection, "TABLE sales.table70")).isEqualTo("HV00N");
    assertThat(
            catchState(
                connection,
                "SELECT * FROM information_schema.columns WHERE table_name = 'table70'"))
        .isEqualTo("HV00N");
  }
}
