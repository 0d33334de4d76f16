package dev.shunter.sandbox.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FreightGeneratorTest {
  @TempDir static Path directory;
  private static Dataset dataset;
  private static Connection connection;

  @BeforeAll
  static void generateData() throws SQLException {
    dataset = FreightGenerator.generate(directory.resolve("it's [data]"), 0.01, 7);
    connection = DuckDb.openInMemory();
    for (TableDefinition table : dataset.getTables()) {
      Sql.executeStatement(
          connection, "CREATE TABLE " + table.name() + " AS " + dataset.formatQuery(table));
    }
  }

  @AfterAll
  static void closeConnection() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @CsvSource({
    "customers,500", "carriers,400", "orders,10000", "order_lines,25000", "shipments,15000",
        "shipment_charges,50000",
    "carrier_events,20000", "hubs,2000", "lanes,20000", "shipment_stops,5000", "invoices,10000",
        "sensor_readings,25000",
    "fuel_prices,3288"
  })
  void scalesAllTablesThatAreNotFixed(String table, long expectedRowCount) throws SQLException {
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM " + table))
        .isEqualTo(expectedRowCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(n) > 20 * avg(n) FROM (SELECT count(*) AS n FROM orders GROUP BY customer_id)",
        "SELECT bool_and(ok) FROM (SELECT ordered_at >= lag(ordered_at) OVER (ORDER BY order_id) AS ok FROM orders)",
        "SELECT bool_and(ok) FROM (SELECT ship_date >= lag(ship_date) OVER (ORDER BY shipment_id) AS ok FROM shipments)",
        "SELECT bool_and(total_amount = total) FROM orders JOIN (SELECT order_id, sum(amount) AS total FROM order_lines GROUP BY 1) USING (order_id)",
        "SELECT bool_and(s.customer_id = o.customer_id AND ship_date >= ordered_at) FROM shipments s JOIN orders o USING (order_id)",
        "SELECT count(*) > 0 FROM orders ANTI JOIN customers USING (customer_id)",
        "SELECT bool_and((is_late IS NULL) = (delivered_at IS NULL)) AND count(is_late) < count(*) FROM shipments",
        "SELECT bool_and((amount < 0) = (charge_type = 'rebate')) FROM shipment_charges",
        "SELECT min(occurred_at) >= '2024-01-01' AND max(occurred_at) < '2027-01-01' AND bool_and(epoch_us(occurred_at) % 1000 = 0) FROM carrier_events",
        "SELECT median(shipment_id) > 10000 FROM carrier_events",
        "SELECT bool_and(invoice_month = strftime(issued_on, '%Y-%m')) FROM invoices",
        "SELECT bool_or(notes = '') AND bool_or(notes LIKE '% ') AND bool_or(unicode(notes) > 65535) FROM orders",
        "SELECT median(order_id) FILTER (status = 'in_transit') > 9500 FROM orders"
      })
  void followsTheSchemasComments(String condition) throws SQLException {
    assertThat(Sql.queryLong(connection, "SELECT (" + condition + ")::INTEGER")).isOne();
  }

  @Test
  void dependsOnlyOnTheSeed() throws Exception {
    TableDefinition orders = dataset.schema().getTable("sales.orders");
    Dataset same = FreightGenerator.generate(directory.resolve("same"), 0.01, 7);
    Dataset other = FreightGenerator.generate(directory.resolve("other"), 0.01, 8);
    assertThat(Files.mismatch(dataset.getFile(orders), same.getFile(orders))).isEqualTo(-1);
    assertThat(Files.mismatch(dataset.getFile(orders), other.getFile(orders))).isNotEqualTo(-1);
  }

  @Test
  void writesValidDataAtAnyScale() {
    DatasetValidator.validateDataset(dataset);
    DatasetValidator.validateDataset(
        FreightGenerator.generate(directory.resolve("tiny"), 1e-9, -1));
    assertThatThrownBy(() -> FreightGenerator.generate(directory, Double.NaN, 1))
        .isInstanceOf(SandboxException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sales", "warehouse", "events", "routes", "lake"})
  void growsRepeatedlyWithUniqueKeys(String backend) throws Exception {
    Dataset original = dataset.selectBackend(backend);
    DatasetGrower grower = new DatasetGrower(original, directory.resolve(backend + "-added"), 0);
    for (double factor : new double[] {3, 1.5}) {
      Dataset rows = grower.createOutput(Files.createTempDirectory(directory, backend));
      grower.deriveRows(factor, rows);
      grower.recordRows(rows);
    }
    Dataset added = grower.getAddedRows();
    assertThat(added.getTables())
        .isEqualTo(original.getTables().stream().filter(table -> !table.isFixed()).toList());
    for (TableDefinition table : added.getTables()) {
      long rowCount = original.countRows(table) + added.countRows(table);
      assertThat((double) rowCount / original.countRows(table)).isBetween(4.3, 4.7);
      if (!table.primaryKey().isEmpty()) {
        String query =
            "SELECT count(DISTINCT (%s)) FROM (%s UNION ALL %s)"
                .formatted(
                    Sql.quoteIdentifiers(table.primaryKey()),
                    original.formatQuery(table),
                    added.formatQuery(table));
        assertThat(Sql.queryLong(connection, query)).isEqualTo(rowCount);
      }
    }
  }
}
