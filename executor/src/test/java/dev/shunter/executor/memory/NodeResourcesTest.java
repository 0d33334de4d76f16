package dev.shunter.executor.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.shunter.core.error.SqlState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeResourcesTest {
  private static final int MEBIBYTE = 1 << 20;

  private record WrittenStream(SpillStream stream, Map<Long, byte[]> blocks) {
    void verifyAndClose() {
      blocks.forEach(
          (offset, bytes) ->
              assertThat(stream.readBlock(offset, bytes.length)).isEqualTo(ByteBuffer.wrap(bytes)));
      stream.close();
    }
  }

  @Test
  void refusesToFillTheDisk(@TempDir Path directory) {
    SpillFile file = new SpillFile(directory);
    IntArrayList pages = new IntArrayList();
    file.allocatePages(1, pages);
    Operations.awaitCompletion(
        file.startWrite(List.of(new SpillFile.Extent(0, 0, 1)), new byte[] {1}, 1));
    assertThatThrownBy(
            () ->
                Operations.awaitCompletion(
                    file.startWrite(
                        List.of(new SpillFile.Extent(0, 0, 1)), new byte[] {2}, Integer.MAX_VALUE)))
        .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);
    byte[] content = new byte[1];
    Operations.awaitCompletion(file.startRead(List.of(new SpillFile.Extent(0, 0, 1)), content));
    assertThat(content).containsExactly(1);
    file.freePages(pages);
  }

  @Test
  void streamsReusePagesOfFewFiles(@TempDir Path directory) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long descriptorCount = system.getOpenFileDescriptorCount();
    NodeResources node = new NodeResources(100 * MEBIBYTE, directory, 1L << 30);
    QueryResources query = new QueryResources(node, "a", 10 * MEBIBYTE);
    List<WrittenStream> streams = new ArrayList<>();
    Random random = new Random(1);
    for (int step = 0; step < 10_000; step++) {
      if (streams.size() < 1000) {
        streams.add(new WrittenStream(new SpillStream(query), new HashMap<>()));
      } else if (step % 4 == 0) {
        streams.remove(random.nextInt(streams.size())).verifyAndClose();
      }
      byte[] block = new byte[1 + random.nextInt(1 << random.nextInt(step % 100 == 0 ? 21 : 15))];
      random.nextBytes(block);
      WrittenStream target = streams.get(random.nextInt(streams.size()));
      target.blocks.put(target.stream.appendBlock(ByteBuffer.wrap(block)), block);
    }
    assertThat(system.getOpenFileDescriptorCount()).isLessThan(descriptorCount + 200);
    streams.forEach(WrittenStream::verifyAndClose);
    assertThat(node.getSpillByteCount()).isZero();
    assertThat(node.getMemoryByteCount()).isZero();
  }

  @Test
  void oneUserLeavesMemoryAndSpillSpaceToAnother(@TempDir Path directory) {
    NodeResources node = new NodeResources(100 * MEBIBYTE, directory, 100 * MEBIBYTE);
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 100; index++) {
                new QueryResources(node, "a", 50 * MEBIBYTE).reserveRequired(MEBIBYTE, "a test");
              }
            })
        .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 100; index++) {
                new QueryResources(node, "a", 50 * MEBIBYTE).reserveSpillSpace(MEBIBYTE);
              }
            })
        .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);

    QueryResources other = new QueryResources(node, "b", 50 * MEBIBYTE);
    assertThat(other.createReservation().tryGrow(5 * MEBIBYTE)).isTrue();
    other.reserveSpillSpace(15 * MEBIBYTE);
  }
}
