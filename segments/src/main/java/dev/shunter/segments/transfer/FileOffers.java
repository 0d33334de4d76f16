package dev.shunter.segments.transfer;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.segments.file.FileDistributor;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Announces this planner's new files to its peers, and keeps them for their pulls. Thread-safe. */
final class FileOffers implements FileDistributor {
  /** For how long both ends keep an offered file that no version lists. */
  static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long SHORTEST_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LONGEST_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** 10 MB per second. */
  private static final int TIMEOUT_NANOS_PER_BYTE = 100;

  private record OfferedFile(String tableName, StoredFile bytes, long nanos) {}

  private final PeerNetwork network;
  private final FileCalls calls;
  private final TaskScheduler scheduler;
  private final Map<HashCode, OfferedFile> filesById = new ConcurrentHashMap<>();

  /** Has a peer for each of its overdue answers, so that a slow one delays only one update. */
  private final Multiset<String> latePeers = ConcurrentHashMultiset.create();

  private volatile Set<String> listedTableNames = Set.of();

  FileOffers(PeerNetwork network, FileCalls calls, TaskScheduler scheduler) {
    this.network = network;
    this.calls = calls;
    this.scheduler = scheduler;
  }

  /** A table without a version has only misses, so its first files are pulled afterwards. */
  @Override
  public Runnable offerFiles(String tableName, Supplier<List<Offer>> offers) {
    List<String> peers = network.listPeers();
    if (peers.isEmpty() || !isTableListed(tableName)) {
      return () -> {};
    }
    Map<String, CompletableFuture<?>> answersByPeer = new HashMap<>();
    long startNanos = scheduler.getNanos();
    long timeoutNanos = SHORTEST_TIMEOUT_NANOS;
    for (Offer offer : offers.get()) {
      filesById.put(offer.header().id(), new OfferedFile(tableName, offer.bytes(), startNanos));
      timeoutNanos += (long) TIMEOUT_NANOS_PER_BYTE * offer.header().byteCount();
      byte[] request = new FileRequest.Prefetch(offer.header()).encodeRequest();
      for (String peer : peers) {
        answersByPeer.merge(peer, calls.callPeer(peer, request), CompletableFuture::allOf);
      }
    }
    long deadlineNanos = startNanos + Math.min(timeoutNanos, LONGEST_TIMEOUT_NANOS);
    return () -> answersByPeer.forEach((peer, answer) -> waitForPeer(peer, answer, deadlineNanos));
  }

  boolean isTableListed(String tableName) {
    return listedTableNames.contains(tableName);
  }

  @Nullable StoredFile findBytes(HashCode id) {
    return filesById.get(id) instanceof OfferedFile file ? file.bytes : null;
  }

  /** Ends the offer of a file that a version lists. */
  void removeOffer(HashCode id) {
    filesById.remove(id);
  }

  /** Ends the offers that have expired, or whose table is not among {@code tableNames}. */
  void retainTables(Set<String> tableNames) {
    listedTableNames = tableNames;
    filesById
        .values()
        .removeIf(
            file ->
                !tableNames.contains(file.tableName)
                    || scheduler.getNanos() - file.nanos > RETENTION_NANOS);
  }

  private void waitForPeer(String peer, CompletableFuture<?> answer, long deadlineNanos) {
    if (!latePeers.contains(peer)
        && !scheduler.waitForResult(
            answer, deadlineNanos - scheduler.getNanos(), new CancellationToken())) {
      latePeers.add(peer);
      var _ = answer.thenRun(() -> latePeers.remove(peer));
    }
  }
}
