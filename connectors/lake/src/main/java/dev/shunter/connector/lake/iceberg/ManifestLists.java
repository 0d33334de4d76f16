package dev.shunter.connector.lake.iceberg;

import static org.apache.iceberg.SnapshotSummary.ADDED_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.ADDED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.DELETED_DUPLICATE_FILES;
import static org.apache.iceberg.SnapshotSummary.DELETED_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.REMOVED_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.UnservedTableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Detects a truncated manifest list, which Avro's reader takes for a shorter one. */
final class ManifestLists {
  private ManifestLists() {}

  /** Throws XX001 unless {@code content} ends with the sync marker that ends its header. */
  static void requireCompleteBlocks(String location, byte[] content) {
    int headerLength;
    try (DataFileReader<Object> reader =
        new DataFileReader<>(new SeekableByteArrayInput(content), new GenericDatumReader<>())) {
      headerLength = (int) reader.previousSync();
    } catch (IOException _) {
      throw createFailure(location, "it has no complete Avro header");
    }
    int markerLength = DataFileConstants.SYNC_SIZE;
    if (!Arrays.equals(
        content,
        headerLength - markerLength,
        headerLength,
        content,
        content.length - markerLength,
        content.length)) {
      throw createFailure(location, "it ends inside an Avro block");
    }
  }

  /**
   * Throws XX001 if the current snapshot has fewer files than its summary, as after a cut between
   * blocks.
   */
  static void requireAllManifests(TableMetadata metadata, IcebergTable io) {
    Snapshot snapshot = metadata.currentSnapshot();
    long missingCount = snapshot == null ? 0 : countMissingFiles(snapshot, io);
    if (missingCount > 0
        && (snapshot.allManifests(io).isEmpty() || isNewDeficit(metadata, missingCount, io))) {
      throw createFailure(
          snapshot.manifestListLocation(),
          "it lacks " + missingCount + " files that the snapshot's summary counts");
    }
  }

  /** Removing a file that was appended twice leaves the totals of all later summaries too high. */
  private static boolean isNewDeficit(TableMetadata metadata, long missingCount, IcebergTable io) {
    Snapshot snapshot = metadata.currentSnapshot();
    long unexplainedCount =
        missingCount
            - countRemovedDuplicates(snapshot, io)
            - sumCounts(snapshot, DELETED_DUPLICATE_FILES);
    if (unexplainedCount <= 0) {
      return false;
    }
    if (countMissingFilesOfParent(metadata, io) instanceof Long inheritedCount) {
      return unexplainedCount > inheritedCount;
    }
    if (countMissingFilesOfExpiredParent(snapshot, io) instanceof Long inheritedCount) {
      return unexplainedCount > inheritedCount;
    }
    boolean isFirst = snapshot.parentId() == null && snapshot.sequenceNumber() <= 1;
    return isFirst || hasUnlistedManifest(snapshot, io);
  }

  /**
   * Returns null if the current snapshot has no readable parent. Earlier metadata has an expired
   * one, whose id PyIceberg removes from its child.
   */
  private static @Nullable Long countMissingFilesOfParent(TableMetadata metadata, IcebergTable io) {
    long snapshotId = metadata.currentSnapshot().snapshotId();
    if (findParent(metadata, snapshotId) instanceof Snapshot parent) {
      return countMissingFiles(parent, io);
    }
    try {
      for (TableMetadata.MetadataLogEntry entry : metadata.previousFiles().reversed()) {
        TableMetadata earlier = io.readEarlierMetadata(entry.file());
        if (earlier.snapshot(snapshotId) == null) {
          return null;
        }
        if (findParent(earlier, snapshotId) instanceof Snapshot parent) {
          return countMissingFiles(parent, io);
        }
      }
      return null;
    } catch (UnservedTableException _) {
      // The writer has deleted the earlier metadata or the parent's manifest list.
      return null;
    }
  }

