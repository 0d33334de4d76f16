package dev.shunter.server.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.account.NameHistory.Removal;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a planner's {@link NameHistory} follows its users files and its peers, without
 * I/O or a clock. The removal of a hand-written account is reverted only for a witness: a peer that
 * has had the returned verifier since before that removal. Not thread-safe.
 */
final class AccountRecords {
  /** The digest of a hand-written account's verifier, which a users file has ever {@code since}. */
  record Credential(String digest, Instant since) {}

  /** What a planner reports to its peers. */
  record Snapshot(NameHistory history, Map<String, Credential> credentialsByName) {
    private @Nullable Instant findCredentialStart(String name, String digest) {
      return credentialsByName.get(name) instanceof Credential own && own.digest().equals(digest)
          ? own.since()
          : null;
    }
  }

  /**
   * A removal that can still be reverted, with its name's removal before that.
   *
   * @param digest that of its {@link Credential}, or null if this planner did not know one
   * @param removedAt the earliest time that the history has had for the removal
   * @param recordedAt the time that it has, which a merge can replace with a peer's
   * @param earlierAccount the record of {@code earlierRemoval}, if that can be reverted too
   */
  record RemovedAccount(
      String accountId,
      @Nullable String digest,
      Instant removedAt,
      Instant recordedAt,
      @Nullable Removal earlierRemoval,
      @Nullable RemovedAccount earlierAccount) {
    RemovedAccount replaceTime(Instant time) {
      return new RemovedAccount(
          accountId,
          digest,
          Comparators.min(removedAt, time),
          time,
          earlierRemoval,
          earlierAccount);
    }
  }

  record RemovedAccounts(Map<String, RemovedAccount> accountsByName) {}

  private final Instant startTime;
  private final boolean startsWithoutHistory;
  private final boolean hasLdap;
  private final Map<String, RemovedAccount> removedAccounts;

  /** For each restored name, the time since which a peer has had its account. */
  private final Map<String, Instant> continuityStarts = new HashMap<>();

  private Map<String, Credential> credentialsByName = Map.of();
  private NameHistory history;
  private boolean awaitsPeerRevert;

  AccountRecords(
      NameHistory storedHistory,
      RemovedAccounts storedAccounts,
      boolean hasNewDisk,
      UserDirectory users,
      Instant startTime) {
    this.startTime = startTime;
    history = storedHistory;
    startsWithoutHistory = history.equals(NameHistory.EMPTY);
    hasLdap = users.hasLdap();
    removedAccounts = new HashMap<>(storedAccounts.accountsByName());
    applyUsers(users, startTime);
    if (hasNewDisk && startsWithoutHistory && !hasLdap) {
      // Only a peer can know whether these accounts existed before the upgrade.
      history = history.withAdditions(Maps.toMap(credentialsByName.keySet(), _ -> startTime));
    }
  }

  Snapshot getSnapshot() {
    return new Snapshot(history, credentialsByName);
  }

  RemovedAccounts getRemovedAccounts() {
    return new RemovedAccounts(Map.copyOf(removedAccounts));
  }

  /** Tests whether a peer may yet be the witness of a returned or provisionally added name. */
  boolean needsWitness() {
    return awaitsPeerRevert
        || !Collections.disjoint(credentialsByName.keySet(), removedAccounts.keySet());
  }

  /** Records the accounts that a load of {@code users} at {@code now} has removed or added. */
  void applyUsers(UserDirectory users, Instant now) {
    NameHistory next = history.applyUsers(users, now);
    for (Map.Entry<String, String> entry : history.accountIds().entrySet()) {
      String name = entry.getKey();
      if (!next.accountIds().containsKey(name)) {
        String digest = credentialsByName.get(name) instanceof Credential own ? own.digest() : null;
        pushRemoval(name, entry.getValue(), digest, now);
      }
    }
    Map<String, Credential> credentials = new HashMap<>();
    for (User user : users.getUsers()) {
      if (user.createdAt() == null && user.verifier() instanceof ScramVerifier verifier) {
        String digest = Hashing.sha256().hashString(verifier.format(), UTF_8).toString();
        credentials.put(
            user.name(),
            credentialsByName.get(user.name()) instanceof Credential previous
                    && previous.digest().equals(digest)
                ? previous
                : new Credential(digest, now));
      }
      // An account with created_at needs no witness.
      if (removedAccounts.get(user.name()) instanceof RemovedAccount account
          && (user.createdAt() != null || !account.accountId().equals(user.name()))) {
        removedAccounts.remove(user.name());
        if (account.accountId().equals(user.getAccountId())) {
          next = next.restoreAccount(user.name(), account.recordedAt(), account.earlierRemoval());
        }
      }
    }
    history = next;
    credentialsByName = credentials;
  }

  /** Must precede the change of {@link #history} that records the removal. */
  private void pushRemoval(String name, String accountId, @Nullable String digest, Instant time) {
    removedAccounts.put(
        name,
        new RemovedAccount(
            accountId,
            digest,
            time,
            time,
            history.removals().get(name),
            removedAccounts.get(name)));
  }

