package dev.shunter.sandbox.command;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.network.NetworkConditions;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The command-line options that mean the same to {@code sandbox up} and to the benchmarks. */
public class CommonSandboxOptions {
  @Option(
      names = "--planners",
      showDefaultValue = Visibility.ALWAYS,
      paramLabel = "COUNT",
      description = "The number of planners; 0 starts only the backends.")
  public int plannerCount = 3;

  @Option(
      names = "--engines",
      showDefaultValue = Visibility.ALWAYS,
      paramLabel = "standin|real|mysql|mariadb",
      description = "The backends.")
  public Engines engines = Engines.STANDIN;

  @Option(
      names = "--no-change-feeds",
      description = "Omits PostgreSQL's publication and Neo4j's plugin from real engines.")
  public boolean areChangeFeedsDisabled;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.ALWAYS,
      description = "The seed of the generated data and of a workload.")
  public long seed = 1;

  @Option(
      names = "--data",
      paramLabel = "PARQUET_DIR",
      description = "Loads one SCHEMA.TABLE.parquet file per table instead of generating data.")
  public @Nullable Path dataDirectory;

  @Option(
      names = "--exploration-share",
      showDefaultValue = Visibility.ALWAYS,
      paramLabel = "SHARE",
      description = "The share of queries that may be experiments.")
  public double explorationShare = 0.05;

  @Option(
      names = "--copy-share",
      paramLabel = "SHARE",
      description = "Limits each planner's copies to this share of the data's uncompressed values.")
  public @Nullable Double copyShare;

  @Option(
      names = "--profile-seed",
      paramLabel = "SEED",
      description = "Draws the stand-ins' unit costs at random.")
  public @Nullable Long profileSeed;

  @Option(
      names = {"--round-trip-ms", "--delay"},
      paramLabel = "MS",
      description = "Adds this delay between planners and backends.")
  public @Nullable Double roundTripMillis;

  @Option(
      names = {"--bandwidth-mbit", "--bandwidth"},
      paramLabel = "MBIT_S",
      description = "Caps each backend's link, in each direction; 0 for no cap.")
  public @Nullable Double megabitsPerSecond;

  /** Returns a builder with these options, which prints its progress. */
  protected SandboxOptions.Builder createBuilder(Path sandboxDirectory) {
    SandboxOptions.Builder builder =
        SandboxOptions.createBuilder(sandboxDirectory)
            .plannerCount(plannerCount)
            .engines(engines)
            .disableChangeFeeds(areChangeFeedsDisabled)
            .seed(seed)
            .dataDirectory(dataDirectory)
            .explorationShare(explorationShare)
            .copyShare(copyShare)
            .profileSeed(profileSeed)
            .progress(System.out::println);
    if (roundTripMillis != null || megabitsPerSecond != null) {
      builder.network(
          new NetworkConditions(
              Objects.requireNonNullElse(roundTripMillis, 0.0),
              Objects.requireNonNullElse(megabitsPerSecond, 0.0)));
    }
    return builder;
  }
}
