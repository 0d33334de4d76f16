package dev.shunter.server.security;

import dev.shunter.server.catalog.AccountId;
import dev.shunter.server.configuration.RecordBinder;
import dev.shunter.server.security.UsersFile.RoleEntry;
import dev.shunter.server.security.UsersFile.UserEntry;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An immutable set of users. Without a users file, every name is a trusted administrator. */
public final class UserDirectory {
  private final boolean isPasswordRequired;
  private final @Nullable LdapUsers ldapUsers;
  private final Map<String, RoleEntry> roles;
  private final Map<String, User> users = new LinkedHashMap<>();

  private UserDirectory(
      boolean isPasswordRequired, UsersFile content, @Nullable LdapUsers ldapUsers) {
    this.isPasswordRequired = isPasswordRequired;
    this.ldapUsers = ldapUsers;
    roles = content.roles();
    content.users().forEach((name, entry) -> users.put(name, createUser(name, entry)));
  }

  /** Reads the users file of {@code binder}, or throws {@code ConfigurationException}. */
  public static UserDirectory load(@Nullable RecordBinder binder, @Nullable LdapUsers ldapUsers) {
    return binder == null
        ? new UserDirectory(
            false, new UsersFile(UsersFile.FORMAT_VERSION, Map.of(), Map.of()), null)
        : new UserDirectory(true, UsersFile.read(binder), ldapUsers);
  }

  public boolean isPasswordRequired() {
    return isPasswordRequired;
  }

  public boolean hasLdap() {
    return ldapUsers != null;
  }

  /** Finds a user of the file, or else one who has signed in through LDAP. */
  public @Nullable User findUser(String name) {
    if (!isPasswordRequired) {
      return new User(
          name,
          null,
          null,
          true,
          Set.of(),
          Set.of(),
          Integer.MAX_VALUE,
          collectLimits(List.of()),
          Set.of());
    }
    if (!users.containsKey(name)
        && ldapUsers != null
        && ldapUsers.findRights(name) instanceof LdapUsers.Rights rights) {
      List<String> roleNames = rights.roles().stream().filter(roles::containsKey).toList();
      return new User(
          name,
          null,
          null,
          rights.isAdministrator(),
          Set.copyOf(roleNames),
          collectGrants(List.of(), roleNames),
          Integer.MAX_VALUE,
          collectLimits(roleNames),
          Set.of());
    }
    return users.get(name);
  }

  /** Finds the user with an {@link AccountId}, but not a later account of that name. */
  @Nullable User findAccount(String accountId) {
    User user = findUser(AccountId.getUserName(accountId));
    return user != null && (!isPasswordRequired || user.getAccountId().equals(accountId))
        ? user
        : null;
  }

  /** As {@link #findAccount}, but asks LDAP for an owner who has not signed in on this planner. */
  public @Nullable User findViewOwner(String accountId) {
    if (ldapUsers != null
        && AccountId.getUserName(accountId).equals(accountId)
        && findUser(accountId) == null) {
      ldapUsers.loadMembership(accountId);
    }
    return findAccount(accountId);
  }

  /** Returns the test of a password by LDAP, or null if the users file decides for {@code name}. */
  public @Nullable Predicate<String> findLdapCheck(String name) {
    LdapUsers ldap = ldapUsers;
    return ldap == null || users.containsKey(name) ? null : password -> ldap.signIn(name, password);
  }

  public Collection<User> getUsers() {
    return users.values();
  }

  private User createUser(String name, UserEntry entry) {
    return new User(
        name,
        entry.password(),
        entry.findCreationTime(),
        entry.administrator(),
        Set.copyOf(entry.roles()),
        collectGrants(entry.listEffectiveGrants(), entry.roles()),
        Objects.requireNonNullElse(entry.connectionLimit(), Integer.MAX_VALUE),
        collectLimits(entry.roles()),
        Set.of());
  }

  private Set<String> collectGrants(List<String> ownGrants, List<String> roleNames) {
    Set<String> grants = new HashSet<>(User.PUBLIC_GRANTS);
    grants.addAll(ownGrants);
    roleNames.forEach(name -> grants.addAll(Objects.requireNonNull(roles.get(name)).grants()));
    return Set.copyOf(grants);
  }

  private QueryLimits collectLimits(List<String> roleNames) {
    return QueryLimits.combineRoles(roleNames.stream().map(roles::get).toList());
  }
}
