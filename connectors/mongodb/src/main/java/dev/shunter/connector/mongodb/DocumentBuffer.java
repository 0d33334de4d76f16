package dev.shunter.connector.mongodb;

import dev.shunter.core.concurrent.WorkMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bson.RawBsonDocument;

/**
 * The result of a command in a transaction, which must end before a slow consumer gets a document.
 * Its bytes are charged to the query's memory until it is closed.
 */
final class DocumentBuffer implements AutoCloseable {
  private static final long MAXIMUM_BYTE_COUNT = 2 << 20;

  /** The result is too large, or arrives too slowly. */
  static final class LimitExceededException extends RuntimeException {
    LimitExceededException() {
      super(null, null, false, false);
    }
  }

  private final List<RawBsonDocument> documents = new ArrayList<>();
  private final WorkMeter meter = WorkMeter.getCurrent();
  private final Duration timeout;
  private long deadlineNanos;
  private long byteCount;

  /** {@code timeout} starts with the first document. */
  DocumentBuffer(Duration timeout) {
    this.timeout = timeout;
  }

  void addDocument(RawBsonDocument document) {
    if (documents.isEmpty()) {
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    } else if (byteCount > MAXIMUM_BYTE_COUNT || System.nanoTime() - deadlineNanos > 0) {
      throw new LimitExceededException();
    }
    int size = document.getByteBuffer().remaining();
    byteCount += size;
    meter.chargeBytes(size);
    documents.add(document);
  }

  void emitDocuments(Consumer<RawBsonDocument> consumer) {
    documents.forEach(consumer);
  }

  @Override
  public void close() {
    meter.releaseBytes(byteCount);
  }
}
