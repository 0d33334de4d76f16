package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.text.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Lists the objects that decide about the tables of some names. Omits the directories that belong
 * to tables of other names, since a table's name starts with its directory's path.
 */
final class PartialListing {
  private final ObjectStore store;
  private final LakeLayout layout;
  private final Set<String> names;
  private final List<String> declaredPrefixes;
  private final List<StoredObject> objects = new ArrayList<>();

  PartialListing(ObjectStore store, LakeLayout layout, Set<String> names) {
    this.store = store;
    this.layout = layout;
    this.names = names;
    declaredPrefixes =
        layout.listDeclaredPrefixes(names).stream().map(DataPaths::removePatterns).toList();
  }

  /** A statement can spell only the start of a long name. */
  static boolean isSelected(Set<String> names, String tableName) {
    return names.contains(tableName) || names.contains(Texts.truncateName(tableName));
  }

  List<StoredObject> listObjects() {
    addDirectory("");
    return objects;
  }

  private void addDirectory(String directory) {
    if (declaredPrefixes.contains(directory)) {
      objects.addAll(store.listObjects(directory, true));
      return;
    }
    List<StoredObject> children = store.listObjects(directory, false);
    List<String> subdirectories =
        children.stream()
            .filter(StoredObject::isDirectory)
            .map(StoredObject::path)
            .filter(path -> !path.equals(directory))
            .toList();
    // One recursive listing is cheaper than one for each partition.
    if (subdirectories.stream()
        .map(path -> getDirectoryName(directory, path))
        .anyMatch(name -> DataPaths.isPartition(name) || DataPaths.isAnonymous(name))) {
      objects.addAll(store.listObjects(directory, true));
      return;
    }
    objects.addAll(children);
    for (String path : subdirectories) {
      if (isSelected(names, layout.getTableName(path))
          || mayHoldMarker(getDirectoryName(directory, path), path)) {
        objects.addAll(store.listObjects(path, true));
      } else if (mayContainTable(path)) {
        addDirectory(path);
      }
    }
  }

  private boolean mayContainTable(String directory) {
    String namePrefix = Texts.truncateName(directory.replace('/', '_'));
    return names.stream().anyMatch(name -> name.startsWith(namePrefix))
        || declaredPrefixes.stream().anyMatch(prefix -> prefix.startsWith(directory));
  }

  /** Tests whether a directory can make its parent a table in a {@link TableFormat}. */
  private static boolean mayHoldMarker(String name, String path) {
    return name.equals("metadata") || name.equals("snapshot") || TableFormat.findRoot(path) != null;
  }

  private static String getDirectoryName(String parent, String path) {
    return path.substring(parent.length(), path.length() - 1);
  }
}
