package dev.shunter.access.account;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.Adoption;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One import of a users file. It applies the entries that were edited since the previous import, so
 * an old file undoes no command.
 *
 * @param isAdopting whether hand-written and LDAP accounts get the records of their names
 * @param ldapAccounts the LDAP users that the members serve, or that views name
 */
record UsersImport(
    UsersFile file,
    UsersFileTimes times,
    boolean isAdopting,
    List<MemberUsers> members,
    List<LdapAccount> ldapAccounts) {

  /** Adds the import to {@code transaction}, and returns a line for each changed entry. */
  List<String> writeChanges(CatalogTransaction transaction) {
    AccountCatalog catalog = AccountCatalog.read(transaction);
    Map<String, Account> accounts = file.convertUsers();
    EntryDigests edited = EntryDigests.compute(accounts, file.roles());
    EntryDigests committed = catalog.computeDigests();
    EntryDigests imported = Objects.requireNonNullElse(catalog.importedFile(), EntryDigests.EMPTY);
    if (catalog.importedFile() != null && edited.equals(EntryDigests.EMPTY)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "nothing was imported: the file has no users and roles; change accounts with commands");
    }
    Set<String> labels = edited.findPendingEdits(imported, committed);
    Set<String> removedIds = transaction.getEntries(AccountCatalog.REMOVED_ACCOUNTS).keySet();
    Set<String> changedLabels = transaction.getEntries(AccountCatalog.CHANGED_ENTRIES).keySet();
    // The commands of 95c7bc85 record no labels.
    Set<String> commandLabels = Sets.union(changedLabels, committed.findDifferences(imported));

    List<String> problems =
        catalog.importedFile() == null
            ? findOmittedEntries(edited)
            : findConflicts(labels, commandLabels, edited, imported, committed);
    Maps.filterKeys(accounts, name -> labels.contains(EntryDigests.formatUserLabel(name)))
        .forEach(
            (name, account) ->
                problems.addAll(findAccountProblems(name, account, catalog, labels, removedIds)));
    var timeCheck =
        new ImportTimeCheck(
            transaction, times, MemberUsers.findEarliestTimes(members, catalog.importedFile()));
    problems.addAll(timeCheck.findProblems(labels, accounts, catalog));
    // The file of an earlier release can have a user and a role of one name.
    if (catalog.importedFile() != null) {
      problems.addAll(findNewSharedNames(catalog, labels));
    }
    if (catalog.importedFile() != null
        && problems.isEmpty()
        && !labels.isEmpty()
        && !changedLabels.contains(AccountCatalog.COMPLETE_RECORD_KEY)) {
      problems.add(
          "a command on an earlier release may have made and revoked the edits of %s: make those that are still intended with commands, or import the file once without them, when every planner is upgraded"
              .formatted(String.join(", ", labels)));
    }
    if (!problems.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "nothing was imported:\n" + String.join("\n", problems));
    }

    accounts.forEach(
        (name, account) -> {
          boolean isEdited = labels.contains(EntryDigests.formatUserLabel(name));
          if (isEdited) {
            transaction.putEntry(AccountCatalog.ACCOUNTS, name, account);
          }
          if (isEdited
              || (catalog.accounts().get(name) instanceof Account existing
                  && existing.id().equals(account.id()))) {
            writeAdoption(transaction, name, account.id());
          }
        });
    Maps.filterKeys(file.roles(), name -> labels.contains(EntryDigests.formatRoleLabel(name)))
        .forEach((name, role) -> transaction.putEntry(AccountCatalog.ROLES, name, role));
    for (LdapAccount account : ldapAccounts) {
      catalog.addLdapAccount(account, transaction);
      writeAdoption(transaction, account.name(), account.formatId());
    }
    timeCheck.writeTimes();
    transaction.putEntry(AccountCatalog.IMPORTS, AccountCatalog.IMPORT_KEY, edited);
    changedLabels.forEach(label -> transaction.removeEntry(AccountCatalog.CHANGED_ENTRIES, label));
    if (members.stream().allMatch(MemberUsers::recordsChangedEntries)) {
      transaction.putEntry(
          AccountCatalog.CHANGED_ENTRIES, AccountCatalog.COMPLETE_RECORD_KEY, true);
    }
    return labels.stream()
        .map(label -> (committed.hasEntry(label) ? "changed " : "added ") + label)
        .toList();
  }

  private static List<String> findConflicts(
      Set<String> labels,
      Set<String> commandLabels,
      EntryDigests edited,
      EntryDigests imported,
      EntryDigests committed) {
    List<String> problems = new ArrayList<>();
    for (String label : labels) {
      if (!edited.hasEntry(label)) {
        problems.add(
            "the file lacks %s, but an import removes nothing: use the command \"remove\" first, or restore the entry"
                .formatted(label));
      } else if (commandLabels.contains(label)
          // findAccountProblems tells an imported, removed account from a new one of its name.
          && (committed.hasEntry(label)
              || !imported.hasEntry(label)
              || EntryDigests.isRoleLabel(label))) {
        problems.add(
            "both the file and a command have changed %s: undo the edit of the file, and use a command"
                .formatted(label));
      }
    }
    return problems;
  }

  private static List<String> findAccountProblems(
      String name,
      Account account,
      AccountCatalog catalog,
      Set<String> labels,
      Set<String> removedIds) {
    List<String> problems = new ArrayList<>();
    if (removedIds.contains(account.id())) {
      problems.add(
          "a command has removed user \"%s\": delete the entry, or give it a new created_at to add another account"
              .formatted(name));
    }
    if (catalog.accounts().get(name) instanceof Account existing
        && !existing.id().equals(account.id())) {
      problems.add(
          "the entry of user \"%s\" may be another person's: use \"user password\" to keep the account, or first \"user remove\" to replace it"
              .formatted(name));
    }
    for (String role : account.entry().roles()) {
      if (!catalog.roles().containsKey(role)
          && !labels.contains(EntryDigests.formatRoleLabel(role))) {
        problems.add(
            "user \"%s\" needs the role \"%s\", which a command has removed".formatted(name, role));
      }
    }
    return problems;
  }

  private List<String> findNewSharedNames(AccountCatalog catalog, Set<String> labels) {
    Set<String> userNames = catalog.accounts().keySet();
    Set<String> roleNames = catalog.roles().keySet();
    return Sets.union(file.users().keySet(), file.roles().keySet()).stream()
        .filter(name -> !(userNames.contains(name) && roleNames.contains(name)))
        .filter(
            name -> userNames.contains(name) || labels.contains(EntryDigests.formatUserLabel(name)))
        .filter(
            name -> roleNames.contains(name) || labels.contains(EntryDigests.formatRoleLabel(name)))
        .map("a user and a role cannot share the name \"%s\": rename the new entry"::formatted)
        .toList();
  }

  private List<String> findOmittedEntries(EntryDigests edited) {
    List<String> problems = new ArrayList<>();
    for (MemberUsers member : members) {
      for (String label :
          Objects.requireNonNullElse(member.digests(), EntryDigests.EMPTY)
              .findDifferences(edited)) {
        if (!edited.hasEntry(label)) {
          problems.add(
              "the file lacks %s, which %s serves: add the entry, or remove it from that planner's file and reload"
                  .formatted(label, member.memberName()));
        }
      }
    }
    return problems;
  }

  /** Adopts the records of {@code name} that no member knows to be an earlier account's. */
  private void writeAdoption(CatalogTransaction transaction, String name, String accountId) {
    UserEntry entry = file.users().get(name);
    Adoption existing = transaction.getEntries(AccountCatalog.ADOPTIONS).get(name);
    if ((!isAdopting && (entry == null || entry.findCreationTime() == null))
        || (existing != null && !existing.accountId().equals(accountId))) {
      return;
    }
    // In the members' files, the successor of a removed account resembles a new password.
    Set<String> verifierIds =
        AccountId.isVerifierId(accountId)
                && !transaction.getEntries(AccountCatalog.REMOVED_ACCOUNTS).containsValue(name)
            ? VerifierIds.mergeIds(
                members.stream().map(member -> member.names().verifierIds()).toList(), name)
            : Set.of();
    Adoption adoption = new Adoption(accountId, Instant.EPOCH, Instant.EPOCH, verifierIds);
    for (MemberUsers member : members) {
      if (!(member.names().findAdoption(name, entry, isAdopting) instanceof Adoption allowed)) {
        return;
      }
      adoption = adoption.intersectWith(allowed);
    }
    transaction.putEntry(
        AccountCatalog.ADOPTIONS, name, existing == null ? adoption : adoption.uniteWith(existing));
  }
}
