package dev.shunter.sandbox.command;

import dev.shunter.sandbox.support.SandboxException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/shunter sandbox}. */
@Command(name = "shunter", subcommands = SandboxCommand.class)
public final class SandboxMain {
  private SandboxMain() {}

  public static void main(String[] arguments) {

    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new SandboxMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (!(exception instanceof SandboxException)) {
                throw exception;
              }
              commandLine.getErr().println("error: " + exception.getMessage());
              return 1;
            });
  }
}
