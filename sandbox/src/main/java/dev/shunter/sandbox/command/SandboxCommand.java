package dev.shunter.sandbox.command;

import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.engine.ManagedServer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The subcommands of {@code bin/shunter sandbox}. */
@Command(
    name = "sandbox",
    description = "Runs a cluster and its backends for trials and tests.",
    subcommands = {UpCommand.class, WriteCommand.class})
public final class SandboxCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Command(name = "down", description = "Stops all processes and keeps the files.")
  void stopSandbox(@Mixin DirectoryOption directory) {
    directory.attachSandbox().down();
    System.out.println("The sandbox is stopped.");
  }

  @Command(name = "status", description = "Lists the processes and whether they run.")
  void printStatus(@Mixin DirectoryOption directory) {
    String format = "%-18s %-8s %8s %6s  %s%n";
    System.out.printf(format, "NAME", "STATE", "PID", "PORT", "LOG");
    for (ManagedServer server : directory.attachSandbox().getServers()) {
      boolean isRunning = server.getProcess().isRunning();
      System.out.printf(
          format,
          server.getAddress().name(),
          isRunning ? "running" : "stopped",
          isRunning ? server.getProcess().getPid() : "-",
          server.getAddress().port(),
          server.getProcess().getLogFile());
    }
  }

  @Command(name = "start", description = "Restarts a planner or backend process that has ended.")
  void startProcess(
      @Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption directory) {
    directory.attachSandbox().start(name);
    System.out.println("Started " + name + ".");
  }

  @Command(name = "grow", description = "Adds rows to a backend's tables that are not fixed.")
  void growBackend(
      @Parameters(paramLabel = "BACKEND") String backend,
      @Option(
              names = "--factor",
              defaultValue = "3",
              paramLabel = "FACTOR",
              description = "Multiplies the row counts. Default: 3.")
          double factor,
      @Mixin DirectoryOption directory) {
    Dataset rows = directory.attachSandbox().grow(backend, factor);
    rows.getTables()
        .forEach(
            table ->
                System.out.println(
                    "Added "
                        + rows.countRows(table)
                        + " rows to "
                        + table.getQualifiedName()
                        + "."));
  }

  @Command(name = "slow", description = "Changes the cost of an operator in a stand-in.")
  void slowBackend(
      @Parameters(paramLabel = "BACKEND") String backend,
      @Option(
              names = "--operator",
              required = true,
              paramLabel = "OPERATOR",
              description = "scan, filter, join, aggregate, sort or transfer.")
          String operator,
      @Option(
              names = "--factor",
              defaultValue = "10",
              paramLabel = "FACTOR",
              description = "1 restores the profile. Default: 10.")
          double factor,
      @Mixin DirectoryOption directory) {
    directory.attachSandbox().slow(backend, operator, factor);
    System.out.println(
        "In "
            + backend
            + ", "
            + operator
            + " now costs "
            + factor
            + " times as much as in the profile.");
  }

  @Command(name = "generate", description = "Writes the freight tables as Parquet files.")
  void generateData(
      @Option(names = "--output", required = true, paramLabel = "DIR") Path outputDirectory,
      @Option(
              names = "--scale",
              defaultValue = "0.1",
              paramLabel = "SCALE",
              description = "Default: 0.1.")
          double scale,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "SEED",
              description = "Default: 1.")
          long seed) {
    FreightGenerator.generate(outputDirectory.toAbsolutePath(), scale, seed);
  }

  @Command(
      name = "create-secrets",
      description = "Creates the password and certificates for a sandbox on several machines.")
  void createSecrets(
      @Option(names = "--output", required = true, paramLabel = "DIR") Path outputDirectory) {
    new SandboxSecrets(outputDirectory).createFiles();
  }
}
