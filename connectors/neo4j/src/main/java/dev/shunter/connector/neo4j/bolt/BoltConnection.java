package dev.shunter.connector.neo4j.bolt;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.sql.network.BackendConnection;
import dev.shunter.connector.sql.network.Endpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client of Bolt 5.1 to 5.4 for read-only auto-commit statements. Closing it from any thread ends
 * a blocked call, and makes the server terminate the transaction.
 */
public final class BoltConnection extends BackendConnection {
  private static final int PREAMBLE = 0x6060B017;
  private static final int MAJOR_VERSION = 5;

  /** Version 5.4 and the three minor versions below it. */
  private static final int VERSION_RANGE = 0x00030405;

  /** Earlier major versions lack Bolt 5, and later ones are years. */
  private static final Pattern VERSION_5_AGENT = Pattern.compile("Neo4j/(5\\.(\\d{1,4}).*)");

  private static final int MINIMUM_MINOR_VERSION = 26;
  private static final int HANDSHAKE_BYTE_COUNT = 20;
  private static final int HELLO = 0x01;
  private static final int RUN = 0x10;
  private static final int PULL = 0x3F;
  private static final int LOGON = 0x6A;
  private static final int SUCCESS = 0x70;
  private static final int RECORD = 0x71;
  private static final int IGNORED = 0x7E;
  private static final int FAILURE = 0x7F;
  private static final String AGENT = "shunter/1";
  private static final int GRACE_MILLIS = 500;

  /**
   * A statement.
   *
   * @param bookmark if present, the server first waits until that transaction is fully applied
   */
  public record Request(
      String text, Map<String, ?> parameters, @Nullable String bookmark, RecordConsumer consumer) {}

  /**
   * The end of a statement.
   *
   * @param bookmark of the latest transaction that the database had committed by then
   * @param durationNanos since the end of the previous statement, or else since the request. At
   *     least the server's own time, since several responses can be read at once
   * @param executionNanos the server's time without the compilation, in whole milliseconds
   * @param metadata all fields of the final message
   */
  public record Summary(
      String bookmark, long durationNanos, long executionNanos, Map<?, ?> metadata) {}

  /** Receives the records of a result. */
  @FunctionalInterface
  public interface RecordConsumer {
    /** {@code encoding} holds the record's bytes, and is valid only during the call. */
    void acceptRecord(List<?> values, ByteBuffer encoding);
  }

  private final Endpoint endpoint;
  private final @Nullable String database;
  private final Map<String, String> authentication;
  private OutputStream output = OutputStream.nullOutputStream();
  private @Nullable PackStreamReader reader;
  private boolean isAwaitingResponse;
  private boolean hasDeliveredRecord;
  private volatile @Nullable String connectionId;
  private volatile List<Request> runningRequests = List.of();

  /** Without {@code database}, statements run in the user's home database. */
  public BoltConnection(
      Endpoint endpoint, @Nullable String database, Map<String, String> authentication) {
    this.endpoint = endpoint;
    this.database = database;
    this.authentication = authentication;
  }

  public void open(int timeoutMillis) throws IOException {
    endpoint.connectSocket(socket, timeoutMillis);
    Socket secured = endpoint.secureSocket(socket);
    output = secured.getOutputStream();
    output.write(
        ByteBuffer.allocate(HANDSHAKE_BYTE_COUNT).putInt(PREAMBLE).putInt(VERSION_RANGE).array());
    if ((new DataInputStream(secured.getInputStream()).readInt() & 0xFF) != MAJOR_VERSION) {
      throw new ProtocolException(
          "the server does not speak Bolt 5; is this the Bolt port of Neo4j 5.26 or later?");
    }
    reader = new PackStreamReader(secured.getInputStream());
    Map<String, Object> hello =
        Map.of(
            "user_agent",
            AGENT,
            "bolt_agent",
            Map.of("product", AGENT),
            "notifications_minimum_severity",
            "OFF");
    PackStreamWriter.writeMessages(
        output, List.of(Structure.create(HELLO, hello), Structure.create(LOGON, authentication)));
    Map<?, ?> greeting = readSummary((_, _) -> {});
    requireSupportedVersion(String.valueOf(greeting.get("server")));
    connectionId = greeting.get("connection_id") instanceof String id ? id : null;
    readSummary((_, _) -> {});
  }

