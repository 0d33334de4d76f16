package dev.shunter.bench.peak;

import dev.shunter.bench.answer.ReferenceEngine;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.ClosedLoop;
import dev.shunter.bench.trino.TrinoServer;
import dev.shunter.bench.workload.Mix;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job: the peak mix under open-loop load, with every answer checked. */
@Command(
    name = "peak",
    description =
        "Runs the peak mix under open-loop load, and checks every answer against PostgreSQL.")
public final class PeakCommand implements Callable<Integer> {
  enum TargetKind {
    SHUNTER,
    PULL,
    PUSH,
    BIND,
    ORDERED,
    PRIOR,
    POSTGRESQL,
    POSTGRES_FDW,
    TRINO,
    TRINO_REORDERED;

    boolean isTrino() {
      return this == TRINO || this == TRINO_REORDERED;
    }

    boolean isPostgres() {
      return this == POSTGRESQL || this == POSTGRES_FDW;
    }
  }

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Option(
      names = "--target",
      split = ",",
      paramLabel = "TARGET",
      description =
          "The systems to measure in turn: shunter, a fixed policy (pull, push, bind, ordered, prior), postgresql (one server with all the data), postgres_fdw (a second server that federates that one), trino, trino_reordered (joins ordered by hand).")
  private List<TargetKind> targetKinds = List.of(TargetKind.SHUNTER);

  @Option(names = "--policy", description = "The value of shunter.policy.")
  private String policy = "learned";

  @Option(
      names = "--mix",
      paramLabel = "NAME|DIRECTORY",
      description =
          "The templates: peak, validation, portal, dispatch, billing, operations, stationary, holdout, or a directory with your own.")
  private String mixName = "peak";

  @Mixin private RunOptions runOptions = new RunOptions();

  @Option(
      names = "--trino-warm-up",
      paramLabel = "SECONDS",
      description = "Saturating load after Trino starts, for its JIT compiler.")
  private int trinoWarmUpSeconds = 180;

  private @Nullable TrinoServer trino;
  private Mix mix = Mix.PEAK;
  private ParameterDomains domains = ParameterDomains.EMPTY;

  @Override
  public Integer call() throws SQLException {
    runOptions.validateOptions();
    if (!runOptions.isStatic && environmentOptions.rotation != 0) {
      throw new SandboxException("--rotate-backends needs --no-writers");
    }
    mix = Mix.readMix(mixName);
    List<String> resultLines = new ArrayList<>();
    boolean isCorrect = true;
    try (BenchEnvironment environment =
        new BenchEnvironment(environmentOptions, this::omitUnusedProcesses)) {
      requireSupportedOptions(environment.getSandbox());
      domains =
          ParameterDomains.readDomains(
              environment.getDataset(), environmentOptions.seed, mix.domains());
      for (TargetKind kind : targetKinds) {
        Target target =
            switch (kind) {
              case SHUNTER, PULL, PUSH, BIND, ORDERED, PRIOR ->
                  Target.createShunter(environment, getPolicy(kind));
              case POSTGRESQL, POSTGRES_FDW ->
                  Target.createPostgres(environment, kind == TargetKind.POSTGRES_FDW);
              case TRINO, TRINO_REORDERED ->
                  prepareTrino(environment, kind == TargetKind.TRINO_REORDERED);
            };
        isCorrect &=
            new TargetRun(
                    runOptions, environment, kind, target, mix, domains, environmentOptions.seed)
                .measureTarget(
                    target.hasBackendCounters() ? getPolicy(kind) : "none", resultLines::add);
      }
    }
    resultLines.forEach(System.out::println);
    return isCorrect ? 0 : 1;
  }

  private void requireSupportedOptions(Sandbox sandbox) {
    if (!runOptions.workerAddresses.isEmpty()
        && targetKinds.stream().anyMatch(TargetKind::isTrino)) {
      throw new SandboxException("--workers cannot drive Trino");
    }
    boolean hasReference = sandbox.findReference() != null;
    if (hasReference
        && runOptions.isAppendOnly
        && targetKinds.stream().anyMatch(TargetKind::isPostgres)) {
      throw new SandboxException(
          "--append-only with a PostgreSQL target would leave rows in the sandbox's reference");
    }
    if ((hasReference || runOptions.referenceEngine == ReferenceEngine.DUCKDB)
        && !sandbox.getAddedDatasets().isEmpty()) {
      throw new SandboxException(
          "the rows of \"sandbox grow\" are missing in DuckDB and in the reference of --reference-host");
    }
  }

  private Target prepareTrino(BenchEnvironment environment, boolean isReordered)
      throws SQLException {
    if (trino == null) {
      trino = new TrinoServer(environment);
      Target target = Target.createTrino(environment, trino, true);
      System.out.printf("Warming Trino up for %d s%n", trinoWarmUpSeconds);
      try (ClosedLoop loop =
          new ClosedLoop(target.endpoints(), Runtime.getRuntime().availableProcessors() / 2 + 1)) {
        loop.runQueries(
            new PeakWorkload(mix, domains, ~environmentOptions.seed, target.rewrite()),
            Duration.ofSeconds(trinoWarmUpSeconds));
      }
    }
    return Target.createTrino(environment, trino, isReordered);
  }

  private void omitUnusedProcesses(SandboxOptions.Builder builder) {
    if (targetKinds.stream().allMatch(kind -> kind.isTrino() || kind.isPostgres())) {
      builder.plannerCount(0);
    }
  }

  private String getPolicy(TargetKind kind) {
    return kind == TargetKind.SHUNTER ? policy : kind.name().toLowerCase(Locale.ROOT);
  }
}
