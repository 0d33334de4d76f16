package dev.shunter.pgwire;

import static dev.shunter.pgwire.RawClient.STARTUP;
import static dev.shunter.pgwire.RawClient.SYNC;
import static dev.shunter.pgwire.RawClient.encodeBind;
import static dev.shunter.pgwire.RawClient.encodeMessage;
import static dev.shunter.pgwire.RawClient.encodeParse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.error.SqlException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Message sequences that drivers do not expose. */
@Timeout(60)
class ProtocolTest {
  private TestServer server;
  private RawClient client;

  @BeforeEach
  void startServer() throws Exception {
    server = new TestServer();
    client = RawClient.startSession(server);
  }

  @AfterEach
  void verifyThatEverythingIsReleased() throws Exception {
    client.close();
    server.close();
    assertThat(server.probe.openResourceCount).hasValue(0);
  }

  @Test
  void skipsToSyncAfterAnError() throws Exception {
    byte[] execute = encodeMessage('E', "", 0);
    assertThat(
            client.exchange(
                encodeParse("", "fail"),
                encodeBind("", ""),
                execute,
                encodeParse("", "series 1"),
                encodeBind("", ""),
                execute,
                SYNC))
        .isEqualTo("1 2 E22012 Z");
  }

  @Test
  void keepsAPortalUntilTheEndOfItsTransaction() throws Exception {
    byte[] fetchTwo = encodeMessage('E', "p", 2);
    client.exchange(encodeMessage('Q', "BEGIN"));
    assertThat(client.exchange(encodeParse("s", "series 3"), encodeBind("p", "s"), fetchTwo, SYNC))
        .isEqualTo("1 2 D D s Z");
    assertThat(client.exchange(encodeMessage('C', 'S', "s"), fetchTwo, fetchTwo, SYNC))
        .isEqualTo("3 D C C Z");
    client.exchange(encodeMessage('Q', "COMMIT"));
    assertThat(client.exchange(fetchTwo, SYNC)).isEqualTo("E34000 Z");
  }

  @Test
  void reportsMisuseOfNames() throws Exception {
    assertThat(client.exchange(encodeParse("s", ""), encodeParse("s", ""), SYNC))
        .isEqualTo("1 E42P05 Z");
    assertThat(client.exchange(encodeBind("", "missing"), SYNC)).isEqualTo("E26000 Z");
    assertThat(client.exchange(encodeMessage('D', 'S', "s"), SYNC)).isEqualTo("t n Z");
  }

  @Test
  void rejectsInvalidUtf8() throws Exception {
    assertThat(client.exchange(encodeMessage('Q', (Object) new byte[] {(byte) 0xc3, 0})))
        .isEqualTo("E22021 Z");
  }

  @Test
  void refusesAnOversizedMessageBeforeItsBody() throws Exception {
    byte[] header =
        ByteBuffer.allocate(5).put((byte) 'Q').putInt(TestServer.MESSAGE_BYTE_LIMIT + 1).array();
    assertThat(client.exchange(header)).isEqualTo("E54000");
  }

  @Test
  void boundsTheMemoryOfLargeStatements() throws Exception {
    // While a statement is parsed, both its message and the statement count against the budget.
    String largeText = "series 1" + " ".repeat(TestServer.MESSAGE_BYTE_LIMIT * 7 / 8);
    assertThat(client.exchange(encodeParse("a", largeText), encodeParse("b", largeText), SYNC))
        .isEqualTo("1 1 Z");
    assertThat(client.exchange(encodeMessage('C', 'S', "a"), encodeParse("c", largeText), SYNC))
        .isEqualTo("3 1 Z");
    assertThat(client.exchange(encodeParse("d", largeText), SYNC)).isEqualTo("E53200 Z");
    try (java.sql.Connection other = server.connect("other", "", "preferQueryMode=simple")) {
      assertThat(other.createStatement().execute(largeText.substring(0, 100_000))).isTrue();
    }
    assertThat(client.exchange(encodeMessage('Q', "series 1"))).isEqualTo("T D C Z");
  }

  /** A close with unread input would reset the connection, and discard the error. */
  @Test
  void keepsTheConnectionOfAMessageThatExceedsTheBudget() throws Exception {
    String text = "series 1" + " ".repeat(30_000);
    client.exchange(encodeParse("", "series 1"), SYNC);
    for (int count = 0; client.exchange(encodeParse("s" + count, text), SYNC).equals("1 Z"); ) {
      count++;
    }
    String largeText = "series 2" + " ".repeat(TestServer.MESSAGE_BYTE_LIMIT / 2);
    assertThat(client.exchange(encodeParse("", largeText), encodeBind("", ""), SYNC))
        .isEqualTo("E53200 Z");
    assertThat(client.exchange(encodeBind("", ""), SYNC)).isEqualTo("E26000 Z");
    assertThat(client.exchange(encodeMessage('Q', largeText))).isEqualTo("E53200 Z");
    assertThat(client.exchange(encodeMessage('Q', "series 1"))).isEqualTo("T D C Z");
  }

