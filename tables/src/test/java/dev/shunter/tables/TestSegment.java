package dev.shunter.tables;

import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.executor.batch.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A segment of one batch on the heap. */
record TestSegment(String id, Batch batch) implements Segment {
  TestSegment(Batch batch) {
    this(UUID.randomUUID().toString(), batch);
  }

  /** Creates a segment with one column. */
  static TestSegment create(Type type, List<?> values) {
    VectorBuilder column = new VectorBuilder(type, values.size());
    values.forEach(column::appendValue);
    return new TestSegment(new Batch(List.of(column.build()), values.size()));
  }

  /** Returns the first column of {@code segments}. */
  static List<@Nullable Object> listValues(List<Segment> segments) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Segment segment : segments) {
      for (Batch rows : segment.readRows()) {
        for (int row = 0; row < rows.rowCount(); row++) {
          values.add(rows.getColumn(0).getValue(row));
        }
      }
    }
    return values;
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public long getRowCount() {
    return batch.rowCount();
  }

  @Override
  public long getByteCount() {
    return batch.estimateByteCount();
  }

  @Override
  public Iterable<Batch> readColumns(List<Integer> columnIndexes) {
    return List.of(
        Batches.selectColumns(batch, columnIndexes.stream().mapToInt(index -> index).toArray()));
  }

  @Override
  public Iterable<Batch> readRows() {
    return List.of(batch);
  }
}
