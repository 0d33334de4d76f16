package dev.shunter.engine.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.FluentIterable;
import com.google.common.primitives.Bytes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.FileThread;
import dev.shunter.peers.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's slow and failed statements on disk. Each ten minutes have a file of limited size, so
 * a burst of errors displaces no older entry. A line holds a {@link FinishedQuery}, a tab and a
 * {@link QueryDetail}, both as JSON. Thread-safe.
 */
final class QueryArchive {
  private record PendingEntry(FinishedQuery summary, Supplier<QueryDetail> describer) {}

  static final int FILE_BYTE_LIMIT = 2 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(QueryArchive.class);
  private static final long FILE_PERIOD_SECONDS = 600;
  private static final int FLUSH_TIMEOUT_SECONDS = 1;
  private static final int READ_TIMEOUT_SECONDS = 5;
  private static final int QUEUE_LENGTH = 1000;
  private static final int DETAIL_BYTE_LIMIT = 128 << 10;

  private final Path directory;
  private final Duration retention;
  private final BlockingQueue<PendingEntry> pendingEntries = new ArrayBlockingQueue<>(QUEUE_LENGTH);
  private final LongAdder droppedCount = new LongAdder();
  private final FileThread writer = new FileThread("query-history-writer", FLUSH_TIMEOUT_SECONDS);

  /** A virtual thread that blocks in a file operation would occupy its carrier thread. */
  private final FileThread reader = new FileThread("query-history-reader", READ_TIMEOUT_SECONDS);

  QueryArchive(Path directory, Duration retention) {
    this.directory = directory;
    this.retention = retention;
  }

  /**
   * Writes an entry. A stalled disk delays only the callers of its first second, and never the
   * refusal of an outage, which has a time limit.
   */
  void addEntry(FinishedQuery summary, Supplier<QueryDetail> describer) {
    if (!retention.isPositive()) {
      return;
    }
    if (!pendingEntries.offer(new PendingEntry(summary, describer))) {
      droppedCount.increment();
      return;
    }
    if (SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION.getCode().equals(summary.errorCode())
        || SqlState.CANNOT_CONNECT_NOW.getCode().equals(summary.errorCode())) {
      Thread.startVirtualThread(() -> waitForWrite(summary));
    } else {
      waitForWrite(summary);
    }
  }

  private void waitForWrite(FinishedQuery summary) {
    try {
      writer.runOperation(this::flushEntries);
    } catch (IOException timeout) {
      LOGGER.debug("Query {} stays queued for the history", summary.queryId(), timeout);
    }
  }

  /** Writes the pending entries unless the disk hangs, and ends the threads. */
  void close() {
    try (writer;
        reader) {
      reader.runOperation(this::flushEntries);
    } catch (IOException timeout) {
      LOGGER.warn("Cannot write the query history in {}: {}", directory, timeout.getMessage());
    }
  }

  long getDroppedCount() {
    return droppedCount.sum();
  }

  synchronized void flushEntries() {
    Deque<PendingEntry> entries = new ArrayDeque<>();
    pendingEntries.drainTo(entries);
    try {
      for (; !entries.isEmpty(); entries.removeFirst()) {
        appendEntry(entries.getFirst());
      }
    } catch (IOException exception) {
      droppedCount.add(entries.size());
      LOGGER.warn("Cannot write the query history in {}: {}", directory, exception.toString());
    }
  }

  void deleteExpiredFiles() {
    Path oldestFile = getFile(Instant.now().minus(retention));
    for (Path file : listFiles()) {
      if ((!retention.isPositive() || file.compareTo(oldestFile) < 0) && !file.toFile().delete()) {
        LOGGER.warn("Cannot delete {}", file);
      }
    }
  }

  /** Returns the matching entries, newest first, and reads their files on demand. */
  FluentIterable<FinishedQuery> searchEntries(QueryFilter filter) {
    return FluentIterable.from(flushAndListFiles())
        .transformAndConcat(file -> readLines(file).reversed())
        .transformAndConcat(line -> parseField(line, 0, FinishedQuery.class).toList())
        .filter(this::isRetained)
        .filter(
            query ->
                filter.matchesQuery(
                    query.userName(), query.text(), query.errorCode(), query.errorMessage()))
        .limit(filter.limit());
  }

  Optional<QueryDetail> findEntry(long queryId) {
    return flushAndListFiles().stream()
        .flatMap(file -> readLines(file).stream())
        .filter(line -> line.contains(Long.toString(queryId)))
        .flatMap(line -> parseField(line, 1, QueryDetail.class))
        .filter(detail -> detail.summary().queryId() == queryId && isRetained(detail.summary()))
        .findFirst();
  }

  /** A file is deleted only when its last entry has expired. */
  private boolean isRetained(FinishedQuery query) {
    return query.finishedAt().isAfter(Instant.now().minus(retention));
  }

  /** Plans may fill half of a file, which leaves room for many more entries without one. */
  private void appendEntry(PendingEntry entry) throws IOException {
    Path file = getFile(entry.summary().finishedAt());
    long fileSize = file.toFile().length();
    byte[] line = formatLine(new QueryDetail(entry.summary()));
    if (fileSize < FILE_BYTE_LIMIT / 2) {
      try {
        byte[] detailedLine = formatLine(entry.describer().get());
        line = detailedLine.length <= DETAIL_BYTE_LIMIT ? detailedLine : line;
      } catch (RuntimeException | StackOverflowError failure) {
        LOGGER.debug("Archiving query {} without its plan", entry.summary().queryId(), failure);
      }
    }
    if (fileSize + line.length > FILE_BYTE_LIMIT) {
      droppedCount.increment();
      return;
    }
    Files.createDirectories(directory);
    Files.write(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** The leading line break separates an entry from one that a crash has truncated. */
  private static byte[] formatLine(QueryDetail detail) {
    return Bytes.concat(
        new byte[] {'\n'},
        Json.encodeValue(detail.summary()),
        new byte[] {'\t'},
        Json.encodeValue(detail));
  }

  /** Returns nothing for a truncated line. */
  private static <T> Stream<T> parseField(String line, int index, Class<T> type) {
    String[] fields = line.split("\t", 2);
    try {
      return fields.length < 2
          ? Stream.empty()
          : Stream.of(Json.decodeValue(fields[index].getBytes(UTF_8), type));
    } catch (UncheckedIOException _) {
      return Stream.empty();
    }
  }

  private Path getFile(Instant time) {
    return directory.resolve("v1-%010d.tsv".formatted(time.getEpochSecond() / FILE_PERIOD_SECONDS));
  }

  /** Returns the files, newest first. */
  private List<Path> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches("v1-\\d+\\.tsv"))
          .sorted(Comparator.reverseOrder())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException exception) {
      throw new SqlException(SqlState.IO_ERROR, "cannot list " + directory, exception);
    }
  }

  private List<Path> flushAndListFiles() {
    return callReader(
        () -> {
          flushEntries();
          return listFiles();
        });
  }

  private List<String> readLines(Path file) {
    // Unlike Files.readAllLines, this accepts a truncated character.
    return new String(callReader(() -> readBytes(file)), UTF_8).lines().toList();
  }

  private <T> T callReader(Supplier<T> operation) {
    try {
      return reader.callOperation(operation);
    } catch (IOException exception) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot read the query history: " + exception.getMessage(), exception);
    }
  }

  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException exception) {
      throw new SqlException(SqlState.IO_ERROR, "cannot read " + file, exception);
    }
  }
}
