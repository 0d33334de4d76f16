package dev.shunter.server.system;

import static dev.shunter.server.TestNode.readRows;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The system catalogs, as pgJDBC's DatabaseMetaData and plain SQL read them. */
class JdbcMetadataTest {
  private static TestNode node;
  private static Connection connection;
  private static DatabaseMetaData metadata;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    connection = node.connect("admin");
    metadata = connection.getMetaData();
  }

  @AfterAll
  static void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void listsCatalogsSchemasAndTables() throws SQLException {
    assertThat(readRows(metadata.getCatalogs())).containsExactly("shunter");
    assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("reports", "sales");
    ResultSet tables = metadata.getTables(null, null, "%", new String[] {"TABLE", "VIEW"});
    assertThat(readRows(tables, "TABLE_NAME", "TABLE_TYPE"))
        .contains("orders|TABLE", "salaries|TABLE", "total_pay|VIEW");
  }

  @Test
  void describesColumns() throws SQLException {
    String[] fields = {"COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE"};
    assertThat(readRows(metadata.getColumns(null, "sales", "orders", "%"), fields))
        .containsExactly(
            "id|int4|10|0|NO", "note|text|2147483647|0|YES", "amount|numeric|12|2|YES");
    assertThat(readRows(metadata.getColumns(null, "reports", "%", "%"), "COLUMN_NAME", "TYPE_NAME"))
        .containsExactly("total|numeric");
  }

  @Test
  void describesKeys() throws SQLException {
    assertThat(readRows(metadata.getPrimaryKeys(null, "sales", "orders"), "COLUMN_NAME", "KEY_SEQ"))
        .containsExactly("id|1");
    assertThat(
            readRows(
                metadata.getIndexInfo(null, "sales", "orders", false, true),
                "INDEX_NAME",
                "COLUMN_NAME"))
        .containsExactly("orders_pkey|id");
    assertThat(
            readRows(
                metadata.getBestRowIdentifier(null, "sales", "orders", 0, true), "COLUMN_NAME"))
        .containsExactly("id");
    assertThat(readRows(metadata.getImportedKeys(null, "sales", "orders"))).isEmpty();
  }

  @Test
  void describesTheServer() throws SQLException {
    assertThat(metadata.getDatabaseMajorVersion()).isEqualTo(16);
    assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
    assertThat(metadata.getSQLKeywords()).contains("analyse");
    assertThat(metadata.getDefaultTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "_text", "jsonb");
    assertThat(readRows(metadata.getTablePrivileges(null, "sales", "orders"))).isNotEmpty();
    assertThat(readRows(metadata.getFunctions(null, "sales", "%"))).isEmpty();
    assertThat(readRows(metadata.getProcedures(null, "sales", "%"))).isEmpty();
    assertThat(readRows(metadata.getUDTs(null, "sales", "%", null), "TYPE_NAME"))
        .containsExactly("orders", "salaries");
  }

  @Test
  void servesInformationSchema() throws SQLException {
    assertThat(
            runSql(
                connection,
                """
                SELECT column_name, data_type, numeric_precision FROM information_schema.columns
                WHERE table_name = 'orders' ORDER BY ordinal_position"""))
        .containsExactly("id|integer|32", "note|text|null", "amount|numeric|12");
  }

  @Test
  void convertsBetweenNamesAndOids() throws SQLException {
    assertThat(
            runSql(
                connection,
                """
                SELECT oid::regclass, relnamespace::regnamespace, to_regclass('sales.missing'),
                  'pg_class'::regclass::oid, to_regtype('int4[]')
                FROM pg_class WHERE oid = 'sales.orders'::regclass"""))
        .containsExactly("sales.orders|sales|null|1259|integer[]");
  }

  @Test
  void scansEverySystemTable() throws SQLException {
    runSql(connection, "TABLE sales.orders");
    String listing = "SELECT schemaname || '.' || tablename FROM pg_tables";
    assertThat(runSql(connection, listing))
        .contains("shunter.nodes", "shunter.budget", "pg_catalog.pg_type")
        .allSatisfy(table -> runSql(connection, "TABLE " + table));
  }
}