  @Test
  void boundsTheMemoryOfSmallStatements() throws Exception {
    String text = "series 1" + " ".repeat(30_000);
    int statementCount = 0;
    while (client.exchange(encodeParse("s" + statementCount, text), SYNC).equals("1 Z")) {
      statementCount++;
    }
    assertThat(statementCount * text.length())
        .isBetween(5 * TestServer.MESSAGE_BYTE_LIMIT, 6 * TestServer.MESSAGE_BYTE_LIMIT);
    assertThat(client.exchange(encodeParse("last", text), SYNC)).isEqualTo("E53200 Z");
    assertThat(client.exchange(encodeMessage('C', 'S', "s0"), encodeParse("last", text), SYNC))
        .isEqualTo("3 1 Z");
  }

  @Test
  void cancelsTheStatementOfADisconnectedClient() throws Exception {
    client.send(encodeMessage('Q', "block"));
    CompletableFuture<SqlException> cancellation = server.probe.blockedStatements.take();
    client.send(encodeMessage('X'));
    client.close();
    assertThat(cancellation.get()).hasMessage("connection to client lost");
  }

  /** USER28. The pipeline is larger than the session memory. */
  @Test
  void leavesTheSessionMemoryFreeWhileReadingAhead() throws Exception {
    byte[] query = encodeMessage('Q', "series 1" + " ".repeat(100_000));
    int queryCount = 100;
    client.send(encodeMessage('Q', "block"));
    CompletableFuture<SqlException> completion = server.probe.blockedStatements.take();
    FutureTask<Boolean> sender =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < queryCount; index++) {
                client.send(query);
              }
              return true;
            });
    Thread.startVirtualThread(sender);
    // Outlasts the delay after which the server reads ahead.
    Thread.sleep(1000);
    try (RawClient other = RawClient.startSession(server)) {
      assertThat(other.exchange(query)).isEqualTo("T D C Z");
    } finally {
      completion.complete(null);
    }
    assertThat(sender.get()).isTrue();
    assertThat(client.exchange()).isEqualTo("C Z");
    for (int index = 0; index < queryCount; index++) {
      assertThat(client.exchange()).isEqualTo("T D C Z");
    }
  }

  /** USER21. */
  @Test
  void noticesADisconnectBehindALongPipeline() throws Exception {
    client.send(encodeMessage('Q', "block"));
    CompletableFuture<SqlException> cancellation = server.probe.blockedStatements.take();
    client.send(encodeMessage('Q', "series 1" + " ".repeat(100_000)));
    client.close();
    assertThat(cancellation.get(30, TimeUnit.SECONDS)).hasMessage("connection to client lost");
  }

  @Test
  void keepsMessagesThatArriveDuringALongStatement() throws Exception {
    client.send(encodeMessage('Q', "block"));
    CompletableFuture<SqlException> completion = server.probe.blockedStatements.take();
    for (int index = 0; index < 3; index++) {
      // Outlasts the delay after which the server reads ahead.
      Thread.sleep(150);
      client.send(encodeMessage('Q', "series 1" + " ".repeat(3000)));
    }
    completion.complete(null);
    assertThat(client.exchange()).isEqualTo("C Z");
    for (int index = 0; index < 3; index++) {
      assertThat(client.exchange()).isEqualTo("T D C Z");
    }
  }

  @Test
  void drainsConnectionsAfterTheirRequests() throws Exception {
    try (RawClient idleClient = RawClient.startSession(server)) {
      client.send(encodeMessage('Q', "block"));
      CompletableFuture<SqlException> completion = server.probe.blockedStatements.take();
      Thread drain =
          Thread.startVirtualThread(() -> server.server.drainConnections(Duration.ofSeconds(30)));
      assertThat(idleClient.exchange()).isEqualTo("E57P01");
      completion.complete(null);
      assertThat(client.exchange()).isEqualTo("C Z");
      assertThat(client.exchange()).isEqualTo("E57P01");
      drain.join();
    }
  }

  @Test
  void declinesEncryptionAndNewerProtocolVersions() throws Exception {
    try (RawClient newClient = new RawClient(server)) {
      for (int requestCode : new int[] {80877104, 80877103}) {
        newClient.send(encodeMessage('\0', requestCode));
        assertThat(newClient.socket.getInputStream().read()).isEqualTo('N');
      }
      assertThat(newClient.exchange(encodeMessage('\0', (3 << 16) + 2, "user", "ana", "")))
          .matches("v R (S )+K Z");
    }
  }

  @Test
  void forwardsAnUnknownCancelRequest() throws Exception {
    try (RawClient cancelClient = new RawClient(server)) {
      assertThat(cancelClient.exchange(encodeMessage('\0', 80877102, 0, 7))).isEmpty();
      assertThat(server.forwardedProcessIds.take()).isZero();
    }
  }

  @Test
  void closesAConnectionThatDoesNotAuthenticateInTime() throws Exception {
    Map<String, ScramVerifier> verifiers = Map.of("ana", ScramVerifier.createFromPassword("x"));
    try (TestServer strictServer = new TestServer(1, Duration.ofMillis(300), verifiers);
        RawClient silentClient = new RawClient(strictServer)) {
      assertThat(silentClient.exchange(STARTUP)).isIn("R", "");
    }
  }
}
