package dev.shunter.connector.lake.store;

import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/**
 * One version of a file, or a directory.
 *
 * @param path relative to the lake's location, with slashes; that of an inner directory ends with
 *     one
 * @param size negative if the entry exists and cannot be read; {@code version} is then the reason
 * @param version changes whenever the content does; empty for a directory if the store has none
 * @param modifiedMillis distinguishes two objects of equal content
 */
public record StoredObject(String path, long size, String version, long modifiedMillis) {
  private static final String IMMUTABLE_PREFIX = "immutable:";

  /**
   * Describes a file that a table's log lists, and so never changes. {@code entryId} identifies the
   * table and the commit.
   */
  public static StoredObject createImmutable(String path, long size, String entryId) {
    return new StoredObject(path, size, IMMUTABLE_PREFIX + entryId, 0);
  }

  public static StoredObject createDirectory(String path) {
    return new StoredObject(path, 0, "", 0);
  }

  boolean isImmutable() {
    return version.startsWith(IMMUTABLE_PREFIX);
  }

  /** Returns the error for a read that does not find this version. */
  SqlException createMissingError(String backendName) {
    return isImmutable()
        ? new SqlException(
            SqlState.IO_ERROR,
            "file \"%s\" of backend \"%s\" is in its table's log, but is missing or too short"
                .formatted(path, backendName))
        : new SnapshotChangedException(backendName);
  }

  public boolean isDirectory() {
    return path.isEmpty() || path.endsWith("/");
  }

  public String getFileName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  StoredObject withPath(String newPath) {
    return new StoredObject(newPath, size, version, modifiedMillis);
  }
}
