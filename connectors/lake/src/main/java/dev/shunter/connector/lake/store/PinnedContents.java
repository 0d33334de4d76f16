package dev.shunter.connector.lake.store;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The content of the files that one session read before their version was stable. Each gets the
 * hash of its content as its version, so that caches stay exact. Thread-safe.
 */
final class PinnedContents {
  private static final String VERSION_PREFIX = "content:";

  /** Further files are read once their version is stable. */
  private static final long MAXIMUM_BYTE_COUNT = 4 << 20;

  private final Map<StoredObject, StoredObject> pinnedObjects = new ConcurrentHashMap<>();
  private final Map<StoredObject, byte[]> contents = new ConcurrentHashMap<>();
  private final AtomicLong byteCount = new AtomicLong();

  static boolean isPinned(StoredObject object) {
    return object.version().startsWith(VERSION_PREFIX);
  }

  /**
   * Returns the same content for every call with one {@code object}; see {@link
   * ObjectStore#pinObject}.
   */
  StoredObject pinObject(StoredObject object, DirectoryStore store, ReadScope scope) {
    StoredObject pinned =
        pinnedObjects.computeIfAbsent(
            object, _ -> store.hasStableVersion(object) ? null : readObject(object, store, scope));
    return pinned == null ? object : pinned;
  }

  byte[] readRange(StoredObject pinned, ByteRange range) {
    return Arrays.copyOfRange(
        requireNonNull(contents.get(pinned)), (int) range.start(), (int) range.end());
  }

  /** Returns {@code object} itself if it may mix two versions, or does not fit. */
  private StoredObject readObject(StoredObject object, DirectoryStore store, ReadScope scope) {
    if (store.mayBeOverwrittenInPlace(object, scope)) {
      return object;
    }
    if (byteCount.addAndGet(object.size()) > MAXIMUM_BYTE_COUNT) {
      byteCount.addAndGet(-object.size());
      return object;
    }
    ByteRange range = new ByteRange(0, object.size());
    byte[] content = store.readRange(object, range, scope);
    // A write in place during the first read would not have changed the version.
    if (!Arrays.equals(content, store.readRange(object, range, scope))) {
      return object;
    }
    StoredObject pinned =
        new StoredObject(
            object.path(), object.size(), VERSION_PREFIX + Hashing.sha256().hashBytes(content), 0);
    contents.put(pinned, content);
    return pinned;
  }
}
