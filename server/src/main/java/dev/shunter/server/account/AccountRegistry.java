package dev.shunter.server.account;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.core.catalog.View;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.activity.ClusterCall;
import dev.shunter.server.peer.Json;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells apart the successive accounts of a name where a view or a query stores only that name.
 * Keeps a {@link NameHistory} on disk, and completes it with those of the peers. Thread-safe.
 */
public final class AccountRegistry implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountRegistry.class);

  /** A member that cannot read this model format does not answer {@link #peerCall}. */
  private static final int PEER_CALL_FORMAT = 4;

  private final Path file;
  private final Supplier<UserDirectory> users;
  private final ClusterNode<?> cluster;
  private final ClusterCall<String, NameHistory> peerCall;
  private final Instant startTime = Instant.now();
  private final PeriodicTask task = new PeriodicTask("user-names");
  private volatile NameHistory history = NameHistory.EMPTY;
  private final AtomicLong revision = new AtomicLong();
  private NameHistory storedHistory = NameHistory.EMPTY;
  private Set<String> queriedPeers = Set.of();

  public AccountRegistry(
      Path file, Supplier<UserDirectory> users, ClusterNode<?> cluster, String nodeName) {
    this.file = file;
    this.users = users;
    this.cluster = cluster;
    try {
      if (Files.exists(file)) {
        storedHistory = Json.decodeValue(Files.readAllBytes(file), NameHistory.class);
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Cannot read {}: {}", file, exception.getMessage());
    }
    setHistory(storedHistory.applyUsers(users.get(), startTime, true));
    peerCall =
        new ClusterCall<>(
            cluster,
            nodeName,
            "users.names.1",
            String.class,
            NameHistory[].class,
            _ -> List.of(history));
    task.start(Duration.ofSeconds(1), this::mergePeerHistories);
  }

  /** Records the accounts that a reload of the users has removed or added. */
  public synchronized void applyUsers() {
    setHistory(history.applyUsers(users.get(), Instant.now(), false));
  }

  /** Returns a number that changes with the results of {@link #resolveOwner}. */
  public long getRevision() {
    return revision.get();
  }

  /** Returns the created view {@code view} with its owner's account instead of a plain name. */
  public View resolveOwner(View view) {
    View.Creation creation = Objects.requireNonNull(view.creation());
    Instant creationTime = Instant.EPOCH.plus(creation.timeMicros(), ChronoUnit.MICROS);
    return new View(
        view.schema(),
        view.name(),
        view.definition(),
        new View.Creation(
            history.resolveOwner(creation.owner(), creationTime),
            creation.columnNames(),
            creation.searchPath(),
            creation.dependencies(),
            creation.timeZone(),
            creation.timeMicros()));
  }

  /** Tests whether {@code user} may see a query of its name that ended at {@code finishedAt}. */
  public boolean canSeeQuery(User user, Instant finishedAt, double elapsedMs) {
    // The removal of an account ends its running statements.
    Instant startedAt = finishedAt.minusNanos((long) (elapsedMs * 1e6));
    return user.isAdministrator()
        || ((user.createdAt() == null || finishedAt.isAfter(user.createdAt()))
            && !history.precedesReuse(user.name(), startedAt));
  }

  /**
   * Waits for the peers' histories, unless a member may run a release that does not answer. The
   * periodic task merges them in either case.
   */
  public void waitForPeerHistories() {
    if (cluster.getWriteFormat() >= PEER_CALL_FORMAT) {
      mergePeerHistories();
    }
  }

  /** Asks the peers for their histories if one of them has connected since the last call. */
  private void mergePeerHistories() {
    synchronized (peerCall) {
      Set<String> peers = Set.copyOf(cluster.listReachablePeers());
      if (!queriedPeers.containsAll(peers)) {
        peerCall.gatherRows("", LOGGER::debug).forEach(this::mergeHistory);
      }
      queriedPeers = peers;
    }
  }

  private synchronized void mergeHistory(NameHistory peerHistory) {
    setHistory(history.mergeHistory(peerHistory, startTime));
  }

  private synchronized void setHistory(NameHistory next) {
    if (!next.equals(history)) {
      history = next;
      revision.incrementAndGet();
    }
    try {
      if (!next.equals(storedHistory)) {
        DurableFiles.writeFile(file, ByteBuffer.wrap(Json.encodeValue(next)));
        storedHistory = next;
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot write {}: {}", file, exception.getMessage());
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
