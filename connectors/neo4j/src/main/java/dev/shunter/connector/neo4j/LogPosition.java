package dev.shunter.connector.neo4j;

import dev.shunter.core.connector.TableState;
import java.util.Comparator;
import java.util.List;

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

  /** Returns a value that differs after a constraint has been dropped. */
  Object identifySchema() {
    return List.of(epochNumber, schemaVersion);
  }

  @Override
  public int compareTo(TableState.Position other) {
    return ORDER.compare(this, (LogPosition) other);
  }
}
