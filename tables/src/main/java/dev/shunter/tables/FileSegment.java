package dev.shunter.tables;

import com.google.common.collect.Maps;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.tables.workspace.StoredFile;
import dev.shunter.tables.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A segment that is a file of the workspace, with columns of {@code types}. */
record FileSegment(Supplier<Workspace> workspace, StoredFile file, List<Type> types)
    implements Segment {
  @Override
  public long getByteCount() {
    return file.valueByteCount();
  }

  @Override
  public String getId() {
    return file.name();
  }

  @Override
  public long getRowCount() {
    return file.rowCount();
  }

  @Override
  public Iterable<Batch> readColumns(List<Integer> columnIndexes) {
    List<Batch> batches = new ArrayList<>();
    if (columnIndexes.isEmpty()) {
      for (long start = 0; start < file.rowCount(); start += Batch.TARGET_ROW_COUNT) {
        batches.add(
            new Batch(List.of(), (int) Math.min(Batch.TARGET_ROW_COUNT, file.rowCount() - start)));
      }
      return batches;
    }
    List<List<Vector>> columns =
        columnIndexes.stream()
            .map(workspace.get().readColumns(file, Maps.toMap(columnIndexes, types::get))::get)
            .toList();
    for (Vector first : columns.getFirst()) {
      int index = batches.size();
      batches.add(
          new Batch(columns.stream().map(vectors -> vectors.get(index)).toList(), first.size()));
    }
    return batches;
  }

  @Override
  public Iterable<Batch> readRows() {
    return readColumns(IntStream.range(0, types.size()).boxed().toList());
  }
}
