package dev.shunter.connector.lake.store;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Read access to files. Every method reports an unreachable store as HV00N. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /**
   * Lists, ordered by path, at least the objects in a directory, or the file of that path.
   *
   * @param prefix a directory if it is empty or ends with a slash
   * @param isRecursive whether to list the content of subdirectories, or only their names
   */
  List<StoredObject> listObjects(String prefix, boolean isRecursive);

  /** Tests whether a file is visible while it is written. */
  boolean hasPartialWrites();

  /** Tests whether two files have equal versions exactly if they are links to one file. */
  default boolean hasLinks() {
    return false;
  }

  /** Tests whether creating and deleting a file changes the listed version of its directory. */
  boolean hasDirectoryVersions();

  /**
   * Reads bytes of exactly the listed version of an object.
   *
   * @throws dev.shunter.core.connector.SnapshotChangedException if it was replaced or removed
   */
  byte[] readRange(StoredObject object, ByteRange range, ReadScope scope);

  /** Tests whether a revocation of the right to read {@code object} changes its version. */
  default boolean hasVersionedRights(StoredObject object) {
    return false;
  }

  void checkHealth();

  /** Returns the {@link System#nanoTime} of the latest successful request or call. */
  long getLastResponseNanos();

  @Override
  void close();

  /** Tests whether every further write to the file would change the version of {@code object}. */
  default boolean hasStableVersion(StoredObject object) {
    return true;
  }

  /**
   * Returns a version of {@code object} to read within {@code scope}. If the listed one is not yet
   * stable and the file is small and new or renamed, that is a copy in memory, which needs no wait.
   */
  default StoredObject pinObject(StoredObject object, ReadScope scope) {
    return object;
  }

  /**
   * Waits while {@code object} may be a file that is half overwritten. Its old footer is then still
   * valid, so only its rows need the wait.
   */
  default void awaitCompleteContent(StoredObject object, ReadScope scope) {}

  /**
   * Tests whether {@code object} may be what an unfinished writer has left of an older file, whose
   * footer is then still in place.
   */
  default boolean mayHaveOutdatedFooter(StoredObject object, ReadScope scope) {
    return false;
  }

  /** Waits until {@link #hasStableVersion}. Only content that is read afterwards may be cached. */
  default void awaitStableVersion(StoredObject object, ReadScope scope) {
    while (!hasStableVersion(object)) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      scope.throwIfAborted();
    }
  }
}
