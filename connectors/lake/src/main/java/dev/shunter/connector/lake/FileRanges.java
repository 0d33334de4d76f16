package dev.shunter.connector.lake;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of the filtered columns in plain files that a predicate has excluded. They are far
 * smaller than the footers, so a look-up in a table of many files opens only those that can match.
 * Thread-safe.
 */
final class FileRanges {
  private static final long MAXIMUM_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 32;
  private static final int ENTRY_BYTE_COUNT = 160;

  /** A range has the table column's type, and a partition value replaces the stored values. */
  private record ColumnKey(TableColumn column, boolean isPartitionValue) {}

  private final Cache<StoredObject, Map<ColumnKey, ValueRange>> rangesByObject =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_BYTE_COUNT)
          .weigher(
              (StoredObject _, Map<ColumnKey, ValueRange> ranges) ->
                  ranges.values().stream().mapToInt(FileRanges::estimateByteCount).sum())
          .executor(Runnable::run)
          .build();

  /** Returns false if the known ranges of {@code file} exclude every row. */
  boolean canMatch(LakeFragment fragment, DataFile file, List<Column> columns, ZoneTest zoneTest) {
    Map<ColumnKey, ValueRange> ranges =
        file.logEntry() == null ? rangesByObject.getIfPresent(file.object()) : null;
    if (ranges == null || columns.isEmpty()) {
      return true;
    }
    List<ValueRange> known = new ArrayList<>(columns.size());
    for (Column column : columns) {
      // An unknown column can fail the scan, which the other columns' ranges must not prevent.
      if (!(ranges.get(createKey(fragment, file, column)) instanceof ValueRange range)) {
        return true;
      }
      known.add(range);
    }
    return zoneTest.canMatch(column -> known.get(columns.indexOf(column)));
  }

  /** Stores the ranges of {@code columns}, if {@code scan} reads a plain file's listed version. */
  void addRanges(LakeFragment fragment, DataFile file, List<Column> columns, FileScan scan) {
    if (file.logEntry() != null || !scan.readsListedVersion() || columns.isEmpty()) {
      return;
    }
    Map<ColumnKey, ValueRange> ranges =
        new HashMap<>(rangesByObject.asMap().getOrDefault(file.object(), Map.of()));
    columns.forEach(
        column -> ranges.put(createKey(fragment, file, column), scan.getFileRange(column)));
    rangesByObject.put(file.object(), Map.copyOf(ranges));
  }

  void removeFile(StoredObject object) {
    rangesByObject.invalidate(object);
  }

  private static ColumnKey createKey(LakeFragment fragment, DataFile file, Column column) {
    return new ColumnKey(fragment.getTableColumn(column), fragment.isPartitionValue(file, column));
  }

  private static int estimateByteCount(ValueRange range) {
    return ENTRY_BYTE_COUNT + countBytes(range.minimum()) + countBytes(range.maximum());
  }

  private static int countBytes(@Nullable Object bound) {
    return switch (bound) {
      case String text -> 2 * text.length();
      case byte[] bytes -> bytes.length;
      case null, default -> 0;
    };
  }
}
