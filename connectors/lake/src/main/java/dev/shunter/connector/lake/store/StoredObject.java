package dev.shunter.connector.lake.store;

/**
 * One version of a file, or a directory.
 *
 * @param path relative to the lake's location, with slashes; that of a directory ends with one
 * @param size negative if the entry exists and cannot be read; {@code version} is then the reason
 * @param version changes whenever the content does; empty for a directory if the store has none
 * @param modifiedMillis distinguishes two objects of equal content
 */
public record StoredObject(String path, long size, String version, long modifiedMillis) {
  public static StoredObject createDirectory(String path) {
    return new StoredObject(path, 0, "", 0);
  }

  public boolean isDirectory() {
    return path.endsWith("/");
  }

  public String getFileName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  StoredObject withPath(String newPath) {
    return new StoredObject(newPath, size, version, modifiedMillis);
  }
}
