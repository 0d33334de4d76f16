package dev.shunter.segments.transfer;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.file.FileDistributor;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a planner the files of the versions that it replicates, within its own limits, and serves
 * them to its peers. A file that is absent or damaged costs misses until it is pulled. Thread-safe,
 * and only {@link #waitForFiles} blocks.
 */
public final class FileExchange implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileExchange.class);
  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** For how long the files of an earlier process wait for a publisher that lists them. */
  private static final long INHERITANCE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long READINESS_TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  private final FileStorage storage;
  private final TaskScheduler scheduler;
  private final Supplier<? extends Collection<TableVersion>> versions;
  private final FileCalls calls;
  private final FileRegistry registry;
  private final FileOffers offers;
  private final long startNanos;
  private volatile boolean isClosed;

  /**
   * Starts to serve peers, and to sweep the files.
   *
   * @param versions returns the latest version of each table, from any publisher. The files that
   *     they do not list are deleted
   */
  public FileExchange(
      FileStorage storage,
      PeerNetwork network,
      TaskScheduler scheduler,
      Supplier<? extends Collection<TableVersion>> versions) {
    this.storage = storage;
    this.scheduler = scheduler;
    this.versions = versions;
    startNanos = scheduler.getNanos();
    calls = new FileCalls(network);
    registry = new FileRegistry(storage, network, calls, scheduler);
    offers = new FileOffers(network, calls, scheduler);
    calls.startServer(new FileServer(registry, offers, scheduler)::handleRequest);
    storage.setDistributor(offers);
    scheduler.startTask(this::runSweeps);
  }

  /** Returns the reader for one message of {@code publisherName}. */
  public ChunkReader createReader(String publisherName) {
    return new ChunkReader(storage, header -> registry.resolveFile(header, publisherName));
  }

  /** Keeps the files of {@code lostVersions}, which a change of their stream is about to drop. */
  public void keepFiles(Collection<TableVersion> lostVersions) {
    lostVersions.forEach(version -> registry.keepFiles(version.table().toString()));
  }

  /**
   * Blocks until the files that deltas have named so far are held and indexed, as far as they have
   * room and a peer has them.
   *
   * @return false if that has stalled, or has taken too long
   */
  public boolean waitForFiles() {
    long deadlineNanos = scheduler.getNanos() + READINESS_TIMEOUT_NANOS;
    List<CompletableFuture<?>> preparations = new ArrayList<>(registry.listPreparations());
    while (!preparations.isEmpty()
        && scheduler.waitForResult(
            CompletableFuture.anyOf(preparations.toArray(CompletableFuture[]::new)),
            Math.min(STALL_TIMEOUT_NANOS, deadlineNanos - scheduler.getNanos()),
            new CancellationToken())) {
      preparations.removeIf(CompletableFuture::isDone);
    }
    return preparations.isEmpty();
  }

  @Override
  public void close() {
    isClosed = true;
    storage.setDistributor(FileDistributor.NONE);
    registry.close();
    calls.close();
  }

  private void runSweeps() {
    for (scheduler.pauseTask(SWEEP_INTERVAL_NANOS);
        !isClosed;
        scheduler.pauseTask(SWEEP_INTERVAL_NANOS)) {
      try {
        sweepFiles();
      } catch (RuntimeException failure) {
        LOGGER.warn("Could not sweep the files of copies", failure);
      }
    }
  }

  private void sweepFiles() {
    calls.refuseSilentCalls();
    if (scheduler.getNanos() - startNanos > INHERITANCE_TIMEOUT_NANOS
        && registry.listPreparations().isEmpty()) {
      storage.deleteInheritedFiles();
    }
    storage.updateDiskLimit();
    Set<DataFile> listedFiles = new LinkedHashSet<>();
    Set<String> tableNames = new HashSet<>();
    for (TableVersion version : versions.get()) {
      tableNames.add(version.table().toString());
      for (ChunkList chunks : version.chunksBySegmentId().values()) {
        chunks.getFiles().forEach(listed -> listedFiles.add(listed.getFile()));
      }
    }
    // Hashes the new files on the heap outside the registry's monitor.
    var listedIds = listedFiles.stream().map(DataFile::getId).toList();
    registry.sweepFiles(listedFiles, tableNames);
    listedIds.forEach(offers::removeOffer);
    offers.retainTables(tableNames);
  }
}
