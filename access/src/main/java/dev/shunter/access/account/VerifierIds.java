package dev.shunter.access.account;

import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.UsersFile;
import dev.shunter.catalog.AccountId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The {@link AccountId#isVerifierId ids of hand-written entries} that one planner has loaded. Each
 * new password in the users file yields another.
 *
 * @param idsByName the ids of each name since it last entered the file
 * @param removedIds the ids of entries that have left the file
 */
record VerifierIds(Map<String, Set<String>> idsByName, Set<String> removedIds) {
  static final VerifierIds EMPTY = new VerifierIds(Map.of(), Set.of());

  /** Returns the ids of {@code name}, except those of a member that has missed a removal. */
  static Set<String> mergeIds(List<VerifierIds> members, String name) {
    Set<String> result = new TreeSet<>();
    for (VerifierIds member : members) {
      Set<String> ids = member.getIds(name);
      if (members.stream().allMatch(other -> Collections.disjoint(other.removedIds, ids))) {
        result.addAll(ids);
      }
    }
    return result;
  }

  Set<String> getIds(String name) {
    return idsByName.getOrDefault(name, Set.of());
  }

  VerifierIds applyFile(UsersFile file) {
    Map<String, Set<String>> nextIds = new TreeMap<>();
    Set<String> loadedIds = new TreeSet<>();
    for (Map.Entry<String, Account> account : file.convertUsers().entrySet()) {
      String id = account.getValue().id();
      if (AccountId.isVerifierId(id)) {
        loadedIds.add(id);
        nextIds.put(
            account.getKey(), Sets.union(getIds(account.getKey()), Set.of(id)).immutableCopy());
      }
    }
    Set<String> nextRemovedIds = removeNames(name -> !nextIds.containsKey(name)).removedIds;
    return new VerifierIds(nextIds, Sets.difference(nextRemovedIds, loadedIds).immutableCopy());
  }

  VerifierIds removeNames(Predicate<String> isRemoved) {
    Map<String, Set<String>> nextIds = new TreeMap<>();
    Set<String> nextRemovedIds = new TreeSet<>(removedIds);
    idsByName.forEach(
        (name, ids) -> {
          if (isRemoved.test(name)) {
            nextRemovedIds.addAll(ids);
          } else {
            nextIds.put(name, ids);
          }
        });
    return new VerifierIds(nextIds, nextRemovedIds);
  }
}
