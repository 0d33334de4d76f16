package dev.shunter.access.reload;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.shunter.access.LdapSettings;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.configuration.LdapConfiguration;
import dev.shunter.configuration.RecordBinder;
import dev.shunter.configuration.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration and the users file of a node, which are read only at its start and by {@link
 * #reload}. A file with a problem changes nothing. The users file is loaded first and
 * independently, so that it takes effect whatever the configuration is waiting for.
 */
public final class LiveConfiguration {
  private final ConfigurationLoader loader;
  private final ServerConfiguration startConfiguration;
  private final @Nullable UsersFile startUsersFile;
  private final List<Consumer<ServerConfiguration>> configurationListeners =
      new CopyOnWriteArrayList<>();
  private final List<Consumer<UsersFile>> usersListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> reloadListeners = new CopyOnWriteArrayList<>();
  private final LoadedFiles configurationFiles = new LoadedFiles("configuration");
  private final LoadedFiles usersFiles = new LoadedFiles("users");
  private volatile ServerConfiguration configuration;
  private volatile UsersFileTimes usersFileTimes = UsersFileTimes.UNKNOWN;
  private volatile @Nullable LdapSettings ldapSettings;

  /** Reads both files, or throws {@link ConfigurationException}. */
  public LiveConfiguration(ConfigurationLoader loader) {
    this.loader = loader;
    startConfiguration = readConfiguration();
    configuration = startConfiguration;
    ServerConfiguration.Security security = startConfiguration.security();
    ldapSettings =
        security.ldap() instanceof LdapConfiguration ldap ? LdapSettings.load(ldap) : null;
    startUsersFile = security.usersFile() instanceof Path file ? readUsers(file) : null;
  }

  public ServerConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns null without {@code security.users_file}. */
  public @Nullable UsersFile getStartUsersFile() {
    return startUsersFile;
  }

  /** Returns the times that the last valid users file had when it was read. */
  public UsersFileTimes getUsersFileTimes() {
    return usersFileTimes;
  }

  /** Returns null without {@code security.ldap}. */
  public @Nullable LdapSettings getLdapSettings() {
    return ldapSettings;
  }

  /** Returns the problems that the last reload found, or null if there were none. */
  public @Nullable String getReloadError() {
    return joinProblems(usersFiles.getProblem(), configurationFiles.getProblem());
  }

  /** Describes each edit of a file that is not in effect. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    for (Path file : configurationFiles.findChangedFiles()) {
      warnings.add(file + " has changed, but is not loaded; send SIGHUP or call pg_reload_conf()");
    }
    for (Path file : usersFiles.findChangedFiles()) {
      warnings.add(
          file
              + " has changed, but is not loaded; run \"shunter user import\" if the cluster holds the accounts, and send SIGHUP or call pg_reload_conf()");
    }
    Stream.of(usersFiles.getProblem(), configurationFiles.getProblem(), findRestartWarning())
        .filter(Objects::nonNull)
        .forEach(warnings::add);
    return warnings;
  }

  /** Names the reloaded edits that need a restart, or returns null if there are none. */
  public @Nullable String findRestartWarning() {
    Set<String> keys =
        Maps.difference(
                getRestartOnlyValues(startConfiguration), getRestartOnlyValues(configuration))
            .entriesDiffering()
            .keySet();
    return keys.isEmpty()
        ? null
        : "the changes of %s are not in effect; restart the planner"
            .formatted(String.join(", ", keys));
  }

  /** Calls {@code listener} now, and with every valid configuration that is loaded later. */
  public void addConfigurationListener(Consumer<ServerConfiguration> listener) {
    listener.accept(configuration);
    configurationListeners.add(listener);
  }

  /** Calls {@code listener} with each reloaded users file; it reports a problem by throwing. */
  public void addUsersListener(Consumer<UsersFile> listener) {
    usersListeners.add(listener);
  }

  /** Calls {@code listener} at the end of each reload, whatever its outcome. */
  public void addReloadListener(Runnable listener) {
    reloadListeners.add(listener);
  }

  /**
   * Reads both files again, and returns null, or their problems and which file took effect
   * nonetheless.
   */
  public @Nullable String reload() {
    boolean hasUsersEdit = !usersFiles.findChangedFiles().isEmpty();
    String usersProblem =
        startConfiguration.security().usersFile() instanceof Path file
            ? usersFiles.reloadFiles(() -> reloadUsers(file))
            : null;
    String configurationProblem = configurationFiles.reloadFiles(this::reloadConfiguration);
    reloadListeners.forEach(Runnable::run);
    if (usersProblem != null && configurationProblem == null) {
      return "the configuration was applied, but not the users file:\n" + usersProblem;
    }
    if (usersProblem == null && configurationProblem != null && hasUsersEdit) {
      return "the users file was loaded, but not the configuration:\n" + configurationProblem;
    }
    return joinProblems(usersProblem, configurationProblem);
  }

  private static @Nullable String joinProblems(@Nullable String first, @Nullable String second) {
    return Strings.emptyToNull(Joiner.on('\n').skipNulls().join(first, second));
  }

  private UsersFile readUsers(Path file) {
    usersFiles.addFile(file);
    RecordBinder binder = new RecordBinder(file, usersFiles::addFile);
    UsersFile users = UsersFile.read(binder);
    try {
      usersFileTimes = UsersFileTimes.readTimes(file, binder, users);
    } catch (IOException _) {
      // A file was removed after it was read.
      usersFileTimes = UsersFileTimes.UNKNOWN;
    }
    return users;
  }

  private void reloadUsers(Path file) {
    UsersFile users = readUsers(file);
    usersListeners.forEach(listener -> listener.accept(users));
  }

  private ServerConfiguration readConfiguration() {
    configurationFiles.addFile(loader.getFile());
    return loader.loadConfiguration(configurationFiles::addFile);
  }

  private void reloadConfiguration() {
    ServerConfiguration next = readConfiguration();
    LdapSettings nextLdapSettings = ldapSettings;
    if (ldapSettings instanceof LdapSettings current
        && next.security().ldap() instanceof LdapConfiguration ldap) {
      nextLdapSettings = LdapSettings.load(ldap);
      current.verifyReplacement(nextLdapSettings);
    }
    configurationListeners.forEach(listener -> listener.accept(next));
    configuration = next;
    ldapSettings = nextLdapSettings;
  }

  private static Map<String, Object> getRestartOnlyValues(ServerConfiguration root) {
    return ImmutableMap.<String, Object>builder()
        .put("node", root.node())
        .put("listen", root.listen())
        .put("console", root.console())
        .put("cluster", root.cluster())
        .put("security.users_file", Optional.ofNullable(root.security().usersFile()))
        .put("security.ldap", root.security().ldap() == null)
        .put("log", root.log())
        .put("workspace", Optional.ofNullable(root.workspace()))
        .put("limits.result_size", root.limits().resultSize())
        .put("limits.spill_size", root.limits().spillSize())
        .put("limits.query_memory", Optional.ofNullable(root.limits().queryMemory()))
        .put("limits.copy_memory", Optional.ofNullable(root.limits().copyMemory()))
        .put("limits.copy_disk", Optional.ofNullable(root.limits().copyDisk()))
        .put("exploration.row_cap", root.exploration().rowCap())
        .buildOrThrow();
  }
}
