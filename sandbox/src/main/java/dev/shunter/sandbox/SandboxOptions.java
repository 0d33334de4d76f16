package dev.shunter.sandbox;

import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.network.NetworkConditions;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Sandbox#up} creates.
 *
 * @param isDetached whether the processes outlive this JVM
 * @param progress receives one line per step
 */
public record SandboxOptions(
    Path directory,
    SandboxSpecification specification,
    boolean isDetached,
    Consumer<String> progress) {

  public static Builder createBuilder(Path directory) {
    return new Builder(directory);
  }

  /** Starts from 3 planners and five stand-ins with freight data at scale 0.1, on free ports. */
  public static final class Builder {
    private static final int MAXIMUM_PLANNER_COUNT = 128;

    private final Path directory;
    private final Map<String, Object> plannerSettings = new LinkedHashMap<>();
    private int plannerCount = 3;
    private Engines engines = Engines.STANDIN;
    private boolean areChangeFeedsDisabled;
    private @Nullable Double copyShare = 0.1;
    private DatasetSchema schema = DatasetSchema.loadFreight();
    private List<String> backendNames = List.of();
    private double scale = 0.1;
    private long seed = 1;
    private @Nullable Path dataDirectory;
    private int port;
    private @Nullable Long profileSeed;
    private @Nullable NetworkConditions network;
    private HostAssignment hosts = HostAssignment.LOOPBACK;
    private @Nullable Path secretsDirectory;
    private String plannerJavaOptions = "";
    private boolean isDetached;
    private Consumer<String> progress = _ -> {};

    private Builder(Path directory) {
      this.directory = directory.toAbsolutePath().normalize();
    }

    /** Sets the number of planners; 0 starts only the backends. */
    public Builder plannerCount(int value) {
      if (value < 0 || value > MAXIMUM_PLANNER_COUNT) {
        throw new SandboxException("the planner count must be between 0 and 128, but is " + value);
      }
      plannerCount = value;
      return this;
    }

    public Builder engines(Engines value) {
      engines = value;
      return this;
    }

    /** Omits PostgreSQL's publication and Neo4j's plugin, which leaves plain read-only access. */
    public Builder disableChangeFeeds(boolean value) {
      areChangeFeedsDisabled = value;
      return this;
    }

    /** Replaces the freight schema. Tables that the generator lacks need a data directory. */
    public Builder schema(DatasetSchema value) {
      schema = value;
      return this;
    }

    /** Starts only these backends. */
    public Builder backends(String... names) {
      backendNames = List.of(names);
      return this;
    }

    public Builder scale(double value) {
      FreightGenerator.checkScale(value);
      scale = value;
      return this;
    }

    public Builder seed(long value) {
      seed = value;
      return this;
    }

    /** Loads existing Parquet files instead of generating data. */
    public Builder dataDirectory(@Nullable Path value) {
      dataDirectory = value;
      return this;
    }

    /** Sets the first port of the range; 0 reserves a free range. */
    public Builder port(int value) {
      port = value;
      return this;
    }

    public Builder explorationShare(double value) {
      if (!(value >= 0 && value <= 1)) {
        throw new SandboxException(
            "the exploration share must be between 0 and 1, but is " + value);
      }
      return plannerSetting("exploration.query_share", value);
    }

    /**
     * Limits each planner's copies to a share of the data's values; null sets no limit. Default:
     * 0.1.
     */
    public Builder copyShare(@Nullable Double value) {
      if (value != null && !(value >= 0 && value <= 1)) {
        throw new SandboxException("the copy share must be between 0 and 1, but is " + value);
      }
      copyShare = value;
      return this;
    }

    /** Sets a value, by its dotted path, in the configuration of every planner. */
    public Builder plannerSetting(String path, Object value) {
      plannerSettings.put(path, value);
      return this;
    }

    /** Sets the planners' JVM options, separated by spaces. */
    public Builder plannerJavaOptions(String value) {
      plannerJavaOptions = value;
      return this;
    }

    /** Draws the stand-ins' unit costs at random from this seed. */
    public Builder profileSeed(@Nullable Long value) {
      profileSeed = value;
      return this;
    }

    /** Puts a proxy process, named BACKEND-proxy, between the planners and each backend. */
    public Builder network(@Nullable NetworkConditions value) {
      network = value;
      return this;
    }

    /** Spreads the processes over machines, which must then share a secrets directory. */
    public Builder hosts(HostAssignment value) {
      hosts = value;
      return this;
    }

    /** Uses the files of {@link SandboxSecrets#createFiles} instead of new ones. */
    public Builder secretsDirectory(@Nullable Path value) {
      secretsDirectory = value;
      return this;
    }

    public Builder detached(boolean value) {
      isDetached = value;
      return this;
    }

    public Builder progress(Consumer<String> value) {
      progress = value;
      return this;
    }

    public SandboxOptions build() {
      if (secretsDirectory == null && hosts.plannerHosts().stream().distinct().count() > 1) {
        throw new SandboxException(
            "planners on several hosts need shared secrets: run \"sandbox create-secrets\", copy"
                + " its directory to every host, and pass it as --secrets");
      }
      SandboxSpecification specification =
          new SandboxSpecification(
              plannerCount,
              engines,
              areChangeFeedsDisabled,
              copyShare,
              backendNames.isEmpty() ? schema : schema.selectBackends(backendNames),
              scale,
              seed,
              formatPath(dataDirectory),
              port,
              new LinkedHashMap<>(plannerSettings),
              plannerJavaOptions,
              profileSeed,
              network,
              hosts,
              formatPath(secretsDirectory));
      return new SandboxOptions(directory, specification, isDetached, progress);
    }

    private static @Nullable String formatPath(@Nullable Path path) {
      return path == null ? null : path.toAbsolutePath().normalize().toString();
    }
  }
}
