package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import java.util.Map;

/** A session that can name the state that its statements saw, so that copies can be compared. */
public interface StateSession extends BackendSession {
  /**
   * Replaces {@link #verifySnapshot}, after at least one statement. Also returns the state of each
   * whole table that the session was opened for, whether or not a statement read it. These states
   * and the rows of all statements belong to one state that the backend had after the session was
   * opened. A table is omitted as by {@link CopySource#readBarrier}, or if its state is unknown;
   * the query then runs again without copies.
   *
   * @throws SnapshotChangedException if the statements may not have seen one snapshot
   */
  Map<Table, TableState> readStates();
}
