package dev.shunter.access;

import com.google.common.collect.Comparators;
import dev.shunter.configuration.RecordBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The modification times of a users file and of the secret files of its passwords.
 *
 * @param modifiedAt of the users file; null if unknown
 * @param secretTimes by user name, the latest time of the regular files that its password names
 */
public record UsersFileTimes(@Nullable Instant modifiedAt, Map<String, Instant> secretTimes) {
  public static final UsersFileTimes UNKNOWN = new UsersFileTimes(null, Map.of());

  /** Reads the times of {@code file}, from which {@code binder} has read {@code content}. */
  public static UsersFileTimes readTimes(Path file, RecordBinder binder, UsersFile content)
      throws IOException {
    Map<String, Instant> secretTimes = new HashMap<>();
    for (String name : content.users().keySet()) {
      for (Path secretFile : binder.listSecretFiles("users." + name + ".password")) {
        if (Files.isRegularFile(secretFile)) {
          secretTimes.merge(name, readTime(secretFile), Comparators::max);
        }
      }
    }
    return new UsersFileTimes(readTime(file), secretTimes);
  }

  /** Returns the earlier value of each time that this or {@code other} has. */
  public UsersFileTimes mergeEarliest(UsersFileTimes other) {
    Map<String, Instant> merged = new HashMap<>(secretTimes);
    other.secretTimes.forEach((name, time) -> merged.merge(name, time, Comparators::min));
    boolean isOtherEarlier =
        modifiedAt == null || (other.modifiedAt != null && other.modifiedAt.isBefore(modifiedAt));
    return new UsersFileTimes(isOtherEarlier ? other.modifiedAt : modifiedAt, merged);
  }

  /** Returns null if {@code secretTimes} is empty. */
  public @Nullable Instant findLatestSecretTime() {
    return secretTimes.values().stream().max(Instant::compareTo).orElse(null);
  }

  /** A time in the future would make every later file outdated. */
  private static Instant readTime(Path file) throws IOException {
    return Comparators.min(Files.getLastModifiedTime(file).toInstant(), Instant.now());
  }
}
