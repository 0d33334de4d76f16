package dev.shunter.cluster.storage;

import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches of all origins, in segment files of {@link Frames}. One thread at a time may write.
 *
 * <p>Segments are filled with zeros ahead of use, so that a sync writes no file metadata. Each
 * opening starts a new segment, so nothing is ever written behind a torn tail.
 */
public final class BatchLog implements Closeable {
  static final int SEGMENT_SIZE = 8 << 20;

  /**
   * Segments that are kept although every member has trained them, for a forced recovery from a
   * disk that was restored since.
   */
  static final int RETAINED_SEGMENT_COUNT = 6;

  /**
   * Every node fills its next segment at the same moment, and an append's sync waits for whatever
   * the disk is writing, so the zeros go out in small, spaced writes.
   */
  private static final int FILL_SIZE = 128 << 10;

  private static final Duration FILL_PAUSE = Duration.ofMillis(10);

  private static final long MINIMUM_FREE_BYTES = 1L << 30;
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchLog.class);
  private static final String SUFFIX = ".segment";

  private final Path directory;
  private final Executor executor;
  private final List<Segment> closedSegments = new CopyOnWriteArrayList<>();
  private final List<RecordBatch> openSegmentBatches =
      Collections.synchronizedList(new ArrayList<>());
  private final List<Gap> gaps = new ArrayList<>();
  private long segmentNumber;
  private FileChannel channel;
  private long position;
  private CompletableFuture<Void> nextSegment;
  private volatile boolean isDiskNearlyFull;

  private record Segment(Path file, BatchSet batches) {}

  /**
   * Bytes of a segment that were written completely, and fail their checksum.
   *
   * @param successor the first intact batch after them in {@code file} that no earlier file has
   */
  public record Gap(Path file, int offset, @Nullable BatchId successor) {}

  public BatchLog(Path directory, Executor executor) throws IOException {
    this.directory = directory;
    this.executor = executor;
    try (var files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        segmentNumber = Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")) + 1;
        indexSegment(file);
      }
    }
    createSegment(segmentNumber, Duration.ZERO);
    channel = openSegment();
    nextSegment = prepareNextSegment();
  }

  private void indexSegment(Path file) throws IOException {
    // After a crash of the process alone, the page cache can hold batches that the disk does not.
    DurableFiles.syncPath(file);
    var content = BatchSegment.parseSegment(file, Files.readAllBytes(file), listBatches());
    gaps.addAll(content.gaps());
    if (content.batches().isEmpty() && content.gaps().isEmpty()) {
      Files.delete(file);
    } else {
      closedSegments.add(new Segment(file, BatchSet.collectRecords(content.batches())));
    }
  }

  /** Returns the damage that was found when the log was opened. */
  public List<Gap> listGaps() {
    return List.copyOf(gaps);
  }

  /**
   * Returns whether less than 1 GB was free at the latest allocation or truncation. Thread-safe.
   */
  public boolean isDiskNearlyFull() {
    return isDiskNearlyFull;
  }

  private boolean checkDiskNearlyFull() {
    isDiskNearlyFull = directory.toFile().getUsableSpace() < MINIMUM_FREE_BYTES;
    return isDiskNearlyFull;
  }

  /** Thread-safe. */
  public BatchSet listBatches() {
    // In this order, a segment that is closed meanwhile is not missed.
    BatchSet openBatches = BatchSet.collectRecords(List.copyOf(openSegmentBatches));
    return closedSegments.stream().map(Segment::batches).reduce(openBatches, BatchSet::add);
  }

  /** Returns those of {@code requested} in the first segment that has any. Thread-safe. */
  public List<RecordBatch> readBatches(BatchSet requested) throws IOException {
    for (Segment segment : closedSegments) {
      if (!segment.batches().subtract(requested).equals(segment.batches())) {
        try {
          byte[] bytes = Files.readAllBytes(segment.file());
          List<RecordBatch> batches =
              BatchSegment.parseSegment(segment.file(), bytes, BatchSet.EMPTY).batches();
          if (!BatchSet.collectRecords(batches).equals(segment.batches())) {
            throw new IOException(segment.file() + " was damaged after it was opened");
          }
          return batches.stream().filter(batch -> requested.contains(batch.id())).toList();
        } catch (NoSuchFileException e) {
          if (closedSegments.contains(segment)) {
            throw e;
          }
        }
      }
    }
    return List.copyOf(openSegmentBatches).stream()
        .filter(batch -> requested.contains(batch.id()))
        .toList();
  }

  /** Returns once every batch is on the disk. */
  public void appendBatches(List<RecordBatch> batches) throws IOException {
    ByteBuffer[] frames = createFrames(batches);
    // A slow allocation makes the segment grow rather than the statements wait.
    if (position + countBytes(frames) > SEGMENT_SIZE && nextSegment.isDone()) {
      rollSegment();
      frames = createFrames(batches);
    }
    for (long end = position + countBytes(frames); position < end; ) {
      position += channel.write(frames);
    }
    openSegmentBatches.addAll(batches);
  }

  private ByteBuffer[] createFrames(List<RecordBatch> batches) {
    return batches.stream()
        .map(batch -> BatchSegment.createFrame(batch, position))
        .toArray(ByteBuffer[]::new);
  }

  private static long countBytes(ByteBuffer[] frames) {
    return Arrays.stream(frames).mapToLong(ByteBuffer::remaining).sum();
  }

  /**
   * Deletes the segments, apart from the newest, whose batches are all in {@code trainedByAll}. So
   * that an absent member cannot fill the disk, {@code trained} suffices when less than 1 GB is
   * free.
   */
  public void truncate(BatchSet trainedByAll, BatchSet trained) throws IOException {
    for (int index = closedSegments.size() - RETAINED_SEGMENT_COUNT - 1; index >= 0; index--) {
      if (trainedByAll.containsAll(closedSegments.get(index).batches())) {
        Files.delete(closedSegments.remove(index).file());
      }
    }
    while (closedSegments.size() > RETAINED_SEGMENT_COUNT
        && trained.containsAll(closedSegments.getFirst().batches())
        && checkDiskNearlyFull()) {
      Path file = closedSegments.removeFirst().file();
      LOGGER.warn("The disk is nearly full; deleting {}, which an absent member lacks", file);
      Files.delete(file);
    }
  }

  private void rollSegment() throws IOException {
    // The disk may have been full only while the segment was allocated.
    if (nextSegment.isCompletedExceptionally()) {
      createSegment(segmentNumber + 1, Duration.ZERO);
    }
    channel.close();
    closedSegments.add(
        new Segment(getFile(segmentNumber), BatchSet.collectRecords(openSegmentBatches)));
    openSegmentBatches.clear();
    segmentNumber++;
    position = 0;
    channel = openSegment();
    nextSegment = prepareNextSegment();
  }

  private FileChannel openSegment() throws IOException {
    return FileChannel.open(
        getFile(segmentNumber), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
  }

  private CompletableFuture<Void> prepareNextSegment() {
    long number = segmentNumber + 1;
    return CompletableFuture.runAsync(
        () -> {
          try {
            createSegment(number, FILL_PAUSE);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  private void createSegment(long number, Duration pause) throws IOException {
    try (FileChannel file =
        FileChannel.open(getFile(number), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      while (file.position() < SEGMENT_SIZE) {
        file.write(ByteBuffer.allocate(FILL_SIZE));
        file.force(false);
        LockSupport.parkNanos(pause.toNanos());
      }
    }
    DurableFiles.syncPath(directory);
    checkDiskNearlyFull();
  }

  private Path getFile(long number) {
    return directory.resolve("%016d%s".formatted(number, SUFFIX));
  }

  @Override
  public void close() throws IOException {
    nextSegment.exceptionally(_ -> null).join();
    channel.close();
  }
}
