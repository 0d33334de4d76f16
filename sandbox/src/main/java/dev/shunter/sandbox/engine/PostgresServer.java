package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;

/** PostgreSQL with collation C and time zone UTC: the real row store, and the reference. */
public final class PostgresServer extends BackendServer {
  private static final String USER = "postgres";
  private static final String DATABASE = "postgres";
  private static final int FIRST_VERSION_WITH_BUILTIN_LOCALE = 17;

  /** Bounds the temporary CSV file of a table that is being loaded. */
  private static final long ROWS_PER_COPY = 8_000_000;

  private static final List<String> SETTINGS =
      List.of(
          "--unix_socket_directories=",
          "--timezone=UTC",
          "--max_connections=800",
          "--work_mem=32MB",
          "--maintenance_work_mem=256MB",
          // A container's /dev/shm is often too small for parallel queries.
          "--dynamic_shared_memory_type=mmap",
          "--max_wal_size=4GB");

  /** Planners use at most half of the slots. */
  private static final List<String> FEED_SETTINGS =
      List.of(
          "--wal_level=logical",
          "--shunter.flush_wal=on",
          "--max_replication_slots=128",
          "--max_wal_senders=128");

  private final String version;
  private final List<String> addedSettings;

  public PostgresServer(ServerAddress address, DatasetSchema schema, boolean hasChangeFeed) {
    this(
        address,
        schema,
        VersionedEngine.POSTGRESQL.getSelectedVersion(),
        hasChangeFeed ? FEED_SETTINGS : List.of());
  }

  public PostgresServer(
      ServerAddress address, DatasetSchema schema, String version, List<String> addedSettings) {
    super(address, schema);
    this.version = version;
    this.addedSettings = addedSettings;
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://%s:%s/%s?user=%s"
        .formatted(address.host(), address.port(), DATABASE, USER);
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  @Override
  public void create(Dataset dataset) throws SQLException, IOException {
    Path dataDirectory = PostgresAccount.acquireDataDirectory(getDataDirectory());
    Commands.runCommand(
        PostgresAccount.createCommand(
            PostgresAccount.installPrograms(version).resolve("initdb"),
            "--pgdata=" + dataDirectory,
            "--username=" + USER,
            "--auth=trust",
            "--locale=C",
            Double.parseDouble(version) >= FIRST_VERSION_WITH_BUILTIN_LOCALE
                ? List.of("--locale-provider=builtin", "--builtin-locale=C.UTF-8")
                : List.of("--lc-ctype=C.UTF-8"),
            "--encoding=UTF8",
            "--no-sync"));
    Files.writeString(dataDirectory.resolve("pg_hba.conf"), "host all all samenet trust\n");
    start();
    try (Connection connection = openConnection()) {
      for (String backend : schema.backends().keySet()) {
        Sql.executeStatement(
            connection, "CREATE SCHEMA IF NOT EXISTS " + Sql.quoteIdentifier(backend));
      }
    }
    Tasks.runConcurrently(
        "load " + address.name(), dataset.getTables(), table -> createTable(dataset, table));
    if (addedSettings.containsAll(FEED_SETTINGS)) {
      createPublication(dataset);
    }
  }

  @Override
  public void start() {
    Path dataDirectory = PostgresAccount.acquireDataDirectory(getDataDirectory());
    // A killed server that is still a zombie would make its lock file look valid.
    Tasks.runStep(
        "remove the lock file",
        () -> Files.deleteIfExists(dataDirectory.resolve("postmaster.pid")));
    process.launch(
        PostgresAccount.createCommand(
            PostgresAccount.installPrograms(version).resolve("postgres"),
            "-D",
            dataDirectory,
            "--listen_addresses=" + address.host(),
            "--port=" + address.port(),
            "--shared_buffers=" + cacheSizing.computeMegabytes(1024) + "MB",
            SETTINGS,
            addedSettings));
    process.waitUntilReady(() -> openConnection().close());
  }

  @Override
  public void addRows(Dataset rows) throws SQLException, IOException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      for (TableDefinition table : rows.getTables()) {
        copyRows(connection, rows, table, "");
      }
      connection.commit();
      connection.setAutoCommit(true);
      for (TableDefinition table : rows.getTables()) {
        Sql.executeStatement(connection, "VACUUM ANALYZE " + table.getQuotedName());
      }
    }
  }

  @Override
  public WriteSession openWriteSession() throws SQLException {
    Connection connection = openConnection();
    return new WriteSession() {
      @Override
      public void commitChanges(List<Change> changes, Acknowledgement acknowledgement)
          throws SQLException {
        Sql.executeStatement(
            connection,
            "BEGIN; SET LOCAL synchronous_commit = %s; %s; COMMIT"
                .formatted(
                    acknowledgement == Acknowledgement.DURABLE,
                    WriteSession.formatScript(changes)));
      }

      @Override
      public void close() throws SQLException {
        connection.close();
      }
    };
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    return Map.of(
        "type",
        "postgresql",
        "tls",
        NO_TLS,
        "host",
        address.host(),
        "port",
        port,
        "database",
        DATABASE,
        "schema",
        address.name(),
        "user",
        USER);
  }

  @Override
  public void stop() {
    process.stop("INT");
    PostgresAccount.releaseDataDirectory(getDataDirectory());
  }

  /** PostgreSQL refuses to update a published table that has no key. */
  private void createPublication(Dataset dataset) throws SQLException {
    try (Connection connection = openConnection()) {
      Sql.executeStatement(connection, "CREATE PUBLICATION shunter");
      for (TableDefinition table : dataset.getTables()) {
        if (!table.primaryKey().isEmpty()) {
          Sql.executeStatement(
              connection, "ALTER PUBLICATION shunter ADD TABLE " + table.getQuotedName());
        }
      }
    }
  }

  private Path getDataDirectory() {
    return address.directory().resolve("data");
  }

  private void createTable(Dataset dataset, TableDefinition table)
      throws SQLException, IOException {
    String name = table.getQuotedName();
    try (Connection connection = openConnection()) {
      // A table that is filled in the transaction that creates it needs no WAL and no vacuum.
      connection.setAutoCommit(false);
      Sql.executeStatement(connection, table.formatCreateStatement());
      copyRows(connection, dataset, table, ", FREEZE");
      for (List<String> path : table.getAccessPaths()) {
        String prefix =
            path.equals(table.primaryKey())
                ? "ALTER TABLE " + name + " ADD PRIMARY KEY"
                : "CREATE INDEX ON " + name;
        Sql.executeStatement(connection, prefix + " (" + Sql.quoteIdentifiers(path) + ")");
      }
      Sql.executeStatement(connection, "ANALYZE " + name);
      connection.commit();
    }
  }

  private void copyRows(Connection connection, Dataset rows, TableDefinition table, String options)
      throws SQLException, IOException {
    Path csvFile = address.directory().resolve(table.getQualifiedName() + ".csv");
    try (Connection source = DuckDb.openInMemory()) {
      long offset = 0;
      long copiedCount;
      do {
        Sql.executeStatement(
            source,
            "COPY (%s LIMIT %d OFFSET %d) TO %s (HEADER false)"
                .formatted(
                    rows.formatQuery(table), ROWS_PER_COPY, offset, Sql.quoteLiteral(csvFile)));
        try (InputStream input = Files.newInputStream(csvFile)) {
          copiedCount =
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn(
                      "COPY " + table.getQuotedName() + " FROM STDIN (FORMAT csv" + options + ")",
                      input);
        }
        offset += copiedCount;
      } while (copiedCount == ROWS_PER_COPY);
    } finally {
      Files.deleteIfExists(csvFile);
    }
  }
}
