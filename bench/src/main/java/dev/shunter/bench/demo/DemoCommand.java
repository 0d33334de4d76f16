package dev.shunter.bench.demo;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.load.Timeline;
import dev.shunter.bench.placement.PolicyComparison;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows a new cluster learning, and compares its placements with one another. */
@Command(
    name = "demo",
    description = "Starts a cluster, shows it learning under load, checks answers and stops it.")
public final class DemoCommand implements Callable<Integer> {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int RATE_PER_CORE = 10;
  private static final int CONNECTION_COUNT = 48;
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration COMPARISON_DURATION = Duration.ofSeconds(20);

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Option(
      names = "--rate",
      description =
          "Queries per second; the default depends on the number of cores, as does the scale's.")
  private double rate = Math.min(300, RATE_PER_CORE * CORE_COUNT);

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of the load.")
  private int durationSeconds = 45;

  public DemoCommand() {
    environmentOptions.scale = Math.clamp(CORE_COUNT / 100.0, 0.02, 0.25);
  }

  @Override
  public Integer call() throws SQLException {
    if (!(rate > 0) || durationSeconds < 1) {
      throw new SandboxException("--rate and --duration must be positive");
    }
    boolean isCorrect;
    System.out.println("1. Starting the planners and five backends with Selwick Freight's data");
    try (BenchEnvironment environment = new BenchEnvironment(environmentOptions)) {
      PeakWorkload workload = environment.createWorkload();
      List<Endpoint> planners = environment.listPlanners("learned");
      PlacementChanges changes = new PlacementChanges(planners.getFirst(), workload);

      System.out.printf(
          "%n2. Look-ups, dashboard tiles, reports and new queries at %.0f per second, starting from an empty model%n",
          rate);
      List<QueryRecord> records;
      try (LoadDriver driver =
              new LoadDriver(
                  planners, CONNECTION_COUNT, LoadDriver.DEFAULT_TIMEOUT, environmentOptions.seed);
          Timeline timeline = new Timeline(TIMELINE_INTERVAL)) {
        records =
            driver.runLoad(workload, _ -> rate, Duration.ofSeconds(durationSeconds), timeline);
      }
      ErrorReport.printErrors(records);

      System.out.println("\n3. Placements that the model changed");
      changes.printChanges();

      System.out.println(
          "\n4. A sample of those queries again, under the learned placement and under three fixed rules");
      boolean doPoliciesAgree =
          PolicyComparison.comparePolicies(environment, records, COMPARISON_DURATION);
      isCorrect = doPoliciesAgree && LatencySummary.summarizeRecords(records).errorCount() == 0;
      System.out.println("\n5. Stopping the cluster");
    }
    System.out.println(
        isCorrect
            ? "No query failed, and all placements gave the same answers. For a cluster of your own: bin/shunter sandbox up --dir DIR"
            : "The demo failed: see the errors or differing answers above.");
    return isCorrect ? 0 : 1;
  }
}
