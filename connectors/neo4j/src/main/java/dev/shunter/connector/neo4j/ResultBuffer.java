package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The records of one run of a statement, while they are few. */
sealed class ResultBuffer implements BoltConnection.RecordConsumer permits DigestingBuffer {
  static final long MAXIMUM_BYTE_COUNT = 1 << 20;

  /** Added to a record's encoded size for the objects that hold it. */
  private static final int RECORD_OVERHEAD_BYTE_COUNT = 32;

  private final @Nullable Consumer<List<?>> streamConsumer;
  private @Nullable List<List<?>> records = new ArrayList<>();
  private long recordCount;
  private long byteCount;

  /** If the buffer overflows, all records go to {@code streamConsumer}, or else are dropped. */
  ResultBuffer(@Nullable Consumer<List<?>> streamConsumer) {
    this.streamConsumer = streamConsumer;
  }

  @Override
  public void acceptRecord(List<?> values, ByteBuffer encoding) {
    boolean isFull = byteCount > MAXIMUM_BYTE_COUNT;
    recordCount++;
    byteCount += encoding.remaining() + RECORD_OVERHEAD_BYTE_COUNT;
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

  void copyRecords(ResultBuffer source) {
    records = source.records;
    recordCount = source.recordCount;
    byteCount = source.byteCount;
  }
}
