package dev.shunter.server;

import dev.shunter.access.account.RoleCommand;
import dev.shunter.access.account.UserCommand;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.FileErrors;
import dev.shunter.configuration.ProductVersion;
import dev.shunter.server.membership.ClusterCommand;
import java.io.IOException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the commands that run and administer a planner node. */
@Command(
    name = "shunter",
    description = "PostgreSQL-compatible query federation with learned placement.",
    mixinStandardHelpOptions = true,
    versionProvider = ProductVersion.class,
    scope = ScopeType.INHERIT,
    subcommands = {
      ServerCommand.class,
      CheckConfigCommand.class,
      ClusterCommand.class,
      UserCommand.class,
      RoleCommand.class
    })
public final class ServerMain {
  private ServerMain() {}

  public static void main(String[] arguments) {
    // Initializes logging before several threads can race to do so, which SLF4J warns about.
    LoggerFactory.getILoggerFactory();
    System.exit(createCommandLine().execute(arguments));
  }

  /** Creates the parser, which reports an expected failure without a stack trace. */
  public static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new ServerMain());
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer(
            "  demo          Runs a sandbox under load and shows the learning.",
            "  sandbox       Runs a local cluster with generated data.",
            "  bench         Runs the benchmarks.");
    commandLine.setExpandAtFiles(false);
    commandLine.setExecutionExceptionHandler(
        (exception, command, _) -> {
          if (exception instanceof ConfigurationException) {
            command.getErr().println(exception.getMessage());
          } else if (exception instanceof IOException failure) {
            command.getErr().println(FileErrors.describeFailure(failure));
          } else {
            throw exception;
          }
          return 1;
        });
    return commandLine;
  }
}
