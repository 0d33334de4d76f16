package dev.shunter.server.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.catalog.View;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.activity.ClusterCall;
import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The digest of a hand-written account's verifier, which a users file has ever {@code since}. */
  record Credential(String name, String digest, Instant since) {}

  /**
   * An account that left the users file, with its name's removal before that.
   *
   * @param digest that of its {@link Credential}, or null if this planner did not know one
   * @param removedAt the earliest time that the history has had for the removal
   * @param recordedAt the time that it has, which a merge can replace with a peer's
   */
  record RemovedAccount(
      String accountId,
      @Nullable String digest,
      Instant removedAt,
      Instant recordedAt,
      NameHistory.@Nullable Removal earlierRemoval) {
    RemovedAccount replaceTime(Instant time) {
      return new RemovedAccount(
          accountId, digest, Comparators.min(removedAt, time), time, earlierRemoval);
    }
  }

  record RemovedAccounts(Map<String, RemovedAccount> accountsByName) {}

  private final JsonFile<NameHistory> historyFile;
  private final JsonFile<RemovedAccounts> removedAccountsFile;
  private final boolean startsWithoutHistory;
  private final Supplier<UserDirectory> users;
  private final ClusterNode<?> cluster;
  private final ClusterCall<String, NameHistory> peerCall;
  private final ClusterCall<Credential, Credential> continuityCall;
  private final Map<String, RemovedAccount> removedAccounts = new ConcurrentHashMap<>();

  /** For each restored name, the time since which a peer has had its account. */
  private final Map<String, Instant> continuityStarts = new HashMap<>();

  private volatile Map<String, Credential> credentialsByName = Map.of();
  private final Instant startTime = Instant.now();
  private final PeriodicTask task = new PeriodicTask("user-names");
  private volatile NameHistory history = NameHistory.EMPTY;
  private final AtomicLong revision = new AtomicLong();
  private final AtomicInteger memberCount = new AtomicInteger();
  private final AtomicBoolean hasNewRecord = new AtomicBoolean();
  private Set<String> queriedPeers = Set.of();

  public AccountRegistry(
      Path file, Supplier<UserDirectory> users, ClusterNode<?> cluster, String nodeName) {
    this.users = users;
    this.cluster = cluster;
    cluster.addMemberCountListener(memberCount::set);
    historyFile = new JsonFile<>(file, NameHistory.class, NameHistory.EMPTY);
    removedAccountsFile =
        new JsonFile<>(
            file.resolveSibling("removed-accounts.json"),
            RemovedAccounts.class,
            new RemovedAccounts(Map.of()));
    history = historyFile.getValue();
    startsWithoutHistory = history.equals(NameHistory.EMPTY);
    removedAccounts.putAll(removedAccountsFile.getValue().accountsByName());
    applyUsers(startTime);
    peerCall =
        new ClusterCall<>(
            cluster,
            nodeName,
            "users.names.1",
            String.class,
            NameHistory[].class,
            _ -> List.of(history));
    continuityCall =
        new ClusterCall<>(
            cluster,
            nodeName,
            "users.continuity.1",
            Credential.class,
            Credential[].class,
            request ->
                credentialsByName.get(request.name()) instanceof Credential own
                        && own.digest().equals(request.digest())
                        && own.since().isBefore(request.since())
                    ? List.of(own)
                    : List.of());
    task.start(
        Duration.ofSeconds(1),
        () -> {
          if (hasEarlierMember()) {
            discardAdditions();
          }
          restoreAccounts();
          mergePeerHistories();
        });
  }

  /** Records the accounts that a reload of the users has removed or added. */
  public synchronized void applyUsers() {
    applyUsers(Instant.now());
  }

  private synchronized void applyUsers(Instant now) {
    UserDirectory directory = users.get();
    Map<String, Credential> credentials = new HashMap<>();
    for (User user : directory.getUsers()) {
      if (user.createdAt() == null && user.verifier() instanceof ScramVerifier verifier) {
        String digest = Hashing.sha256().hashString(verifier.format(), UTF_8).toString();
        credentials.put(
            user.name(),
            credentialsByName.get(user.name()) instanceof Credential previous
                    && previous.digest().equals(digest)
                ? previous
                : new Credential(user.name(), digest, now));
      }
    }
    NameHistory previous = history;
    NameHistory next = previous.applyUsers(directory, now);
    for (Map.Entry<String, String> entry : previous.accountIds().entrySet()) {
      String name = entry.getKey();
      if (!next.accountIds().containsKey(name)) {
        String digest = credentialsByName.get(name) instanceof Credential own ? own.digest() : null;
        removedAccounts.put(
            name,
            new RemovedAccount(entry.getValue(), digest, now, now, previous.removals().get(name)));
      }
    }
    for (User user : directory.getUsers()) {
      // An account with created_at needs no peer's confirmation.
      if (removedAccounts.get(user.name()) instanceof RemovedAccount account
          && (user.createdAt() != null || !account.accountId().equals(user.name()))) {
        removedAccounts.remove(user.name());
        if (account.accountId().equals(user.getAccountId())) {
          next = next.restoreAccount(user.name(), account.recordedAt(), account.earlierRemoval());
        }
      }
    }
    setHistory(next);
    credentialsByName = credentials;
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

  /** Such a member may have had the names earlier, and cannot say so. */
  private synchronized void discardAdditions() {
    setHistory(history.withAdditions(Map.of()));
  }

  /**
   * Reverts the removal of each account that has returned with a verifier which a peer has accepted
   * all the time: the account then never ended in the cluster. An unchanged verifier suffices if a
   * member cannot be asked because of its release. An unreachable member is asked later.
   */
  private void restoreAccounts() {
    removedAccounts.forEach(
        (name, account) -> {
          if (!(credentialsByName.get(name) instanceof Credential credential)) {
            return;
          }
          if (hasEarlierMember() && credential.digest().equals(account.digest())) {
            revertRemoval(name, account, account.removedAt());
          } else {
            List<String> peers = cluster.listReachablePeers();
            List<String> warnings = new ArrayList<>();
            var request = new Credential(name, credential.digest(), account.removedAt());
            List<Credential> peerCredentials = continuityCall.gatherRows(request, warnings::add);
            if (!peerCredentials.isEmpty()) {
              revertRemoval(name, account, peerCredentials.getFirst().since());
            } else if (!warnings.isEmpty() || peers.size() + 1 != memberCount.get()) {
              return;
            }
          }
          removedAccounts.remove(name, account);
          writeFiles();
        });
  }

  private synchronized void revertRemoval(String name, RemovedAccount account, Instant since) {
    continuityStarts.put(name, since);
    setHistory(history.revertRemoval(name, account.recordedAt(), account.earlierRemoval()));
  }

  /** Returns a number that changes with the results of {@link #resolveOwner}. */
  public long getRevision() {
    return revision.get();
  }

  /** Returns {@code stored} with its owner's account instead of a plain name. */
  public View resolveOwner(StoredView stored) {
    View.Creation creation = stored.creation();
    Instant time = Instant.EPOCH.plus(creation.timeMicros(), ChronoUnit.MICROS);
    String owner =
        stored.isOwnerExact()
            ? history.resolveExactOwner(creation.owner(), time)
            : history.resolveOwner(creation.owner(), time);
    return new View(stored.schema(), stored.name(), stored.definition(), creation.withOwner(owner));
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
            view.schema(), view.name(), view.definition(), creation.withOwner(userName), false);
    return cluster.getWriteFormat() < PEER_CALL_FORMAT
            && !userName.equals(creation.owner())
            && resolveOwner(plainView).equals(view)
        ? plainView
        : new StoredView(
            view.schema(),
            view.name(),
            view.definition(),
            creation,
            users.get().isPasswordRequired());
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
      if (hasNewRecord.getAndSet(false) || !queriedPeers.containsAll(peers)) {
        peerCall.gatherRows("", warnings::add).forEach(this::mergeHistory);
      }
      warnings.forEach(LOGGER::debug);
      queriedPeers = warnings.isEmpty() ? peers : Set.of();
    }
  }

  private synchronized void mergeHistory(NameHistory peerHistory) {
    NameHistory previous = history;
    // A peer may not yet have reverted a removal that this planner has reverted.
    NameHistory validHistory = peerHistory.omitRemovals(continuityStarts, startTime);
    NameHistory next = previous.mergeHistory(validHistory, startTime, users.get().hasLdap());
    removedAccounts.replaceAll(
        (name, account) ->
            previous.removals().get(name) instanceof NameHistory.Removal own
                    && own.removedAt().equals(account.recordedAt())
                    && next.removals().get(name) instanceof NameHistory.Removal merged
                ? account.replaceTime(merged.removedAt())
                : account);
    setHistory(startsWithoutHistory ? next.adoptAdditions(peerHistory, startTime) : next);
  }

  private synchronized void setHistory(NameHistory next) {
    if (!next.equals(history)) {
      history = next;
      revision.incrementAndGet();
    }
    writeFiles();
  }

  private synchronized void writeFiles() {
    historyFile.writeValue(history);
    removedAccountsFile.writeValue(new RemovedAccounts(Map.copyOf(removedAccounts)));
  }

  @Override
  public void close() {
    task.close();
  }
}
