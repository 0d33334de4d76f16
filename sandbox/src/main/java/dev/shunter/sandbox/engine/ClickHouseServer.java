package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.ColumnType;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** ClickHouse, the real warehouse: clickhouse-local with its HTTP listener started. */
public final class ClickHouseServer extends BackendServer {
  private static final String CONFIGURATION =
      """
      <clickhouse>
        <send_crash_reports><enabled>false</enabled></send_crash_reports>
        <logger><console>true</console><level>fatal</level></logger>
        <timezone>UTC</timezone>
        <listen_backlog>4096</listen_backlog>
      </clickhouse>
      """;

  /** clickhouse-local exits after its queries, so the second one never ends. */
  private static final String STARTUP_QUERIES =
      "SYSTEM START LISTEN HTTP; SELECT sleepEachRow(1) FROM system.numbers SETTINGS max_block_size = 1 FORMAT Null";

  public ClickHouseServer(ServerAddress address, DatasetSchema schema) {
    super(address, schema);
  }

  @Override
  public void create(Dataset dataset) throws IOException, InterruptedException {
    start();
    executeStatement("CREATE DATABASE " + Sql.quoteIdentifier(address.name()) + " ENGINE = Atomic");
    for (TableDefinition table : dataset.getTables()) {
      executeStatement(
          "CREATE TABLE %s (%s) ENGINE = MergeTree ORDER BY tuple(%s) SETTINGS allow_nullable_key = 1"
              .formatted(
                  table.getQuotedName(),
                  table.columns().stream()
                      .map(ClickHouseServer::formatColumn)
                      .collect(Collectors.joining(", ")),
                  Sql.quoteIdentifiers(table.getStorageOrder())));
    }
    addRows(dataset);
  }

  @Override
  public void start() {
    process.launch(
        Commands.createCommand(
            "env",
            "AWS_EC2_METADATA_DISABLED=true",
            "TZ=UTC",
            // Otherwise the line editor keeps the process running after a failed start.
            "TERM=dumb",
            Commands.createJavaCommand(
                ClickHouseMain.class.getName(),
                EngineInstaller.createDefault().installClickHouse(),
                "--path=" + address.directory().resolve("data"),
                "--config-file="
                    + LocalFiles.writeText(
                        address.directory().resolve("clickhouse.xml"), CONFIGURATION),
                "--log-level=fatal",
                "--listen_host=" + address.host(),
                "--http_port=" + address.port(),
                "--query=" + STARTUP_QUERIES)));
    process.waitUntilReady(() -> executeStatement("SELECT 1"));
  }

  @Override
  public void addRows(Dataset rows) {
    Tasks.runConcurrently(
        "load " + address.name(), rows.getTables(), table -> insertRows(rows, table));
  }

  @Override
  public WriteSession openWriteSession() {
    return (changes, _) -> {
      for (Change change : changes) {
        String statement =
            change instanceof Change.Update update
                ? "ALTER TABLE %s UPDATE %s WHERE %s"
                    .formatted(
                        update.getTable().getQuotedName(),
                        update.formatAssignments(),
                        update.filter().formatCondition())
                : change.formatSql();
        // A backslash starts an escape sequence in ClickHouse's string literals.
        Http.postText(
            formatHttpUrl(address.port()) + "/?async_insert=0&mutations_sync=1",
            statement.replace("\\", "\\\\"));
      }
    };
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    Map<String, List<String>> primaryKeys =
        schema.tables().stream()
            .filter(table -> !table.primaryKey().isEmpty())
            .collect(Collectors.toMap(TableDefinition::name, TableDefinition::primaryKey));
    return Map.of(
        "type",
        "clickhouse",
        "tls",
        NO_TLS,
        "host",
        address.host(),
        "port",
        port,
        "database",
        address.name(),
        "primary_keys",
        primaryKeys,
        "timestamp_columns",
        schema.tables().stream()
            .collect(
                Collectors.toMap(TableDefinition::name, ClickHouseServer::listTimestampColumns)));
  }

  private static List<String> listTimestampColumns(TableDefinition table) {
    return table.columns().stream()
        .filter(column -> column.type() == ColumnType.TIMESTAMP)
        .map(ColumnDefinition::name)
        .toList();
  }

  /** Runs a statement as the default user, which may write, and returns its output. */
  public String executeStatement(String text) throws IOException, InterruptedException {
    return Http.postText(formatHttpUrl(address.port()) + "/", text);
  }

  /** Sends the rows as several files, because ClickHouse holds a whole request in memory. */
  private void insertRows(Dataset rows, TableDefinition table)
      throws SQLException, IOException, InterruptedException {
    Path stagingDirectory = address.directory().resolve("staging-" + table.name());
    String url =
        formatHttpUrl(address.port())
            + "/?async_insert=0&query="
            + URLEncoder.encode(
                "INSERT INTO " + table.getQuotedName() + " FORMAT Parquet", StandardCharsets.UTF_8);
    try {
      try (Connection connection = DuckDb.openInMemory()) {
        Sql.executeStatement(
            connection,
            "COPY (%s) TO %s (FORMAT parquet, FILE_SIZE_BYTES '64MB', OVERWRITE)"
                .formatted(rows.formatQuery(table), Sql.quoteLiteral(stagingDirectory)));
      }
      try (DirectoryStream<Path> files = Files.newDirectoryStream(stagingDirectory)) {
        for (Path file : files) {
          Http.postBody(url, BodyPublishers.ofFile(file));
        }
      }
    } finally {
      LocalFiles.deleteRecursively(stagingDirectory);
    }
    // Merges would otherwise run during the first measurements.
    executeStatement("OPTIMIZE TABLE " + table.getQuotedName() + " FINAL");
  }

  private static String formatColumn(ColumnDefinition column) {
    String type =
        switch (column.type()) {
          case BOOLEAN -> "Bool";
          case INTEGER -> "Int32";
          case BIGINT -> "Int64";
          case DOUBLE -> "Float64";
          case NUMERIC -> "Decimal(" + column.precision() + ", " + column.scale() + ")";
          case TEXT -> "String";
          case DATE -> "Date32";
          case TIMESTAMP -> "DateTime64(6)";
        };
    return Sql.quoteIdentifier(column.name())
        + " "
        + (column.isNullable() ? "Nullable(" + type + ")" : type);
  }
}
