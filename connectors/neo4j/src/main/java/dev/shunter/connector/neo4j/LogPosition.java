package dev.shunter.connector.neo4j;

import dev.shunter.core.connector.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A committed state in the plugin's change log.
 *
 * @param epochNumber increases with each server start that this process sees
 * @param signature authorizes reads of the changes after {@code sequence}
 * @param schemaVersion changes at least when an index or a constraint is dropped
 */
record LogPosition(long epochNumber, long sequence, long signature, long schemaVersion)
    implements TableState.Position {
  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::epochNumber).thenComparingLong(LogPosition::sequence);

  private static final Pattern SNAPSHOT_ID = Pattern.compile("log:(-?\\d+):(-?\\d+)");

  /** Returns null for a bookmark. The result only serves to read the changes after it. */
  static @Nullable LogPosition parseSnapshotId(String snapshotId) {
    Matcher parts = SNAPSHOT_ID.matcher(snapshotId);
    return parts.matches()
        ? new LogPosition(0, Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)), 0)
        : null;
  }

  String formatSnapshotId() {
    return "log:" + sequence + ":" + signature;
  }

  /** Returns a value that differs after a constraint has been dropped. */
  Object identifySchema() {
    return List.of(epochNumber, schemaVersion);
  }

  @Override
  public int compareTo(TableState.Position other) {
    return ORDER.compare(this, (LogPosition) other);
  }
}
