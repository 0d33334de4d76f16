package dev.shunter.bench.peak;

import dev.shunter.bench.answer.ReferenceEngine;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.WorkerAddress;
import dev.shunter.sandbox.support.SandboxException;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench peak} that apply to the run of each target. */
final class RunOptions {
  @Option(
      names = "--append-only",
      description =
          "Let the writers change no row of the dataset, and wait until each commit is durable. Trino always runs so.")
  boolean isAppendOnly;

  @Option(names = "--no-writers", description = "Write to no backend during the run.")
  boolean isStatic;

  @Option(
      names = "--check-timeout",
      paramLabel = "SECONDS",
      description =
          "How long the answer check may search the many states that slow queries can have seen. An answer that is then undecided fails the run.")
  int searchSeconds = 900;

  @Mixin LoadOptions loadOptions = new LoadOptions();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the measurement, during which the rate rises for the first half.")
  int warmUpSeconds = 60;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of the measurement.")
  int durationSeconds = 60;

  @Option(
      names = "--profile",
      paramLabel = "SECONDS",
      description =
          "How long each template then runs alone to measure its CPU and rows; 0 omits this.")
  double profileSeconds = 0.4;

  @Option(
      names = "--find-max-rate",
      description = "Also search for the highest rate with p99 <= 1 s.")
  boolean findsHighestRate;

  @Option(
      names = "--step-duration",
      paramLabel = "SECONDS",
      description = "The length of the steps that locate that rate.")
  int stepSeconds = 8;

  @Option(
      names = "--confirm-duration",
      paramLabel = "SECONDS",
      description = "How long that rate must then hold.")
  int confirmationSeconds = 60;

  @Option(
      names = "--saturate",
      paramLabel = "SECONDS",
      description =
          "How long a closed loop then runs the mix, and its look-ups alone, for the CPU per query at saturation and the roofline rate; 0 omits this.")
  int saturationSeconds;

  @Option(
      names = "--further-rates",
      split = ",",
      paramLabel = "RATE",
      description = "Also measures these rates in turn, until one has a p99 over 1 s.")
  List<Double> furtherRates = List.of();

  @Option(
      names = "--check-share",
      paramLabel = "SHARE",
      description = "The share of the answers, drawn at random, that is checked.")
  double checkShare = 1;

  @Option(
      names = "--reference",
      paramLabel = "postgresql|duckdb",
      description =
          "The engine that checks the answers. DuckDB needs no copy of the data, but is slower per answer, and tolerates one unit in a decimal's last digit.")
  ReferenceEngine referenceEngine = ReferenceEngine.POSTGRESQL;

  @Option(
      names = "--workers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Lets these processes of bench worker hold the connections.")
  List<String> workerAddresses = List.of();

  void validateOptions() {
    loadOptions.validateOptions(durationSeconds, stepSeconds, confirmationSeconds);
    if (warmUpSeconds < 0 || saturationSeconds < 0 || !(profileSeconds >= 0)) {
      throw new SandboxException("--warm-up, --saturate and --profile must not be negative");
    }
    if (!furtherRates.stream().allMatch(rate -> rate > 0)) {
      throw new SandboxException("--further-rates must be positive, but are " + furtherRates);
    }
    if (!(checkShare > 0 && checkShare <= 1)) {
      throw new SandboxException(
          "--check-share must be above 0 and at most 1, but is " + checkShare);
    }
    listWorkers("");
  }

  List<WorkerAddress> listWorkers(String password) {
    return workerAddresses.stream()
        .map(text -> WorkerAddress.parseAddress(text, password))
        .toList();
  }
}
