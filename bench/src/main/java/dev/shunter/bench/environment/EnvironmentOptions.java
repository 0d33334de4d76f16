package dev.shunter.bench.environment;

import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.command.CommonSandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that select or describe the sandbox of a benchmark. */
public final class EnvironmentOptions extends CommonSandboxOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Use this running sandbox, and ignore the options that describe a new one.")
  public @Nullable Path directory;

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description =
          "Keep the backends' files in DIR, so that a later run with the same options loads nothing. Each run starts from an empty model.")
  public @Nullable Path retainedDirectory;

  @Option(
      names = "--scale",
      description = "The scale factor of the generated data; 1 is 16 million rows.")
  public double scale = 1;

  @Option(names = "--port", description = "The first port of the sandbox; 0 finds a free range.")
  public int port;

  @Option(
      names = "--rotate-backends",
      paramLabel = "STEPS",
      description = "Serve each schema from the kind of store that is this many positions further.")
  public int rotation;

  @Option(names = "--no-copies", description = "The same as --copy-share 0.")
  public boolean omitsCopies;

  SandboxOptions.Builder createBuilder(Path sandboxDirectory, DatasetSchema schema) {
    DatasetSchema rotated = rotateKinds(schema);
    SandboxOptions.Builder builder = createBuilder(sandboxDirectory);
    if (omitsCopies) {
      builder.copyShare(0.0);
    }
    return builder.schema(rotated).scale(scale).port(port);
  }

  private DatasetSchema rotateKinds(DatasetSchema schema) {
    List<BackendKind> kinds = new ArrayList<>(schema.backends().values());
    Collections.rotate(kinds, -rotation);
    DatasetSchema rotated = schema;
    for (String backend : schema.backends().keySet()) {
      rotated = rotated.withKind(backend, kinds.removeFirst());
    }
    return rotated;
  }
}
