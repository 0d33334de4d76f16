package dev.shunter.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.AccountId;
import dev.shunter.configuration.LdapConfiguration;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The immutable users of one state of the accounts. */
public final class UserDirectory {
  /** Has no accounts, so every name is a trusted administrator. */
  public static final UserDirectory UNAUTHENTICATED =
      new UserDirectory(
          new AccountSet(false, Map.of(), Map.of(), List.of(), _ -> null), null, _ -> null);

  private final AccountSet source;
  private final boolean hasLdap;
  private final Function<String, @Nullable User> ldapSearch;

  private final Map<String, User> usersByName = new HashMap<>();
  private final Map<String, User> rolesByName = new HashMap<>();
  private final Map<String, User> usersById = new HashMap<>();
  private final Map<String, User> usersByKey = new HashMap<>();
  private final Supplier<ListMultimap<String, String>> granteesByGrant =
      Suppliers.memoize(this::indexGrantees);

  /** {@code ldapSearch} finds a view's owner whom an uncommitted {@code source} lacks, by id. */
  public UserDirectory(
      AccountSet source,
      @Nullable LdapConfiguration ldap,
      Function<String, @Nullable User> ldapSearch) {
    this.source = source;
    this.ldapSearch = ldapSearch;
    hasLdap = ldap != null;
    source.roles().forEach(this::addRole);
    source
        .accounts()
        .forEach(
            (name, account) -> {
              UserEntry entry = account.entry();
              addUser(name, account.id(), entry, entry.administrator(), entry.roles());
            });
    if (ldap != null) {
      addLdapUsers(ldap);
    }
  }

  public boolean isPasswordRequired() {
    return this != UNAUTHENTICATED;
  }

  /** Returns false until the cluster has imported a users file. */
  public boolean isCommitted() {
    return source.isCommitted();
  }

  public Collection<User> getUsers() {
    return Collections.unmodifiableCollection(usersByName.values());
  }

  /** Returns the users with a password in Shunter, by name. */
  public Map<String, Account> getAccounts() {
    return source.accounts();
  }

  public Map<String, RoleEntry> getRoles() {
    return source.roles();
  }

  /** Returns the names of the users and roles that have {@code grant} themselves. */
  public List<String> listGrantees(String grant) {
    return granteesByGrant.get().get(grant);
  }

  /** Tests whether LDAP checks the password of {@code name}. */
  public boolean isLdapName(String name) {
    return hasLdap && !source.accounts().containsKey(name) && AccountId.isPlainName(name);
  }

  /** Finds a user with a password, or else one who has signed in through LDAP. */
  public @Nullable User findUser(String name) {
    return isPasswordRequired()
        ? usersByName.get(name)
        : createUser(name, name, name, null, true, List.of());
  }

  /** Finds a user or a role. An LDAP user, whom others name, cannot take the place of a role. */
  public @Nullable User findOwner(String name) {
    return source.accounts().containsKey(name) || !rolesByName.containsKey(name)
        ? findUser(name)
        : rolesByName.get(name);
  }

  /**
   * Returns the user or role that {@code actor} becomes through SET ROLE {@code name}.
   *
   * @throws SqlException 22023 if there is no such role, or 42501
   */
  public User assumeRole(User actor, String name) {
    if (name.equals(actor.name())) {
      return actor;
    }
    if (rolesByName.get(name) instanceof User role) {
      if (actor.isAdministrator() || actor.roles().contains(name)) {
        return role;
      }
    } else if (!(findUser(name) instanceof User target)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist");
    } else if (Impersonation.isAllowed(actor, target)) {
      return target;
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + name + "\"");
  }

  /** Returns what is left of SET ROLE {@code name} after the right to it was revoked. */
  public User createRevokedRole(String name) {
    String id = AccountId.formatUnadoptedId(name);
    return createUser(name, id, id, null, false, List.of()).withoutRights();
  }

  /** Returns the current state of {@code user}, or null if its sessions must end. */
  public @Nullable User findSuccessor(User user) {
    if (!isPasswordRequired()) {
      return user;
    }
    User current = usersById.getOrDefault(user.accountId(), usersByKey.get(user.accountKey()));
    return current != null && current.name().equals(user.name()) ? current : null;
  }

  /**
   * Finds the user of a result of {@link #resolveOwner}, or of a view that a session has held since
   * before the import.
   */
  public @Nullable User findAccount(String accountId) {
    if (!isPasswordRequired()) {
      return findUser(AccountId.getUserName(accountId));
    }
    User user = usersById.get(accountId);
    return user == null && isCommitted() && AccountId.isPlainName(accountId)
        ? usersByName.get(accountId)
        : user;
  }

  /** As {@link #findAccount}, but before the import it asks LDAP for an unknown owner. */
  public @Nullable User findViewOwner(String accountId) {
    User user = findAccount(accountId);
    return user == null
            && !isCommitted()
            && AccountId.isLdapId(accountId)
            && isLdapName(AccountId.getUserName(accountId))
        ? ldapSearch.apply(accountId)
        : user;
  }

