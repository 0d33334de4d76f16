package dev.shunter.executor.memory;

import static org.assertj.core.api.Assertions.assertThat;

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
}
