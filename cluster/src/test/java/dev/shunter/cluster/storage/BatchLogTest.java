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
    Files.write(getFirstSegment(), content);

    openLog().close();

    assertThat(readSequences).containsExactly(1L);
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
