package dev.shunter.connector.lake.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.FieldSchema.Shape;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.LogEntry;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import io.delta.kernel.Snapshot;
import io.delta.kernel.data.Row;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.internal.util.ColumnMapping.ColumnMappingMode;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The {@code add} action of a data file. */
final class DeltaEntry implements LogEntry {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final DeltaEngine engine;
  private final StructType schema;
  private final ColumnMappingMode mappingMode;
  private final Map<String, @Nullable String> partitionValues = new HashMap<>();
  private final String statistics;
  private final @Nullable DeletionVectorDescriptor deletionVector;
  private final Map<String, ValueRange> ranges = new ConcurrentHashMap<>();
  private final Supplier<RoaringBitmap> deletedRows = Suppliers.memoize(this::loadDeletedRows);

  private DeltaEntry(Row scanFile, AddFile action, Snapshot snapshot, DeltaEngine engine) {
    this.engine = engine;
    schema = snapshot.getSchema();
    mappingMode = ColumnMapping.getColumnMappingMode(snapshot.getTableProperties());
    partitionValues.putAll(InternalScanFileUtils.getPartitionValues(scanFile));
    statistics = action.getStatsJson().orElse("{}");
    deletionVector = InternalScanFileUtils.getDeletionVectorDescriptorFromRow(scanFile);
  }

  static DataFile createDataFile(Row scanFile, Snapshot snapshot, DeltaEngine engine) {
    AddFile action = new AddFile(scanFile.getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL));
    String path = DataFile.decodeEscapes(action.getPath());
    String location = path.matches("(\\w+:)?/.*") ? path : DeltaFiles.TABLE_LOCATION + "/" + path;
    return new DataFile(
        StoredObject.createImmutable(
            engine.files().resolveStorePath(location),
            action.getSize(),
            snapshot.getMetadata().getId() + action.getModificationTime()),
        Map.of(),
        new DeltaEntry(scanFile, action, snapshot, engine));
  }

  @Override
  public ValueRange getRange(TableColumn column) {
    return ranges.computeIfAbsent(column.name(), _ -> parseRange(column));
  }

  @Override
  public @Nullable FieldSchema findStoredField(TableColumn column) {
    return findPartitionKey(column) != null
        ? null
        : convertField(schema.get(column.name()), schema);
  }

  @Override
  public @Nullable Object getConstant(TableColumn column) {
    String text = findPartitionKey(column) instanceof String key ? partitionValues.get(key) : null;
    if (text == null || text.isEmpty()) {
      return null;
    }
    return column.type().equals(Type.BYTEA)
        ? text.getBytes(UTF_8)
        : TextCodec.parse(column.type(), text, ZoneOffset.UTC);
  }

  @Override
  public Object identifyRows() {
    return List.of(
        schema,
        mappingMode,
        partitionValues,
        deletionVector == null ? "" : deletionVector.getUniqueId());
  }

  @Override
  public RoaringBitmap readDeletedRows(ParquetFile file, ReadScope scope) {
    return deletedRows.get();
  }

  private RoaringBitmap loadDeletedRows() {
    RoaringBitmap rows = new RoaringBitmap();
    if (deletionVector != null) {
      try {
        for (long position :
            DeletionVectorUtils.loadNewDvAndBitmap(
                    engine, DeltaFiles.TABLE_LOCATION, deletionVector)
                ._2
                .toArray()) {
          rows.add(Math.toIntExact(position));
        }
      } catch (RuntimeException e) {
        throw MetadataFiles.translateFailure(e);
      }
    }
    return rows;
  }

  /** Writers round the bounds of other types than integers and dates, so those are not used. */
  private ValueRange parseRange(TableColumn column) {
    String name = getPhysicalName(column);
    if (findPartitionKey(column) != null) {
      return ValueRange.createConstant(getConstant(column));
    }
    if (!List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT, Type.DATE).contains(column.type())) {
      return ValueRange.UNKNOWN;
    }
    try {
      JsonNode root = JSON.readTree(statistics);
      return new ValueRange(
          TextCodec.parse(
              column.type(), root.path("minValues").path(name).asText(), ZoneOffset.UTC),
          TextCodec.parse(
              column.type(), root.path("maxValues").path(name).asText(), ZoneOffset.UTC),
          true,
          true);
    } catch (JsonProcessingException | SqlException _) {
      return ValueRange.UNKNOWN;
    }
  }

  /** Returns the key of {@code column} in {@code partitionValues}, or null. */
  private @Nullable String findPartitionKey(TableColumn column) {
    String name = getPhysicalName(column);
    if (partitionValues.containsKey(name)) {
      return name;
    }
    return partitionValues.keySet().stream()
        .filter(key -> key.equalsIgnoreCase(name) && canIgnoreCase(name, schema))
        .findFirst()
        .orElse(null);
  }

  /** Delta's names are case-insensitive, but delta-rs writes siblings that differ only in case. */
  private boolean canIgnoreCase(String physicalName, StructType parent) {
    return parent.fields().stream()
            .map(this::getPhysicalName)
            .filter(physicalName::equalsIgnoreCase)
            .count()
        == 1;
  }

  private String getPhysicalName(TableColumn column) {
    return getPhysicalName(schema.get(column.name()));
  }

  private String getPhysicalName(StructField field) {
    return mappingMode == ColumnMappingMode.NONE
        ? field.getName()
        : ColumnMapping.getPhysicalName(field);
  }

  private FieldSchema convertField(StructField field, StructType parent) {
    String storedName = getPhysicalName(field);
    Integer fieldId = mappingMode == ColumnMappingMode.ID ? ColumnMapping.getColumnId(field) : null;
    return convertField(
        field.getName(),
        field.getDataType(),
        new FieldSchema.Identity(fieldId, List.of(storedName), canIgnoreCase(storedName, parent)));
  }

  /** The elements, keys and values of a field have its {@code name} and {@code identity}. */
  private FieldSchema convertField(String name, DataType type, FieldSchema.Identity identity) {
    return switch (type) {
      case StructType struct ->
          new FieldSchema(
              name,
              Shape.STRUCT,
              Type.JSONB,
              identity,
              struct.fields().stream().map(member -> convertField(member, struct)).toList(),
              null);
      case ArrayType array ->
          new FieldSchema(
              name,
              Shape.LIST,
              Type.JSONB,
              identity,
              List.of(convertField(name, array.getElementType(), identity)),
              null);
      case MapType map ->
          new FieldSchema(
              name,
              Shape.MAP,
              Type.JSONB,
              identity,
              List.of(
                  convertField(name, map.getKeyType(), identity),
                  convertField(name, map.getValueType(), identity)),
              null);
      // A collation has no effect within jsonb.
      case StringType _ ->
          new FieldSchema(name, Shape.PRIMITIVE, Type.TEXT, identity, List.of(), null);
      default ->
          new FieldSchema(
              name, Shape.PRIMITIVE, DeltaLog.convertType(type), identity, List.of(), null);
    };
  }
}
