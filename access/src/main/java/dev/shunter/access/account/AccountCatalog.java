package dev.shunter.access.account;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.AccountEdit;
import dev.shunter.access.AccountSet;
import dev.shunter.access.Adoption;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.cluster.Protocol;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts in one revision of the replicated catalog.
 *
 * @param ldapAccounts by {@link LdapAccount#formatKey}; the other maps are by name
 * @param importedFile the users file of the latest import, or null before the first
 */
record AccountCatalog(
    Map<String, Account> accounts,
    Map<String, RoleEntry> roles,
    Map<String, LdapAccount> ldapAccounts,
    Map<String, Adoption> adoptions,
    @Nullable EntryDigests importedFile) {

  static final CatalogSection<Account> ACCOUNTS =
      new CatalogSection<>("accounts", Account.class, 8 << 20, Protocol.CATALOG);
  static final CatalogSection<RoleEntry> ROLES =
      new CatalogSection<>("roles", RoleEntry.class, 8 << 20, Protocol.CATALOG);
  static final CatalogSection<LdapAccount> LDAP_ACCOUNTS =
      new CatalogSection<>("ldap_accounts", LdapAccount.class, 8 << 20, Protocol.CATALOG);
  static final CatalogSection<Adoption> ADOPTIONS =
      new CatalogSection<>("adoptions", Adoption.class, 8 << 20, Protocol.CATALOG);
  static final CatalogSection<EntryDigests> IMPORTS =
      new CatalogSection<>("imports", EntryDigests.class, 8 << 20, Protocol.CATALOG);
  static final String IMPORT_KEY = "users_file";

  /** The modification times of the last imported files; see {@link ImportTimeCheck}. */
  static final CatalogSection<Instant> IMPORT_TIMES =
      new CatalogSection<>("import_times", Instant.class, 1 << 10, Protocol.CATALOG);

  /** The names of removed accounts that a users file may still have, by account id. */
  static final CatalogSection<String> REMOVED_ACCOUNTS =
      new CatalogSection<>("removed_accounts", String.class, 8 << 20, Protocol.CATALOG);

  /**
   * Has the {@link EntryDigests} label of each role and each existing user that a command has
   * changed since the latest import, even if another command has restored its value.
   */
  static final CatalogSection<Boolean> CHANGED_ENTRIES =
      new CatalogSection<>("changed_entries", Boolean.class, 8 << 20, Protocol.CATALOG);

  /**
   * Is among the {@link #CHANGED_ENTRIES} if every member has recorded them since the latest
   * import. The commands of 95c7bc85 record none.
   */
  static final String COMPLETE_RECORD_KEY = "complete";

  static AccountCatalog read(CatalogTransaction transaction) {
    return new AccountCatalog(
        transaction.getEntries(ACCOUNTS),
        transaction.getEntries(ROLES),
        transaction.getEntries(LDAP_ACCOUNTS),
        transaction.getEntries(ADOPTIONS),
        transaction.getEntries(IMPORTS).get(IMPORT_KEY));
  }

  /** Reads one revision, without I/O: a transaction that changes nothing contacts no peer. */
  static AccountCatalog read(CatalogStore store) {
    List<AccountCatalog> result = new ArrayList<>(1);
    store.commitChanges(transaction -> result.add(read(transaction)));
    return result.getFirst();
  }

  EntryDigests computeDigests() {
    return EntryDigests.compute(accounts, roles);
  }

  AccountSet createAccountSet() {
    return new AccountSet(true, accounts, roles, ldapAccounts.values(), adoptions::get);
  }

  /**
   * Adds the result of {@code edits} to {@code transaction}, from which this was read. Returns the
   * ids of the removed users and roles, also if a later edit reuses the name.
   */
  Set<String> writeEdits(List<? extends AccountEdit> edits, CatalogTransaction transaction) {
    Map<String, UserEntry> users = new HashMap<>(Maps.transformValues(accounts, Account::entry));
    Map<String, RoleEntry> nextRoles = new HashMap<>(roles);
    Set<String> keptNames = new HashSet<>(accounts.keySet());
    Set<String> keptRoleNames = new HashSet<>(roles.keySet());
    for (AccountEdit edit : edits) {
      edit.applyTo(users, nextRoles);
      keptNames.retainAll(users.keySet());
      keptRoleNames.retainAll(nextRoles.keySet());
    }
    Map<String, Account> nextAccounts = new HashMap<>();
    users.forEach(
        (name, entry) -> {
          String id =
              keptNames.contains(name) && accounts.get(name) instanceof Account existing
                  ? existing.id()
                  : AccountId.formatId(name, UUID.randomUUID());
          nextAccounts.put(name, new Account(id, entry));
        });
    accounts.forEach(
        (name, account) -> {
          String label = EntryDigests.formatUserLabel(name);
          if (account.equals(nextAccounts.get(name)) || importedFile == null) {
            return;
          }
          transaction.putEntry(CHANGED_ENTRIES, label, true);
          if (!keptNames.contains(name) && importedFile.hasEntry(label)) {
            transaction.putEntry(REMOVED_ACCOUNTS, account.id(), name);
          }
        });
    Sets.symmetricDifference(roles.entrySet(), nextRoles.entrySet())
        .forEach(
            role ->
                transaction.putEntry(
                    CHANGED_ENTRIES, EntryDigests.formatRoleLabel(role.getKey()), true));
    replaceEntries(transaction, ACCOUNTS, nextAccounts);
    replaceEntries(transaction, ROLES, nextRoles);
    return Stream.concat(
            Maps.filterKeys(accounts, name -> !keptNames.contains(name)).values().stream()
                .map(Account::id),
            Sets.difference(roles.keySet(), keptRoleNames).stream().map(AccountId::formatRoleId))
        .collect(Collectors.toSet());
  }

  /** Keeps an existing entry, which may be a later reading. */
  void addLdapAccount(LdapAccount account, CatalogTransaction transaction) {
    if (!ldapAccounts.containsKey(account.formatKey())) {
      transaction.putEntry(LDAP_ACCOUNTS, account.formatKey(), account);
    }
  }

  private static <V> void replaceEntries(
      CatalogTransaction transaction, CatalogSection<V> section, Map<String, V> next) {
    Map<String, V> previous = transaction.getEntries(section);
    Sets.difference(previous.keySet(), next.keySet())
        .forEach(key -> transaction.removeEntry(section, key));
    Sets.difference(next.entrySet(), previous.entrySet())
        .forEach(entry -> transaction.putEntry(section, entry.getKey(), entry.getValue()));
  }
}