  /**
   * Returns the account id of a view or a query from {@code time} that stores {@code owner}.
   *
   * @param isExact see {@link Adoption}
   */
  public String resolveOwner(String owner, boolean isExact, Instant time) {
    if (!isPasswordRequired()) {
      return owner;
    }
    String accountId = owner;
    if (AccountId.isPlainName(owner)) {
      accountId =
          source.adoptions().apply(owner) instanceof Adoption adoption
                  && adoption.includesRecord(isExact, time)
              ? adoption.accountId()
              : AccountId.formatUnadoptedId(owner);
    } else if (source.adoptions().apply(AccountId.getUserName(owner)) instanceof Adoption adoption
        && adoption.verifierIds().contains(owner)
        && !usersById.containsKey(owner)) {
      accountId = adoption.accountId();
    }
    return !AccountId.isPlainName(accountId)
            && usersByKey.get(AccountId.getKey(accountId)) instanceof User user
        ? user.accountId()
        : accountId;
  }

  /**
   * Tests whether {@code user} may see a query of its name that ended at {@code finishedAt}.
   *
   * @param accountId the account that ran the query, or null if its record lacks that
   */
  public boolean canSeeQuery(
      User user, @Nullable String accountId, Instant finishedAt, double elapsedMs) {
    Instant startedAt = finishedAt.minusNanos((long) (elapsedMs * 1e6));
    return user.isAdministrator()
        || resolveOwner(
                Objects.requireNonNullElse(accountId, user.name()), accountId != null, startedAt)
            .equals(user.accountId());
  }

  private ListMultimap<String, String> indexGrantees() {
    ImmutableListMultimap.Builder<String, String> index = ImmutableListMultimap.builder();
    source
        .accounts()
        .forEach(
            (name, account) -> account.entry().grants().forEach(grant -> index.put(grant, name)));
    source.roles().forEach((name, role) -> role.grants().forEach(grant -> index.put(grant, name)));
    return index.build();
  }

  private void addRole(String name, RoleEntry entry) {
    String id = AccountId.formatRoleId(name);
    var role =
        new User(
            name,
            id,
            AccountId.getKey(id),
            null,
            false,
            Set.of(name),
            List.of(id),
            new GrantSet(List.of(ImmutableSortedSet.copyOf(entry.grants()), User.PUBLIC_GRANTS)),
            0,
            QueryLimits.combineRoles(ImmutableSortedMap.of(name, entry)),
            Set.of());
    rolesByName.put(name, role);
    usersById.put(id, role);
  }

  private void addLdapUsers(LdapConfiguration ldap) {
    Map<String, String> hashesByGroup = Maps.toMap(ldap.listGroups(), LdapAccount::hashGroup);
    for (LdapAccount account : source.ldapAccounts()) {
      Predicate<String> isMember =
          group -> account.groupHashes().contains(hashesByGroup.get(group));
      boolean isAdministrator =
          ldap.administratorGroup() instanceof String group && isMember.test(group);
      List<String> roleNames =
          List.copyOf(Maps.filterValues(ldap.roles(), isMember::test).keySet());
      if (isLdapName(account.name()) && (isAdministrator || !roleNames.isEmpty())) {
        addUser(
            account.name(),
            account.formatId(),
            null,
            isAdministrator,
            roleNames.stream().filter(source.roles()::containsKey).toList());
      }
    }
  }

  private void addUser(
      String name,
      String id,
      @Nullable UserEntry entry,
      boolean isAdministrator,
      List<String> roleNames) {
    // Until the import, an account keeps the id by which a planner of an earlier release knows it.
    String currentId =
        !isCommitted() && source.adoptions().apply(name) instanceof Adoption adoption
            ? adoption.accountId()
            : id;
    User user =
        createUser(name, currentId, AccountId.getKey(id), entry, isAdministrator, roleNames);

    usersByName.put(name, user);
    usersById.put(currentId, user);
    usersByKey.put(user.accountKey(), user);
  }

  private User createUser(
      String name,
      String id,
      String key,
      @Nullable UserEntry entry,
      boolean isAdministrator,
      List<String> roleNames) {
    SortedMap<String, RoleEntry> roles = new TreeMap<>();
    List<String> ownerIds = new ArrayList<>(List.of(id));
    List<ImmutableSortedSet<String>> grants = new ArrayList<>();
    for (String roleName : roleNames) {
      User role = Objects.requireNonNull(rolesByName.get(roleName));
      roles.put(roleName, source.roles().get(roleName));
      ownerIds.add(role.accountId());
      grants.add(role.grants().parts().getFirst());
    }
    grants.add(ImmutableSortedSet.copyOf(entry == null ? List.of() : entry.grants()));
    grants.add(User.PUBLIC_GRANTS);
    return new User(
        name,
        id,
        key,
        entry == null ? null : entry.password(),
        isAdministrator,
        Set.copyOf(roleNames),
        List.copyOf(ownerIds),
        new GrantSet(List.copyOf(grants)),
        entry != null && entry.connectionLimit() instanceof Integer limit
            ? limit
            : Integer.MAX_VALUE,
        QueryLimits.combineRoles(roles),
        Set.of());
  }
}
