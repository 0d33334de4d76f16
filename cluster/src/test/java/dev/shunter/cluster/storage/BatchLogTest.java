package dev.shunter.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.BatchSet.Range;
import dev.shunter.cluster.state.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchLogTest {
  @TempDir Path directory;
  private final List<Long> readSequences = new ArrayList<>();

  private BatchLog openLog() throws IOException {
    readSequences.clear();
    var log = new BatchLog(directory, Runnable::run);
    for (BatchSet unread = log.listBatches(); !unread.isEmpty(); ) {
      List<RecordBatch> batches = log.readBatches(unread);
      batches.forEach(batch -> readSequences.add(batch.id().sequence()));
      unread = unread.subtract(BatchSet.collectRecords(batches));
    }
    return log;
  }

  private static RecordBatch createBatch(long sequence, int size) {
    return new RecordBatch(new BatchId(7, sequence), 1, List.of(new byte[size]));
  }

  private static BatchSet createRange(long first, long last) {
    return new BatchSet(Map.of(7L, List.of(new Range(first, last))));
  }

  private Path getFirstSegment() throws IOException {
    try (var files = Files.list(directory)) {
      return files.sorted().findFirst().orElseThrow();
    }
  }

  @Test
  void repeatsAnAllocationThatFailedInTheBackground() throws IOException {
    List<Runnable> allocations = new ArrayList<>();
    try (var log = new BatchLog(directory, allocations::add)) {
      Path nextFile = Files.createDirectory(directory.resolve("%016d.segment".formatted(1)));
      allocations.removeFirst().run();
      Files.delete(nextFile);
      log.appendBatches(List.of(createBatch(0, BatchLog.SEGMENT_SIZE / 2)));
      log.appendBatches(List.of(createBatch(1, BatchLog.SEGMENT_SIZE / 2)));
      allocations.removeFirst().run();
    }
    openLog().close();
    assertThat(readSequences).containsExactly(0L, 1L);
  }

  @Test
  void ignoresATornTailAndKeepsLaterWrites() throws IOException {
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createBatch(0, 1000), createBatch(1, 1000)));
    }
    byte[] content = Files.readAllBytes(getFirstSegment());
    content[1500] = 1;
    Files.write(getFirstSegment(), content);
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createBatch(2, 10)));
    }
    openLog().close();
    assertThat(readSequences).containsExactly(0L, 2L);
  }

  /** CORE17: the disk wrote a group's later sectors, and not its first. */
  @Test
  void reportsNoDamageForAGroupThatLacksItsFirstSector() throws IOException {
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createBatch(0, 1000), createBatch(1, 1000)));
    }
    byte[] content = Files.readAllBytes(getFirstSegment());
    Arrays.fill(content, 0, 512, (byte) 0);
    Files.write(getFirstSegment(), content);

    try (BatchLog log = openLog()) {
      assertThat(log.listGaps()).isEmpty();
    }
  }

  /** CORE20: a later group proves that the write of the zeroed sector had finished. */
  @Test
  void reportsAZeroedSectorBeforeTheLastGroup() throws IOException {
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createBatch(0, 1000), createBatch(1, 1000)));
      log.appendBatches(List.of(createBatch(2, 1000)));
    }
    byte[] content = Files.readAllBytes(getFirstSegment());
    Arrays.fill(content, 0, 512, (byte) 0);
    Files.write(getFirstSegment(), content);

    try (BatchLog log = openLog()) {
      assertThat(log.listGaps())
          .containsExactly(new BatchLog.Gap(getFirstSegment(), 0, new BatchId(7, 1)));
    }
  }

  /** CORE2 */
  @Test
  void readsTheBatchesAfterADamagedOne() throws IOException {
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createBatch(0, 1000), createBatch(1, 1000)));
    }
    byte[] content = Files.readAllBytes(getFirstSegment());
    content[2] ^= 0x40;
    content[100] ^= 0x40;
    Files.write(getFirstSegment(), content);

    openLog().close();

    assertThat(readSequences).containsExactly(1L);
  }

  /**
   * CORE31: every bit of the last write, which begins {@code shareSize} bytes before the end of a
   * sector. The leading bytes of a frame's length are zeros, as in a sector that was never written.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 100})
  void readsOrReportsEveryBatchAfterOneInvertedBit(int shareSize) throws IOException {
    int groupOffset = 512 - shareSize;
    int overhead = BatchSegment.createFrame(createNonzeroBatch(0, 300), 0).remaining() - 300;
    var output = ByteBuffer.allocate(2048);
    output.put(BatchSegment.createFrame(createNonzeroBatch(0, groupOffset - overhead), 0));
    assertThat(output.position()).isEqualTo(groupOffset);
    output.put(BatchSegment.createFrame(createNonzeroBatch(1, 20), groupOffset));
    output.put(BatchSegment.createFrame(createNonzeroBatch(2, 20), groupOffset));
    byte[] content = output.array();

    List<Integer> undetectedBits = new ArrayList<>();
    for (int bit = 0; bit < 8 * output.position(); bit++) {
      byte[] damaged = content.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      BatchSegment segment = BatchSegment.parseSegment(directory, damaged, BatchSet.EMPTY);
      if (segment.batches().size() < 3 && segment.gaps().isEmpty()) {
        undetectedBits.add(bit);
      }
    }
    assertThat(undetectedBits).isEmpty();
  }

  /** CORE31: the length suggests an unwritten end, and the checksum cannot confirm the payload. */
  @Test
  void reportsAnOverwrittenHeaderOfTheLastBatch() throws IOException {
    byte[] content =
        Arrays.copyOf(BatchSegment.createFrame(createNonzeroBatch(0, 100), 0).array(), 2048);
    Arrays.fill(content, 0, 8, (byte) 1);

    assertThat(BatchSegment.parseSegment(directory, content, BatchSet.EMPTY).gaps()).hasSize(1);
  }

  /** CORE31: a crash leaves any subset of the last write's sectors, wherever its frames begin. */
  @Test
  void reportsNoDamageForAnySubsetOfTheLastSectors() throws IOException {
    for (int firstSize = 420; firstSize < 450; firstSize++) {
      var output = ByteBuffer.allocate(4096);
      output.put(BatchSegment.createFrame(createNonzeroBatch(0, firstSize), 0));
      int groupOffset = output.position();
      output.put(BatchSegment.createFrame(createNonzeroBatch(1, 950), groupOffset));
      output.put(BatchSegment.createFrame(createNonzeroBatch(2, 440), groupOffset));
      for (int lostSectors = 0; lostSectors < 32; lostSectors++) {
        byte[] torn = output.array().clone();
        for (int offset = groupOffset; offset < output.position(); offset++) {
          torn[offset] = (lostSectors >> (offset / 512)) % 2 == 1 ? 0 : torn[offset];
        }
        assertThat(BatchSegment.parseSegment(directory, torn, BatchSet.EMPTY).gaps())
            .as("group at %d without the sectors %d", groupOffset, lostSectors)
            .isEmpty();
      }
    }
  }

  /** CORE31: a restart copies untrained batches, and the next one trains the originals first. */
  @Test
  void takesNoCopyOfAnEarlierBatchAsTheSuccessorOfAGap() throws IOException {
    try (BatchLog log = openLog()) {
      log.appendBatches(List.of(createNonzeroBatch(0, 100)));
    }
    try (BatchLog log = openLog()) {
      for (long sequence : List.of(1L, 0L, 2L)) {
        log.appendBatches(List.of(createNonzeroBatch(sequence, 100)));
      }
    }
    Path file = directory.resolve("%016d.segment".formatted(2));
    byte[] content = Files.readAllBytes(file);
    content[100] ^= 1;
    Files.write(file, content);

    try (BatchLog log = openLog()) {
      assertThat(log.listGaps()).containsExactly(new BatchLog.Gap(file, 0, new BatchId(7, 2)));
    }
  }

  private static RecordBatch createNonzeroBatch(long sequence, int size) {
    RecordBatch batch = createBatch(sequence, size);
    Arrays.fill(batch.records().getFirst(), (byte) 'x');
    return batch;
  }

  @Test
  void deletesOnlyOldSegmentsThatEveryMemberHasTrained() throws IOException {
    int segmentCount = BatchLog.RETAINED_SEGMENT_COUNT + 4;
    try (BatchLog log = openLog()) {
      for (int sequence = 0; sequence < segmentCount; sequence++) {
        log.appendBatches(List.of(createBatch(sequence, BatchLog.SEGMENT_SIZE / 2)));
      }
      log.truncate(createRange(1, 1), createRange(1, segmentCount));
      assertThat(log.listBatches().contains(new BatchId(7, 2))).isTrue();
      log.truncate(createRange(1, segmentCount), createRange(1, segmentCount));
    }
    openLog().close();
    assertThat(readSequences).startsWith(0L, 3L, 4L).hasSize(segmentCount - 2);
  }

  @Test
  void refusesAnotherFormatVersion() throws IOException {
    openLog().close();
    ByteBuffer frame = Frames.createFrame(new byte[] {99, 0});
    DurableFiles.writeFile(getFirstSegment(), frame);
    assertThatThrownBy(this::openLog)
        .isInstanceOf(UnreadableDataException.class)
        .hasMessageContaining("format version 99");
  }
}