  /**
   * Takes a member of an earlier release, which cannot be asked, as the witness of every added name
   * and of every unchanged verifier.
   */
  void assumeWitness() {
    history = history.withAdditions(Map.of());
    credentialsByName.forEach(
        (name, credential) -> {
          if (revertRemovals(name, account -> credential.digest().equals(account.digest()))
              instanceof Instant removedAt) {
            continuityStarts.put(name, removedAt);
          }
        });
  }

  /**
   * Applies the replies {@code peers} to a request that was sent at {@code requestTime}.
   *
   * @param isComplete whether every member has replied, so that there is no other witness
   */
  void mergePeers(List<Snapshot> peers, Instant requestTime, boolean isComplete) {
    if (startsWithoutHistory) {
      peers.forEach(peer -> history = history.adoptAdditions(peer.history(), startTime));
    }
    peers.forEach(peer -> history = history.replaceProvisionalAdditions(peer.history()));
    // A reply that precedes a name's return does not cover all of its absence.
    Map<String, Credential> credentials =
        Maps.filterValues(credentialsByName, own -> !own.since().isAfter(requestTime));
    // A merge can redate this planner's removals, and add those of the peers.
    credentials.forEach((name, own) -> restoreAccount(name, own.digest(), peers));
    peers.forEach(this::mergePeer);
    credentials.forEach((name, own) -> restoreAccount(name, own.digest(), peers));
    if (isComplete) {
      removedAccounts.keySet().removeIf(credentials::containsKey);
    }
    awaitsPeerRevert =
        credentialsByName.keySet().stream()
            .filter(history::hasProvisionalAddition)
            .anyMatch(name -> peers.stream().anyMatch(peer -> isWitnessFor(peer, name)));
  }

  /** Tests whether this planner's credential can revert {@code peer}'s removal of {@code name}. */
  private boolean isWitnessFor(Snapshot peer, String name) {
    return credentialsByName.get(name) instanceof Credential own
        && peer.history().removals().get(name) instanceof Removal removal
        && own.since().isBefore(removal.removedAt())
        && !hasOtherAccount(peer, name);
  }

  private void mergePeer(Snapshot peer) {
    // A peer may not yet have reverted a removal that this planner has reverted.
    NameHistory validHistory = peer.history().omitRemovals(continuityStarts, startTime);
    adoptHistory(history.mergeHistory(validHistory, startTime, hasLdap), peer);
  }

  /** Sets the history to {@code next}, and keeps the removals of {@code peer} in it revertible. */
  private void adoptHistory(NameHistory next, Snapshot peer) {
    Map<String, Instant> additions = new HashMap<>(next.additions());
    for (Map.Entry<String, Removal> entry : next.removals().entrySet()) {
      String name = entry.getKey();
      Removal adopted = entry.getValue();
      Removal own = history.removals().get(name);
      if (adopted.equals(own)) {
        continue;
      }
      if (own != null
          && !adopted.followsReuse(own)
          && removedAccounts.get(name) instanceof RemovedAccount account
          && account.recordedAt().equals(own.removedAt())) {
        removedAccounts.put(name, account.replaceTime(adopted.removedAt()));
      } else if (!hasOtherAccount(peer, name)) {
        pushRemoval(name, name, null, adopted.removedAt());
      }
      if (own == null && !hasLdap && !next.accountIds().containsKey(name)) {
        // After a revert, the name must not count as one of this planner's first file.
        additions.putIfAbsent(name, adopted.removedAt());
      }
    }
    history = next.withAdditions(additions);
  }

  private boolean hasOtherAccount(Snapshot peer, String name) {
    return credentialsByName.get(name) instanceof Credential own
        && peer.history().accountIds().containsKey(name)
        && peer.findCredentialStart(name, own.digest()) == null;
  }

  /** Reverts the removals of {@code name} that its earliest witness among {@code peers} missed. */
  private void restoreAccount(String name, String digest, List<Snapshot> peers) {
    Snapshot witness = null;
    Instant earliestStart = Instant.MAX;
    for (Snapshot peer : peers) {
      if (peer.findCredentialStart(name, digest) instanceof Instant start
          && start.isBefore(earliestStart)) {
        witness = peer;
        earliestStart = start;
      }
    }
    Instant since = earliestStart;
    if (witness != null
        && revertRemovals(name, account -> since.isBefore(account.removedAt())) != null) {
      continuityStarts.put(name, since);
      // The witness's account may itself be the successor of the one that this planner had.
      adoptHistory(history.adoptReuse(name, witness.history()), witness);
      mergePeer(witness);
    }
  }

  /**
   * Reverts the latest removal of {@code name} for as long as it satisfies {@code condition}.
   *
   * @return the time of the earliest reverted removal, or null if there is none
   */
  private @Nullable Instant revertRemovals(String name, Predicate<RemovedAccount> condition) {
    Instant removedAt = null;
    while (removedAccounts.get(name) instanceof RemovedAccount account && condition.test(account)) {
      history = history.revertRemoval(name, account.recordedAt(), account.earlierRemoval());
      removedAccounts.compute(name, (_, _) -> account.earlierAccount());
      removedAt = account.removedAt();
    }
    return removedAt;
  }
}
