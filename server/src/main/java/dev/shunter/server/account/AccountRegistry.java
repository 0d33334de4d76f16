package dev.shunter.server.account;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.catalog.View;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.account.AccountRecords.RemovedAccounts;
import dev.shunter.server.account.AccountRecords.Snapshot;
import dev.shunter.server.activity.ClusterCall;
import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells apart the successive accounts of a name where a view or a query stores only that name.
 * Keeps a {@link NameHistory} on disk, and completes it with those of the peers. Thread-safe.
 */
public final class AccountRegistry implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountRegistry.class);

  /**
   * A member that cannot read this model format does not answer {@link #peerCall}, and knows no
   * {@link AccountId}.
   */
  private static final int PEER_CALL_FORMAT = 4;

  private final JsonFile<NameHistory> historyFile;
  private final JsonFile<RemovedAccounts> removedAccountsFile;
  private final AccountRecords records;
  private final Supplier<UserDirectory> users;
  private final ClusterNode<?> cluster;
  private final ClusterCall<String, Snapshot> peerCall;
  private final PeriodicTask task = new PeriodicTask("user-names");
  private volatile Snapshot snapshot = new Snapshot(NameHistory.EMPTY, Map.of());
  private final AtomicLong revision = new AtomicLong();
  private final AtomicInteger memberCount = new AtomicInteger();
  private final AtomicBoolean hasNewRecord = new AtomicBoolean();
  private Set<String> queriedPeers = Set.of();

  /** {@code hasNewDisk} is true if no planner, of any release, has used the data directory. */
  public AccountRegistry(
      Path file,
      boolean hasNewDisk,
      Supplier<UserDirectory> users,
      ClusterNode<?> cluster,
      String nodeName) {
    this.users = users;
    this.cluster = cluster;
    cluster.addMemberCountListener(memberCount::set);
    historyFile = new JsonFile<>(file, NameHistory.class, NameHistory.EMPTY);
    removedAccountsFile =
        new JsonFile<>(
            file.resolveSibling("removed-accounts.json"),
            RemovedAccounts.class,
            new RemovedAccounts(Map.of()));
    records =
        new AccountRecords(
            historyFile.getValue(),
            removedAccountsFile.getValue(),
            hasNewDisk,
            users.get(),
            Instant.now());
    publishRecords();
    peerCall =
        new ClusterCall<>(
            cluster,
            nodeName,
            "users.names.2",
            String.class,
            Snapshot[].class,
            _ -> List.of(snapshot));
    task.start(
        Duration.ofSeconds(1),
        () -> {
          applyEarlierMember();
          mergePeerHistories();
        });
  }

  /** Records the accounts that a reload of the users has removed or added. */
  public synchronized void applyUsers() {
    NameHistory previous = snapshot.history();
    records.applyUsers(users.get(), Instant.now());
    publishRecords();
    NameHistory next = snapshot.history();
    if (!next.removals().equals(previous.removals())
        || !next.additions().equals(previous.additions())) {
      hasNewRecord.set(true);
    }
  }

  /** Tests whether a member runs a release for which a name is the whole identity of an account. */
  private boolean hasEarlierMember() {
    return memberCount.get() > 1
        && cluster.isReady()
        && cluster.getWriteFormat() < PEER_CALL_FORMAT;
  }

  private synchronized void applyEarlierMember() {
    if (hasEarlierMember()) {
      records.assumeWitness();
      publishRecords();
    }
  }

  /** Returns a number that changes with the results of {@link #resolveOwner}. */
  public long getRevision() {
    return revision.get();
  }

  /** Returns {@code stored} with its owner's account instead of a plain name. */
  public View resolveOwner(StoredView stored) {
    View.Creation creation = stored.creation();
    Instant time = Instant.EPOCH.plus(creation.timeMicros(), ChronoUnit.MICROS);
    NameHistory history = snapshot.history();
    String owner =
        stored.isOwnerExact()
            ? history.resolveExactOwner(creation.owner(), time)
            : history.resolveOwner(creation.owner(), time);
    return new View(
        stored.schema(),
        stored.name(),
        stored.definition(),
        creation.withOwner(owner),
        !stored.isBarrierDisabled());
  }

  /**
   * Returns the form in which {@code view} is stored. Its owner is a plain name while a member
   * knows no other owners, provided that {@link #resolveOwner} restores the account.
   */
  public StoredView convertForStorage(View view) {
    View.Creation creation = Objects.requireNonNull(view.creation());
    String userName = AccountId.getUserName(creation.owner());
    var plainView =
        new StoredView(
            view.schema(),
            view.name(),
            view.definition(),
            creation.withOwner(userName),
            false,
            !view.isSecurityBarrier());
    return cluster.getWriteFormat() < PEER_CALL_FORMAT
            && !userName.equals(creation.owner())
            && resolveOwner(plainView).equals(view)
        ? plainView
        : new StoredView(
            view.schema(),
            view.name(),
            view.definition(),
            creation,
            users.get().isPasswordRequired(),
            !view.isSecurityBarrier());
  }

  /**
   * Tests whether {@code user} may see a query of its name that ended at {@code finishedAt}.
   *
   * @param accountId the account that ran the query, or null if its record lacks that
   */
  public boolean canSeeQuery(
      User user, @Nullable String accountId, Instant finishedAt, double elapsedMs) {
    // The removal of an account ends its running statements.
    Instant startedAt = finishedAt.minusNanos((long) (elapsedMs * 1e6));
    NameHistory history = snapshot.history();
    return user.isAdministrator()
        || (user.createdAt() != null && user.getAccountId().equals(accountId))
        || (user.matchesAccountId(accountId)
            && (user.createdAt() == null || finishedAt.isAfter(user.createdAt()))
            && (accountId != null || !history.precedesAddition(user.name(), startedAt))
            && !history.precedesReuse(user.name(), startedAt));
  }

  /**
   * Waits for the peers' histories, unless a member may run a release that does not answer. The
   * periodic task merges them in either case.
   */
  public void waitForPeerHistories() {
    applyEarlierMember();
    if (cluster.getWriteFormat() >= PEER_CALL_FORMAT) {
      mergePeerHistories();
    }
  }

  /**
   * Asks the peers for their histories after a change of a name, or if one has not answered yet.
   */
  private void mergePeerHistories() {
    synchronized (peerCall) {
      Set<String> peers = Set.copyOf(cluster.listReachablePeers());
      List<String> warnings = new ArrayList<>();
      if (hasNewRecord.getAndSet(false) || !queriedPeers.containsAll(peers) || needsWitness()) {
        Instant requestTime = Instant.now();
        mergeReplies(peerCall.gatherRows("", warnings::add), requestTime);
      }
      warnings.forEach(LOGGER::debug);
      queriedPeers = warnings.isEmpty() ? peers : Set.of();
    }
  }

  private synchronized boolean needsWitness() {
    return records.needsWitness();
  }

  private synchronized void mergeReplies(List<Snapshot> replies, Instant requestTime) {
    records.mergePeers(replies, requestTime, replies.size() == memberCount.get());
    publishRecords();
  }

  private synchronized void publishRecords() {
    NameHistory previous = snapshot.history();
    snapshot = records.getSnapshot();
    if (!snapshot.history().equals(previous)) {
      revision.incrementAndGet();
    }
    historyFile.writeValue(snapshot.history());
    removedAccountsFile.writeValue(records.getRemovedAccounts());
  }

  @Override
  public void close() {
    task.close();
  }
}
