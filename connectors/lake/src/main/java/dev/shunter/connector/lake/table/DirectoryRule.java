package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a directory without a declaration is one table: it has a single data file, or
 * only Parquet files with generated names and compatible columns. See journal/lake-table-rule.md.
 *
 * @param files the Parquet files in a listing of {@code directory}
 * @param otherFiles its data files in other formats
 */
record DirectoryRule(
    String tableName,
    String directory,
    Map<DataFile, Summary> files,
    List<StoredObject> otherFiles) {
  /**
   * Throws {@link UnservedTableException} unless the files are evidently one table.
   *
   * @param isWholeTable whether the listing has all files of the directory
   */
  void requireOneTable(boolean isWholeTable) {
    List<StoredObject> objects = listObjects();
    boolean isSingleFile =
        isWholeTable && objects.size() == 1 && DataPaths.hasDataName(objects.getFirst());
    String cause = isSingleFile ? null : describeNames(objects);
    if (cause == null) {
      cause = describeColumns(Maps.filterValues(files, Summary::hasReadableRows));
    }
    if (cause != null) {
      throw new UnservedTableException(
          "%s%s; %s"
              .formatted(
                  cause,
                  otherFiles.isEmpty() ? "" : ", and " + describeOtherFormat(),
                  Declarations.describeChoice(
                      declareOneTable(),
                      new TableSplit(tableName, directory, objects).declareTables())));
    }
    requireOneFormat();
  }

  /** Throws {@link UnservedTableException} if the table would lack the rows of a file. */
  void requireOneFormat() {
    if (!otherFiles.isEmpty() && !files.isEmpty()) {
      throw new UnservedTableException(
          "%s; convert it, or to read the table without it, declare %s"
              .formatted(describeOtherFormat(), declareOneTable()));
    }
  }

  private @Nullable String describeNames(List<StoredObject> objects) {
    Map<String, StoredObject> objectsByBasePath = new HashMap<>();
    for (StoredObject object : objects) {
      String baseName = GeneratedNames.findBaseName(object.getFileName());
      if (baseName == null || TableSplit.findOwnDirectory(object, directory) != null) {
        return "no writer generates the path \"%s\" by default, so the files of \"%s\" may be different datasets or repeat rows"
            .formatted(object.path(), directory);
      }
      if (objectsByBasePath.put(DataPaths.getParent(object.path()) + baseName, object)
          instanceof StoredObject other) {
        return "\"%s\" and \"%s\" differ only in their extensions, so they may repeat rows"
            .formatted(other.path(), object.path());
      }
    }
    return null;
  }

  /** Files of different partitions share no rows, so each may have its own stored columns. */
  private static @Nullable String describeColumns(Map<DataFile, Summary> files) {
    Map<Map<String, String>, DataFile> filesByValues = new HashMap<>();
    for (DataFile file : files.keySet()) {
      DataFile first = files.keySet().iterator().next();
      if (!file.partitionValues().keySet().equals(first.partitionValues().keySet())) {
        return describePair(first, file, "are partitioned by different columns");
      }
      DataFile other = filesByValues.computeIfAbsent(file.removePadding(), _ -> file);
      if (!other.partitionValues().equals(file.partitionValues())
          && file.partitionValues().keySet().stream()
              .anyMatch(requireNonNull(files.get(file))::lacksColumn)) {
        return describePair(other, file, "are in two spellings of one partition");
      }
    }
    for (Collection<Map.Entry<DataFile, Summary>> partition :
        Multimaps.index(List.copyOf(files.entrySet()), file -> file.getKey().partitionValues())
            .asMap()
            .values()) {
      Map<Summary, DataFile> examples = new HashMap<>();
      partition.forEach(file -> examples.putIfAbsent(file.getValue(), file.getKey()));
      if (examples.size() > 1 && describeDisjointColumns(examples) instanceof String cause) {
        return cause;
      }
    }
    return TableSchemas.describeRespelledColumn(files);
  }

  private static @Nullable String describeDisjointColumns(Map<Summary, DataFile> examples) {
    Map.Entry<Summary, DataFile> widest =
        Collections.max(
            examples.entrySet(),
            Comparator.comparingInt(example -> example.getKey().getDataColumnNames().size()));
    Set<String> allNames = widest.getKey().getDataColumnNames();
    for (Map.Entry<Summary, DataFile> example : examples.entrySet()) {
      if (!allNames.containsAll(example.getKey().getDataColumnNames())) {
        return describePair(
            example.getValue(), widest.getValue(), "each have a column that the other lacks");
      }
    }
    return null;
  }

  private static String describePair(DataFile first, DataFile second, String difference) {
    return "\"%s\" and \"%s\" %s"
        .formatted(first.object().path(), second.object().path(), difference);
  }

  private String describeOtherFormat() {
    return "\"%s\" may hold rows, but is not Parquet".formatted(otherFiles.getFirst().path());
  }

  /** A declared path fails on a file such as {@code old.orc}, which only patterns leave out. */
  private Declarations declareOneTable() {
    return otherFiles.stream().anyMatch(DataPaths::hasDataName)
        ? new Declarations().addFiles(tableName, directory, listObjects(), otherFiles)
        : new Declarations().addPath(tableName, directory);
  }

  private List<StoredObject> listObjects() {
    return files.keySet().stream().map(DataFile::object).toList();
  }
}
