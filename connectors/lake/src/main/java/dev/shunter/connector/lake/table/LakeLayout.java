package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Assigns paths to tables, and names the tables. */
public final class LakeLayout {
  /** Of two nested prefixes, the inner one comes first. */
  private final Map<String, String> declaredNames = new TreeMap<>(Comparator.reverseOrder());

  /** Takes the configured path of each declared table, by name, without outer slashes. */
  public LakeLayout(Map<String, String> declaredPaths) {
    declaredPaths.forEach(
        (name, path) -> {
          declaredNames.put(path, name);
          declaredNames.put(path + "/", name);
        });
  }

  Set<String> getDeclaredNames() {
    return Set.copyOf(declaredNames.values());
  }

  boolean isDeclared(String prefix) {
    return declaredNames.containsKey(prefix);
  }

  /** Tests whether {@code path} belongs to a table that is declared inside {@code prefix}. */
  boolean isInNestedDeclaration(String path, String prefix) {
    return declaredNames.keySet().stream()
        .anyMatch(
            declared -> declared.length() > prefix.length() && DataPaths.isCovered(path, declared));
  }

  /**
   * Returns the prefix of the table that holds {@code path}, or null if the path is hidden. It is
   * the innermost declared path, or else the last named directory above any partition.
   */
  @Nullable String findTablePrefix(String path) {
    for (String prefix : declaredNames.keySet()) {
      if (DataPaths.isCovered(path, prefix)) {
        return DataPaths.isHidden(path.substring(prefix.length())) ? null : prefix;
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
          if (names.contains(name) && !store.listObjects(prefix, false).isEmpty()) {
            found.add(name);
          }
        });
    searchDirectory(names, store, "", found);
    return found;
  }

  private static void searchDirectory(
      Set<String> names, ObjectStore store, String directory, Set<String> found) {
    for (StoredObject object : store.listObjects(directory, false)) {
      String path = object.path();
      if (path.equals(directory) || DataPaths.isHidden(path)) {
        continue;
      }
      String tableName = deriveTableName(path);
      if (names.contains(tableName)) {
        found.add(tableName);
      }
      String namePrefix = path.replace('/', '_');
      if (object.isDirectory() && names.stream().anyMatch(name -> name.startsWith(namePrefix))) {
        searchDirectory(names, store, path, found);
      }
    }
  }

  /** Returns the declared name, or else the prefix with underscores; empty for the location. */
  String getTableName(String prefix) {
    String declaredName = declaredNames.get(prefix);
    return declaredName != null ? declaredName : deriveTableName(prefix);
  }

  private static String deriveTableName(String prefix) {
    return DataPaths.removeExtension(prefix.replaceFirst("/$", "")).replace('/', '_');
  }
}
