package dev.shunter.access.account;

import dev.shunter.access.AccountChange;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileEditor;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.core.error.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that select what a user or role command works on: a cluster, or a users file. */
final class AccountTarget {
  @ArgGroup(exclusive = false)
  private @Nullable ConnectionOptions connection;

  @Option(
      names = "--file",
      required = true,
      paramLabel = "FILE",
      description = "A users file, for a cluster that has not yet imported one.")
  private @Nullable Path file;

  void applyChange(AccountChange change, CommandSpec command) throws IOException {
    if (file == null) {
      new AccountRequest.ChangeAccounts(change).sendTo(Objects.requireNonNull(connection));
      return;
    }
    try {
      UsersFileEditor.updateFile(file, change);
    } catch (SqlException exception) {
      throw new ConfigurationException(String.valueOf(exception.getMessage()));
    }
    command
        .commandLine()
        .getErr()
        .println(
            "Changed only "
                + file
                + ". To change a running cluster, use --config instead of --file.");
  }

  List<String> describeAccounts() throws IOException {
    if (file == null) {
      return new AccountRequest.ListAccounts().sendTo(Objects.requireNonNull(connection));
    }
    UsersFile content = UsersFile.read(file);
    return AccountListing.formatLines(content.users(), List.of(), content.roles());
  }
}
