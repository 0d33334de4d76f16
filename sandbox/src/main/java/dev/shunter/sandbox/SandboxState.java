package dev.shunter.sandbox;

import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of sandbox.json.
 *
 * @param directory where the sandbox was created, which its configuration files name; null if
 *     unknown
 * @param dataFingerprint the sizes and modification times of the supplied data files
 * @param isComplete whether the first start finished, so that the backends hold all the data
 */
record SandboxState(
    int formatVersion,
    @Nullable String directory,
    int firstPort,
    String dataFingerprint,
    boolean isComplete,
    SandboxSpecification specification) {
  static final int FORMAT_VERSION = 1;

  static @Nullable SandboxState findIn(Path directory) {
    Path file = getFile(directory);
    if (!Files.exists(file)) {
      return null;
    }
    SandboxState state = Json.readFile(file, SandboxState.class);
    if (state.formatVersion != FORMAT_VERSION) {
      throw new SandboxException(
          file + " has format version " + state.formatVersion + "; expected " + FORMAT_VERSION);
    }
    return state;
  }

  /** Returns the directory in which the sandbox was created, if that is another one. */
  @Nullable Path findOtherOrigin(Path currentDirectory) {
    if (directory == null) {
      return null;
    }
    Path origin = Path.of(directory);
    return Files.exists(origin)
            && Tasks.callStep("read " + origin, () -> Files.isSameFile(origin, currentDirectory))
        ? null
        : origin;
  }

  void writeTo(Path directory) {
    Json.writeFile(getFile(directory), this);
  }

  SandboxState markComplete(Path currentDirectory) {
    return new SandboxState(
        formatVersion,
        Objects.requireNonNullElse(directory, currentDirectory.toString()),
        firstPort,
        dataFingerprint,
        true,
        specification);
  }

  SandboxLayout createLayout(Path directory) {
    return new SandboxLayout(directory, specification, firstPort);
  }

  private static Path getFile(Path directory) {
    return directory.resolve("sandbox.json");
  }
}
