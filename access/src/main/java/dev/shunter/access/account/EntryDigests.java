package dev.shunter.access.account;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.shunter.access.Account;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.peers.Json;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The content of a set of users and roles, in a form that holds no verifier.
 *
 * @param digestsByLabel has keys such as {@code user "ana"} and {@code role "analysts"}
 */
record EntryDigests(Map<String, String> digestsByLabel) {
  static final EntryDigests EMPTY = new EntryDigests(Map.of());

  /** The catalog stores digests, so a later attribute may count only where it is set. */
  static EntryDigests compute(Map<String, Account> accounts, Map<String, RoleEntry> roles) {
    Map<String, String> digests = new TreeMap<>();
    accounts.forEach(
        (name, account) -> digests.put(formatUserLabel(name), computeUserDigest(account)));
    roles.forEach(
        (name, role) ->
            digests.put(
                formatRoleLabel(name),
                hashValues(
                    new TreeSet<>(role.grants()),
                    role.statementTimeout(),
                    role.concurrentQueries(),
                    role.teamQueries() == null && role.waitOnOverload() == null
                        ? role.queueShare()
                        : Arrays.asList(
                            role.queueShare(), role.teamQueries(), role.waitOnOverload()))));
    return new EntryDigests(digests);
  }

  static String computeUserDigest(Account account) {
    UserEntry user = account.entry();
    return hashValues(
        account.id(),
        user.password(),
        user.administrator(),
        new TreeSet<>(user.roles()),
        new TreeSet<>(user.grants()),
        user.connectionLimit());
  }

  static String formatUserLabel(String name) {
    return "user \"" + name + "\"";
  }

  static String formatRoleLabel(String name) {
    return "role \"" + name + "\"";
  }

  static boolean isRoleLabel(String label) {
    return label.startsWith("role ");
  }

  boolean hasEntry(String label) {
    return digestsByLabel.containsKey(label);
  }

  /** Returns the labels of the entries that differ from {@code other}, or that only one has. */
  Set<String> findDifferences(EntryDigests other) {
    return Sets.symmetricDifference(digestsByLabel.entrySet(), other.digestsByLabel.entrySet())
        .stream()
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Like {@link #findDifferences}, without the entries that only {@code other} has. */
  Set<String> findOwnDifferences(EntryDigests other) {
    return Sets.filter(findDifferences(other), this::hasEntry);
  }

  /**
   * Returns the labels of this file's edits since {@code imported} that {@code committed} lacks.
   */
  Set<String> findPendingEdits(EntryDigests imported, EntryDigests committed) {
    return new TreeSet<>(Sets.intersection(findDifferences(imported), findDifferences(committed)));
  }

  private static String hashValues(@Nullable Object... values) {
    return Hashing.sha256().hashBytes(Json.encodeValue(Arrays.asList(values))).toString();
  }
}
