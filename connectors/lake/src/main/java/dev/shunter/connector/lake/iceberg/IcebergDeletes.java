package dev.shunter.connector.lake.iceberg;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.RowReader;
import dev.shunter.connector.lake.parquet.ValuePromotion;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Turns the delete files of one table version into row positions. Thread-safe. */
final class IcebergDeletes {
  private static final int MAXIMUM_CACHED_ROW_COUNT = 200_000;

  private final IcebergTable table;
  private final MetadataFiles files;

  /** One file of equality deletes applies to many data files. */
  private final Cache<String, Set<List<@Nullable Object>>> keysByLocation =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_CACHED_ROW_COUNT)
          .weigher((String _, Set<List<@Nullable Object>> keys) -> keys.size())
          .softValues()
          .executor(Runnable::run)
          .build();

  IcebergDeletes(IcebergTable table, MetadataFiles files) {
    this.table = table;
    this.files = files;
  }

  RoaringBitmap findDeletedRows(
      FileScanTask task, IcebergEntry entry, ParquetFile dataFile, ReadScope scope) {
    RoaringBitmap rows = new RoaringBitmap();
    Map<List<Integer>, List<Set<List<@Nullable Object>>>> keysByFieldIds = new HashMap<>();
    for (DeleteFile delete : task.deletes()) {
      if (delete.content() == FileContent.EQUALITY_DELETES) {
        keysByFieldIds
            .computeIfAbsent(delete.equalityFieldIds(), _ -> new ArrayList<>())
            .add(getDeletedKeys(delete, scope));
      } else {
        readPositions(
            delete, task.file().location(), scope, position -> rows.add(Math.toIntExact(position)));
      }
    }
    keysByFieldIds.forEach(
        (fieldIds, keySets) -> {
          AtomicInteger nextPosition = new AtomicInteger();
          streamKeys(dataFile, entry, fieldIds, scope)
              .forEachOrdered(
                  key -> {
                    int position = nextPosition.getAndIncrement();
                    if (keySets.stream().anyMatch(deletedKeys -> deletedKeys.contains(key))) {
                      rows.add(position);
                    }
                  });
        });
    rows.runOptimize();
    return rows;
  }

  private void readPositions(
      DeleteFile delete, String dataLocation, ReadScope scope, LongConsumer consumer) {
    StoredObject object = table.describeFile(delete);
    if (delete.format() == FileFormat.PUFFIN) {
      int start = Math.toIntExact(delete.contentOffset());
      byte[] vector =
          Arrays.copyOfRange(
              files.readBytes(object), start, start + Math.toIntExact(delete.contentSizeInBytes()));
      PositionDeleteIndex.deserialize(vector, delete).forEach(consumer);
    } else {
      ParquetFile file = files.openParquet(object, scope);
      RowReader.streamRows(
              file, Arrays.asList(file.findColumn("file_path"), file.findColumn("pos")), scope)
          .filter(row -> dataLocation.equals(requireNonNull(row.getFirst())))
          .forEach(row -> consumer.accept((Long) requireNonNull(row.getLast())));
    }
  }

  private Set<List<@Nullable Object>> getDeletedKeys(DeleteFile delete, ReadScope scope) {
    Set<List<@Nullable Object>> keys = keysByLocation.getIfPresent(delete.location());
    if (keys == null) {
      keys =
          streamKeys(
                  files.openParquet(table.describeFile(delete), scope),
                  null,
                  delete.equalityFieldIds(),
                  scope)
              .collect(Collectors.toSet());
      keysByLocation.put(delete.location(), keys);
    }
    return keys;
  }

  /**
   * Returns the key of each row, with the precision and the types of the table's schema.
   *
   * @param entry the entry of a data file; null for a delete file, which stores all key columns
   */
  private Stream<List<@Nullable Object>> streamKeys(
      ParquetFile file, @Nullable IcebergEntry entry, List<Integer> fieldIds, ReadScope scope) {
    List<@Nullable FileColumn> fields = new ArrayList<>();
    List<UnaryOperator<@Nullable Object>> converters = new ArrayList<>();
    for (int fieldId : fieldIds) {
      NestedField definition = table.getSchema().asStruct().field(fieldId);
      boolean hasNanoseconds = definition.type() instanceof Types.TimestampNanoType;
      FieldSchema schema =
          entry == null ? table.convertField(definition) : entry.findStoredField(definition);
      if (schema != null && file.findColumn(schema) instanceof FileColumn field) {
        fields.add(hasNanoseconds ? field.convertToNanoseconds() : field);
        UnaryOperator<Object> promotion =
            ValuePromotion.createPromotion(
                    field.getType(), hasNanoseconds ? field.getType() : schema.type())
                .function();
        converters.add(value -> value == null ? null : promotion.apply(value));
      } else if (entry != null) {
        Object internalValue = entry.getInternalConstant(definition);
        Object constant =
            hasNanoseconds
                ? internalValue
                : IcebergTypes.convertValue(definition.type(), internalValue);
        fields.add(null);
        converters.add(_ -> constant);
      } else {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "an Iceberg file of equality deletes lacks its key column \""
                + definition.name()
                + "\"");
      }
    }
    return RowReader.streamRows(file, fields, scope)
        .map(
            row -> {
              for (int index = 0; index < row.size(); index++) {
                Object value = converters.get(index).apply(row.get(index));
                row.set(index, value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
              }
              return row;
            });
  }
}
