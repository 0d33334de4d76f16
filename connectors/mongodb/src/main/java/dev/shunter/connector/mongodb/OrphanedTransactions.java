package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the transactions that a dead or paused planner has left, which would keep their locks for 60
 * s. A live planner's transaction is never idle for long. Thread-safe.
 */
final class OrphanedTransactions {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrphanedTransactions.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** The driver's name identifies a planner; an application may share its user and its appName. */
  private static final List<BsonDocument> STAGES =
      List.of(
          BsonDocument.parse("{$currentOp: {allUsers: false, localOps: true, idleSessions: true}}"),
          BsonDocument.parse(
              "{$match: {type: 'idleSession', 'clientMetadata.driver.name': /[|]%s$/}}"
                  .formatted(SocketTransport.DRIVER_NAME)),
          BsonDocument.parse(
              """
              {$project: {id: '$lsid.id', number: '$transaction.parameters.txnNumber',
                          activeMicros: '$transaction.timeActiveMicros',
                          openMicros: {$ifNull: ['$transaction.timeOpenMicros', 0]}}}
              """));

  private final String backend;
  private final AtomicBoolean isSearching = new AtomicBoolean();
  private final Set<BsonDocument> killedTransactions = new HashSet<>();
  private Map<BsonDocument, BsonValue> openMicrosByTransaction = Map.of();
  private volatile long nextSearchNanos = System.nanoTime();

  OrphanedTransactions(String backend) {
    this.backend = backend;
  }

  /** Lists the idle transactions in the background, unless that was done recently. */
  void startSearch(MongoClient client) {
    if (System.nanoTime() - nextSearchNanos > 0 && isSearching.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              killUnchangedTransactions(client);
            } catch (MongoException | IllegalStateException exception) {
              LOGGER.debug("Could not end the idle MongoDB transactions", exception);
            } finally {
              nextSearchNanos = System.nanoTime() + INTERVAL_NANOS;
              isSearching.set(false);
            }
          });
    }
  }

  /** A router also lists ended transactions, whose clock has stopped, and killed ones. */
  private void killUnchangedTransactions(MongoClient client) {
    Map<BsonDocument, BsonValue> previousOpenMicros = openMicrosByTransaction;
    openMicrosByTransaction = new HashMap<>();
    try (ClientSession session = client.startSession()) {
      for (ServerAddress router : OwnOperations.listServers(client)) {
        for (BsonDocument transaction :
            OwnOperations.runPipeline(client, session, router, STAGES)) {
          BsonValue openMicros = transaction.remove("openMicros");
          openMicrosByTransaction.put(transaction, openMicros);
        }
      }
    }
    killedTransactions.retainAll(openMicrosByTransaction.keySet());
    openMicrosByTransaction.forEach(
        (transaction, openMicros) -> {
          if (!previousOpenMicros.getOrDefault(transaction, openMicros).equals(openMicros)
              && !killedTransactions.contains(transaction)) {
            LOGGER.warn("Backend {}: ending a transaction that a planner has left idle", backend);
            MongoStatement.runKillCommand(client, new BsonDocument("id", transaction.get("id")));
            killedTransactions.add(transaction);
          }
        });
  }
}
