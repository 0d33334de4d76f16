package dev.shunter.server.security;

import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.configuration.Durations;
import dev.shunter.server.security.UsersFile.RoleEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits the roles of a users file. */
@Command(name = "role", description = "Manages roles: named sets of grants.")
public final class RoleCommand {
  @Command(name = "set", description = "Creates a role, or changes its grants and limits.")
  void setRole(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin UsersFileEditor editor,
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
          @Nullable Integer queueShare)
      throws IOException {
    if (queryCount != null && queryCount < 0) {
      throw new ConfigurationException(
          "--concurrent-queries must not be negative, but is " + queryCount);
    }
    if (queueShare != null && (queueShare < 1 || queueShare > QueryLimits.MAXIMUM_QUEUE_SHARE)) {
      throw new ConfigurationException(
          "--queue-share must be between 1 and %d, but is %d"
              .formatted(QueryLimits.MAXIMUM_QUEUE_SHARE, queueShare));
    }
    editor.updateFile(
        (_, roles) -> {
          RoleEntry role = roles.getOrDefault(name, new RoleEntry(List.of(), null, null, null));
          roles.put(
              name,
              new RoleEntry(
                  grants.applyTo(role.grants()),
                  timeout == null ? role.statementTimeout() : parseTimeout(timeout),
                  queryCount == null ? role.concurrentQueries() : queryCount,
                  queueShare == null ? role.queueShare() : queueShare));
        });
  }

  private static Duration parseTimeout(String text) {
    try {
      return Durations.parse(text);
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException("--statement-timeout: " + exception.getMessage());
    }
  }

  @Command(name = "remove", description = "Removes a role that no user has.")
  void removeRole(@Parameters(paramLabel = "NAME") String name, @Mixin UsersFileEditor editor)
      throws IOException {
    editor.updateFile(
        (_, roles) -> roles.remove(name, UsersFileEditor.requireEntry(roles, "role", name)));
  }
}
