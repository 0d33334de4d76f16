package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.conformance.MongoDeployment.createHarness;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a user with the role {@code read} after writes that are not journaled yet. */
final class MongoJournalTest {
  private static final String INSERT =
      "{insert: 'items', documents: [{n: 1}], writeConcern: {w: 1}}";
  private static final String QUERY = "SELECT sum(n) FROM items";

  private final MongoDeployment deployment = new MongoDeployment();
  private Server server;

  @BeforeEach
  void startServer() throws Exception {
    server = deployment.startSecuredPrimary();
    server.runAdminCommand("{setParameter: 1, journalCommitInterval: 500}");
    server.runCommand(INSERT);
  }

  @AfterEach
  void stopServer() {
    deployment.close();
  }

  @Test
  void flushesTheJournalWithoutWriting() {
    try (ConnectorHarness harness = createHarness(server.getUri("reader")).discoverTables()) {
      int readCount = 100;
      long initialEntryCount = countOplogEntries();
      long startNanos = System.nanoTime();
      for (int index = 0; index < readCount; index++) {
        server.runCommand(INSERT);
        assertThat(harness.readRows(QUERY)).containsExactly(Integer.toString(index + 2));
      }
      long periodicFlushCount = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 500;
      assertThat(periodicFlushCount).isLessThan(readCount / 2);
      assertThat(countOplogEntries() - initialEntryCount).isLessThan(readCount + 10);
    }
  }

  @Test
  void endsTheTransactionOfAPlannerThatStoppedDuringAFlush() throws Exception {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    try (DroppingProxy proxy = new DroppingProxy(server.port());
        ConnectorHarness stopped =
            createHarness("mongodb://reader:reader@127.0.0.1:" + proxy.getPort()).discoverTables();
        ConnectorHarness running = createHarness(server.getUri("reader"))) {
      var _ = proxy.delayRequests("abortTransaction", resumption::join);
      waitUntil(
          "a transaction is open",
          TIMEOUT,
          () -> {
            server.runCommand(INSERT);
            stopped.readRows(QUERY);
            return countOpenTransactions() > 0;
          });
      waitUntil(
          "no transaction is open",
          Duration.ofSeconds(30),
          () -> {
            running.getConnector().checkHealth();
            return countOpenTransactions() == 0;
          });
      resumption.complete(true);
    }
  }

  private long countOplogEntries() {
    return server.client().getDatabase("local").getCollection("oplog.rs").countDocuments();
  }

  private long countOpenTransactions() {
    return server
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("transactions")
        .getNumber("currentOpen")
        .longValue();
  }
}
