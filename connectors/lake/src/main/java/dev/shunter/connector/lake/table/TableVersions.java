package dev.shunter.connector.lake.table;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.concurrent.UpkeepThreads;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads each version of a table once, for all queries that need it. */
public final class TableVersions {
  private static final int MAXIMUM_FILE_COUNT = 400_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private record Key(TableLog log, List<StoredObject> objects) {}

  /** Carries a failure as a value, because the cache would log a failed future. */
  private record Outcome(TableVersion version, @Nullable SqlException failure) {}

  private final MetadataFiles files;
  private final AsyncCache<Key, Outcome> versions =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_FILE_COUNT)
          .weigher(
              (Key key, Outcome outcome) ->
                  Math.min(
                      key.objects().size() + outcome.version().files().size(),
                      MAXIMUM_FILE_COUNT / 4))
          .expireAfterAccess(IDLE_TIMEOUT)
          .executor(UpkeepThreads::forkTask)
          .buildAsync();

  public TableVersions(MetadataFiles files) {
    this.files = files;
  }

  /** Throws {@link UnservedTableException} if the format's library rejects the table. */
  TableVersion getVersion(TableLog log, List<StoredObject> objects, ReadScope scope) {
    Key key = new Key(log, objects);
    Outcome outcome = scope.awaitResult(versions.get(key, this::readVersion));
    if (outcome.failure() != null) {
      versions.synchronous().invalidate(key);
      throw outcome.failure();
    }
    return outcome.version();
  }

  private Outcome readVersion(Key key) {
    try {
      return new Outcome(key.log().readVersion(key.objects(), files), null);
    } catch (RuntimeException e) {
      return new Outcome(
          new TableVersion(List.of(), List.of(), List.of()), MetadataFiles.translateFailure(e));
    }
  }

  MetadataFiles getFiles() {
    return files;
  }
}
