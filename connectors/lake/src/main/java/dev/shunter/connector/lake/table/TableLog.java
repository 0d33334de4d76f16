package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.List;
import java.util.function.Predicate;

/** The metadata in which a table format lists its files. Has value equality. */
public interface TableLog {
  /** Returns the objects that identify the current version. */
  List<StoredObject> listObjects(ObjectStore store);

  /**
   * Reads the version that {@code objects} identify.
   *
   * @throws UnservedTableException naming a feature that is not supported
   */
  TableVersion readVersion(List<StoredObject> objects, MetadataFiles files);

  /**
   * Lists the files in {@code directory} whose name passes {@code nameFilter}.
   *
   * @throws UnservedTableException if the directory or one of those files cannot be read
   */
  static List<StoredObject> listLogFiles(
      ObjectStore store, String directory, Predicate<String> nameFilter) {
    List<StoredObject> objects =
        store.listObjects(directory, false).stream()
            .filter(
                object ->
                    object.path().equals(directory)
                        ? object.size() < 0
                        : nameFilter.test(object.getFileName()))
            .toList();
    objects.forEach(TableFiles::requireReadable);
    return objects;
  }
}
