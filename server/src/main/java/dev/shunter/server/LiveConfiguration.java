package dev.shunter.server;

import dev.shunter.server.backend.ReloadRejectedException;
import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.configuration.ConfigurationLoader;
import dev.shunter.server.configuration.LdapConfiguration;
import dev.shunter.server.configuration.ServerConfiguration;
import dev.shunter.server.security.LdapUsers;
import dev.shunter.server.security.UserDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current configuration and users of a node, which follow their files. A file with a problem
 * changes nothing, and a valid users file takes effect even while the configuration is invalid, so
 * that access can always be revoked.
 */
public final class LiveConfiguration implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveConfiguration.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration GROUP_REFRESH_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(15);

  private final ConfigurationLoader loader;
  private final ServerConfiguration startConfiguration;
  private final List<Consumer<ServerConfiguration>> configurationListeners =
      new CopyOnWriteArrayList<>();
  private final List<Runnable> userListeners = new CopyOnWriteArrayList<>();
  private final PeriodicTask watcher = new PeriodicTask("configuration-watcher");
  private final @Nullable LdapUsers ldapUsers;
  private volatile ServerConfiguration configuration;
  private volatile UserDirectory users;
  private volatile @Nullable String reloadError;
  private Map<Path, List<Object>> loadedFileStates;
  private Map<Path, List<Object>> polledFileStates;

  /** When to repeat a reload that a backend's state may have caused to fail; otherwise null. */
  private @Nullable Long retryNanos;

  /** Reads both files, or throws {@link ConfigurationException}. */
  public LiveConfiguration(ConfigurationLoader loader) {
    this.loader = loader;
    startConfiguration = loader.loadConfiguration();
    configuration = startConfiguration;
    loadedFileStates = readFileStates(loader);
    polledFileStates = loadedFileStates;
    LdapConfiguration ldap = startConfiguration.security().ldap();
    ldapUsers = ldap == null ? null : new LdapUsers(ldap);
    users = UserDirectory.load(startConfiguration.security().usersFile(), ldapUsers);
  }

  public ServerConfiguration getConfiguration() {
    return configuration;
  }

  public UserDirectory getUsers() {
    return users;
  }

  /** Returns the problems that the last reload found, or null if there were none. */
  public @Nullable String getReloadError() {
    return reloadError;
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

  /** Reloads whenever a file has changed and then stayed unchanged for one poll interval. */
  public void startWatching() {
    watcher.start(POLL_INTERVAL, this::pollFiles);
    watcher.start(GROUP_REFRESH_INTERVAL, this::refreshGroups);
  }

  /** Reads both files again, and returns their problems or null. */
  public synchronized @Nullable String reload() {
    loadedFileStates = readFileStates(loader);
    retryNanos = null;
    List<String> problems =
        Stream.<Runnable>of(this::reloadUsers, this::reloadConfiguration)
            .flatMap(this::captureProblem)
            .toList();
    reloadError = problems.isEmpty() ? null : String.join("\n", problems);
    if (problems.isEmpty()) {
      LOGGER.info("Reloaded the configuration");
    } else {
      LOGGER.error("A changed file was not applied:\n{}", reloadError);
    }
    return reloadError;
  }

  private synchronized void pollFiles() {
    Map<Path, List<Object>> states = readFileStates(loader);
    boolean isRetryDue = retryNanos != null && System.nanoTime() - retryNanos > 0;
    if (states.equals(polledFileStates) && (isRetryDue || !states.equals(loadedFileStates))) {
      reload();
    }
    polledFileStates = states;
  }

  private void reloadUsers() {
    users = UserDirectory.load(startConfiguration.security().usersFile(), ldapUsers);
    userListeners.forEach(Runnable::run);
    refreshGroups();
  }

  private void refreshGroups() {
    if (ldapUsers != null) {
      ldapUsers.refreshMemberships();
      userListeners.forEach(Runnable::run);
    }
  }

  private void reloadConfiguration() {
    ServerConfiguration next = loader.loadConfiguration();
    if (!getRestartOnlyValues(next).equals(getRestartOnlyValues(startConfiguration))) {
      LOGGER.warn(
          "Only backends, views, exploration (except row_cap) and limits.statement_timeout are"
              + " reloaded; the other changes take effect at the next start");
    }
    configurationListeners.forEach(listener -> listener.accept(next));
    configuration = next;
  }

  private Stream<String> captureProblem(Runnable action) {
    try {
      action.run();
      return Stream.empty();
    } catch (ReloadRejectedException exception) {
      retryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      return Stream.of(String.valueOf(exception.getMessage()));
    } catch (RuntimeException exception) {
      return Stream.of(
          exception instanceof ConfigurationException
              ? String.valueOf(exception.getMessage())
              : exception.toString());
    }
  }

  private static List<@Nullable Object> getRestartOnlyValues(ServerConfiguration root) {
    return Arrays.asList(
        root.node(),
        root.listen(),
        root.console(),
        root.cluster(),
        root.security(),
        root.log(),
        root.limits().resultSize(),
        root.limits().spillSize(),
        root.limits().queryMemory(),
        root.exploration().rowCap());
  }

  private static Map<Path, List<Object>> readFileStates(ConfigurationLoader loader) {
    Map<Path, List<Object>> states = new HashMap<>();
    for (Path file : loader.getSourceFiles()) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        states.put(
            file,
            Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size()));
      } catch (IOException _) {
        states.put(file, List.of());
      }
    }
    return states;
  }

  @Override
  public void close() {
    watcher.close();
  }
}
