package dev.shunter.connector.lake.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.error.SqlException;
import java.net.URI;
import java.util.List;
import java.util.Objects;

/** Reads the logs, manifests and delete files of table formats. Thread-safe. */
public final class MetadataFiles {
  private static final long MAXIMUM_BYTE_COUNT =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final ObjectStore store;
  private final FooterCache footers;
  private final String location;

  /** Each commit replays the log, of which only the last files are new. */
  private final Cache<StoredObject, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_BYTE_COUNT)
          .weigher((StoredObject _, byte[] content) -> content.length)
          .executor(Runnable::run)
          .build();

  public MetadataFiles(URI location, ObjectStore store, FooterCache footers) {
    this.store = store;
    this.footers = footers;
    String bucket = location.getScheme().equals("s3") ? "s3://" + location.getAuthority() : "";
    this.location = bucket + location.getPath().replaceFirst("/?$", "/");
  }

  /** Returns the error that a library has wrapped in {@code exception}, or else its own reason. */
  public static SqlException translateFailure(RuntimeException exception) {
    for (Throwable cause : Throwables.getCausalChain(exception)) {
      if (cause instanceof SqlException failure) {
        return failure;
      }
    }
    Throwable cause = Throwables.getRootCause(exception);
    return new UnservedTableException(
        "its Delta or Iceberg metadata is not readable: "
            + Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  /** Returns the path in the store of an unescaped absolute location, which must be inside it. */
  public String resolvePath(String absoluteLocation) {
    String normalized =
        absoluteLocation.replaceFirst("^s3[an]:", "s3:").replaceFirst("^file:/+", "/");
    if (!normalized.startsWith(location)
        || normalized.startsWith(location + "/")
        || normalized.contains("/../")) {
      throw new UnservedTableException(
          "\"" + absoluteLocation + "\" is outside the backend's location");
    }
    return normalized.substring(location.length());
  }

  /** As {@link #resolvePath(String)}, but {@code tableLocation} stands for {@code tablePrefix}. */
  public String resolvePath(String absoluteLocation, String tableLocation, String tablePrefix) {
    String directory = tableLocation.endsWith("/") ? tableLocation : tableLocation + "/";
    return resolvePath(
        absoluteLocation.startsWith(directory)
            ? location + tablePrefix + absoluteLocation.substring(directory.length())
            : absoluteLocation);
  }

  /** Returns the current version of a file whose size is unknown. */
  public StoredObject describeFile(String path) {
    return store.listObjects(path, false).stream()
        .filter(object -> object.path().equals(path))
        .findFirst()
        .orElseThrow(() -> new UnservedTableException("its file \"" + path + "\" is missing"));
  }

  public List<StoredObject> listDirectory(String path) {
    return store.listObjects(path, false);
  }

  public byte[] readBytes(StoredObject object) {
    byte[] content = object.size() == 0 ? new byte[0] : contents.getIfPresent(object);
    if (content == null) {
      ReadScope scope = ReadScope.createWithoutDeadline();
      store.awaitStableVersion(object, scope);
      content = store.readRange(object, new ByteRange(0, object.size()), scope);
      contents.put(object, content);
    }
    return content;
  }

  public ParquetFile openParquet(StoredObject object, ReadScope scope) {
    return footers.getFile(object, scope);
  }
}
