package dev.shunter.server.security;

import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.security.UsersFile.UserEntry;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Edits the users of a users file. Passwords never appear among a process's arguments. */
@Command(name = "user", description = "Manages users. Running nodes apply a change within 2 s.")
public final class UserCommand {
  /** The options that change a user's attributes. */
  static final class AttributeOptions {
    @Mixin private GrantOptions grants = new GrantOptions();

    @Option(
        names = "--administrator",
        negatable = true,
        description = "Allows reading everything, forcing policies and using the console.")
    private @Nullable Boolean isAdministrator;

    @Option(names = "--role", split = ",", paramLabel = "ROLE", description = "Adds these roles.")
    private List<String> addedRoles = List.of();

    @Option(
        names = "--revoke-role",
        split = ",",
        paramLabel = "ROLE",
        description = "Removes these roles.")
    private List<String> removedRoles = List.of();

    @Option(
        names = "--connection-limit",
        paramLabel = "COUNT",
        description = "The user's connections per node; -1 for no limit.")
    private @Nullable Integer connectionLimit;

    UserEntry applyTo(UserEntry user) {
      Integer limit = connectionLimit != null ? connectionLimit : user.connectionLimit();
      return new UserEntry(
          user.password(),
          Objects.requireNonNullElse(isAdministrator, user.administrator()),
          UsersFileEditor.editList(user.roles(), addedRoles, removedRoles),
          grants.applyTo(user.grants()),
          limit == null || limit < 0 ? null : limit);
    }
  }

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec specification;

  @Command(name = "add", description = "Adds a user, with a password from standard input.")
  void addUser(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin UsersFileEditor editor,
      @Mixin AttributeOptions attributes)
      throws IOException {
    if (!name.matches("[^\\p{Cntrl}:]{1,63}")) {
      throw new ConfigurationException(
          "a user name must have 1 to 63 characters, without colons or control characters");
    }
    UserEntry user =
        new UserEntry(
            readPassword(),
            false,
            List.of(),
            List.of(UserEntry.CREATION_PREFIX + Instant.now()),
            null);
    editor.updateFile(
        (users, _) -> {
          if (users.putIfAbsent(name, attributes.applyTo(user)) != null) {
            throw new ConfigurationException("user \"" + name + "\" already exists");
          }
        });
  }

  @Command(name = "alter", description = "Changes a user's grants, roles or limits.")
  void alterUser(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin UsersFileEditor editor,
      @Mixin AttributeOptions attributes)
      throws IOException {
    editor.updateFile(
        (users, _) ->
            users.put(name, attributes.applyTo(UsersFileEditor.requireEntry(users, "user", name))));
  }

  @Command(name = "password", description = "Sets a user's password from standard input.")
  void setPassword(@Parameters(paramLabel = "NAME") String name, @Mixin UsersFileEditor editor)
      throws IOException {
    ScramVerifier password = readPassword();
    editor.updateFile(
        (users, _) -> {
          UserEntry user = UsersFileEditor.requireEntry(users, "user", name);
          users.put(
              name,
              new UserEntry(
                  password,
                  user.administrator(),
                  user.roles(),
                  user.grants(),
                  user.connectionLimit()));
        });
  }

  @Command(name = "remove", description = "Removes a user, which closes its connections.")
  void removeUser(@Parameters(paramLabel = "NAME") String name, @Mixin UsersFileEditor editor)
      throws IOException {
    editor.updateFile(
        (users, _) -> users.remove(name, UsersFileEditor.requireEntry(users, "user", name)));
  }

  @Command(name = "list", description = "Lists the users and roles.")
  void listUsers(@Mixin UsersFileEditor editor) {
    PrintWriter output = specification.commandLine().getOut();
    UsersFile content = editor.readFile();
    content
        .users()
        .forEach(
            (name, user) ->
                output.printf(
                    "user %s: administrator=%s roles=%s grants=%s connection_limit=%s%n",
                    name,
                    user.administrator(),
                    user.roles(),
                    user.listEffectiveGrants(),
                    Objects.toString(user.connectionLimit(), "none")));
    content
        .roles()
        .forEach((name, role) -> output.printf("role %s: grants=%s%n", name, role.grants()));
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
