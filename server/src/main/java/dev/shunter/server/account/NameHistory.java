package dev.shunter.server.account;

import com.google.common.collect.Maps;
import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a planner knows of the earlier accounts of each user name. Immutable, and stored as JSON.
 *
 * @param accountIds the {@link AccountId} of each name in the latest users file
 * @param removals the latest removal of each name from the users file
 * @param unauthenticatedUntil the end of the latest period without a users file: {@link
 *     Instant#EPOCH} if there was none, and null during it
 * @param additions when each hand-written account without a known predecessor entered the file
 * @param firstLoadTime when the first users file of this history was loaded
 */
record NameHistory(
    Map<String, String> accountIds,
    Map<String, Removal> removals,
    @Nullable Instant unauthenticatedUntil,
    Map<String, Instant> additions,
    Instant firstLoadTime) {
  static final NameHistory EMPTY = new NameHistory(Map.of(), Map.of(), Instant.EPOCH);

  NameHistory {
    additions = Objects.requireNonNullElse(additions, Map.of());
    firstLoadTime = Objects.requireNonNullElse(firstLoadTime, Instant.EPOCH);
  }

  NameHistory(
      Map<String, String> accountIds,
      Map<String, Removal> removals,
      @Nullable Instant unauthenticatedUntil) {
    this(accountIds, removals, unauthenticatedUntil, Map.of(), Instant.EPOCH);
  }

  /**
   * @param reusedAt when the name returned to the users file, or null if it has not
   * @param ldapPeriods the completed periods in which the name was not in the users file, and thus
   *     may have been an LDAP user's
   */
  record Removal(Instant removedAt, @Nullable Instant reusedAt, List<Period> ldapPeriods) {
    Removal {
      ldapPeriods = Objects.requireNonNullElse(ldapPeriods, List.of());
    }

    Removal(Instant removedAt, @Nullable Instant reusedAt) {
      this(removedAt, reusedAt, List.of());
    }

    private Removal recordReuse(Instant time, boolean hasLdap) {
      List<Period> periods = new ArrayList<>(ldapPeriods);
      if (hasLdap) {
        periods.add(new Period(removedAt, time));
      }
      return new Removal(removedAt, time, periods);
    }

    /** Tests whether this removal is later than the name's return after {@code earlier}. */
    boolean followsReuse(Removal earlier) {
      return earlier.reusedAt != null && removedAt.isAfter(earlier.reusedAt);
    }

    private Removal selectLater(Removal other) {
      return other.followsReuse(this) ? other : this;
    }

    private boolean endsOwnership(Instant creationTime) {
      // Another planner can load the removal later, and create views until then.
      return !creationTime.isAfter(Objects.requireNonNullElse(reusedAt, removedAt))
          && ldapPeriods.stream()
              .noneMatch(
                  period ->
                      creationTime.isAfter(period.start()) && creationTime.isBefore(period.end()));
    }
  }

  record Period(Instant start, Instant end) {}

  /**
   * Returns the history after a load of {@code users} at {@code now}. An account's {@code
   * created_at} does not date a change, since the entry may have had another name, or been unused.
   */
  NameHistory applyUsers(UserDirectory users, Instant now) {
    if (!users.isPasswordRequired()) {
      return new NameHistory(accountIds, removals, null, additions, firstLoadTime);
    }
    Map<String, String> nextIds =
        users.getUsers().stream().collect(Collectors.toMap(User::name, User::getAccountId));
    Map<String, Removal> nextRemovals = new HashMap<>(removals);
    for (String name : accountIds.keySet()) {
      if (!nextIds.containsKey(name)) {
        nextRemovals.put(name, new Removal(now, null, listLdapPeriods(name)));
      }
    }
    boolean isFirstLoad =
        accountIds.isEmpty() && (users.hasLdap() || firstLoadTime.equals(Instant.EPOCH));
    Map<String, Instant> nextAdditions = new HashMap<>(additions);
    for (User user : users.getUsers()) {
      String previousId = accountIds.get(user.name());
      if (previousId == null) {
        if (removals.get(user.name()) instanceof Removal removal) {
          nextRemovals.put(user.name(), removal.recordReuse(now, users.hasLdap()));
        } else if (!isFirstLoad && users.hasLdap()) {
          // The name may have been an LDAP user's, whose views stay with it.
          nextRemovals.put(user.name(), new Removal(Instant.EPOCH, null).recordReuse(now, true));
        } else if (!isFirstLoad && user.createdAt() == null) {
          nextAdditions.put(user.name(), now);
        }
      } else if (!previousId.equals(user.getAccountId()) && !isRestored(user)) {
        nextRemovals.put(user.name(), new Removal(now, now, listLdapPeriods(user.name())));
      }
    }
    return new NameHistory(
        nextIds,
        nextRemovals,
        Objects.requireNonNullElse(unauthenticatedUntil, now),
        nextAdditions,
        isFirstLoad ? now : firstLoadTime);
  }

  private List<Period> listLdapPeriods(String name) {
    return removals.get(name) instanceof Removal removal ? removal.ldapPeriods() : List.of();
  }

  /** Tests whether {@code user} regains the {@code created_at} that an edit had deleted. */
  private boolean isRestored(User user) {
    return user.name().equals(accountIds.get(user.name()))
        && user.createdAt() instanceof Instant createdAt
        && removals.get(user.name()) instanceof Removal removal
        && createdAt.isBefore(removal.removedAt());
  }

  /**
   * Adds what {@code peer} saw before {@code startTime}, which this planner may have missed. A name
   * that is only missing from the peer's file is no reuse.
   */
  NameHistory mergeHistory(NameHistory peer, Instant startTime, boolean hasLdap) {
    Map<String, Removal> nextRemovals = new HashMap<>(removals);
    peer.removals.forEach(
        (name, removal) -> {
          if (isEarlierRecord(name, peer, removal, startTime, hasLdap)
              || isMissedRemoval(name, removal, hasLdap)) {
            nextRemovals.put(name, removal);
          } else if (removal.reusedAt() != null && removal.removedAt().isBefore(startTime)) {
            nextRemovals.merge(name, removal, Removal::selectLater);
          }
        });
    boolean adoptsPeriod =
        Instant.EPOCH.equals(unauthenticatedUntil) && peer.unauthenticatedUntil != null;
    return new NameHistory(
        accountIds,
        nextRemovals,
        adoptsPeriod ? peer.unauthenticatedUntil : unauthenticatedUntil,
        Map.copyOf(
            Maps.filterEntries(
                additions, entry -> !isRefutedAddition(entry.getKey(), entry.getValue(), peer))),
        firstLoadTime);
  }

  /** Tests whether {@code peer} had {@code name} before this planner added it at {@code time}. */
  private boolean isRefutedAddition(String name, Instant time, NameHistory peer) {
    boolean isOriginalName =
        name.equals(peer.accountIds.get(name)) && !peer.additions.containsKey(name);
    Removal removal = peer.removals.get(name);
    if (hasProvisionalAddition(name)) {
      // A new disk saw no file without the name, and adopts a removal that precedes its start.
      return peer.unauthenticatedUntil == null
          || (isOriginalName && (removal == null || removal.removedAt().isBefore(time)));
    }
    return isOriginalName && removal == null && peer.firstLoadTime.isBefore(time);
  }

  /** Adds the removal of {@code name} that {@code peer} has, if it is the later one. */
  NameHistory adoptReuse(String name, NameHistory peer) {
    Map<String, Removal> nextRemovals = new HashMap<>(removals);
    if (peer.removals.get(name) instanceof Removal removal) {
      nextRemovals.merge(name, removal, Removal::selectLater);
    }
    return new NameHistory(
        accountIds, nextRemovals, unauthenticatedUntil, additions, firstLoadTime);
  }

  /** Adds the additions of {@code peer} that precede {@code startTime}. */
  NameHistory adoptAdditions(NameHistory peer, Instant startTime) {
    Map<String, Instant> nextAdditions =
        new HashMap<>(Maps.filterValues(peer.additions, startTime::isAfter));
    nextAdditions.putAll(additions);
    return withAdditions(nextAdditions);
  }

  /** Tests whether {@code name} counts as added only because a new disk's first file has it. */
  boolean hasProvisionalAddition(String name) {
    return firstLoadTime.equals(additions.get(name));
  }

  /** Replaces each provisional addition with the one that {@code peer} has observed, if any. */
  NameHistory replaceProvisionalAdditions(NameHistory peer) {
    Map<String, Instant> nextAdditions = new HashMap<>(additions);
    nextAdditions.putAll(
        Maps.filterKeys(
            peer.additions,
            name -> hasProvisionalAddition(name) && !peer.hasProvisionalAddition(name)));
    return withAdditions(nextAdditions);
  }

  NameHistory withAdditions(Map<String, Instant> nextAdditions) {
    return new NameHistory(
        accountIds, removals, unauthenticatedUntil, nextAdditions, firstLoadTime);
  }

  /**
   * Tests whether {@code other} ends an account that this planner never saw, of a name that its own
   * file lacks too. A later time alone can also be the peer's start, which must not end the
   * ownership of an LDAP user.
   */
  private boolean isMissedRemoval(String name, Removal other, boolean hasLdap) {
    if (accountIds.containsKey(name) || other.reusedAt() != null) {
      return false;
    }
    return !(removals.get(name) instanceof Removal own)
        || (hasLdap
            ? other.ldapPeriods().stream().anyMatch(period -> period.end().isAfter(own.removedAt()))
            : other.removedAt().isAfter(own.removedAt()));
  }

  /**
   * Tests whether {@code other}, of {@code peer}, has the earlier time of a change of {@code name}
   * that this planner found only at {@code startTime}, or of a reuse that no LDAP user preceded.
   */
  private boolean isEarlierRecord(
      String name, NameHistory peer, Removal other, Instant startTime, boolean hasLdap) {
    if (!(removals.get(name) instanceof Removal own)
        || !Objects.equals(accountIds.get(name), peer.accountIds.get(name))) {
      return false;
    }
    if (own.reusedAt() == null) {
      return own.removedAt().equals(startTime)
          && other.reusedAt() == null
          && other.removedAt().isBefore(startTime);
    }
    return (!hasLdap || startTime.equals(own.reusedAt()))
        && other.reusedAt() instanceof Instant reusedAt
        && (reusedAt.isAfter(own.removedAt()) || own.removedAt().equals(startTime))
        && reusedAt.isBefore(own.reusedAt());
  }

  /** Replaces the removal of {@code name} at {@code removedAt}, unless a later one has followed. */
  NameHistory revertRemoval(String name, Instant removedAt, @Nullable Removal earlierRemoval) {
    Map<String, Removal> nextRemovals = new HashMap<>(removals);
    nextRemovals.computeIfPresent(
        name, (_, removal) -> removal.removedAt().equals(removedAt) ? earlierRemoval : removal);
    return new NameHistory(
        accountIds, nextRemovals, unauthenticatedUntil, additions, firstLoadTime);
  }

  /** As {@link #revertRemoval}, but an LDAP user of {@code name} keeps their periods. */
  NameHistory restoreAccount(String name, Instant removedAt, @Nullable Removal earlierRemoval) {
    List<Period> periods = listLdapPeriods(name);
    Removal earlier =
        Objects.requireNonNullElse(earlierRemoval, new Removal(Instant.EPOCH, Instant.EPOCH));
    return revertRemoval(
        name,
        removedAt,
        periods.isEmpty()
            ? earlierRemoval
            : new Removal(earlier.removedAt(), earlier.reusedAt(), periods));
  }

  /** Omits each name's removal between its time in {@code startsByName} and {@code end}. */
  NameHistory omitRemovals(Map<String, Instant> startsByName, Instant end) {
    Map<String, Removal> nextRemovals = new HashMap<>(removals);
    startsByName.forEach(
        (name, start) ->
            nextRemovals.computeIfPresent(
                name,
                (_, removal) ->
                    removal.removedAt().isAfter(start) && removal.removedAt().isBefore(end)
                        ? null
                        : removal));
    return new NameHistory(
        accountIds, nextRemovals, unauthenticatedUntil, additions, firstLoadTime);
  }

  /** Returns the account that owns a view which stores {@code owner} and {@code creationTime}. */
  String resolveOwner(String owner, Instant creationTime) {
    String exactOwner = resolveExactOwner(owner, creationTime);
    if (unauthenticatedUntil == null || !AccountId.getUserName(exactOwner).equals(exactOwner)) {
      return exactOwner;
    }
    String accountId = accountIds.getOrDefault(owner, owner);
    if (precedesAddition(owner, creationTime) && !creationTime.isBefore(unauthenticatedUntil)) {
      return AccountId.formatId(owner, Instant.EPOCH);
    }
    return !accountId.equals(owner)
            && (creationTime.isBefore(unauthenticatedUntil)
                || creationTime.isAfter(Instant.parse(accountId.substring(owner.length() + 1))))
        ? accountId
        : owner;
  }

  /** As {@link #resolveOwner}, but a plain name never means an account with {@code created_at}. */
  String resolveExactOwner(String owner, Instant creationTime) {
    return unauthenticatedUntil != null
            && removals.get(owner) instanceof Removal removal
            && removal.endsOwnership(creationTime)
        ? AccountId.formatId(owner, Instant.EPOCH)
        : owner;
  }

  /**
   * Tests whether a record of an earlier release from {@code time} is that of an account which was
   * removed before this history began.
   */
  boolean precedesAddition(String userName, Instant time) {
    return additions.get(userName) instanceof Instant addedAt && time.isBefore(addedAt);
  }

  /** Tests whether a query that began at {@code startedAt} may be one of an earlier account. */
  boolean precedesReuse(String userName, Instant startedAt) {
    return removals.get(userName) instanceof Removal removal
        && !startedAt.isAfter(Objects.requireNonNullElse(removal.reusedAt(), removal.removedAt()));
  }
}
