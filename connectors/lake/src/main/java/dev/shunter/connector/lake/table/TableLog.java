package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.List;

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
}
