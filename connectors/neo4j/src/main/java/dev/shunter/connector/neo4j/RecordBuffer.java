package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection.RecordConsumer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of one run of a statement: a digest of its records, and the records if few. */
final class RecordBuffer implements RecordConsumer {
  private static final long MAXIMUM_BYTE_COUNT = 1 << 20;

  /** Added to a record's encoded size for the objects that hold it. */
  private static final int RECORD_OVERHEAD_BYTE_COUNT = 32;

  private final MessageDigest hash = createHash();
  private final @Nullable Consumer<List<?>> streamConsumer;
  private @Nullable List<List<?>> records = new ArrayList<>();
  private byte @Nullable [] digest;
  private long recordCount;
  private long byteCount;

  /** If the buffer overflows, all records go to {@code streamConsumer}, or else are dropped. */
  RecordBuffer(@Nullable Consumer<List<?>> streamConsumer) {
    this.streamConsumer = streamConsumer;
  }

  @Override
  public void acceptRecord(List<?> values, ByteBuffer encoding) {
    boolean isFull = byteCount > MAXIMUM_BYTE_COUNT;
    recordCount++;
    byteCount += encoding.remaining() + RECORD_OVERHEAD_BYTE_COUNT;
    hash.update(encoding);
    List<List<?>> buffered = records;
    if (buffered != null && !isFull) {
      buffered.add(values);
      return;
    }
    records = null;
    if (streamConsumer != null) {
      if (buffered != null) {
        buffered.forEach(streamConsumer);
      }
      streamConsumer.accept(values);
    }
  }

  /** Returns null after an overflow or {@link #discardRecords}. */
  @Nullable List<List<?>> findRecords() {
    return records;
  }

  void discardRecords() {
    records = null;
  }

  long getRecordCount() {
    return recordCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Ends the result. */
  byte[] getDigest() {
    if (digest == null) {
      digest = hash.digest();
    }
    return digest;
  }

  RecordBuffer copyBuffer() {
    RecordBuffer copy = new RecordBuffer(null);
    copy.records = records;
    copy.digest = getDigest();
    copy.recordCount = recordCount;
    copy.byteCount = byteCount;
    return copy;
  }

  private static MessageDigest createHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
