package dev.shunter.access.account;

import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.Adoption;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.ClusterCall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves users from a file into the catalog, and gives them the records that store only a name. The
 * caller has awaited the majority's version. Thread-safe.
 */
final class AccountImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountImporter.class);
  private static final String IMPORT_ADVICE =
      "this planner serves its own users file; when every planner is upgraded, run \"shunter user import\"";

  private final ClusterNode<?> cluster;
  private final CatalogStore store;
  private final UserSource source;
  private final LdapAccounts ldap;
  private final ClusterCall<String, MemberUsers> memberCall;
  private final AtomicInteger memberCount = new AtomicInteger();
  private volatile boolean isUpgradedCluster;
  private volatile @Nullable String foundingProblem;

  AccountImporter(
      ClusterNode<?> cluster,
      String nodeName,
      CatalogStore store,
      UserSource source,
      LdapAccounts ldap) {
    this.cluster = cluster;
    this.store = store;
    this.source = source;
    this.ldap = ldap;
    isUpgradedCluster = source.getLocalUsers().names().directoryCreatedAt() == null;
    cluster.addMemberCountListener(memberCount::set);
    memberCall =
        new ClusterCall<>(
            cluster,
            nodeName,
            "users.file.1",
            String.class,
            MemberUsers[].class,
            _ -> {
              LocalUsers local = source.getLocalUsers();
              return List.of(
                  new MemberUsers(
                      nodeName,
                      local.digests(),
                      local.names(),
                      source.listLocalLdapNames(),
                      true,
                      local.times()));
            });
  }

  /** Tests, without I/O, whether this may be a new cluster that has not yet imported its file. */
  boolean isFoundingPending() {
    return !isUpgradedCluster
        && !source.getUsers().isCommitted()
        && source.getLocalUsers().file() != null
        && store.isWritable(AccountCatalog.ACCOUNTS);
  }

  /** Imports the users file of a new cluster, if all members have the same one. */
  void importFoundingFile() {
    LocalUsers local = source.getLocalUsers();
    if (!isFoundingPending() || !(local.file() instanceof UsersFile file)) {
      return;
    }
    try {
      List<MemberUsers> members = gatherMembers();
      if (members.stream().anyMatch(member -> member.names().directoryCreatedAt() == null)
          || listViews().stream().anyMatch(view -> view.formatVersion() == 0)) {
        isUpgradedCluster = true;
        return;
      }
      for (MemberUsers member : members) {
        if (!Objects.equals(local.digests(), member.digests())) {
          foundingProblem =
              "the users file of %s differs; make the files equal and reload them, or run \"shunter user import\""
                  .formatted(member.memberName());
          return;
        }
      }
      UsersFileTimes times = MemberUsers.findEarliestTimes(members, local.digests());
      UsersImport founding = prepareImport(file, times, true, members);
      store.commitChanges(
          transaction -> {
            if (AccountCatalog.read(transaction).importedFile() == null) {
              founding.writeChanges(transaction);
            }
          });
      LOGGER.info("The new cluster has imported its users file");
    } catch (SqlException exception) {
      foundingProblem = exception.getMessage();
    }
  }

  /** Commits the edits of {@code file}, and returns a report for the operator. */
  List<String> importFile(
      UsersFile file, UsersFileTimes times, boolean isAdopting, CommandRevision revision) {
    store.requireWritable(AccountCatalog.ACCOUNTS);
    UsersImport change = prepareImport(file, times, isAdopting, gatherMembers());
    List<String> lines = new ArrayList<>();
    revision.commitChanges(
        store,
        transaction -> {
          lines.clear();
          lines.addAll(change.writeChanges(transaction));
        });
    lines.forEach(line -> LOGGER.info("An import has {}", line));
    lines.add("imported %d new or edited entries".formatted(lines.size()));
    EntryDigests.compute(file.convertUsers(), file.roles())
        .findOwnDifferences(source.getCatalog().computeDigests())
        .forEach(
            label ->
                lines.add(label + " differs from the file, and stays as a command has left it"));
    for (StoredView view : listUnadoptedViews()) {
      lines.add(
          "view %s.%s cannot be read, because only the name \"%s\" links it to an account; if it is that user's, %s"
              .formatted(
                  view.schema(),
                  view.name(),
                  view.creation().owner(),
                  isAdopting ? "run \"shunter user adopt\"" : "repeat this command with --adopt"));
    }
    if (!isAdopting) {
      file.users().keySet().stream()
          .filter(name -> !source.getCatalog().adoptions().containsKey(name))
          .filter(name -> lines.contains("added " + EntryDigests.formatUserLabel(name)))
          .map(
              "user \"%s\" sees the earlier query history of its name only after --adopt"
                  ::formatted)
          .toList()
          .forEach(lines::add);
    }
    return lines;
  }

  /**
   * Gives the present account of {@code name} all records that store only that name, or the id of a
   * hand-written entry that the cluster has never held.
   */
  void adoptRecords(String name, CommandRevision revision) {
    List<LdapAccount> ldapAccounts =
        ldap.findAccounts(source.getUsers().isLdapName(name) ? List.of(name) : List.of());
    // The views need no member's record. An absent member can withhold only query history.
    Set<String> knownIds = new TreeSet<>();
    listViews().forEach(view -> knownIds.add(view.creation().owner()));
    for (MemberUsers member : memberCall.gatherRows("", LOGGER::warn)) {
      knownIds.addAll(member.names().verifierIds().getIds(name));
      knownIds.addAll(member.names().verifierIds().removedIds());
    }
    revision.commitChanges(
        store,
        transaction -> {
          AccountCatalog catalog = AccountCatalog.read(transaction);
          String accountId;
          if (catalog.accounts().get(name) instanceof Account account) {
            accountId = account.id();
          } else if (ldapAccounts.isEmpty()) {
            throw new SqlException(
                SqlState.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist");
          } else {
            catalog.addLdapAccount(ldapAccounts.getFirst(), transaction);
            accountId = ldapAccounts.getFirst().formatId();
          }
          Set<String> ids = new TreeSet<>(knownIds);
          if (catalog.adoptions().get(name) instanceof Adoption existing) {
            ids.addAll(existing.verifierIds());
          }
          ids.removeIf(id -> !AccountId.getUserName(id).equals(name) || !isAdoptableId(id));
          transaction.putEntry(
              AccountCatalog.ADOPTIONS,
              name,
              new Adoption(accountId, Instant.EPOCH, Instant.EPOCH, ids));
        });
    LOGGER.info("User \"{}\" has adopted the records of its name", name);
  }

  /** Returns why the cluster has not imported a users file, or null if it is about to. */
  @Nullable String findImportAdvice() {
    if (isUpgradedCluster) {
      return IMPORT_ADVICE;
    }
    return foundingProblem instanceof String problem
        ? "the new cluster has not imported its users file: " + problem
        : null;
  }

  private UsersImport prepareImport(
      UsersFile file, UsersFileTimes times, boolean isAdopting, List<MemberUsers> members) {
    Set<String> ldapNames = new TreeSet<>();
    members.forEach(member -> ldapNames.addAll(member.ldapNames()));
    listViews().stream()
        .map(view -> view.creation().owner())
        .filter(owner -> AccountId.isLdapId(owner) || (isAdopting && AccountId.isPlainName(owner)))
        .map(AccountId::getUserName)
        .forEach(ldapNames::add);
    if (!isAdopting && source.getUsers().isCommitted()) {
      ldapNames.clear();
    }
    ldapNames.removeAll(Sets.union(file.users().keySet(), source.getCatalog().accounts().keySet()));
    return new UsersImport(file, times, isAdopting, members, ldap.findAccounts(ldapNames));
  }

  /** Any member can be the only one that knows of a user, or of the reuse of a name. */
  private List<MemberUsers> gatherMembers() {
    List<MemberUsers> members = memberCall.gatherRows("", LOGGER::debug);
    if (members.size() < memberCount.get()) {
      List<String> missingNames =
          cluster.getMembers().stream()
              .map(status -> status.member().name())
              .filter(
                  name -> members.stream().noneMatch(member -> member.memberName().equals(name)))
              .toList();
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an import needs every member; start or remove " + String.join(", ", missingNames));
    }
    return members;
  }

  private List<StoredView> listUnadoptedViews() {
    UserDirectory users = source.getUsers();
    return listViews().stream()
        .filter(
            view -> {
              String owner = view.resolveOwner(users);
              return owner.equals(AccountId.formatUnadoptedId(view.creation().owner()))
                  || (isAdoptableId(owner) && users.findAccount(owner) == null);
            })
        .sorted(Comparator.comparing(StoredView::schema).thenComparing(StoredView::name))
        .toList();
  }

  private boolean isAdoptableId(String accountId) {
    return AccountId.isVerifierId(accountId)
        && !store.getEntries(AccountCatalog.REMOVED_ACCOUNTS).containsKey(accountId);
  }

  private Collection<StoredView> listViews() {
    return store.getEntries(StoredView.SECTION).values();
  }
}
