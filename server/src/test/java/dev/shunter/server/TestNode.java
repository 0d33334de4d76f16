package dev.shunter.server;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgwire.ScramVerifier;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/**
 * A planner in this process, over {@link MemoryBackend}. The user {@code admin} is an
 * administrator, and {@code ana} may read {@code sales.orders} and the schema {@code reports}.
 */
public final class TestNode implements AutoCloseable {
  public static final String PASSWORD = "correct horse";
  public static final String BASE_CONFIGURATION =
      """
      listen: {port: 0}
      console: {port: 0}
      security: {users_file: users.yaml}
      views:
        reports.total_pay: SELECT sum(amount) AS total FROM sales.salaries
      backends:
        sales: {type: memory, password: backend-secret}
      """;
  public static final String BASE_USERS =
      """
      format_version: 1
      roles:
        analysts: {grants: [sales.orders, reports]}
      users:
        admin: {password: "%1$s", administrator: true}
        ana: {password: "%1$s", roles: [analysts]}
      """
          .formatted(ScramVerifier.createFromPassword(PASSWORD).format());

  public final MemoryBackend backend;
  public final PlannerNode node;
  private final Path directory;

  public TestNode(Path directory) throws Exception {
    this(directory, BASE_CONFIGURATION, new MemoryBackend());
  }

  public TestNode(
      Path directory,
      String configuration,
      MemoryBackend backend,
      ConnectorFactory<?>... otherBackends)
      throws Exception {
    this(directory, configuration, Duration.ZERO, backend, otherBackends);
  }

  public TestNode(
      Path directory,
      String configuration,
      Duration warmUpTimeout,
      MemoryBackend backend,
      ConnectorFactory<?>... otherBackends)
      throws Exception {
    this.directory = Files.createDirectories(directory);
    this.backend = backend;
    writeConfiguration(configuration);
    if (Files.notExists(directory.resolve("users.yaml"))) {
      writeUsers(BASE_USERS);
    }
    ConfigurationLoader loader =
        new ConfigurationLoader(
            directory.resolve("shunter.yaml"), Lists.asList(backend, otherBackends));
    node = PlannerNode.start(new LiveConfiguration(loader), Instant.now().plus(warmUpTimeout));
  }

  public NodeServices getServices() {
    return node.getServices();
  }

  public void writeConfiguration(String text) throws IOException {
    Files.writeString(directory.resolve("shunter.yaml"), text);
  }

  public void writeUsers(String text) throws IOException {
    Files.writeString(directory.resolve("users.yaml"), text);
  }

  /** Stops this node, and returns a new one with the files that its directory has now. */
  public TestNode restart() throws Exception {
    close();
    return new TestNode(
        directory, Files.readString(directory.resolve("shunter.yaml")), new MemoryBackend());
  }

  /** Runs operators' commands on this node's cluster. Returns their output, or throws it. */
  public String runCommands(String... commands) throws IOException {
    return runCommandsWithInput(PASSWORD, commands);
  }

  public String runCommandsWithInput(String input, String... commands) throws IOException {
    Path file = directory.resolve("shunter.yaml");
    StringWriter output = new StringWriter();
    for (String command : commands) {
      List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
      arguments.addAll(List.of("--config", file.toString()));
      if (TestCommands.runCommand(output, input, arguments) != 0) {
        throw new IOException(command + " failed: " + output);
      }
    }
    return output.toString();
  }

  /** Runs {@code user import} with this node's users file. */
  public String importUsers(String... options) throws IOException {
    return runCommands(
        "user import " + directory.resolve("users.yaml") + " " + String.join(" ", options));
  }

  /** Requests a path below {@code /api/} as {@code admin}. */
  public URLConnection openConsoleResource(String path) throws IOException {
    URLConnection connection =
        URI.create("http://127.0.0.1:" + node.getConsolePort() + "/api/" + path)
            .normalize()
            .toURL()
            .openConnection();
    byte[] credentials = ("admin:" + PASSWORD).getBytes(StandardCharsets.UTF_8);
    connection.setRequestProperty(
        "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    return connection;
  }

  public Connection connect(String user) throws SQLException {
    return connect(user, "");
  }

  /** Connects, and retries while the node is not ready. */
  public Connection connect(String user, String properties) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + node.getSqlPort() + "/shunter?" + properties;
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (true) {
      try {
        return DriverManager.getConnection(url, user, PASSWORD);
      } catch (SQLException exception) {
        if (!"57P03".equals(exception.getSQLState()) || System.nanoTime() > deadlineNanos) {
          throw exception;
        }
      }
    }
  }

  /** Runs statements, and returns the rows of the last result set with | between values. */
  public static List<String> runSql(Connection connection, String... texts) throws SQLException {
    List<String> rows = List.of();
    try (Statement statement = connection.createStatement()) {
      for (String text : texts) {
        if (statement.execute(text)) {
          rows = readRows(statement.getResultSet());
        }
      }
    }
    return rows;
  }

  /** Returns the values of {@code columnNames}, or of all columns if none is given. */
  public static List<String> readRows(ResultSet result, String... columnNames) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (String name : columnNames) {
        row.add(result.getString(name));
      }
      int count = columnNames.length == 0 ? result.getMetaData().getColumnCount() : 0;
      for (int column = 1; column <= count; column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  /** Returns the SQLSTATE with which the statements fail, or null if they succeed. */
  public static String catchState(Connection connection, String... texts) {
    return catchState(() -> runSql(connection, texts));
  }

  public static String catchState(ThrowingCallable action) {
    SQLException error = catchThrowableOfType(SQLException.class, action);
    return error == null ? null : error.getSQLState();
  }

  public static void waitUntil(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofSeconds(60)).ignoreExceptions().untilAsserted(assertion);
  }

  @Override
  public void close() {
    node.close();
  }
}
