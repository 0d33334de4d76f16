package dev.shunter.access.command;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The accounts during a series of statements. An entry is immutable, so consecutive changes of
 * privileges edit one set per grantee, and do not each copy all of its grants.
 */
final class AccountDraft {
  private final RoleStatements statements;
  private final Map<String, Set<String>> grantsByGrantee = new HashMap<>();

  AccountDraft(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
    statements = new RoleStatements(users, roles);
  }

  /** Returns the modifiable grants of {@code grantee}, or throws 42704. */
  Set<String> getGrants(String grantee) {
    return grantsByGrantee.computeIfAbsent(
        grantee, _ -> new LinkedHashSet<>(statements.listGrants(grantee)));
  }

  /** Writes the sets of {@link #getGrants} to their entries, and returns the editor of those. */
  RoleStatements writeGrants() {
    grantsByGrantee.forEach((grantee, grants) -> statements.editGrants(grantee, _ -> grants));
    grantsByGrantee.clear();
    return statements;
  }
}
