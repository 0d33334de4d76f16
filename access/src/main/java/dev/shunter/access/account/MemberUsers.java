package dev.shunter.access.account;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member reports for an import.
 *
 * @param digests those of its loaded users file, or null if it has none
 * @param ldapNames the LDAP users that it has served before the import
 * @param recordsChangedEntries false from releases up to c60665fa; see {@link
 *     AccountCatalog#CHANGED_ENTRIES}
 */
record MemberUsers(
    String memberName,
    @Nullable EntryDigests digests,
    EarlierNames names,
    List<String> ldapNames,
    boolean recordsChangedEntries) {}
