package dev.shunter.access.account;

import dev.shunter.access.AccountSet;
import dev.shunter.access.Adoption;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.access.UsersFileTimes;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A planner's loaded users file, which it serves until the cluster has imported one.
 *
 * @param file null without {@code security.users_file}, as is {@code digests}
 */
record LocalUsers(
    @Nullable UsersFile file,
    @Nullable EntryDigests digests,
    UsersFileTimes times,
    EarlierNames names) {
  static LocalUsers create(
      @Nullable UsersFile file, UsersFileTimes times, EarlierNames previousNames) {
    return new LocalUsers(
        file,
        file == null ? null : EntryDigests.compute(file.convertUsers(), file.roles()),
        times,
        previousNames.applyFile(file));
  }

  @Nullable AccountSet createAccountSet(Collection<LdapAccount> ldapAccounts) {
    UsersFile content = file;
    return content == null
        ? null
        : new AccountSet(
            false,
            content.convertUsers(),
            content.roles(),
            ldapAccounts,
            name -> findAdoption(name, content.users().get(name)));
  }

  /**
   * Only {@code created_at} proves that a record with a plain name is no earlier account's, since
   * this planner may have missed the removal of that account.
   *
   * @param entry null for an LDAP user
   */
  private @Nullable Adoption findAdoption(String name, @Nullable UserEntry entry) {
    if (entry == null) {
      return null;
    }
    return entry.findCreationTime() == null
        ? names.adoptVerifierIds(name, entry)
        : names.findAdoption(name, entry, false);
  }
}
