package dev.shunter.connector.lake.parquet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import org.jspecify.annotations.Nullable;

/** The parsed footers and page indexes of files, keyed by version and bounded in size. */
public final class FooterCache {
  private static final long MAXIMUM_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;

  private final String backendName;
  private final ObjectStore store;
  private final Cache<StoredObject, ParquetFile> files =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_BYTE_COUNT)
          .weigher((StoredObject _, ParquetFile file) -> file.estimateByteCount())
          .executor(Runnable::run)
          .build();

  public FooterCache(String backendName, ObjectStore store) {
    this.backendName = backendName;
    this.store = store;
  }

  public boolean containsFile(StoredObject object) {
    return files.getIfPresent(object) != null;
  }

  public @Nullable ParquetFile findCachedFile(StoredObject object) {
    return files.getIfPresent(object);
  }

  /** Tests whether the footer of {@code object} would stay cached after a revocation. */
  public boolean canOutliveRight(StoredObject object) {
    return !store.hasVersionedRights(object);
  }

  public void removeFile(StoredObject object) {
    files.invalidate(object);
  }

  /** Concurrent misses each read the footer, so that no query depends on another's cancellation. */
  public ParquetFile getFile(StoredObject object, ReadScope scope) {
    ParquetFile file = files.getIfPresent(object);
    if (file == null) {
      store.awaitStableVersion(object, scope);
      file = new ParquetFile(backendName, store, object, scope);
      files.put(object, file);
    }
    return file;
  }

  /** As {@link #getFile}, for a data file that only {@code scope} and its children will read. */
  public ParquetFile pinFile(StoredObject object, ReadScope scope) {
    StoredObject pinned = store.pinObject(object, scope);
    ParquetFile file = getFile(pinned, scope);
    store.awaitCompleteContent(pinned, scope);
    file.inspectFileTimes(scope);
    return file;
  }

  /**
   * As {@link #getFile}, but does not wait for a stable version, which a growing file never has.
   * The result is not valid for reading rows.
   */
  public ParquetFile probeFile(StoredObject object, ReadScope scope) {
    return store.hasStableVersion(object)
        ? getFile(object, scope)
        : new ParquetFile(backendName, store, object, scope);
  }
}