  private static void requireSupportedVersion(String serverAgent) throws ProtocolException {
    Matcher version = VERSION_5_AGENT.matcher(serverAgent);
    if (version.matches() && Integer.parseInt(version.group(2)) < MINIMUM_MINOR_VERSION) {
      throw new ProtocolException(
          "Neo4j 5.%d or later is required, not %s"
              .formatted(MINIMUM_MINOR_VERSION, version.group(1)));
    }
  }

  /**
   * Runs statements one after another in one round trip, each in its own transaction.
   *
   * @param timeoutMillis enforced by the server; the client gives up shortly after
   */
  public List<Summary> runStatements(List<Request> requests, int timeoutMillis) throws IOException {
    List<Structure> messages = new ArrayList<>(2 * requests.size());
    for (Request request : requests) {
      messages.add(createRunMessage(request, timeoutMillis));
      messages.add(Structure.create(PULL, Map.of("n", -1L)));
    }
    hasDeliveredRecord = false;
    runningRequests = requests;
    try {
      return runWithTimeout(
          timeoutMillis + GRACE_MILLIS, () -> exchangeMessages(messages, requests));
    } finally {
      runningRequests = List.of();
    }
  }

  /** Returns the id by which the server lists this connection's transactions, if it has one. */
  public @Nullable String findConnectionId() {
    return connectionId;
  }

  public List<Request> getRunningRequests() {
    return runningRequests;
  }

  /** Tests whether a consumer of the latest statements has received a record. */
  public boolean hasDeliveredRecord() {
    return hasDeliveredRecord;
  }

  private List<Summary> exchangeMessages(List<Structure> messages, List<Request> requests)
      throws IOException {
    isAwaitingResponse = true;
    long startNanos = System.nanoTime();
    PackStreamWriter.writeMessages(output, messages);
    List<Summary> summaries = new ArrayList<>(requests.size());
    for (Request request : requests) {
      Map<?, ?> header = readSummary(request.consumer);
      Map<?, ?> footer = readSummary(request.consumer);
      if (!(footer.get("bookmark") instanceof String bookmark)) {
        throw new ProtocolException("the server returned no bookmark");
      }
      long endNanos = System.nanoTime();
      long executionNanos = getNanos(footer, "t_last");
      long serverNanos = getNanos(header, "t_first") + executionNanos;
      summaries.add(
          new Summary(
              bookmark, Math.max(serverNanos, endNanos - startNanos), executionNanos, footer));
      startNanos = endNanos;
    }
    return summaries;
  }

  private static long getNanos(Map<?, ?> metadata, String key) {
    return metadata.get(key) instanceof Long millis ? TimeUnit.MILLISECONDS.toNanos(millis) : 0;
  }

  private Structure createRunMessage(Request request, int timeoutMillis) {
    Map<String, Object> options = new HashMap<>();
    options.put("mode", "r");
    options.put("tx_timeout", (long) timeoutMillis);
    if (request.bookmark != null) {
      options.put("bookmarks", List.of(request.bookmark));
    }
    if (database != null) {
      options.put("db", database);
    }
    return Structure.create(RUN, request.text, request.parameters, options);
  }

  /** Tests whether the latest statement has received no message, so that it may be repeated. */
  public boolean isAwaitingResponse() {
    return isAwaitingResponse;
  }

  private Map<?, ?> readSummary(RecordConsumer consumer) throws IOException {
    while (true) {
      Structure message = requireNonNull(reader).readMessage();
      isAwaitingResponse = false;
      switch (message.fields().isEmpty() ? null : message.fields().getFirst()) {
        case List<?> row when message.tag() == RECORD -> {
          hasDeliveredRecord = true;
          consumer.acceptRecord(row, reader.getEncodedMessage());
        }
        case Map<?, ?> metadata when message.tag() == SUCCESS -> {
          return metadata;
        }
        case Map<?, ?> metadata when message.tag() == FAILURE ->
            throw new BoltFailureException(
                String.valueOf(metadata.get("code")), String.valueOf(metadata.get("message")));
        // The server omits a FAILURE that it cannot encode, such as one for a stack overflow.
        case null, default ->
            throw message.tag() == IGNORED
                ? new BoltFailureException(
                    "Neo.DatabaseError.Statement.ExecutionFailed",
                    "the statement failed without an error message; see the server's debug.log")
                : new ProtocolException("unexpected Bolt message " + message.tag());
      }
    }
  }
}
