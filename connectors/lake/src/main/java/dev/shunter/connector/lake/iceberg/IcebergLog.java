package dev.shunter.connector.lake.iceberg;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.UnservedTableException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The Iceberg table in the directory {@code prefix}, at its newest metadata file. Creating {@code
 * vN.metadata.json} is itself the commit. A file with a UUID in its name is written before a commit
 * in a catalog, so it is read only if {@code assumesCommitted}.
 */
public record IcebergLog(String prefix, boolean assumesCommitted) implements TableLog {
  private static final Pattern METADATA_NAME =
      Pattern.compile("v?(\\d{1,18})(-[\\p{XDigit}-]{36})?(\\.gz)?\\.metadata\\.json(\\.gz)?");

  @Override
  public List<StoredObject> listObjects(ObjectStore store) {
    TreeMap<Long, List<StoredObject>> objectsByVersion = new TreeMap<>();
    for (StoredObject object : store.listObjects(prefix + "metadata/", false)) {
      Matcher name = METADATA_NAME.matcher(object.getFileName());
      if (name.matches()) {
        objectsByVersion
            .computeIfAbsent(Long.parseLong(name.group(1)), _ -> new ArrayList<>())
            .add(object);
      }
    }
    return objectsByVersion.isEmpty() ? List.of() : objectsByVersion.lastEntry().getValue();
  }

  @Override
  public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
    if (objects.size() != 1) {
      throw new UnservedTableException(
          "it has no single newest Iceberg metadata file; configure its iceberg_catalog");
    }
    if (!assumesCommitted && objects.getFirst().getFileName().contains("-")) {
      throw new UnservedTableException(
          "only its Iceberg catalog knows whether \"%s\" was committed; configure iceberg_catalog, or set iceberg_assume_committed if no commit is running or has failed"
              .formatted(objects.getFirst().path()));
    }
    return new IcebergTable(objects.getFirst(), prefix, files).readVersion();
  }
}
