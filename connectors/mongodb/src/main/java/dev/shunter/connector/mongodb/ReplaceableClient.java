package dev.shunter.connector.mongodb;

import com.mongodb.MongoClientException;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import com.mongodb.connection.ClusterType;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's client, which is replaced if it gets no response while a new one does. Its
 * connections may have been dropped without a reset or logged out, or it may reject the primary of
 * a restored replica set for a lower election id. Thread-safe.
 */
final class ReplaceableClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplaceableClient.class);

  /** The wait for the current client before a new one is tested, and after that has responded. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

  /** Exceeds the timeouts of the reads that are not registered as statements. */
  private static final Duration CLOSE_DELAY = Duration.ofSeconds(30);

  private static final Duration REPLACEMENT_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private static final class LoggedOutException extends MongoClientException {
    private static final long serialVersionUID = 1;

    LoggedOutException() {
      super("the server has logged out its user");
    }
  }

  private final String backend;
  private final MongoClientSettings settings;
  private final String databaseName;
  private final Map<MongoStatement, MongoClient> clientsByStatement = new ConcurrentHashMap<>();
  private final DropMonitor<MongoStatement.Call> dropMonitor;
  private final OrphanedTransactions orphanedTransactions;
  private volatile MongoClient client;
  private boolean isClosed;

  ReplaceableClient(String backend, MongoClientSettings settings, String databaseName) {
    this.backend = backend;
    this.settings = settings;
    this.databaseName = databaseName;
    dropMonitor =
        new DropMonitor<>(
            backend,
            new MongoRequests(backend, settings, () -> client, clientsByStatement.keySet()));
    orphanedTransactions = new OrphanedTransactions(backend);
    client = SocketTransport.createClient(settings);
  }

  MongoClient getClient() {
    return client;
  }

  boolean isStandalone() {
    return client.getClusterDescription().getType() == ClusterType.STANDALONE;
  }

  boolean usesRouters() {
    ClusterType type = client.getClusterDescription().getType();
    return type == ClusterType.SHARDED || type == ClusterType.LOAD_BALANCED;
  }

  /** Reads the primary, since a secondary may lag behind the snapshots of queries. */
  MongoDatabase getDatabase() {
    return client.getDatabase(databaseName).withReadPreference(ReadPreference.primary());
  }

  MongoDatabase getDatabase(Duration timeout) {
    return getDatabase().withTimeout(Math.max(1, timeout.toMillis()), TimeUnit.MILLISECONDS);
  }

  /** A replacement of the client aborts the statement, until {@link #closeStatement}. */
  MongoStatement openStatement(long deadlineNanos, MongoStatement.ReadMode mode) {
    MongoClient current = client;
    MongoStatement statement =
        new MongoStatement(
            backend, current, current.getDatabase(databaseName), deadlineNanos, mode);
    clientsByStatement.put(statement, current);
    if (!current.equals(client)) {
      statement.abort(new SnapshotChangedException(backend));
    }
    return statement;
  }

  void closeStatement(MongoStatement statement) {
    var _ = statement.getRelease().thenRun(() -> clientsByStatement.remove(statement));
    statement.close();
  }

  /**
   * Runs {@code reads}, which are no statement, and again if the client is replaced before they
   * end. The abandoned run continues until its own timeout.
   */
  <T> T runUntilAnswered(Supplier<T> reads) {
    while (true) {
      MongoClient current = client;
      CompletableFuture<T> result = Futures.startTask(reads);
      while (current.equals(client)) {
        if (Futures.waitUntilDone(result, REPLACEMENT_POLL_INTERVAL, () -> {})
            && current.equals(client)) {
          return Futures.getResult(result);
        }
      }
    }
  }

  /** Runs {@code probe}, which needs a timeout of its own, and throws its failure. */
  void checkClient(Function<MongoClient, ?> probe) {
    MongoClient current = client;
    orphanedTransactions.startSearch(current);
    CompletableFuture<?> response = startCheck(current, probe);
    if (Futures.waitUntilDone(response, RESPONSE_TIMEOUT, () -> {})
        && !(response.isCompletedExceptionally()
            && (response.exceptionNow() instanceof MongoTimeoutException
                || response.exceptionNow() instanceof LoggedOutException))) {
      Futures.getResult(response);
      dropMonitor.startInspection();
      return;
    }
    MongoClient candidate = SocketTransport.createClient(settings);
    try {
      CompletableFuture<?> candidateResponse = startCheck(candidate, probe);
      CompletableFuture.anyOf(response, candidateResponse).exceptionally(_ -> false).join();
      if (!hasSucceeded(response)) {
        Futures.getResult(candidateResponse);
        Futures.waitUntilDone(response, RESPONSE_TIMEOUT, () -> {});
        if (!hasSucceeded(response)) {
          replaceClient(current, candidate);
        }
      }
    } finally {
      if (!candidate.equals(client)) {
        Thread.startVirtualThread(candidate::close);
      }
    }
  }

  private CompletableFuture<?> startCheck(MongoClient checked, Function<MongoClient, ?> probe) {
    return Futures.startTask(
        () -> {
          if (settings.getCredential() != null) {
            requireLogin(checked);
          }
          return probe.apply(checked);
        });
  }

  /** The server logs out the connections of a dropped user, and the driver keeps them. */
  private static void requireLogin(MongoClient checked) {
    BsonDocument status =
        checked
            .getDatabase("admin")
            .withTimeout(Connector.HEALTH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .runCommand(new BsonDocument("connectionStatus", new BsonInt32(1)), BsonDocument.class);
    if (status.getDocument("authInfo").getArray("authenticatedUsers").isEmpty()) {
      throw new LoggedOutException();
    }
  }

  private static boolean hasSucceeded(CompletableFuture<?> response) {
    return response.state() == CompletableFuture.State.SUCCESS;
  }

  private synchronized void replaceClient(MongoClient previous, MongoClient replacement) {
    if (isClosed || !previous.equals(client)) {
      return;
    }
    LOGGER.warn("Backend {} responds only on new connections; replacing the old ones", backend);
    client = replacement;
    clientsByStatement.forEach(
        (statement, statementClient) -> {
          if (statementClient.equals(previous)) {
            statement.abort(new SnapshotChangedException(backend));
          }
        });
    CompletableFuture.delayedExecutor(
            CLOSE_DELAY.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread)
        .execute(previous::close);
  }

  /** First lets the statements end their transactions, whose locks would outlast the client. */
  @Override
  public synchronized void close() {
    isClosed = true;
    clientsByStatement.keySet().forEach(MongoStatement::cancel);
    Futures.waitUntilDone(
        CompletableFuture.allOf(
            clientsByStatement.keySet().stream()
                .map(MongoStatement::getRelease)
                .toArray(CompletableFuture<?>[]::new)),
        RELEASE_TIMEOUT,
        () -> {});
    client.close();
  }
}
