package dev.shunter.server.monitoring;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.server.session.StatementOutcome;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditLogTest {
  @TempDir Path directory;
  private Path file;
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode() throws Exception {
    file = directory.resolve("audit.log");
    String configuration = BASE_CONFIGURATION + "log: {audit_file: audit.log}\n";
    node = new TestNode(directory, configuration, new MemoryBackend());
    connection = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws Exception {
    connection.close();
    node.close();
  }

  /** ADM4. */
  @Test
  void followsAFileThatWasReplacedOrTruncated() throws Exception {
    runSql(connection, "SELECT 'first'");
    Path rotatedFile = Files.move(file, directory.resolve("audit.log.1"));
    Files.createFile(file);
    runSql(connection, "SELECT 'second'");
    assertThat(rotatedFile).content().contains("first").doesNotContain("second");
    assertThat(Files.readAllLines(file)).singleElement().asString().contains("second");
    Files.writeString(file, "");
    runSql(connection, "SELECT 'third'");
    assertThat(file).content().startsWith("{").contains("third");
  }

  /** SES1. */
  @Test
  void writesEveryLineWhileTheFileIsRenamed() throws Exception {
    Path logDirectory = Files.createDirectory(directory.resolve("renamed"));
    Path renamedFile = logDirectory.resolve("audit.log");
    int lineCount = 3000;
    var outcome =
        new StatementOutcome("ana", null, "", 1, "SELECT 1", null, true, true, 0, 1, null, null);
    try (AuditLog log = new AuditLog(renamedFile, "first")) {
      var writer =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, lineCount).forEach(_ -> log.recordOutcome(outcome)),
              Thread::startVirtualThread);
      for (int index = 0; !writer.isDone(); ) {
        if (renamedFile.toFile().renameTo(logDirectory.resolve("audit." + index).toFile())) {
          index++;
        }
      }
      writer.join();
    }
    List<String> lines = new ArrayList<>();
    try (var files = Files.list(logDirectory)) {
      for (Path part : files.toList()) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    assertThat(lines).hasSize(lineCount);
  }

  /** ADM43. A write to a named pipe blocks until its reader takes the bytes. */
  @Test
  void refusesStatementsWhileAWriteHangs() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String text = "SELECT length('" + "x".repeat(2 << 20) + "')";
    try (RandomAccessFile reader = new RandomAccessFile(pipe.toFile(), "rw");
        Connection client = node.connect("admin", "socketTimeout=60")) {
      Files.move(pipe, file, StandardCopyOption.REPLACE_EXISTING);
      assertThat(catchState(client, text)).isEqualTo("58030");
      assertThat(catchState(client, "SELECT 'refused'")).isEqualTo("58030");

      BufferedReader lines =
          new BufferedReader(new InputStreamReader(new FileInputStream(reader.getFD()), UTF_8));
      assertThat(lines.readLine()).contains("SELECT length");
      Files.delete(file);
      TestNode.waitUntil(
          () -> assertThat(runSql(client, "SELECT 'later'")).containsExactly("later"));
      assertThat(file).content().contains("later").doesNotContain("refused");
    }
  }

  /** ADM11. */
  @Test
  void refusesTheFileOfAnotherPlanner() {
    assertThatThrownBy(() -> new AuditLog(file, "planner2").close())
        .hasMessageContainingAll("log.audit_file", "another planner");
  }

  /** ADM22. The rotated name would exceed the file system's 255 bytes. */
  @Test
  void appendsToAFileThatCannotBeRotated() throws Exception {
    Path otherFile = Files.writeString(directory.resolve("a".repeat(250)), "earlier\n");
    Files.setLastModifiedTime(otherFile, FileTime.from(Instant.EPOCH));
    String configuration = BASE_CONFIGURATION + "log: {audit_file: " + otherFile + "}\n";
    try (TestNode other = new TestNode(directory.resolve("other"), configuration, node.backend);
        Connection client = other.connect("ana")) {
      runSql(client, "TABLE sales.orders");
    }
    assertThat(otherFile).content().startsWith("earlier").contains("TABLE sales.orders");
  }

  /** ADM7 = USER17. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "FETCH 3 FROM c; FETCH 1 FROM c; 1",
        "MOVE 3 FROM c; FETCH 1 FROM c; 1",
        "CLOSE c; FETCH 1 FROM c; 1",
        "DISCARD ALL; EXECUTE p; 7",
        "DEALLOCATE p; EXECUTE p; 7",
        "PREPARE q AS SELECT 1; SELECT count(*) FROM pg_prepared_statements WHERE name = 'q'; 0"
      })
  void leavesTheSessionUnchangedIfALineCannotBeWritten(String command, String query, String value)
      throws Exception {
    runSql(
        connection,
        "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9)",
        "PREPARE p AS SELECT 7");
    assertRefusedWithoutLog(command);
    assertThat(runSql(connection, query)).containsExactly(value);
  }

  /** ADM7 = USER17. */
  @Test
  void commitsAndTerminatesNothingIfALineCannotBeWritten() throws Exception {
    for (String kind : List.of("VIEW", "TEMP VIEW")) {
      runSql(connection, "BEGIN", "CREATE " + kind + " v AS SELECT 1");
      assertRefusedWithoutLog("COMMIT");
      assertThat(catchState(connection, "TABLE v")).isEqualTo("42P01");
    }
    try (Connection target = node.connect("ana")) {
      String processId = runSql(target, "SELECT pg_backend_pid()").getFirst();
      assertRefusedWithoutLog("SELECT pg_terminate_backend(" + processId + ")");
      assertThat(runSql(target, "SELECT 1")).containsExactly("1");
    }
  }

  /** ADM12. */
  @Test
  void recordsEachErrorOnce() throws Exception {
    try (Connection simple = node.connect("ana", "preferQueryMode=simple");
        PreparedStatement statement = connection.prepareStatement("SELECT ?::int")) {
      int lineCount = readLines().size();
      assertThat(catchState(simple, "SELECT 1; SELECT 1x")).isEqualTo("42601");
      statement.setObject(1, "abc", Types.OTHER);
      assertThat(catchState(statement::executeQuery)).isEqualTo("22P02");
      assertThat(catchState(connection, "SELECT 1 / 0")).isEqualTo("22012");
      assertThat(readLines().stream().skip(lineCount))
          .containsExactly(
              "SELECT 1; SELECT 1x|42601", "SELECT $1::int|22P02", "SELECT 1 / 0|22012");
    }
  }

  /** ADM12. */
  @Test
  void recordsTheQueryThatExecuteNames() throws Exception {
    runSql(connection, "PREPARE p AS SELECT 'marker'", "EXECUTE p");
    assertThat(Files.readAllLines(file).getLast()).contains("EXECUTE p", "marker");
  }

  private List<String> readLines() throws Exception {
    List<String> lines = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      JsonNode entry = new ObjectMapper().readTree(line);
      lines.add(entry.get("statement").asText() + "|" + entry.get("sqlstate").asText());
    }
    return lines;
  }

  private void assertRefusedWithoutLog(String command) throws Exception {
    Files.delete(file);
    Files.createSymbolicLink(file, directory.resolve("absent/audit.log"));
    assertThat(catchState(connection, command)).isEqualTo("58030");
    Files.delete(file);
  }

  /** ADM33. */
  @Test
  void startsANewLineAfterOneThatACrashTruncated() throws Exception {
    Files.delete(file);
    Files.writeString(file, "{\"format_ver");
    runSql(connection, "SELECT 'first'", "SELECT 'second'");
    assertThat(Files.readAllLines(file)).hasSize(3).startsWith("{\"format_ver");
  }

  /** HIST504. */
  @Test
  void refusesConnectionsUntilTheFileCanBeWrittenAgain() throws Exception {
    Files.delete(file);
    Files.createSymbolicLink(file, directory.resolve("absent/audit.log"));
    assertThat(catchState(connection, "SELECT 1")).isEqualTo("58030");

    String url = "jdbc:postgresql://127.0.0.1:" + node.node.getSqlPort() + "/shunter";
    assertThat(catchState(() -> DriverManager.getConnection(url, "ana", TestNode.PASSWORD).close()))
        .isEqualTo("57P03");
    assertThat(readReadinessStatus()).isEqualTo(503);
    assertThat(node.runCommands("cluster status")).contains("log.audit_file");

    Files.delete(file);
    assertThat(readReadinessStatus()).isEqualTo(200);
    assertThat(readLines()).singleElement().asString().startsWith("-- ").endsWith("|58030");
    node.connect("ana").close();
  }

  /** OPS544. */
  @Test
  void rotatesTheTargetOfASymbolicLink() throws Exception {
    Path target = Files.createDirectory(directory.resolve("volume")).resolve("target.log");
    Files.setLastModifiedTime(Files.writeString(target, "earlier\n"), FileTime.from(Instant.EPOCH));
    Files.delete(file);
    Files.createSymbolicLink(file, target);

    runSql(connection, "SELECT 'later'");

    assertThat(file).isSymbolicLink();
    assertThat(target).content().contains("later").doesNotContain("earlier");
    assertThat(target.resolveSibling("target.log.1970-01-01.000000")).hasContent("earlier");
  }

  private int readReadinessStatus() throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + node.node.getConsolePort() + "/ready");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(HttpRequest.newBuilder(uri).build(), BodyHandlers.discarding())
          .statusCode();
    }
  }
}
