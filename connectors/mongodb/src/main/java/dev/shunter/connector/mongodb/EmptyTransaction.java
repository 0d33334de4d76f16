package dev.shunter.connector.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/** Lets a user without any privilege wait for a write concern of the primary. */
final class EmptyTransaction {
  private static final ClientSessionOptions SESSION_OPTIONS =
      ClientSessionOptions.builder()
          .causallyConsistent(false)
          .defaultTimeout(BoundedRead.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .build();

  /** Starts the transaction without a lock on a collection. */
  private static final BsonDocument EMPTY_READ =
      BsonDocument.parse("{aggregate: 1, pipeline: [{$documents: []}], cursor: {}}");

  private EmptyTransaction() {}

  /** {@code ending} commits or aborts the transaction. */
  static void runTransaction(
      MongoClient client,
      String databaseName,
      WriteConcern writeConcern,
      Consumer<ClientSession> ending) {
    try (ClientSession session = client.startSession(SESSION_OPTIONS)) {
      session.startTransaction(
          TransactionOptions.builder()
              .readConcern(ReadConcern.LOCAL)
              .readPreference(ReadPreference.primary())
              .writeConcern(writeConcern)
              .build());
      client.getDatabase(databaseName).runCommand(session, EMPTY_READ);
      ending.accept(session);
    }
  }
}
