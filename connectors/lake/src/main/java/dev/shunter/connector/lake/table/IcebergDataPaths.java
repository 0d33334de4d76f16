package dev.shunter.connector.lake.table;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/**
 * The directories into which Iceberg tables write data files, which can be away from their
 * metadata.
 */
final class IcebergDataPaths {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern METADATA_PATH = Pattern.compile(".*\\.metadata\\.json(\\.gz)?");
  private static final List<String> DATA_PATH_PROPERTIES =
      List.of("write.data.path", "write.object-storage.path", "write.folder-storage.path");

  private final Supplier<Collection<StoredObject>> objects;
  private final MetadataFiles files;
  private final Supplier<List<String>> prefixes = Suppliers.memoize(this::findPrefixes);

  /**
   * Takes all {@code objects} of the store, and reads none before the first {@link #containsPath}.
   */
  IcebergDataPaths(Supplier<Collection<StoredObject>> objects, MetadataFiles files) {
    this.objects = objects;
    this.files = files;
  }

  boolean containsPath(String path) {
    return prefixes.get().stream().anyMatch(path::startsWith);
  }

  private List<String> findPrefixes() {
    List<String> found = new ArrayList<>();
    Map<String, StoredObject> newestFilesByDirectory = new HashMap<>();
    for (StoredObject object : objects.get()) {
      String path = object.path();
      if (object.size() < 0 && path.matches("(.*/)?metadata/?")) {
        found.add(path.replaceFirst("metadata/?$", "data/"));
      } else if (object.size() > 0 && METADATA_PATH.matcher(path).matches()) {
        newestFilesByDirectory.merge(
            path.substring(0, path.lastIndexOf('/') + 1),
            object,
            BinaryOperator.maxBy(Comparator.comparingLong(StoredObject::modifiedMillis)));
      }
    }
    newestFilesByDirectory.values().forEach(object -> found.addAll(readPrefixes(object)));
    return found;
  }

  private List<String> readPrefixes(StoredObject metadataFile) {
    try {
      InputStream content = new ByteArrayInputStream(files.readBytes(metadataFile));
      JsonNode metadata =
          JSON.readTree(
              metadataFile.getFileName().contains(".gz") ? new GZIPInputStream(content) : content);
      String location =
          DATA_PATH_PROPERTIES.stream()
              .map(name -> metadata.path("properties").path(name).textValue())
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(metadata.path("location").asText().replaceFirst("/?$", "/data"));
      return List.of(files.resolvePath(location.endsWith("/") ? location : location + "/"));
    } catch (BackendUnavailableException | BackendOverloadedException e) {
      throw e;
    } catch (IOException | SqlException _) {
      // The file is not readable Iceberg metadata, or its data is outside the lake.
      return List.of();
    }
  }
}
