package dev.shunter.connector.neo4j;

import dev.shunter.core.connector.History;
import dev.shunter.core.connector.TableState;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A committed state in the plugin's change log.
 *
 * @param epoch lasts from one start of the server to the next
 * @param signature authorizes reads of the changes after {@code sequence}
 * @param schemaVersion changes at least when an index or a constraint is dropped
 */
record LogPosition(History epoch, long sequence, long signature, long schemaVersion)
    implements TableState.Position {
  private static final Pattern SNAPSHOT_ID = Pattern.compile("log:(-?\\d+):(-?\\d+)");

  /** Returns null for a bookmark. The result only serves to read the changes after it. */
  static @Nullable LogPosition parseSnapshotId(String snapshotId) {
    Matcher parts = SNAPSHOT_ID.matcher(snapshotId);
    return parts.matches()
        ? new LogPosition(
            History.createDecoded(""),
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2)),
            0)
        : null;
  }

  /** {@code values} start with the columns of {@code shunter.readPosition}. */
  static LogPosition parseValues(List<?> values, Function<String, History> epochFinder) {
    return new LogPosition(
        epochFinder.apply((String) values.get(0)),
        (Long) values.get(1),
        (Long) values.get(2),
        (Long) values.get(3));
  }

  List<?> encodeValues() {
    return List.of(epoch.id(), sequence, signature, schemaVersion);
  }

  String formatSnapshotId() {
    return "log:" + sequence + ":" + signature;
  }

  /** Returns a value that differs after a constraint has been dropped. */
  Object identifySchema() {
    return List.of(epoch.id(), schemaVersion);
  }

  @Override
  public int compareTo(TableState.Position other) {
    LogPosition position = (LogPosition) other;
    return epoch.comparePositions(position.epoch, Long.compare(sequence, position.sequence));
  }
}
