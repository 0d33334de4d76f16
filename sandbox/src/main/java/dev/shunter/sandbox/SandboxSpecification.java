package dev.shunter.sandbox;

import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.network.NetworkConditions;
import dev.shunter.sandbox.process.HostAssignment;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options that determine a sandbox's content; {@link SandboxOptions.Builder} defines them. */
public record SandboxSpecification(
    int plannerCount,
    Engines engines,
    boolean areChangeFeedsDisabled,
    @Nullable Double copyShare,
    DatasetSchema schema,
    double scale,
    long seed,
    @Nullable String dataDirectory,
    int port,
    Map<String, Object> plannerSettings,
    String plannerJavaOptions,
    @Nullable Long profileSeed,
    @Nullable NetworkConditions network,
    HostAssignment hosts,
    @Nullable String secretsDirectory) {}
