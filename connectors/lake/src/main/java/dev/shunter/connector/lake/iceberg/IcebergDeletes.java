package dev.shunter.connector.lake.iceberg;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.RowReader;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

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

  BitSet findDeletedRows(FileScanTask task, ParquetFile dataFile, ReadScope scope) {
    BitSet rows = new BitSet(0);
    Map<List<Integer>, List<Set<List<@Nullable Object>>>> keysByFieldIds = new HashMap<>();
    for (DeleteFile delete : task.deletes()) {
      if (delete.content() == FileContent.EQUALITY_DELETES) {
        keysByFieldIds
            .computeIfAbsent(delete.equalityFieldIds(), _ -> new ArrayList<>())
            .add(getDeletedKeys(delete, scope));
      } else {
        readPositions(
            delete, task.file().location(), scope, position -> rows.set(Math.toIntExact(position)));
      }
    }
    keysByFieldIds.forEach(
        (fieldIds, keySets) -> {
          Iterator<List<@Nullable Object>> keys = streamKeys(dataFile, fieldIds, scope).iterator();
          for (int position = 0; keys.hasNext(); position++) {
            List<@Nullable Object> key = keys.next();
            if (keySets.stream().anyMatch(deletedKeys -> deletedKeys.contains(key))) {
              rows.set(position);
            }
          }
        });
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
                  delete.equalityFieldIds(),
                  scope)
              .collect(Collectors.toSet());
      keysByLocation.put(delete.location(), keys);
    }
    return keys;
  }

  private Stream<List<@Nullable Object>> streamKeys(
      ParquetFile file, List<Integer> fieldIds, ReadScope scope) {
    List<@Nullable FileColumn> fields = new ArrayList<>();
    fieldIds.forEach(fieldId -> fields.add(table.findField(fieldId, file)));
    return RowReader.streamRows(file, fields, scope)
        .map(
            row -> {
              row.replaceAll(
                  value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
              return row;
            });
  }
}
