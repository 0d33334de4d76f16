package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** MySQL or MariaDB as the row store, with a collation that ignores case and accents. */
public final class MySqlServer extends BackendServer {
  private static final String USER = "root";
  private static final int BATCH_ROW_COUNT = 10_000;

  private final boolean isMariaDb;

  public MySqlServer(ServerAddress address, DatasetSchema schema, boolean isMariaDb) {
    super(address, schema);
    this.isMariaDb = isMariaDb;
  }

  /** Opens a connection that may write, and that runs scripts with standard quoting. */
  public Connection openConnection() throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:mariadb://%s:%s/?user=%s&allowMultiQueries=true&rewriteBatchedStatements=true"
                .formatted(address.host(), address.port(), USER));
    Sql.executeStatement(
        connection,
        "SET sql_mode = 'ANSI_QUOTES,NO_BACKSLASH_ESCAPES,STRICT_ALL_TABLES', time_zone = '+00:00'");
    return connection;
  }

  @Override
  public void create(Dataset dataset) throws SQLException {
    Commands.runCommand(
        isMariaDb
            ? createCommand(
                "bin/mariadb-install-db",
                "--auth-root-authentication-method=normal",
                "--skip-test-db",
                "--force")
            : createCommand("bin/mysqld", "--initialize-insecure"));
    start();
    try (Connection connection = openConnection()) {
      Sql.executeStatement(
          connection,
          "CREATE DATABASE %s CHARACTER SET utf8mb4; CREATE USER %2$s; GRANT ALL ON *.* TO %2$s"
              .formatted(Sql.quoteIdentifier(address.name()), USER + "@'%'"));
      for (TableDefinition table : dataset.getTables()) {
        Sql.executeStatement(connection, formatCreateStatement(table));
      }
    }
    addRows(dataset);
  }

  @Override
  public void start() {
    process.launch(
        createCommand(
            isMariaDb ? "sbin/mariadbd" : "bin/mysqld",
            isMariaDb ? List.of() : List.of("--mysqlx=OFF", "--skip-log-bin"),
            "--bind-address=" + address.host(),
            "--port=" + address.port(),
            "--socket=",
            "--max-connections=800",
            "--innodb-buffer-pool-size=" + cacheSizing.computeMegabytes(512) + "M"));
    process.waitUntilReady(() -> openConnection().close());
  }

  @Override
  public void addRows(Dataset rows) {
    Tasks.runConcurrently(
        "load " + address.name(), rows.getTables(), table -> insertRows(rows, table));
  }

  @Override
  public WriteSession openWriteSession() throws SQLException {
    Connection connection = openConnection();
    return new WriteSession() {
      @Override
      public void commitChanges(List<Change> changes, Acknowledgement acknowledgement)
          throws SQLException {
        Sql.executeStatement(
            connection, "BEGIN; " + WriteSession.formatScript(changes) + "; COMMIT");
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
        "mysql",
        "tls",
        NO_TLS,
        "host",
        address.host(),
        "port",
        port,
        "database",
        address.name(),
        "user",
        USER);
  }

  private List<String> createCommand(String program, Object... options) {
    EngineInstaller installer = EngineInstaller.createDefault();
    Path prefix = isMariaDb ? installer.installMariaDb() : installer.installMySql();
    return Commands.createCommand(
        isMariaDb ? List.of("env", "LD_LIBRARY_PATH=" + prefix.resolve("lib")) : List.of(),
        prefix.resolve(program),
        "--no-defaults",
        "--basedir=" + prefix,
        "--datadir=" + address.directory().resolve("data"),
        // A starting MariaDB deletes all temporary tables here, also another server's.
        "--tmpdir=" + LocalFiles.createDirectories(address.directory().resolve("tmp")),
        "--user=" + System.getProperty("user.name"),
        Commands.createCommand(options));
  }

  private void insertRows(Dataset rows, TableDefinition table) throws SQLException {
    int columnCount = table.columns().size();
    try (Connection source = DuckDb.openInMemory();
        Statement query = source.createStatement();
        ResultSet result = query.executeQuery(rows.formatQuery(table));
        Connection connection = openConnection();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO %s VALUES (%s)"
                    .formatted(
                        table.getQuotedName(),
                        String.join(", ", Collections.nCopies(columnCount, "?"))))) {
      connection.setAutoCommit(false);
      for (long rowCount = 1; result.next(); rowCount++) {
        for (int position = 1; position <= columnCount; position++) {
          Object value = result.getObject(position);
          insert.setObject(
              position,
              value instanceof Timestamp ? result.getObject(position, LocalDateTime.class) : value);
        }
        insert.addBatch();
        if (rowCount % BATCH_ROW_COUNT == 0) {
          insert.executeBatch();
        }
      }
      insert.executeBatch();
      connection.commit();
      Sql.executeStatement(connection, "ANALYZE TABLE " + table.getQuotedName());
    }
  }

  private static String formatCreateStatement(TableDefinition table) {
    StringJoiner items =
        new StringJoiner(", ", "CREATE TABLE " + table.getQuotedName() + " (", ")");
    for (ColumnDefinition column : table.columns()) {
      boolean isIndexed =
          table.getAccessPaths().stream().anyMatch(path -> path.contains(column.name()));
      String type =
          switch (column.type()) {
            case BOOLEAN -> "bit(1)";
            case TEXT -> isIndexed ? "varchar(255)" : "text";
            case TIMESTAMP -> "datetime(6)";
            default -> column.getSqlType();
          };
      items.add(
          Sql.quoteIdentifier(column.name())
              + " "
              + type
              + (column.isNullable() ? "" : " NOT NULL"));
    }
    for (List<String> path : table.getAccessPaths()) {
      String kind = path.equals(table.primaryKey()) ? "PRIMARY KEY" : "INDEX";
      items.add(kind + " (" + Sql.quoteIdentifiers(path) + ")");
    }
    return items.toString();
  }
}
