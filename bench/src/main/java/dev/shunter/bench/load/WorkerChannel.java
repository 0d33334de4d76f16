package dev.shunter.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.Socket;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The connection between a driver and a worker, with one JSON message per line. Messages are sent
 * in batches, so that the driver's machine handles far fewer packets than queries. Any thread may
 * send, and one may receive.
 */
final class WorkerChannel implements AutoCloseable {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(1);
  private static final int FLUSHES_PER_HEARTBEAT = 1000;
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);
  private static final int BUFFER_BYTE_COUNT = 1 << 16;
  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT);

  /** The driver's first message; the worker responds with a {@link Readiness}. */
  record Setup(
      String password,
      List<Server> servers,
      int firstIndex,
      int connectionCount,
      long timeoutMillis) {}

  record Server(String jdbcUrl, Map<String, String> properties) {}

  record Readiness(@Nullable String failure) {}

  record Request(long id, String text, List<Parameter> parameters, boolean keepsAnswer) {}

  /** {@code elapsedNanos} is the time from the worker's receipt of the request to the last row. */
  record Response(
      long id,
      long elapsedNanos,
      int endpointIndex,
      long modelVersion,
      @Nullable Answer answer,
      QueryRecord.@Nullable QueryError error) {}

  /** A value with its class, which decides the SQL type that it is bound as. */
  record Parameter(String className, String text) {
    static Parameter encodeValue(Object value) {
      return new Parameter(value.getClass().getSimpleName(), value.toString());
    }

    Object decodeValue() {
      return switch (className) {
        case "String" -> text;
        case "Long" -> Long.valueOf(text);
        case "Integer" -> Integer.valueOf(text);
        case "Double" -> Double.valueOf(text);
        case "Boolean" -> Boolean.valueOf(text);
        case "BigDecimal" -> new BigDecimal(text);
        case "LocalDate" -> LocalDate.parse(text);
        case "LocalDateTime" -> LocalDateTime.parse(text);
        default -> throw new SandboxException("workers cannot bind a value of class " + className);
      };
    }
  }

  private final Socket socket;
  private final BufferedReader input;
  private final OutputStream output;

  WorkerChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) SILENCE_TIMEOUT.toMillis());
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    output = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTE_COUNT);
    Thread.ofPlatform().daemon().start(this::flushPeriodically);
  }

  /** A failure closes the channel, which {@link #receiveMessage} then reports. */
  void sendMessage(Object message) {
    try {
      output.write((WRITER.writeValueAsString(message) + "\n").getBytes(UTF_8));
    } catch (IOException _) {
      close();
    }
  }

  /** Sends a message at once, so that the channel can be closed. */
  void sendLastMessage(Object message) throws IOException {
    sendMessage(message);
    output.flush();
  }

  <T> T receiveMessage(Class<T> type) throws IOException {
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (!line.isEmpty()) {
        return Json.MAPPER.readValue(line, type);
      }
    }
    throw new EOFException("the peer closed the connection");
  }

  @Override
  public void close() {
    Tasks.runStep("close a worker's connection", socket::close);
  }

  private void flushPeriodically() {
    try {
      for (long flushCount = 1; !socket.isClosed(); flushCount++) {
        LockSupport.parkNanos(FLUSH_INTERVAL.toNanos());
        if (flushCount % FLUSHES_PER_HEARTBEAT == 0) {
          output.write('\n');
        }
        output.flush();
      }
    } catch (IOException _) {
      close();
    }
  }
}
