package dev.shunter.access.account;

import dev.shunter.access.AccountChange;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.Durations;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Changes the roles of a cluster or of a users file. */
@Command(name = "role", description = "Manages roles: named sets of grants.")
public final class RoleCommand {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec specification;

  @Command(name = "set", description = "Creates a role, or changes its grants and limits.")
  void setRole(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target,
      @Mixin GrantOptions grants,
      @Option(
              names = "--statement-timeout",
              paramLabel = "DURATION",
              description = "The longest statement, such as 30s; 0 sets no limit.")
          @Nullable String timeout,
      @Option(
              names = "--concurrent-queries",
              paramLabel = "COUNT",
              description = "The queries of one member on one planner; 0 sets no limit.")
          @Nullable Integer queryCount,
      @Option(
              names = "--queue-share",
              paramLabel = "WEIGHT",
              description = "The number of ordinary users that one member counts as in the queues.")
          @Nullable Integer queueShare,
      @Option(
              names = "--team-queries",
              paramLabel = "COUNT",
              description =
                  "The queries of all members on all planners, beyond which they wait; 0 sets no limit.")
          @Nullable Integer teamQueryCount)
      throws IOException {
    target.applyChange(
        new AccountChange.SetRole(
            name,
            grants.createEdit(),
            timeout == null ? null : parseTimeout(timeout),
            queryCount,
            queueShare,
            teamQueryCount),
        specification);
  }

  private static Duration parseTimeout(String text) {
    try {
      return Durations.parse(text);
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException("--statement-timeout: " + exception.getMessage());
    }
  }

  @Command(name = "remove", description = "Removes a role that no user has.")
  void removeRole(
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") AccountTarget target)
      throws IOException {
    target.applyChange(new AccountChange.RemoveRole(name), specification);
  }
}
