package dev.shunter.connector.mongodb.schema;

import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.MongoIterable;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.RawBsonDocument;

/**
 * Reads the documents of samples, within a limit of time and of bytes.
 *
 * @param databaseFactory returns the database with a timeout
 * @param healthCheck throws if the backend is unreachable
 * @param repeater runs a search, and again if its connections are dropped
 */
public record DocumentReader(
    Function<Duration, MongoDatabase> databaseFactory,
    Runnable healthCheck,
    Function<Supplier<Boolean>, Boolean> repeater) {
  private static final int BATCH_SIZE = 5000;
  private static final long MAXIMUM_BYTE_COUNT = 64 << 20;

  /** Why a read ended. */
  enum Outcome {
    COMPLETE,
    BYTE_LIMIT,
    TIMEOUT
  }

  MongoCollection<RawBsonDocument> openCollection(String name, Duration timeout) {
    return databaseFactory.apply(timeout).getCollection(name, RawBsonDocument.class);
  }

  void runRepeatably(Runnable reads) {
    var _ =
        repeater.apply(
            () -> {
              reads.run();
              return true;
            });
  }

  Outcome readDocuments(
      MongoIterable<RawBsonDocument> documents, Consumer<RawBsonDocument> consumer) {
    long byteCount = 0;
    try (MongoCursor<RawBsonDocument> cursor = documents.batchSize(BATCH_SIZE).cursor()) {
      while (byteCount < MAXIMUM_BYTE_COUNT && cursor.hasNext()) {
        RawBsonDocument document = cursor.next();
        byteCount += document.getByteBuffer().remaining();
        consumer.accept(document);
      }
      return byteCount < MAXIMUM_BYTE_COUNT ? Outcome.COMPLETE : Outcome.BYTE_LIMIT;
    } catch (MongoOperationTimeoutException | MongoExecutionTimeoutException exception) {
      // The driver reports an unreachable server as a timeout too, but not with the server's error.
      if (!(exception instanceof MongoExecutionTimeoutException
          || exception.getCause() instanceof MongoExecutionTimeoutException)) {
        healthCheck.run();
      }
      return Outcome.TIMEOUT;
    }
  }
}
