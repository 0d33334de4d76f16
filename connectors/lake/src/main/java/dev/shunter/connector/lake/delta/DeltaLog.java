package dev.shunter.connector.lake.delta;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.TypeWidening;
import dev.shunter.connector.lake.table.UnservedTableException;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Table;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The log of the Delta Lake table in the directory {@code prefix}, replayed by Delta Kernel. */
public record DeltaLog(String prefix) implements TableLog {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public List<StoredObject> listObjects(ObjectStore store) {
    return TableLog.listLogFiles(
        store, prefix + "_delta_log/", name -> name.matches("\\d.*\\.(json|parquet)"));
  }

  @Override
  public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
    DeltaEngine engine = new DeltaEngine(new DeltaFiles(prefix, objects, files));
    Snapshot snapshot = Table.forPath(engine, DeltaFiles.TABLE_LOCATION).getLatestSnapshot(engine);
    List<TableColumn> columns =
        snapshot.getSchema().fields().stream()
            .map(field -> new TableColumn(field.getName(), convertType(field.getDataType()), true))
            .toList();
    List<DataFile> dataFiles = new ArrayList<>();
    try (CloseableIterator<FilteredColumnarBatch> batches =
        snapshot.getScanBuilder().build().getScanFiles(engine, true)) {
      batches.forEachRemaining(
          batch ->
              batch
                  .getRows()
                  .forEachRemaining(
                      row -> dataFiles.add(DeltaEntry.createDataFile(row, snapshot, engine))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TableVersion(columns, snapshot.getPartitionColumnNames(), dataFiles);
  }

  /**
   * Returns the time of the last commit among {@code objects}. A copy resets the modification time,
   * so that counts only for a commit without the optional {@code commitInfo}.
   */
  public long readLastCommitMillis(List<StoredObject> objects, MetadataFiles files) {
    StoredObject commit =
        objects.stream()
            .filter(object -> object.getFileName().matches("\\d+\\.json"))
            .max(Comparator.comparing(StoredObject::path))
            .orElseGet(objects::getLast);
    if (commit.path().endsWith(".json")) {
      try (MappingIterator<JsonNode> actions =
          JSON.readerFor(JsonNode.class).readValues(files.readBytes(commit))) {
        while (actions.hasNextValue()) {
          JsonNode timestamp = actions.nextValue().path("commitInfo").path("timestamp");
          if (timestamp.isNumber()) {
            return timestamp.longValue();
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return commit.modifiedMillis();
  }

  static Type convertType(DataType type) {
    return switch (type) {
      case DecimalType decimal -> Type.createNumeric(decimal.getPrecision(), decimal.getScale());
      case StructType _, MapType _ -> Type.JSONB;
      case ArrayType array -> TypeWidening.createListType(convertType(array.getElementType()));
      case StringType string when !string.equals(StringType.STRING) ->
          throw new UnservedTableException("the Delta feature collations is not supported");
      default ->
          switch (type.toString()) {
            case "boolean" -> Type.BOOLEAN;
            case "byte", "short" -> Type.SMALLINT;
            case "integer" -> Type.INTEGER;
            case "long" -> Type.BIGINT;
            case "float" -> Type.REAL;
            case "double" -> Type.DOUBLE;
            case "string" -> Type.TEXT;
            case "binary" -> Type.BYTEA;
            case "date" -> Type.DATE;
            case "timestamp" -> Type.TIMESTAMPTZ;
            case "timestamp_ntz" -> Type.TIMESTAMP;
            default ->
                throw new UnservedTableException("the Delta type " + type + " is not supported");
          };
    };
  }
}
