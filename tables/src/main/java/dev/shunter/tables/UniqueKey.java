package dev.shunter.tables;

import com.google.common.primitives.Ints;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.hash.KeyHasher;
import dev.shunter.sql.TableCommand;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one key of the rows that a statement adds. Hashes select the few rows that can be
 * duplicates, and only those are compared by value.
 */
final class UniqueKey {
  private static final int VALUE_OVERHEAD_BYTE_COUNT = 64;

  final TableCommand.Index index;

  private final List<Integer> columnIndexes;
  private final List<Type> types;
  private final KeyHashCache cache;
  private final LongSet repeatedHashes = new LongOpenHashSet();
  private final Set<List<@Nullable Object>> presentValues = new HashSet<>();

  UniqueKey(TableDefinition table, TableCommand.Index index, KeyHashCache cache) {
    this.index = index;
    this.cache = cache;
    columnIndexes = table.findColumnIndexes(index);
    types = columnIndexes.stream().map(table.listTypes()::get).toList();
  }

  /** Prepares {@link #isDuplicate}, and returns false if no row of {@code added} can be one. */
  boolean findCandidates(List<Segment> existing, List<Segment> added) {
    WorkMeter meter = WorkMeter.getCurrent();
    long addedRowCount = Segment.countRows(added);
    meter.chargeBytes(2L * Long.BYTES * addedRowCount);
    LongArrayList collected = new LongArrayList(Math.toIntExact(addedRowCount));
    added.forEach(segment -> collected.addElements(collected.size(), getHashes(segment)));
    long[] addedHashes = sortHashes(collected);
    for (int position = 1; position < addedHashes.length; position++) {
      if (addedHashes[position] == addedHashes[position - 1]) {
        addRepeatedHash(addedHashes[position]);
      }
    }
    for (Segment segment : existing) {
      if (collectCommonHashes(getHashes(segment), addedHashes)) {
        for (Batch keys : segment.readColumns(columnIndexes)) {
          meter.chargeSteps(keys.rowCount());
          IntStream.range(0, keys.rowCount()).forEach(row -> addValue(keys, row));
        }
      }
    }
    return !repeatedHashes.isEmpty();
  }

  /** Returns the columns of the key, as the other methods expect them. */
  Batch selectKeys(Batch rows) {
    return Batches.selectColumns(rows, Ints.toArray(columnIndexes));
  }

  boolean isDuplicate(Batch keys, int row) {
    return isCandidate(keys, row) && presentValues.contains(normalizeValue(keys, row));
  }

  /** Makes later rows with the same key duplicates. */
  void addValue(Batch keys, int row) {
    if (isCandidate(keys, row)) {
      List<@Nullable Object> value = normalizeValue(keys, row);
      presentValues.add(value);
      WorkMeter.getCurrent()
          .chargeBytes(VALUE_OVERHEAD_BYTE_COUNT + ObjectVector.estimateValueByteCount(value));
    }
  }

  String formatKey(Batch keys, int row, ZoneId timeZone) {
    return "Key (%s)=(%s)"
        .formatted(
            String.join(", ", index.columnNames()),
            RowValidator.formatRow(keys, row, types, timeZone));
  }

  private boolean collectCommonHashes(long[] first, long[] second) {
    if (first.length > second.length) {
      return collectCommonHashes(second, first);
    }
    WorkMeter.chargeLoop(8L * first.length);
    boolean hasCommonHash = false;
    for (long hash : first) {
      if (Arrays.binarySearch(second, hash) >= 0) {
        addRepeatedHash(hash);
        hasCommonHash = true;
      }
    }
    return hasCommonHash;
  }

  private void addRepeatedHash(long hash) {
    if (repeatedHashes.add(hash)) {
      WorkMeter.getCurrent().chargeBytes(4L * Long.BYTES);
    }
  }

  private long[] getHashes(Segment segment) {
    return cache.getHashes(
        segment,
        index.areNullsDistinct(),
        columnIndexes,
        () -> {
          LongArrayList hashes = new LongArrayList();
          for (Batch keys : segment.readColumns(columnIndexes)) {
            WorkMeter.chargeLoop(8L * keys.rowCount());
            for (int row = 0; row < keys.rowCount(); row++) {
              if (isComparable(keys, row)) {
                hashes.add(hashRow(keys, row));
              }
            }
          }
          return sortHashes(hashes);
        });
  }

  private static long[] sortHashes(LongArrayList hashes) {
    long[] sorted = hashes.toLongArray();
    LongArrays.radixSort(sorted);
    return sorted;
  }

  private boolean isCandidate(Batch keys, int row) {
    return isComparable(keys, row) && repeatedHashes.contains(hashRow(keys, row));
  }

  private boolean isComparable(Batch keys, int row) {
    for (Vector column : keys.columns()) {
      if (column.isNull(row)) {
        return !index.areNullsDistinct();
      }
    }
    return true;
  }

  private long hashRow(Batch keys, int row) {
    long hash = 1;
    for (int column = 0; column < types.size(); column++) {
      hash =
          HashCommon.murmurHash3(
              hash + KeyHasher.hashValue(keys.getColumn(column), row, types.get(column)));
    }
    return hash;
  }

  private List<@Nullable Object> normalizeValue(Batch keys, int row) {
    List<@Nullable Object> values = new ArrayList<>(types.size());
    for (Type type : types) {
      Object value = keys.getColumn(values.size()).getValue(row);
      values.add(value == null ? null : ValueOrdering.normalizeKey(type, value));
    }
    return values;
  }
}
