package dev.shunter.access.account;

import dev.shunter.access.UsersFileTimes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one member reports for an import.
 *
 * @param digests those of its loaded users file, or null if it has none
 * @param ldapNames the LDAP users that it has served before the import
 * @param recordsChangedEntries false from releases up to c60665fa; see {@link
 *     AccountCatalog#CHANGED_ENTRIES}
 * @param times those of its loaded users file; null from releases up to f62268eb
 */
record MemberUsers(
    String memberName,
    @Nullable EntryDigests digests,
    EarlierNames names,
    List<String> ldapNames,
    boolean recordsChangedEntries,
    @Nullable UsersFileTimes times) {

  /** Returns the earliest times among the {@code members} whose file has {@code digests}. */
  static UsersFileTimes findEarliestTimes(
      List<MemberUsers> members, @Nullable EntryDigests digests) {
    return members.stream()
        .filter(member -> digests != null && digests.equals(member.digests))
        .map(MemberUsers::times)
        .filter(Objects::nonNull)
        .reduce(UsersFileTimes.UNKNOWN, UsersFileTimes::mergeEarliest);
  }
}
