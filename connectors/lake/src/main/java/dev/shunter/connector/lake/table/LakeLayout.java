package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns paths to tables, and names the tables. */
public final class LakeLayout {
  private static final String ICEBERG_METADATA_DIRECTORY = "metadata/";

  /** Of two nested prefixes, the inner one comes first. Patterns precede their directory. */
  private static final Comparator<String> PRECEDENCE =
      Comparator.<String>comparingInt(prefix -> DataPaths.removePatterns(prefix).length())
          .thenComparing(DataPaths::hasPatterns)
          .reversed();

  private final Map<String, String> declaredNames =
      new TreeMap<>(PRECEDENCE.thenComparing(Comparator.naturalOrder()));

  private final Set<String> plainParquetNames;
  private final boolean hasTablePerDirectory;

  /**
   * @param declaredPaths by name, each declared table's path without outer slashes, or the result
   *     of {@link DataPaths#createPatternPrefix}
   * @param plainParquetNames the declared tables whose files belong to no table format
   * @param hasTablePerDirectory whether each directory is one table, whatever its files' names
   */
  public LakeLayout(
      Map<String, String> declaredPaths,
      Set<String> plainParquetNames,
      boolean hasTablePerDirectory) {
    this.plainParquetNames = plainParquetNames;
    this.hasTablePerDirectory = hasTablePerDirectory;
    declaredPaths.forEach(
        (name, path) -> {
          declaredNames.put(path, name);
          if (!DataPaths.hasPatterns(path)) {
            declaredNames.put(path + "/", name);
          }
        });
  }

  Set<String> getDeclaredNames() {
    return Set.copyOf(declaredNames.values());
  }

  /** Returns the prefixes of those of {@code names} that are declared. */
  List<String> listDeclaredPrefixes(Set<String> names) {
    return declaredNames.keySet().stream()
        .filter(prefix -> names.contains(declaredNames.get(prefix)))
        .toList();
  }

  boolean isDeclared(String prefix) {
    return declaredNames.containsKey(prefix);
  }

  boolean isPlainParquet(String prefix) {
    return declaredNames.get(prefix) instanceof String name && plainParquetNames.contains(name);
  }

  /** Tests whether only its files can show that {@code prefix} is one table. */
  boolean needsEvidence(String prefix) {
    return !hasTablePerDirectory && !isDeclared(prefix);
  }

  /** Tests whether {@code path} belongs to a table that is declared inside {@code prefix}. */
  boolean isInNestedTable(String path, String prefix) {
    return declaredNames.keySet().stream()
            .anyMatch(
                declared ->
                    PRECEDENCE.compare(declared, prefix) < 0
                        && DataPaths.isSelected(path, declared))
        || (hasTablePerDirectory
            && !isDeclared(prefix)
            && TableFormat.findRoot(path) == null
            && findTablePrefix(path) instanceof String owner
            && !owner.equals(prefix));
  }

  /**
   * Returns the files among {@code objects} that a declaration inside {@code prefix} could select.
   */
  List<StoredObject> selectFiles(String prefix, List<StoredObject> objects) {
    return objects.stream()
        .filter(
            object ->
                !object.isDirectory()
                    && findTablePrefix(object.path()) instanceof String owner
                    && (DataPaths.hasPatterns(owner) || !isInNestedTable(object.path(), prefix)))
        .toList();
  }

  Stream<String> streamPatternPrefixes() {
    return declaredNames.keySet().stream().filter(DataPaths::hasPatterns);
  }

  /** Throws if the patterns of {@code prefix} and of another table both select {@code path}. */
  void rejectSecondDeclaration(String path, String prefix) {
    if (DataPaths.hasPatterns(prefix)) {
      declaredNames.forEach(
          (other, name) -> {
            if (!other.equals(prefix)
                && PRECEDENCE.compare(other, prefix) == 0
                && DataPaths.isSelected(path, other)) {
              throw new UnservedTableException(
                  "\"%s\" also matches tables.%s.files; change the patterns so that each file matches one table"
                      .formatted(path, name));
            }
          });
    }
  }

  /**
   * Returns the prefix of the table that holds {@code path}, or null if the path is hidden. It is
   * the innermost declared path, or else the last named directory above any partition.
   */
  @Nullable String findTablePrefix(String path) {
    for (String prefix : declaredNames.keySet()) {
      if (DataPaths.isSelected(path, prefix)) {
        return DataPaths.isHidden(path.substring(DataPaths.removePatterns(prefix).length()))
            ? null
            : prefix;
      }
    }
    if (DataPaths.isHidden(path)) {
      return null;
    }
    List<String> directories = DataPaths.splitDirectories(path);
    int prefixLength = directories.isEmpty() ? path.length() : 0;
    int offset = 0;
    for (String directory : directories) {
      if (DataPaths.isPartition(directory)) {
        break;
      }
      offset += directory.length() + 1;
      if (prefixLength == 0 || !DataPaths.isAnonymous(directory)) {
        prefixLength = offset;
      }
    }
    return path.substring(0, prefixLength);
  }

  /** Returns those of {@code names} that a path could give a table, without a full listing. */
  public Set<String> searchTables(Set<String> names, ObjectStore store) {
    Set<String> found = new HashSet<>();
    declaredNames.forEach(
        (prefix, name) -> {
          if (names.contains(name)
              && (DataPaths.hasPatterns(prefix)
                  ? DataPaths.listCoveredObjects(store, prefix).stream()
                      .anyMatch(object -> prefix.equals(findTablePrefix(object.path())))
                  : hasTableFile(prefix, store, prefix))) {
            found.add(name);
          }
        });
    searchDirectory(names, store, "", found);
    return found;
  }

  private void searchDirectory(
      Set<String> names, ObjectStore store, String directory, Set<String> found) {
    for (StoredObject object : store.listObjects(directory, false)) {
      String path = object.path();
      if (path.equals(directory) || DataPaths.isHidden(path)) {
        continue;
      }
      String tableName = getTableName(path);
      if (names.contains(tableName)
          && (object.isDirectory() ? hasTableFile(path, store, path) : mayHoldRows(object))) {
        found.add(tableName);
      }
      String namePrefix = path.replace('/', '_');
      if (object.isDirectory() && names.stream().anyMatch(name -> name.startsWith(namePrefix))) {
        searchDirectory(names, store, path, found);
      }
    }
  }

  /**
   * Tests whether {@code listedPath} holds data or a format's marker of the table at {@code
   * prefix}. Lists no directory of another table, and stops at the first match.
   */
  private boolean hasTableFile(String prefix, ObjectStore store, String listedPath) {
    for (StoredObject object : store.listObjects(listedPath, false)) {
      String path = object.path();
      if (TableFormat.findRoot(path) instanceof TableFormat.Root root
          && root.prefix().equals(prefix)) {
        return true;
      }
      boolean isOwned = prefix.equals(findTablePrefix(path));
      if (isOwned && (isDeclared(prefix) ? object.size() != 0 : mayHoldRows(object))) {
        return true;
      }
      if (object.isDirectory()
          && !path.equals(listedPath)
          && (isOwned || path.equals(prefix + ICEBERG_METADATA_DIRECTORY))
          && hasTableFile(prefix, store, path)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHoldRows(StoredObject object) {
    return object.size() != 0 && !DataPaths.hasTextName(object);
  }

  /** Returns the declared name, or else the prefix with underscores; empty for the location. */
  String getTableName(String prefix) {
    String declaredName = declaredNames.get(prefix);
    if (declaredName != null) {
      return declaredName;
    }
    return DataPaths.removeExtension(prefix.replaceFirst("/$", "")).replace('/', '_');
  }
}
