package dev.shunter.sandbox.write;

import dev.shunter.sandbox.engine.Change;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Produces the transactions of one writer. Not thread-safe. */
interface CommitSource {
  String getLabel();

  String getBackend();

  /** Returns the mean time between commits. */
  Duration getInterval();

  /** Returns the changes of the next commit. */
  List<Change> createChanges() throws IOException;

  /** Returns the changes that reverse all that {@link #createChanges} has returned. */
  List<Change> createReversal();
}
