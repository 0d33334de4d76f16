package dev.shunter.connector.lake.iceberg;

import dev.shunter.connector.lake.delta.DeltaLog;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.UnservedTableException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/** A Delta table whose directory also has Iceberg metadata. It is refused once Iceberg is ahead. */
public record DualFormatLog(DeltaLog deltaLog, IcebergLog icebergLog) implements TableLog {
  /**
   * The properties by which UniForm and XTable mark the Iceberg metadata that they derive from
   * Delta's.
   */
  private static final List<String> MIRROR_PROPERTIES = List.of("delta-version", "XTABLE_METADATA");

  @Override
  public List<StoredObject> listObjects(ObjectStore store) {
    return Stream.concat(
            deltaLog.listObjects(store).stream(), icebergLog.listObjects(store).stream())
        .toList();
  }

  @Override
  public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
    List<StoredObject> icebergObjects =
        objects.stream()
            .filter(object -> object.path().startsWith(icebergLog.prefix() + "metadata/"))
            .toList();
    List<StoredObject> deltaObjects =
        objects.stream().filter(object -> !icebergObjects.contains(object)).toList();
    TableVersion version = deltaLog.readVersion(deltaObjects, files);
    TableMetadata metadata;
    try {
      metadata = icebergLog.readNewestMetadata(icebergObjects, files);
    } catch (RuntimeException e) {
      // Only the modification times can show that unreadable metadata is a leftover.
      if (MetadataFiles.translateFailure(e) instanceof UnservedTableException
          && findLastWriteMillis(icebergObjects) <= findLastWriteMillis(deltaObjects)) {
        return version;
      }
      throw e;
    }
    if (MIRROR_PROPERTIES.stream().noneMatch(metadata.properties()::containsKey)
        && metadata.lastUpdatedMillis() > deltaLog.readLastCommitMillis(deltaObjects, files)
        && !hasSameRows(version, metadata, files)) {
      throw new UnservedTableException(
          "its Iceberg metadata is newer than its Delta log, and has other rows; remove the log of the format that is not written");
    }
    return version;
  }

  private boolean hasSameRows(
      TableVersion deltaVersion, TableMetadata metadata, MetadataFiles files) {
    IcebergTable table = new IcebergTable(metadata, icebergLog.prefix(), files);
    return collectPaths(table.readVersion()).equals(collectPaths(deltaVersion))
        && (metadata.currentSnapshot() == null
            || metadata.currentSnapshot().deleteManifests(table).isEmpty());
  }

  private static Set<String> collectPaths(TableVersion version) {
    return version.files().stream().map(file -> file.object().path()).collect(Collectors.toSet());
  }

  private static long findLastWriteMillis(List<StoredObject> objects) {
    return objects.stream().mapToLong(StoredObject::modifiedMillis).max().orElse(0);
  }
}
