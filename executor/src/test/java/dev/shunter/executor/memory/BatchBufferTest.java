package dev.shunter.executor.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.NamedFieldList;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BatchBufferTest {
  private static final int MEBIBYTE = 1 << 20;

  /** STR8. */
  @Test
  void chargesAReaderForTheLargestRowAndItsEncoding(@TempDir Path directory) {
    NodeResources node = new NodeResources(400 * MEBIBYTE, directory, 1L << 30);
    try (BatchBuffer buffer = new BatchBuffer(new QueryResources(node, "a", 200 * MEBIBYTE), 0)) {
      BatchWriter writer = new BatchWriter(List.of(Type.TEXT), buffer::addBatch);
      writer.getColumn(0).appendValue("x".repeat(13 * MEBIBYTE));
      writer.endRow();
      writer.finish();
      assertThat(buffer.estimateReaderByteCount()).isGreaterThan(26L * MEBIBYTE);
    }
  }

  /** QRY55. The blocks are short, so they are written in the background and read ahead (ADM48). */
  @Test
  void keepsTheFieldNamesOfSpilledRecords(@TempDir Path directory) {
    NodeResources node = new NodeResources(400 * MEBIBYTE, directory, 1L << 30);
    Type type = Type.createRecord(List.of(Type.BIGINT), List.of()).withMixedFieldNames();
    int batchCount = 5000;
    try (BatchBuffer buffer = new BatchBuffer(new QueryResources(node, "a", 200 * MEBIBYTE), 0)) {
      for (long index = 0; index < batchCount; index++) {
        BatchWriter writer = new BatchWriter(List.of(type), buffer::addBatch);
        writer
            .getColumn(0)
            .appendValue(new NamedFieldList(List.of("field" + index), List.of(index)));
        writer.endRow();
        writer.finish();
      }
      for (int stride : List.of(1, batchCount - 1, 2003)) {
        for (int step = 0; step < batchCount; step++) {
          int index = step * stride % batchCount;
          assertThat(buffer.readBatch(index).getColumn(0).getValue(0))
              .isEqualTo(List.of((long) index))
              .isInstanceOfSatisfying(
                  NamedFieldList.class,
                  record -> assertThat(record.getNames()).containsExactly("field" + index));
        }
      }
    }
    assertThat(node.getMemoryByteCount()).isZero();
  }
}
