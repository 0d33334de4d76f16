package dev.shunter.bench.peak;

import dev.shunter.bench.answer.VersionedTables;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/**
 * Starts the PostgreSQL servers that Shunter is compared with, as an administrator would tune them.
 */
final class PostgresPeers {
  /** Each connection opens up to five more, and the remote server accepts 800. */
  static final int FOREIGN_DATA_CONNECTION_COUNT = 100;

  private static final List<String> JOIN_KEY_INDEXES =
      List.of(
          "warehouse.shipments (order_id)",
          "warehouse.shipments (customer_id, ship_date)",
          "warehouse.shipments (carrier_id, ship_date)",
          "warehouse.shipments (lane_id, ship_date)",
          "routes.lanes (from_hub_id)",
          "routes.lanes (to_hub_id)",
          "routes.shipment_stops (hub_id, planned_at)",
          "lake.invoices (order_id)",
          "lake.invoices (customer_id)",
          "lake.sensor_readings (shipment_id)");

  private PostgresPeers() {}

  /**
   * Returns a server with all the sandbox's data, and with indexes on the join keys: the sandbox's
   * reference if it has one, and otherwise a new one.
   */
  static ReferenceDatabase openIndexedServer(BenchEnvironment environment) {
    ReferenceDatabase server =
        Objects.requireNonNullElseGet(
            environment.getSandbox().findReference(), environment::startDatabase);
    VersionedTables.removeHistory(server, environment.getDataset().getTables());
    Tasks.runConcurrently(
        "index the join keys",
        JOIN_KEY_INDEXES,
        index -> {
          try (Connection connection = server.openConnection()) {
            Sql.executeStatement(
                connection,
                "CREATE INDEX IF NOT EXISTS %s ON %s"
                    .formatted(index.replaceAll("\\W+", "_"), index));
          }
        });
    return server;
  }

  /** Starts a server that has each schema of {@code remote} on a foreign server of its own. */
  static ReferenceDatabase startForeignDataServer(
      BenchEnvironment environment, ReferenceDatabase remote) throws SQLException {
    ReferenceDatabase server =
        environment.registerResource(
            ReferenceDatabase.startEmpty(environment.getScratchDirectory()));
    try (Connection connection = server.openConnection()) {
      Sql.executeStatement(connection, "CREATE EXTENSION postgres_fdw");
      for (String backend : environment.getDataset().schema().backends().keySet()) {
        Sql.executeStatement(
            connection,
            """
            CREATE SERVER %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (
                host %3$s, port '%2$d', dbname 'postgres', use_remote_estimate 'true', fetch_size '10000');
            CREATE USER MAPPING FOR postgres SERVER %1$s OPTIONS (user 'postgres');
            CREATE SCHEMA %1$s;
            IMPORT FOREIGN SCHEMA %1$s FROM SERVER %1$s INTO %1$s
            """
                .formatted(
                    Sql.quoteIdentifier(backend),
                    remote.getPort(),
                    Sql.quoteLiteral(remote.getHost())));
      }
      for (TableDefinition table : environment.getDataset().getTables()) {
        Sql.executeStatement(connection, "ANALYZE " + table.getQuotedName());
      }
    }
    return server;
  }
}
