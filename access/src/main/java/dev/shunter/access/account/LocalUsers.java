package dev.shunter.access.account;

import dev.shunter.access.AccountSet;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.UsersFile;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A planner's loaded users file, which it serves until the cluster has imported one.
 *
 * @param file null without {@code security.users_file}, as is {@code digests}
 */
record LocalUsers(@Nullable UsersFile file, @Nullable EntryDigests digests, EarlierNames names) {
  static LocalUsers create(@Nullable UsersFile file, EarlierNames previousNames) {
    return new LocalUsers(
        file,
        file == null ? null : EntryDigests.compute(file.convertUsers(), file.roles()),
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
            name -> names.findAdoption(name, content.users().get(name), false));
  }
}
