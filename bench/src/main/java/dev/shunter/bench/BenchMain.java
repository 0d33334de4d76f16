package dev.shunter.bench;

import dev.shunter.bench.connectors.ConnectorsCommand;
import dev.shunter.bench.demo.DemoCommand;
import dev.shunter.bench.faults.FaultsCommand;
import dev.shunter.bench.interfaces.InterfacesCommand;
import dev.shunter.bench.learning.DriftCommand;
import dev.shunter.bench.learning.ExplorationCommand;
import dev.shunter.bench.learning.OverloadCommand;
import dev.shunter.bench.load.WorkerCommand;
import dev.shunter.bench.operators.OperatorsCommand;
import dev.shunter.bench.peak.PeakCommand;
import dev.shunter.bench.placement.AnalyticsCommand;
import dev.shunter.bench.placement.ConvergenceCommand;
import dev.shunter.bench.placement.PlacementCommand;
import dev.shunter.bench.scale.ScaleCommand;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code shunter bench} and {@code shunter demo}. */
@Command(
    name = "shunter",
    subcommands = {BenchMain.BenchCommand.class, DemoCommand.class},
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class BenchMain {
  /** The parent of all benchmarks. */
  @Command(
      name = "bench",
      description = "Runs a benchmark. Exits with 1 if an answer is wrong or a check fails.",
      subcommands = {
        PeakCommand.class,
        WorkerCommand.class,
        ConnectorsCommand.class,
        InterfacesCommand.class,
        PlacementCommand.class,
        ConvergenceCommand.class,
        AnalyticsCommand.class,
        OperatorsCommand.class,
        ScaleCommand.class,
        FaultsCommand.class,
        ExplorationCommand.class,
        DriftCommand.class,
        OverloadCommand.class,
      })
  static final class BenchCommand {}

  private BenchMain() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(
        new CommandLine(new BenchMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(BenchMain::reportFailure)
            .execute(arguments));
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult)
      throws Exception {
    if (!(failure instanceof SandboxException || failure instanceof SQLException)) {
      throw failure;
    }
    command.getErr().println("error: " + failure.getMessage());
    return 1;
  }
}
