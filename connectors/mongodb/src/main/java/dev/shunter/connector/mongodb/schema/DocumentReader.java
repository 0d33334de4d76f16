package dev.shunter.connector.mongodb.schema;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.ReadConcern;
import com.mongodb.client.AggregateIterable;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.MongoIterable;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;

/**
 * Reads the documents of samples, within a limit of time and of bytes.
 *
 * @param healthCheck throws if the backend is unreachable
 * @param repeater runs a search, and again if its connections are dropped
 */
public record DocumentReader(
    Supplier<MongoDatabase> database,
    Runnable healthCheck,
    Function<Supplier<Boolean>, Boolean> repeater) {
  private static final int BATCH_SIZE = 5000;
  private static final long MAXIMUM_BYTE_COUNT = 64 << 20;

  /** How long after its {@code maxTimeMS} the response to a search may arrive. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

  private static final TimeLimiter TIME_LIMITER =
      SimpleTimeLimiter.create(Executors.newVirtualThreadPerTaskExecutor());

  /** Why a read ended. */
  enum Outcome {
    COMPLETE,
    BYTE_LIMIT,
    TIMEOUT,
    /** The backend is healthy but has not reported a timeout, as if the connection is dropped. */
    NO_RESPONSE
  }

  MongoCollection<RawBsonDocument> openCollection(String name, Duration timeout) {
    return database
        .get()
        .withTimeout(Math.max(1, timeout.toMillis()), TimeUnit.MILLISECONDS)
        .getCollection(name, RawBsonDocument.class);
  }

  /**
   * Passes the first result of {@code search} to {@code consumer}. Only the server enforces {@code
   * timeout}, so that a slow search differs from a lost one.
   */
  Outcome searchDocument(
      String name,
      Duration timeout,
      Function<MongoCollection<RawBsonDocument>, AggregateIterable<RawBsonDocument>> search,
      Consumer<RawBsonDocument> consumer) {
    long timeoutMillis = Math.max(1, timeout.toMillis());
    AggregateIterable<RawBsonDocument> results =
        search
            .apply(database.get().getCollection(name, RawBsonDocument.class))
            .maxTime(timeoutMillis, TimeUnit.MILLISECONDS);
    return runSearch(() -> Optional.ofNullable(results.first()), timeoutMillis, consumer);
  }

  /**
   * As {@link #searchDocument}, at {@code snapshotTime}. A find command needs no {@code getMore},
   * which on a shard could miss a prepared transaction.
   */
  Outcome searchSnapshot(
      String name,
      Duration timeout,
      Bson filter,
      BsonTimestamp snapshotTime,
      Consumer<RawBsonDocument> consumer) {
    long timeoutMillis = Math.max(1, timeout.toMillis());
    Document command =
        new Document("find", name)
            .append("filter", filter.toBsonDocument())
            .append("limit", 1)
            .append("singleBatch", true)
            .append("maxTimeMS", timeoutMillis)
            .append(
                "readConcern",
                ReadConcern.SNAPSHOT.asDocument().append("atClusterTime", snapshotTime));
    return runSearch(
        () ->
            database
                .get()
                .runCommand(command, RawBsonDocument.class)
                .getDocument("cursor")
                .getArray("firstBatch")
                .stream()
                .map(RawBsonDocument.class::cast)
                .findFirst(),
        timeoutMillis,
        consumer);
  }

  private Outcome runSearch(
      Callable<Optional<RawBsonDocument>> search,
      long timeoutMillis,
      Consumer<RawBsonDocument> consumer) {
    try {
      Optional<RawBsonDocument> match =
          TIME_LIMITER.callUninterruptiblyWithTimeout(
              search, RESPONSE_TIMEOUT.plusMillis(timeoutMillis));
      Objects.requireNonNull(match).ifPresent(consumer);
      return Outcome.COMPLETE;
    } catch (TimeoutException _) {
      healthCheck.run();
      return Outcome.NO_RESPONSE;
    } catch (ExecutionException | UncheckedExecutionException exception) {
      if (exception.getCause() instanceof MongoExecutionTimeoutException) {
        return Outcome.TIMEOUT;
      }
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception);
    }
  }

  /** Runs {@code read} once more if it times out in a healthy backend. */
  <T> T readWithRetry(Supplier<T> read) {
    try {
      return read.get();
    } catch (MongoOperationTimeoutException _) {
      healthCheck.run();
      return read.get();
    }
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
