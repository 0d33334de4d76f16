package dev.shunter.server;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.configuration.ConfigurationLoader;
import dev.shunter.server.configuration.LdapConfiguration;
import dev.shunter.server.configuration.RecordBinder;
import dev.shunter.server.configuration.ServerConfiguration;
import dev.shunter.server.security.LdapSettings;
import dev.shunter.server.security.LdapUsers;
import dev.shunter.server.security.UserDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current configuration and users of a node, which follow their files. A file with a problem
 * changes nothing. The users file, the configuration and the LDAP groups are loaded independently,
 * so that access can be revoked whatever the others are waiting for.
 */
public final class LiveConfiguration implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveConfiguration.class);

  private static final Duration GROUP_REFRESH_INTERVAL = Duration.ofMinutes(1);

  private final ConfigurationLoader loader;
  private final ServerConfiguration startConfiguration;
  private final List<Consumer<ServerConfiguration>> configurationListeners =
      new CopyOnWriteArrayList<>();
  private final List<Runnable> userListeners = new CopyOnWriteArrayList<>();
  private final PeriodicTask groupTask = new PeriodicTask("ldap-groups");
  private final AtomicBoolean isGroupRefreshQueued = new AtomicBoolean();
  private final FileWatcher configurationWatcher;
  private final FileWatcher usersWatcher;
  private final @Nullable LdapUsers ldapUsers;
  private volatile ServerConfiguration configuration;
  private volatile UserDirectory users;

  /** Reads both files, or throws {@link ConfigurationException}. */
  public LiveConfiguration(ConfigurationLoader loader) {
    this.loader = loader;
    configurationWatcher = new FileWatcher("configuration", this::reloadConfiguration);
    configurationWatcher.addFile(loader.getFile());
    startConfiguration = loader.loadConfiguration(configurationWatcher::addFile);
    configuration = startConfiguration;
    usersWatcher = new FileWatcher("users", this::reloadUsers);
    LdapConfiguration ldap = startConfiguration.security().ldap();
    ldapUsers = ldap == null ? null : new LdapUsers(ldap);
    users = loadUsers();
  }

  public ServerConfiguration getConfiguration() {
    return configuration;
  }

  public UserDirectory getUsers() {
    return users;
  }

  /** Returns null without {@code security.ldap}. */
  @Nullable LdapUsers getLdapUsers() {
    return ldapUsers;
  }

  /** Returns the problems that the last reload found, or null if there were none. */
  public @Nullable String getReloadError() {
    return joinProblems(usersWatcher.getProblem(), configurationWatcher.getProblem());
  }

  /** Calls {@code listener} now, and with every valid configuration that is loaded later. */
  public void addConfigurationListener(Consumer<ServerConfiguration> listener) {
    listener.accept(configuration);
    configurationListeners.add(listener);
  }

  /** Calls {@code listener} after each reload of the users. */
  public void addUserListener(Runnable listener) {
    userListeners.add(listener);
  }

  /** Reloads the users if their file has changed, and from then on whenever it changes. */
  public void startWatchingUsers() throws InterruptedException {
    usersWatcher.startWatching();
    groupTask.start(GROUP_REFRESH_INTERVAL, this::refreshGroups);
  }

  /** As {@link #startWatchingUsers}, for the configuration file. */
  public void startWatchingConfiguration() throws InterruptedException {
    configurationWatcher.startWatching();
  }

  /** Reads both files and the LDAP groups again, and returns the files' problems or null. */
  public @Nullable String reload() {
    String problems = joinProblems(usersWatcher.loadFiles(), configurationWatcher.loadFiles());
    refreshGroups();
    return problems;
  }

  private static @Nullable String joinProblems(@Nullable String first, @Nullable String second) {
    return Strings.emptyToNull(Joiner.on('\n').skipNulls().join(first, second));
  }

  private UserDirectory loadUsers() {
    Path usersFile = startConfiguration.security().usersFile();
    if (usersFile == null) {
      return UserDirectory.load(null, null);
    }
    usersWatcher.addFile(usersFile);
    return UserDirectory.load(new RecordBinder(usersFile, usersWatcher::addFile), ldapUsers);
  }

  private void reloadUsers() {
    UserDirectory next = loadUsers();
    usersWatcher.requireCompleteFiles();
    users = next;
    userListeners.forEach(Runnable::run);
    requestGroupRefresh();
  }

  private void requestGroupRefresh() {
    if (!isGroupRefreshQueued.getAndSet(true)) {
      Thread.startVirtualThread(this::refreshGroups);
    }
  }

  private synchronized void refreshGroups() {
    isGroupRefreshQueued.set(false);
    if (ldapUsers != null) {
      ldapUsers.refreshMemberships();
      userListeners.forEach(Runnable::run);
    }
  }

  private void reloadConfiguration() {
    ServerConfiguration next = loader.loadConfiguration(configurationWatcher::addFile);
    configurationWatcher.requireCompleteFiles();
    if (!getRestartOnlyValues(next).equals(getRestartOnlyValues(startConfiguration))) {
      LOGGER.warn(
          "Only backends, views, exploration (except row_cap), limits.statement_timeout and the keys within security.ldap are"
              + " reloaded; the other changes take effect at the next start");
    }
    LdapConfiguration ldap = next.security().ldap();
    LdapSettings ldapSettings = ldap == null ? null : LdapSettings.load(ldap);
    if (ldapUsers != null && ldapSettings != null) {
      ldapUsers.getSettings().verifyReplacement(ldapSettings);
    }
    configurationListeners.forEach(listener -> listener.accept(next));
    configuration = next;
    if (ldapUsers != null && ldapSettings != null) {
      ldapUsers.setSettings(ldapSettings);
      requestGroupRefresh();
    }
  }

  private static List<@Nullable Object> getRestartOnlyValues(ServerConfiguration root) {
    return Arrays.asList(
        root.node(),
        root.listen(),
        root.console(),
        root.cluster(),
        root.security().usersFile(),
        root.security().ldap() == null,
        root.log(),
        root.limits().resultSize(),
        root.limits().spillSize(),
        root.limits().queryMemory(),
        root.exploration().rowCap());
  }

  @Override
  public void close() {
    usersWatcher.close();
    configurationWatcher.close();
    groupTask.close();
  }
}
