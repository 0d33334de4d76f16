package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Waits for programs that write a file under its final name. */
public final class UnfinishedFiles {
  /** A file that stays unchanged for this long has no writer. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final String backendName;
  private final ObjectStore store;
  private final FooterCache footers;

  public UnfinishedFiles(String backendName, ObjectStore store, FooterCache footers) {
    this.backendName = backendName;
    this.store = store;
    this.footers = footers;
  }

  /**
   * Returns if {@code object}, which has no footer, is not being written.
   *
   * @throws SnapshotChangedException when its writer has finished
   */
  void awaitWriter(StoredObject object, ReadScope scope) {
    long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT.toNanos();
    List<StoredObject> current = List.of(object);
    while (!current.isEmpty() && isBeingWritten(current.getFirst(), scope)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SnapshotChangedException.createNonRetryable(
            backendName,
            "\"%s\" is still being written; write under a name that starts with _, and then rename the file"
                .formatted(object.path()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      scope.throwIfAborted();
      current = store.listObjects(object.path(), false);
    }
    if (!current.equals(List.of(object))) {
      throw new SnapshotChangedException(backendName);
    }
  }

  /** Tests whether {@code object} was modified so recently that it can have a writer. */
  boolean canHaveWriter(StoredObject object) {
    return store.hasPartialWrites()
        && Math.abs(System.currentTimeMillis() - object.modifiedMillis())
            <= IDLE_TIMEOUT.toMillis();
  }

  private boolean isBeingWritten(StoredObject object, ReadScope scope) {
    if (!canHaveWriter(object)) {
      return false;
    }
    try {
      footers.probeFile(object, scope);
      return false;
    } catch (SqlException e) {
      return e instanceof SnapshotChangedException || e.getState() == ParquetFile.INCOMPLETE_STATE;
    }
  }
}
