package dev.shunter.core.vector;

import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;

/** Collects rows column by column and passes them to a sink in batches. Not thread-safe. */
public final class BatchWriter {
  private static final int FIRST_BATCH_CAPACITY = 16;

  private final List<Type> types;
  private final BatchSink sink;
  private final VectorBuilder[] builders;
  private final int rowLimit;
  private int rowCount;

  public BatchWriter(List<Type> types, BatchSink sink) {
    this.types = types;
    this.sink = sink;
    rowLimit = Batch.getTargetRowCount(types.size());
    builders = new VectorBuilder[types.size()];
    createBuilders(FIRST_BATCH_CAPACITY);
  }

  /** Returns the builder of a column, which is valid until the next {@link #endRow}. */
  public VectorBuilder getColumn(int index) {
    return builders[index];
  }

  /** Completes a row, after one value was appended to every column. */
  public void endRow() {
    long byteCount = 0;
    for (VectorBuilder builder : builders) {
      byteCount += builder.getBoxedByteCount();
    }
    if (++rowCount == rowLimit || byteCount >= Batch.TARGET_BYTE_COUNT) {
      int capacity = rowCount;
      emitBatch();
      createBuilders(capacity);
    }
  }

  /** Passes the remaining rows to the sink. No row may follow. */
  public void finish() {
    if (rowCount > 0) {
      emitBatch();
    }
  }

  private void emitBatch() {
    List<Vector> columns = new ArrayList<>(builders.length);
    for (VectorBuilder builder : builders) {
      columns.add(builder.build());
    }
    Batch batch = new Batch(columns, rowCount);
    rowCount = 0;
    sink.accept(batch);
  }

  private void createBuilders(int capacity) {
    for (int index = 0; index < builders.length; index++) {
      builders[index] = new VectorBuilder(types.get(index), capacity);
    }
  }
}
