package dev.shunter.connector.lake.iceberg;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.UnservedTableException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The Iceberg table in the directory {@code prefix}, at its newest metadata file. Creating {@code
 * vN.metadata.json} is itself the commit. A file with a UUID in its name is written before a commit
 * in a catalog, so it is read only if {@code assumesCommitted}.
 */
public record IcebergLog(String prefix, boolean assumesCommitted) implements TableLog {
  private static final Pattern METADATA_NAME =
      Pattern.compile("v?(\\d{1,18})(-[\\p{XDigit}-]{36})?(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /**
   * Returns each file that can be the last of a history. A directory has several histories after a
   * table was registered in a catalog, or dropped and created again.
   */
  @Override
  public List<StoredObject> listObjects(ObjectStore store) {
    return TableLog.listLogFiles(store, prefix + "metadata/", METADATA_NAME.asMatchPredicate())
        .stream()
        .collect(Collectors.partitioningBy(IcebergLog::isCatalogFile))
        .values()
        .stream()
        .flatMap(IcebergLog::streamHistoryEnds)
        .toList();
  }

  @Override
  public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
    return new IcebergTable(readNewestMetadata(objects, files), prefix, files).readVersion();
  }

  TableMetadata readNewestMetadata(List<StoredObject> objects, MetadataFiles files) {
    Map<StoredObject, TableMetadata> contents = new HashMap<>();
    Function<StoredObject, TableMetadata> reader =
        object -> contents.computeIfAbsent(object, _ -> IcebergTable.readMetadata(object, files));
    List<StoredObject> catalogFiles = objects.stream().filter(IcebergLog::isCatalogFile).toList();
    List<StoredObject> pathFiles =
        objects.stream().filter(object -> !isCatalogFile(object)).toList();
    boolean isInCatalog =
        pathFiles.isEmpty()
            || findSuccessor(getHighestFile(pathFiles), catalogFiles, reader) != null;
    StoredObject newest = getHighestFile(isInCatalog ? catalogFiles : pathFiles);
    if (isInCatalog && !assumesCommitted) {
      throw new UnservedTableException(
          "only its Iceberg catalog knows whether \"%s\" was committed; configure iceberg_catalog, or set iceberg_assume_committed if no commit is running or has failed"
              .formatted(newest.path()));
    }
    if (findSuccessor(newest, objects, reader) instanceof StoredObject successor) {
      throw new UnservedTableException(
          "\"%s\" is newer than \"%s\", so the directory holds two Iceberg histories; configure iceberg_catalog, or remove the files of the older history"
              .formatted(successor.path(), newest.path()));
    }
    return reader.apply(newest);
  }

  /** A history ends at a number that more files have than the next, or at the last written file. */
  private static Stream<StoredObject> streamHistoryEnds(List<StoredObject> objects) {
    Map<Long, Long> fileCounts =
        objects.stream()
            .collect(Collectors.groupingBy(IcebergLog::parseNumber, Collectors.counting()));
    StoredObject lastWritten =
        objects.stream()
            .max(
                Comparator.comparingLong(StoredObject::modifiedMillis)
                    .thenComparingLong(IcebergLog::parseNumber))
            .orElse(null);
    return objects.stream()
        .filter(
            object ->
                object.equals(lastWritten)
                    || fileCounts.getOrDefault(parseNumber(object), 0L)
                        > fileCounts.getOrDefault(parseNumber(object) + 1, 0L));
  }

  private static StoredObject getHighestFile(List<StoredObject> objects) {
    long highestNumber = objects.stream().mapToLong(IcebergLog::parseNumber).max().orElse(0);
    List<StoredObject> highestFiles =
        objects.stream().filter(object -> parseNumber(object) == highestNumber).toList();
    if (highestFiles.size() != 1) {
      throw new UnservedTableException(
          "it has no single newest Iceberg metadata file; configure its iceberg_catalog");
    }
    return highestFiles.getFirst();
  }

  /**
   * Returns one of {@code candidates} that was written after {@code object}, by their content,
   * since a copy resets modification times.
   */
  private static @Nullable StoredObject findSuccessor(
      StoredObject object,
      List<StoredObject> candidates,
      Function<StoredObject, TableMetadata> reader) {
    for (StoredObject candidate : candidates) {
      if (!candidate.equals(object)
          && !hasAncestor(reader.apply(object), candidate)
          && (hasAncestor(reader.apply(candidate), object)
              || reader.apply(candidate).lastUpdatedMillis()
                  > reader.apply(object).lastUpdatedMillis())) {
        return candidate;
      }
    }
    return null;
  }

  private static boolean hasAncestor(TableMetadata metadata, StoredObject object) {
    return metadata.previousFiles().stream()
        .anyMatch(entry -> entry.file().endsWith("/" + object.getFileName()));
  }

  private static boolean isCatalogFile(StoredObject object) {
    return object.getFileName().contains("-");
  }

  private static long parseNumber(StoredObject object) {
    return Long.parseLong(METADATA_NAME.matcher(object.getFileName()).replaceFirst("$1"));
  }
}
