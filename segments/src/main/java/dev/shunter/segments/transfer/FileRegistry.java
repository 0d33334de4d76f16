package dev.shunter.segments.transfer;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.file.FileHeader;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.table.TaskScheduler;
import dev.shunter.segments.transfer.FileEntry.Location;
import dev.shunter.segments.transfer.FileSources.Source;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The files of all publishers on one planner. It keeps them on disk while they are listed, and
 * pulls those that have room but no readable bytes. Thread-safe, and no method blocks.
 */
final class FileRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRegistry.class);

  /** Covers the time between the decoding of a delta and its application. */
  private static final long DECODING_RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

  /** Covers the time until a new stream, or an adoption, lists a file again. */
  private static final long HANDOVER_RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  /** Covers a sweep that still finds the version which the change of a stream is dropping. */
  private static final long RELISTING_RETENTION_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LOG_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A busy peer fails single pulls, and a lost file costs the load of its whole segment. */
  private static final int MAXIMUM_FAILURE_COUNT = 8;

  /** At five sweeps per second, searches count for about a minute. */
  private static final double SWEEP_WEIGHT = 1.0 / 300;

  private final FileStorage storage;
  private final PeerNetwork network;
  private final FileCalls calls;
  private final TaskScheduler scheduler;
  private final FileBudget budget;
  private final PullQueue queue;
  private final Map<DataFile, FileEntry> entries = new LinkedHashMap<>();
  private final SetMultimap<HashCode, FileEntry> entriesById = LinkedHashMultimap.create();
  private final SetMultimap<HashCode, CompletableFuture<Boolean>> watchersById =
      LinkedHashMultimap.create();

  /** When each table has lost its version to a change of the stream. */
  private final Map<String, Long> handoverNanosByTable = new HashMap<>();

  private long nextLogNanos;

  FileRegistry(FileStorage storage, PeerNetwork network, FileCalls calls, TaskScheduler scheduler) {
    this.storage = storage;
    this.network = network;
    this.calls = calls;
    this.scheduler = scheduler;
    budget = new FileBudget(storage);
    queue = new PullQueue(scheduler);
    nextLogNanos = scheduler.getNanos();
  }

  /** Returns the one instance of a file that a delta of {@code publisher} lists. */
  synchronized DataFile resolveFile(FileHeader header, String publisher) {
    FileEntry entry =
        findEntry(header) instanceof FileEntry known
            ? known
            : addEntry(new DataFile(header, storage));
    requestFile(entry, header, publisher, false);
    entry.expiryNanos = scheduler.getNanos() + DECODING_RETENTION_NANOS;
    return entry.file;
  }

  /** Pulls an offered file. The result completes once that is indexed, or will not be. */
  synchronized CompletableFuture<?> prefetchFile(
      FileHeader header, String publisher, Predicate<String> isTableListed) {
    if (findEntry(header) instanceof FileEntry known) {
      return known.preparation;
    }
    DataFile file = new DataFile(header, storage);
    if (!isTableListed.test(file.getDescription())) {
      notifyWatchers(header.id());
      return CompletableFuture.completedFuture(false);
    }
    FileEntry entry = addEntry(file);
    requestFile(entry, header, publisher, true);
    entry.expiryNanos = scheduler.getNanos() + FileOffers.RETENTION_NANOS;
    return entry.preparation;
  }

  /** Keeps the files of a table for a while, unless a later version omits them. */
  synchronized void keepFiles(String tableName) {
    handoverNanosByTable.put(tableName, scheduler.getNanos());
  }

  synchronized @Nullable StoredFile findBytes(HashCode id) {
    return entriesById.get(id).stream()
        .map(entry -> entry.file.getBytes())
        .filter(StoredFile::isReadable)
        .findAny()
        .orElse(null);
  }

  synchronized boolean isPulling(HashCode id) {
    return entriesById.get(id).stream().anyMatch(entry -> entry.isPulling);
  }

  /** The result completes once the file is registered and not being pulled. Cancel it after use. */
  synchronized CompletableFuture<?> watchFile(HashCode id) {
    CompletableFuture<Boolean> watcher = new CompletableFuture<>();
    watchersById.put(id, watcher);
    if (entriesById.containsKey(id) && !isPulling(id)) {
      notifyWatchers(id);
    }
    return watcher;
  }

  /** Returns a future for each file whose pull or indexes are outstanding. */
  synchronized List<CompletableFuture<?>> listPreparations() {
    return entries.values().stream()
        .<CompletableFuture<?>>map(entry -> entry.preparation)
        .filter(preparation -> !preparation.isDone())
        .toList();
  }

  /**
   * Registers the listed files, deletes the others, and then evicts and pulls by the budget.
   *
   * @param tableNames those that have a version
   */
  synchronized void sweepFiles(Set<DataFile> listedFiles, Set<String> tableNames) {
    long nowNanos = scheduler.getNanos();
    for (DataFile file : listedFiles) {
      FileEntry entry = entries.get(file) instanceof FileEntry known ? known : addEntry(file);
      if (!entry.isHolder) {
        entry.isHolder = true;
        file.addHolder();
      }
      entry.isOffered = false;
      entry.expiryNanos = nowNanos;
    }
    handoverNanosByTable
        .entrySet()
        .removeIf(
            handover ->
                nowNanos - handover.getValue()
                    > (tableNames.contains(handover.getKey())
                        ? RELISTING_RETENTION_NANOS
                        : HANDOVER_RETENTION_NANOS));
    for (FileEntry entry : List.copyOf(entries.values())) {
      String tableName = entry.file.getDescription();
      if (!listedFiles.contains(entry.file)
          && !handoverNanosByTable.containsKey(tableName)
          && (nowNanos - entry.expiryNanos >= 0
              || (entry.isOffered && !tableNames.contains(tableName)))) {
        removeEntry(entry);
      }
      entry.searchShare +=
          SWEEP_WEIGHT * ((entry.file.takeSearchMark() ? 1 : 0) - entry.searchShare);
    }
    budget.placeFiles(entries.values());
    entries.values().forEach(this::applyLocation);
    watchersById.values().removeIf(CompletableFuture::isDone);
    logRefusedFiles(nowNanos);
  }

  /** Ends the running pulls. */
  synchronized void close() {
    entries.values().forEach(entry -> entry.location = Location.NONE);
  }

  private void logRefusedFiles(long nowNanos) {
    LongSummaryStatistics refused =
        entries.values().stream()
            .filter(entry -> entry.isHolder && entry.location == Location.NONE)
            .mapToLong(entry -> entry.file.getBytes().getByteCount())
            .summaryStatistics();
    if (refused.getCount() > 0 && nowNanos - nextLogNanos >= 0) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOGGER.info(
          "{} of {} files of copies, with {} bytes, exceed this planner's copy_memory and copy_disk",
          refused.getCount(),
          entries.size(),
          refused.getSum());
    }
  }

  private @Nullable FileEntry findEntry(FileHeader header) {
    return entriesById.get(header.id()).stream()
        .filter(entry -> entry.file.getInstanceId() == header.instanceId())
        .findAny()
        .orElse(null);
  }

  private FileEntry addEntry(DataFile file) {
    FileEntry entry = new FileEntry(file, scheduler.getNanos());
    file.setRecoverable(true);
    entries.put(file, entry);
    entriesById.put(file.getId(), entry);
    return entry;
  }

  private void removeEntry(FileEntry entry) {
    entry.location = Location.NONE;
    entries.remove(entry.file);
    entriesById.remove(entry.file.getId(), entry);
    entry.file.setRecoverable(false);
    if (entry.isHolder) {
      entry.file.removeHolder();
    } else if (!entry.isPublished()) {
      // A late version can still list the file, which is then pulled again.
      entry.file.evictBytes();
    }
  }

  private void requestFile(FileEntry entry, FileHeader header, String publisher, boolean isOffer) {
    entry.publisher = publisher;
    entry.indexedColumns = header.indexedColumns();
    entry.isOffered = isOffer;
    if (entry.location == Location.NONE) {
      entry.location = budget.placeFile(entry.file);
    }
    if (entry.location != Location.NONE || !entry.file.getBytes().isReadable()) {
      applyLocation(entry);
    }
  }

  private void applyLocation(FileEntry entry) {
    StoredFile bytes = entry.file.getBytes();
    if (entry.location == Location.NONE) {
      entry.file.setRecoverable(!entry.isPublished());
      if (bytes.isMapped() || bytes.isOnHeap()) {
        entry.file.evictBytes();
      }
    } else if (!bytes.isReadable()
        && !entry.isPulling
        && scheduler.getNanos() - entry.retryNanos >= 0) {
      startPull(entry);
    }
    if (!entry.isPulling) {
      notifyWatchers(entry.file.getId());
    }
  }

  private void startPull(FileEntry entry) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    entry.isPulling = true;
    entry.preparation = end.thenCompose(_ -> requestIndexes(entry));
    List<Source> sources =
        FileSources.listSources(network, entry.file.getId(), entry.publisher, entry.isOffered);
    boolean isRelayed =
        !sources.isEmpty()
            && sources.getFirst().mayWait()
            && !Objects.equals(sources.getFirst().peer(), entry.publisher);
    queue.addPull(
        entry.file.getBytes().getByteCount(),
        isRelayed,
        () -> {
          finishPull(entry, pullBytes(entry, sources));
          end.complete(true);
        });
  }

  private @Nullable StoredFile pullBytes(FileEntry entry, List<Source> sources) {
    HashCode id = entry.file.getId();
    try {
      if (entry.location == Location.DISK
          && storage.claimInheritedFile(id) instanceof StoredFile inherited) {
        return inherited;
      }
      return new FilePull(
              calls,
              scheduler,
              storage,
              id,
              entry.file.getBytes().getByteCount(),
              () -> entry.location != Location.NONE)
          .pullFile(sources, entry.location == Location.DISK);
    } catch (RuntimeException failure) {
      LOGGER
          .atLevel(failure instanceof SqlException ? Level.DEBUG : Level.WARN)
          .setCause(failure)
          .log("Could not pull the file {} of a copy", id);
      return null;
    }
  }

  private synchronized void finishPull(FileEntry entry, @Nullable StoredFile bytes) {
    entry.isPulling = false;
    if (bytes == null) {
      entry.retryNanos = scheduler.getNanos() + RETRY_DELAY_NANOS;
      entry.failureCount++;
      entry.file.setRecoverable(
          entry.failureCount < MAXIMUM_FAILURE_COUNT && !network.listPeers().isEmpty());
    } else if (entry.location == Location.NONE) {
      bytes.deleteFile();
    } else {
      entry.failureCount = 0;
      entry.file.replaceBytes(bytes);
      entry.file.setRecoverable(true);
    }
    notifyWatchers(entry.file.getId());
  }

  private CompletableFuture<?> requestIndexes(FileEntry entry) {
    return entry.file.getBytes().isReadable()
        ? entry.file.requestIndexes(entry.indexedColumns)
        : CompletableFuture.completedFuture(false);
  }

  private void notifyWatchers(HashCode id) {
    watchersById.removeAll(id).forEach(watcher -> watcher.complete(true));
  }
}
