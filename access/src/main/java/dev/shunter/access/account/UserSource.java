package dev.shunter.access.account;

import com.google.common.collect.Sets;
import dev.shunter.access.AccountSet;
import dev.shunter.access.LdapAccount;
import dev.shunter.access.LdapClient;
import dev.shunter.access.LdapSettings;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.LdapConfiguration;
import dev.shunter.peers.FileThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This planner's current users: those of the replicated catalog, or before the first import those
 * of its own file. Thread-safe.
 */
public final class UserSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserSource.class);
  private static final int WRITE_TIMEOUT_SECONDS = 5;

  /** {@code users} as derived from the catalog at {@code revision} and from {@code ldap}. */
  private record Snapshot(
      long revision,
      AccountCatalog catalog,
      @Nullable LdapConfiguration ldap,
      UserDirectory users) {}

  private final LiveConfiguration configuration;
  private final CatalogStore store;
  private final Path dataDirectory;
  private final FileThread fileThread = new FileThread("earlier-names", WRITE_TIMEOUT_SECONDS);
  private volatile @Nullable EarlierNames writtenNames;
  private volatile LocalUsers localUsers;
  private volatile Map<String, LdapAccount> localLdapAccounts = Map.of();
  private volatile Snapshot snapshot;

  UserSource(LiveConfiguration configuration, CatalogStore store) throws IOException {
    this.configuration = configuration;
    this.store = store;
    dataDirectory = configuration.getConfiguration().node().dataDirectory();
    localUsers =
        LocalUsers.create(
            configuration.getStartUsersFile(),
            configuration.getUsersFileTimes(),
            EarlierNames.read(dataDirectory));
    writtenNames = localUsers.names();
    snapshot = createSnapshot(store.getRevision(), AccountCatalog.read(store));
  }

  /** Records the users file of this start, and whether the data directory is still unused. */
  public static void recordStart(LiveConfiguration configuration) throws IOException {
    Path dataDirectory = configuration.getConfiguration().node().dataDirectory();
    EarlierNames.read(dataDirectory)
        .applyFile(configuration.getStartUsersFile())
        .write(dataDirectory);
  }

  UserDirectory getUsers() {
    return getSnapshot().users();
  }

  AccountCatalog getCatalog() {
    return getSnapshot().catalog();
  }

  LocalUsers getLocalUsers() {
    return localUsers;
  }

  /** Returns the LDAP accounts by {@link LdapAccount#formatKey}. */
  Map<String, LdapAccount> getLdapAccounts() {
    Snapshot current = getSnapshot();
    return current.users().isCommitted() ? current.catalog().ldapAccounts() : localLdapAccounts;
  }

  List<String> listLocalLdapNames() {
    return localLdapAccounts.values().stream().map(LdapAccount::name).toList();
  }

  Set<String> findMissingLdapRoles() {
    return findLdapKeys() instanceof LdapConfiguration ldap
        ? Sets.difference(ldap.roles().keySet(), getUsers().getRoles().keySet())
        : Set.of();
  }

  /** Returns null without {@code security.ldap}. */
  @Nullable LdapClient findLdapClient() {
    return configuration.getLdapSettings() instanceof LdapSettings settings
        ? new LdapClient(settings)
        : null;
  }

  /** Writes outside the monitor, which {@link #getUsers} needs after each catalog change. */
  void setFile(UsersFile file) {
    synchronized (this) {
      localUsers = LocalUsers.create(file, configuration.getUsersFileTimes(), localUsers.names());
      rebuildUsers();
    }
    try {
      if (!localUsers.names().equals(writtenNames)) {
        fileThread.runOperation(this::writeNames);
      }
    } catch (IOException exception) {
      // A revocation must take effect on a full or hung disk too.
      LOGGER.warn("Cannot record the names of the users file: {}", exception.getMessage());
    }
  }

  void close() {
    fileThread.close();
  }

  /** Repeats the write if a reload has changed the names meanwhile, as during a hung write. */
  private void writeNames() throws IOException {
    for (EarlierNames names = localUsers.names();
        !names.equals(writtenNames);
        names = localUsers.names()) {
      writtenNames = null;
      names.write(dataDirectory);
      writtenNames = names;
    }
  }

  /** Keeps {@code accounts} in memory, which counts only before the import. */
  synchronized void putLocalLdapAccounts(Collection<LdapAccount> accounts) {
    Map<String, LdapAccount> next = new LinkedHashMap<>(localLdapAccounts);
    accounts.forEach(account -> next.put(account.formatKey(), account));
    localLdapAccounts = next;
    rebuildUsers();
  }

  private @Nullable User searchLdapOwner(String accountId) {
    String name = AccountId.getUserName(accountId);
    if (!listLocalLdapNames().contains(name) && findLdapClient() instanceof LdapClient client) {
      List<LdapAccount> accounts = client.findAccounts(List.of(name));
      if (!accounts.isEmpty()) {
        putLocalLdapAccounts(accounts);
      }
    }
    return getUsers().findAccount(accountId);
  }

  private Snapshot getSnapshot() {
    Snapshot current = snapshot;
    return current.revision() == store.getRevision()
            && Objects.equals(current.ldap(), findLdapKeys())
        ? current
        : refreshSnapshot();
  }

  private synchronized Snapshot refreshSnapshot() {
    Snapshot previous = snapshot;
    long revision = store.getRevision();
    AccountCatalog stored = AccountCatalog.read(store);
    // A node that replays its log after a failure of its disk must not return to its file.
    AccountCatalog catalog = stored.importedFile() == null ? previous.catalog() : stored;
    snapshot =
        catalog.equals(previous.catalog()) && Objects.equals(previous.ldap(), findLdapKeys())
            ? new Snapshot(revision, catalog, previous.ldap(), previous.users())
            : createSnapshot(revision, catalog);
    return snapshot;
  }

  private synchronized void rebuildUsers() {
    snapshot = createSnapshot(snapshot.revision(), snapshot.catalog());
  }

  private Snapshot createSnapshot(long revision, AccountCatalog catalog) {
    LdapConfiguration ldap = findLdapKeys();
    AccountSet accounts =
        catalog.importedFile() == null
            ? localUsers.createAccountSet(localLdapAccounts.values())
            : catalog.createAccountSet();
    return new Snapshot(
        revision,
        catalog,
        ldap,
        accounts == null
            ? UserDirectory.UNAUTHENTICATED
            : new UserDirectory(accounts, ldap, this::searchLdapOwner));
  }

  private @Nullable LdapConfiguration findLdapKeys() {
    return configuration.getLdapSettings() instanceof LdapSettings settings
        ? settings.keys()
        : null;
  }
}
