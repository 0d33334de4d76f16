package dev.shunter.connector.lake.table;

import com.google.common.collect.Maps;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a table, declared or not, that holds a file twice. Each method throws {@link
 * UnservedTableException}.
 */
final class FileCopies {
  /** A partition of a number or a date with a suffix, or any partition with a temporary suffix. */
  private static final Pattern PARTITION_COPY =
      Pattern.compile(
          """
          (?x) (?<original> (?:[^/]*+/)*? (?<column>[^/=]+) =
            (?: \\d[-\\d]*+ (?= \\.[^\\d/] | ~ | [_\\ ][^/]*(?:\\p{L}{2}|\\() )
              | (?:19|20)\\d\\d[-\\d]*+ (?= [_\\ ]++[^\\d/] )
              | [^/]* (?= \\.(?:%s)/ ) )
          ) [^/]+/"""
              .formatted(DataPaths.TEMPORARY_SUFFIXES));

  private final String tableName;
  private final String directory;
  private final Map<DataFile, Summary> summaries;

  /** Ignores files without rows or a readable footer, which fail the queries that read them. */
  FileCopies(String tableName, String directory, Map<DataFile, Summary> files) {
    this.tableName = tableName;
    this.directory = directory;
    summaries = new LinkedHashMap<>(Maps.filterValues(files, Summary::hasReadableRows));
  }

  /** Requires a store in which only the links to one file have equal versions. */
  void rejectLinks() {
    Map<String, StoredObject> objectsByVersion = new HashMap<>();
    for (DataFile file : summaries.keySet()) {
      StoredObject object = file.object();
      if (objectsByVersion.putIfAbsent(object.version(), object) instanceof StoredObject other) {
        throw new UnservedTableException(
            "\"%s\" and \"%s\" are links to one file; remove one, or declare one as another table, as in %s"
                .formatted(other.path(), object.path(), new Declarations().addFile(object)));
      }
    }
  }

  /** Rejects a file or partition whose name is that of another with a suffix. */
  void rejectBackups() {
    Map<String, StoredObject> originals = new HashMap<>();
    Map<StoredObject, String> basePaths = new LinkedHashMap<>();
    TreeSet<String> parents = new TreeSet<>();
    for (DataFile file : summaries.keySet()) {
      FileName name = FileName.parseName(file.object().getFileName());
      String parent = DataPaths.getParent(file.object().path());
      parents.add(parent);
      if (name.suffix().isEmpty()) {
        originals.put(parent + name.base(), file.object());
      } else {
        basePaths.put(file.object(), parent + name.base());
      }
    }
    basePaths.values().retainAll(originals.keySet());
    basePaths.forEach(
        (copy, basePath) -> {
          if (originals.get(basePath) instanceof StoredObject original) {
            throw createRefusal(
                copy.path(), original.path(), declareCopies(new ArrayList<>(basePaths.keySet())));
          }
        });
    for (String parent : parents) {
      Matcher copy = PARTITION_COPY.matcher(parent);
      if (copy.lookingAt()) {
        String original = copy.group("original") + "/";
        String column = DataFile.decodeEscapes(copy.group("column"));
        if (parents.ceiling(original) instanceof String other
            && other.startsWith(original)
            && !(storesValue(copy.group(), column) && storesValue(original, column))) {
          throw createRefusal(
              copy.group(),
              original,
              new Declarations().addPath(tableName + "_copy", copy.group()));
        }
      }
    }
  }

  /** Tests whether each file of {@code partition} stores its directory's value as text. */
  private boolean storesValue(String partition, String column) {
    return Maps.filterKeys(summaries, file -> file.object().path().startsWith(partition))
        .values()
        .stream()
        .allMatch(
            summary ->
                summary.columns().contains(new TableColumn(column, Type.TEXT, true))
                    && !summary.independentNames().contains(column));
  }

  private Declarations declareCopies(List<StoredObject> copies) {
    Declarations declarations = new Declarations();
    copies.forEach(declarations::addFile);
    return declarations.addPath(tableName, directory);
  }

  /** Only a declaration with {@code files} includes a backup. */
  private UnservedTableException createRefusal(
      String path, String originalPath, Declarations separated) {
    return new UnservedTableException(
        "\"%s\" may be a staged or backup copy of \"%s\"; %s"
            .formatted(
                path,
                originalPath,
                Declarations.describeChoice(
                    new Declarations().addPatterns(tableName, directory, List.of("*")),
                    separated)));
  }
}