  /**
   * Returns null unless the manifest list of the parent of {@code snapshot} has outlived all
   * metadata that names it. The parent's totals follow from the changes in its child's summary.
   */
  private static @Nullable Long countMissingFilesOfExpiredParent(
      Snapshot snapshot, IcebergTable io) {
    String location = snapshot.manifestListLocation();
    String path = io.resolvePath(location);
    String parentPrefix = "snap-" + readParentId(location, io) + "-";
    List<String> parentNames =
        io.listDirectory(getDirectory(path)).stream()
            .map(StoredObject::getFileName)
            .filter(name -> name.startsWith(parentPrefix) && name.endsWith(".avro"))
            .toList();
    if (parentNames.size() != 1) {
      return null;
    }
    ObjectNode parent = JsonUtil.mapper().createObjectNode();
    parent.put("snapshot-id", 0).put("timestamp-ms", 0);
    parent.put("manifest-list", getDirectory(location) + parentNames.getFirst());
    long parentTotal =
        sumCounts(snapshot, TOTAL_DATA_FILES_PROP, TOTAL_DELETE_FILES_PROP)
            - sumCounts(snapshot, ADDED_FILES_PROP, ADDED_DELETE_FILES_PROP)
            + sumCounts(snapshot, DELETED_FILES_PROP, REMOVED_DELETE_FILES_PROP);
    return countMissingFiles(parentTotal, SnapshotParser.fromJson(parent.toString()), io);
  }

  /** A manifest list's header keeps the parent's id, which an expiration removes elsewhere. */
  private static @Nullable String readParentId(String location, IcebergTable io) {
    try (var reader =
        new DataFileStream<>(io.newInputFile(location).newStream(), new GenericDatumReader<>())) {
      return reader.getMetaString("parent-snapshot-id");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getDirectory(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  private static long sumCounts(Snapshot snapshot, String... properties) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    return Arrays.stream(properties)
        .mapToLong(property -> Long.parseLong(summary.getOrDefault(property, "0")))
        .sum();
  }

  private static @Nullable Snapshot findParent(TableMetadata metadata, long snapshotId) {
    Long parentId = metadata.snapshot(snapshotId).parentId();
    return parentId == null ? null : metadata.snapshot(parentId);
  }

  /**
   * Tests whether a manifest that {@code snapshot} does not list lies beside one that it does. If
   * none does, no entry of its list is lost.
   */
  private static boolean hasUnlistedManifest(Snapshot snapshot, IcebergTable io) {
    Set<String> knownPaths =
        Stream.concat(
                Stream.of(snapshot.manifestListLocation()),
                snapshot.allManifests(io).stream().map(ManifestFile::path))
            .map(io::resolvePath)
            .collect(Collectors.toSet());
    return knownPaths.stream()
        .map(ManifestLists::getDirectory)
        .distinct()
        .flatMap(directory -> io.listDirectory(directory).stream())
        .anyMatch(
            object ->
                object.path().endsWith(".avro")
                    && !object.getFileName().startsWith("snap-")
                    && !knownPaths.contains(object.path()));
  }

  /** Returns how many more entries {@code snapshot} has deleted than its summary counts. */
  private static long countRemovedDuplicates(Snapshot snapshot, FileIO io) {
    long entryCount =
        snapshot.dataManifests(io).stream()
            .filter(manifest -> Objects.equals(manifest.snapshotId(), snapshot.snapshotId()))
            .mapToLong(manifest -> Objects.requireNonNullElse(manifest.deletedFilesCount(), 0))
            .sum();
    return Math.max(0, entryCount - sumCounts(snapshot, DELETED_FILES_PROP));
  }

  /** Returns 0 if the summary or the manifest list omits its optional counts. */
  private static long countMissingFiles(Snapshot snapshot, FileIO io) {
    return countMissingFiles(
        sumCounts(snapshot, TOTAL_DATA_FILES_PROP, TOTAL_DELETE_FILES_PROP), snapshot, io);
  }

  private static long countMissingFiles(long totalCount, Snapshot snapshot, FileIO io) {
    long missingCount = totalCount;
    for (ManifestFile manifest : snapshot.allManifests(io)) {
      if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
        return 0;
      }
      missingCount -= manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    return missingCount;
  }

  private static SqlException createFailure(String location, String reason) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "the Iceberg manifest list \"%s\" is truncated: %s".formatted(location, reason));
  }
}
