package dev.shunter.access.account;

import dev.shunter.access.User;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/** The output of {@code user list}. */
final class AccountListing {
  private AccountListing() {}

  static List<String> formatLines(
      Map<String, UserEntry> users, List<User> ldapUsers, Map<String, RoleEntry> roles) {
    List<String> lines = new ArrayList<>();
    users.forEach(
        (name, user) ->
            lines.add(
                "user %s: administrator=%s roles=%s grants=%s connection_limit=%s"
                    .formatted(
                        name,
                        user.administrator(),
                        user.roles(),
                        user.listEffectiveGrants(),
                        Objects.toString(user.connectionLimit(), "none"))));
    ldapUsers.stream()
        .map(
            user ->
                "LDAP user %s: administrator=%s roles=%s"
                    .formatted(user.name(), user.isAdministrator(), new TreeSet<>(user.roles())))
        .sorted()
        .forEach(lines::add);
    roles.forEach((name, role) -> lines.add("role %s: grants=%s".formatted(name, role.grants())));
    return lines;
  }
}
