package dev.shunter.access.account;

import dev.shunter.access.AccountChange;
import dev.shunter.access.ListEdit;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.configuration.RecordBinder;
import dev.shunter.pgwire.ScramVerifier;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Changes the users of a cluster or of a users file. Passwords never appear among a process's
 * arguments.
 */
@Command(name = "user", description = "Manages users.")
public final class UserCommand {
  /** The options that change a user's attributes. */
  static final class AttributeOptions {
    @Mixin private GrantOptions grants = new GrantOptions();

    @Option(
        names = "--administrator",
        negatable = true,
        description = "Allows reading everything, forcing policies and using the console.")
    private @Nullable Boolean isAdministrator;

    @Option(
        names = "--role",
        split = ListEdit.SEPARATOR_PATTERN,
        splitSynopsisLabel = ",",
        paramLabel = "ROLE",
        description = "Adds these roles.")
    private List<String> addedRoles = List.of();

    @Option(
        names = "--revoke-role",
        split = ListEdit.SEPARATOR_PATTERN,
        splitSynopsisLabel = ",",
        paramLabel = "ROLE",
        description = "Removes these roles.")
    private List<String> removedRoles = List.of();

    @Option(
        names = "--connection-limit",
        paramLabel = "COUNT",
        description = "The user's connections per node; -1 for no limit.")
    private @Nullable Integer connectionLimit;

    AccountChange.UserEdit createEdit() {
      return new AccountChange.UserEdit(
          isAdministrator,
          ListEdit.createFromOptions(addedRoles, removedRoles),
          grants.createEdit(),
          connectionLimit);
    }
  }

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec specification;

  @Command(name = "add", description = "Adds a user, with a password from standard input.")
  void addUser(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target,
      @Mixin AttributeOptions attributes)
      throws IOException {
    target.applyChange(
        new AccountChange.AddUser(name, readPassword(), attributes.createEdit()), specification);
  }

  @Command(name = "alter", description = "Changes a user's grants, roles or limits.")
  void alterUser(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target,
      @Mixin AttributeOptions attributes)
      throws IOException {
    target.applyChange(new AccountChange.AlterUser(name, attributes.createEdit()), specification);
  }

  @Command(name = "password", description = "Sets a user's password from standard input.")
  void setPassword(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target)
      throws IOException {
    target.applyChange(new AccountChange.SetPassword(name, readPassword()), specification);
  }

  @Command(name = "remove", description = "Removes a user, which closes its connections.")
  void removeUser(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target)
      throws IOException {
    target.applyChange(new AccountChange.RemoveUser(name), specification);
  }

  @Command(name = "list", description = "Lists the users and roles.")
  void listUsers(@ArgGroup(multiplicity = "1") AccountTarget target) throws IOException {
    target.describeAccounts().forEach(specification.commandLine().getOut()::println);
  }

  @Command(
      name = "import",
      description = "Commits the new and edited entries of a users file to the cluster.")
  void importUsers(
      @Parameters(paramLabel = "USERS_FILE") Path file,
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--adopt",
              description =
                  "Gives each user the views and queries that store only its name, unless a planner knows that they are an earlier account's.")
          boolean isAdopting)
      throws IOException {
    RecordBinder binder = new RecordBinder(file);
    UsersFile content = UsersFile.read(binder);
    UsersFileTimes times = UsersFileTimes.readTimes(file, binder, content);
    new AccountRequest.ImportFile(content, times.modifiedAt(), times.secretTimes(), isAdopting)
        .sendTo(connection)
        .forEach(specification.commandLine().getOut()::println);
  }

  @Command(
      name = "adopt",
      description = "Gives a user all views and queries that store only its name.")
  void adoptRecords(
      @Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection)
      throws IOException {
    new AccountRequest.AdoptRecords(name).sendTo(connection);
  }

  private static ScramVerifier readPassword() throws IOException {
    Console console = System.console();
    String password;
    if (console != null) {
      char[] typed = console.readPassword("Password: ");
      if (typed == null || !Arrays.equals(typed, console.readPassword("Repeat it: "))) {
        throw new ConfigurationException("the passwords differ");
      }
      password = new String(typed);
    } else {
      password =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    }
    if (password == null || password.isEmpty()) {
      throw new ConfigurationException("the password, read from standard input, is empty");
    }
    return ScramVerifier.createFromPassword(password);
  }
}
