package dev.shunter.access.account;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.AccountChange;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's users and roles on one planner: reads, sign-ins and changes. Thread-safe. */
public final class AccountService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountService.class);
  private static final Duration GROUP_REFRESH_INTERVAL = Duration.ofMinutes(1);
  private static final int REPORTED_EDIT_COUNT = 10;

  private final ClusterNode<?> cluster;
  private final CatalogStore store;
  private final Runnable versionBarrier;
  private final UserSource source;
  private final AccountWriter writer;
  private final LdapAccounts ldap;
  private final AccountImporter importer;
  private final MirroredEntries mirroredEntries;
  private final PeriodicTask task = new PeriodicTask("accounts");

  /** The catalog that {@link #task} has last compared with the users file. */
  private @Nullable AccountCatalog comparedCatalog;

  /**
   * {@link UserSource#recordStart} has preceded the start of {@code cluster}.
   *
   * @param versionBarrier activates the majority's version of the catalog, or throws 57P03
   */
  public AccountService(
      LiveConfiguration configuration,
      ClusterNode<?> cluster,
      CatalogStore store,
      Runnable versionBarrier)
      throws IOException {
    this.cluster = cluster;
    this.store = store;
    this.versionBarrier = versionBarrier;
    source = new UserSource(configuration, store);
    writer = new AccountWriter(store, source::getUsers);
    mirroredEntries = new MirroredEntries(configuration.getConfiguration().node().dataDirectory());
    ldap = new LdapAccounts(source, store);
    importer =
        new AccountImporter(
            cluster, configuration.getConfiguration().node().name(), store, source, ldap);
    configuration.addUsersListener(this::applyFile);
    configuration.addReloadListener(this::refreshLdapAccounts);
    task.start(Duration.ofSeconds(1), this::importFoundingFileAsLeader);
    task.start(Duration.ofSeconds(1), this::compareChangedCatalog);
    task.start(GROUP_REFRESH_INTERVAL, this::refreshLdapAccounts);
  }

  /** Accepts the operator's commands, which wait until the caller completes the result. */
  public static CompletableFuture<AccountService> serveCommands(ClusterNode<?> cluster) {
    var accounts = new CompletableFuture<AccountService>();
    AccountRequest.serveRequests(cluster, accounts);
    return accounts;
  }

  /**
   * Returns the users without I/O, as the same instance until they change. They can be outdated, so
   * a statement checks them again after its version barrier.
   */
  public UserDirectory getUsers() {
    return source.getUsers();
  }

  /** Returns the users with every change that returned before this call, or throws 57P03. */
  public UserDirectory readCurrentUsers() {
    versionBarrier.run();
    return getUsers();
  }

  /**
   * Checks the password of an {@link UserDirectory#isLdapName LDAP name}; null if it is refused.
   */
  public @Nullable User signInWithLdap(String userName, String password) {
    return ldap.signIn(userName, password);
  }

  /**
   * Commits {@code change}, which then holds for every statement that starts on any planner. The
   * caller has checked that an administrator or an operator asks for it.
   *
   * @throws SqlException 08007 if the outcome is unknown; after any other, nothing has changed
   */
  void commitChange(AccountChange change, CommandRevision revision) {
    requireImport();
    writer.commitChange(change, revision);
    LOGGER.info("Committed {}", change);
  }

  /** Throws 55000 before the import of the users file. The caller has awaited the majority. */
  public AccountWriter openWriter() {
    if (!getUsers().isCommitted()) {
      requireImport();
    }
    return writer;
  }

  /**
   * Makes the objects of {@code source} prevent the removal of their owners. It reads {@link
   * CatalogTransaction#getResultingEntries}.
   */
  public void registerOwnedObjects(Function<CatalogTransaction, Stream<OwnedObject>> source) {
    writer.addOwnedObjects(source);
  }

  /** The leader alone tries this unprompted, because each try asks all members. */
  public void importFoundingFileAsLeader() {
    if (cluster.isLeader()) {
      importer.importFoundingFile();
    }
  }

  /** Returns what an operator must do about this planner's users file and LDAP roles. */
  public List<String> listWarnings() {
    if (cluster.findConnectionRefusal().isPresent() || !getUsers().isPasswordRequired()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(
                    getUsers().isCommitted() ? findIgnoredEdits() : importer.findImportAdvice(),
                    ldap.findCapacityWarning())
                .filter(Objects::nonNull),
            source.findMissingLdapRoles().stream()
                .map(
                    "security.ldap.roles: role \"%s\" does not exist; create it with \"shunter role set\""
                        ::formatted))
        .toList();
  }

  List<String> importFile(AccountRequest.ImportFile request, CommandRevision revision) {
    versionBarrier.run();
    revision.requireCurrent(store);
    importer.importFoundingFile();
    return importer.importFile(
        request.file(), request.createTimes(), request.isAdopting(), revision);
  }

  void adoptRecords(String userName, CommandRevision revision) {
    requireImport();
    revision.requireCurrent(store);
    importer.adoptRecords(userName, revision);
  }

  List<String> describeAccounts() {
    requireImport();
    AccountCatalog catalog = source.getCatalog();
    return AccountListing.formatLines(
        new TreeMap<>(Maps.transformValues(catalog.accounts(), Account::entry)),
        getUsers().getUsers().stream().filter(user -> user.verifier() == null).toList(),
        new TreeMap<>(catalog.roles()));
  }

  private void requireImport() {
    versionBarrier.run();
    importer.importFoundingFile();
    if (!getUsers().isCommitted()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              Objects.requireNonNullElse(
                  importer.findImportAdvice(), "the cluster has not imported a users file"))
          .withHint(
              "Until the import, use --file for each planner's security.users_file, and reload it.");
    }
  }

  private void applyFile(UsersFile file) {
    // Otherwise, an edit in a new cluster's first second could be applied and then replaced.
    importer.importFoundingFile();
    updateMirroredEntries();
    source.setFile(file);
    updateMirroredEntries();
    if (findIgnoredEdits() instanceof String problem) {
      throw new ConfigurationException(problem);
    }
  }

  /** A command can follow the reload of the same edit, and a restart can replace the next one. */
  private void compareChangedCatalog() {
    AccountCatalog catalog = source.getCatalog();
    if (cluster.findConnectionRefusal().isEmpty() && !catalog.equals(comparedCatalog)) {
      comparedCatalog = catalog;
      updateMirroredEntries();
    }
  }

  private void updateMirroredEntries() {
    boolean isCatalogCurrent = cluster.findConnectionRefusal().isEmpty();
    AccountCatalog catalog = source.getCatalog();
    if (catalog.importedFile() instanceof EntryDigests imported
        && source.getLocalUsers().digests() instanceof EntryDigests loaded
        && !loaded.equals(EntryDigests.EMPTY)) {
      mirroredEntries.updateEntries(loaded, imported, catalog.computeDigests(), isCatalogCurrent);
    }
  }

  /** A file without users and roles is no edit: that is how an operator deletes its verifiers. */
  private @Nullable String findIgnoredEdits() {
    AccountCatalog catalog = source.getCatalog();
    if (!(catalog.importedFile() instanceof EntryDigests imported)
        || !(source.getLocalUsers().digests() instanceof EntryDigests loaded)
        || (loaded.equals(imported) && mirroredEntries.isEmpty())
        || loaded.equals(EntryDigests.EMPTY)) {
      return null;
    }
    EntryDigests committed = catalog.computeDigests();
    Set<String> labels = loaded.findPendingEdits(imported, committed);
    labels.addAll(
        Sets.intersection(
            loaded.findDifferences(committed), mirroredEntries.listLabels(committed)));
    return labels.isEmpty()
        ? null
        : ("security.users_file: the cluster holds the accounts, so the edits of %s%s have no effect;"
                + " use the commands \"user\" and \"role\" with --config, or \"user import\";"
                + " if another copy of the file was imported since, replace this one with it")
            .formatted(
                String.join(", ", Iterables.limit(labels, REPORTED_EDIT_COUNT)),
                labels.size() > REPORTED_EDIT_COUNT ? " and others" : "");
  }

  private void refreshLdapAccounts() {
    try {
      if (source.findLdapClient() != null) {
        versionBarrier.run();
        ldap.refreshAccounts();
      }
    } catch (SqlException exception) {
      LOGGER.warn("Cannot commit the LDAP groups: {}", exception.getMessage());
    }
  }

  @Override
  public void close() {
    task.close();
    mirroredEntries.close();
    source.close();
  }
}
