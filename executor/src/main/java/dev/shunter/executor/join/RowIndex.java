package dev.shunter.executor.join;

import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.batch.RowGroups;
import dev.shunter.executor.hash.DenseKeyIndex;
import dev.shunter.executor.hash.KeyIndex;
import dev.shunter.executor.hash.KeyNumbering;
import dev.shunter.executor.hash.TaskRunner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a table that have a key. A key's rows occupy consecutive positions. Immutable.
 */
final class RowIndex {
  private final KeyNumbering keyIndex;

  /** Exceeds every key id. An id without a key has no rows. */
  private final int idCount;

  /** Null if every row has its own key, so that key id, position and row are the same number. */
  private final @Nullable RowGroups groups;

  /** Indexes the rows that can equal something. */
  RowIndex(JoinKeys keys, Batch keyValues, TaskRunner runner) {
    this(keys, keyValues, null, runner);
  }

  /**
   * {@code tableRows} has the number of each row of {@code keyValues}, unless that is its index.
   */
  private RowIndex(JoinKeys keys, Batch keyValues, int @Nullable [] tableRows, TaskRunner runner) {
    int rowCount = keyValues.rowCount();
    KeyNumbering denseIndex =
        DenseKeyIndex.tryCreate(keyValues, KeyIndex.estimateByteCount(keys.types(), rowCount));
    keyIndex = denseIndex != null ? denseIndex : new KeyIndex(keys.types(), rowCount);
    int[] keyIds =
        keyIndex instanceof KeyIndex hashed
            ? hashed.addAllKeys(keyValues, runner)
            : keyIndex.addKeys(keyValues);
    idCount = denseIndex == null ? rowCount : denseIndex.getSize();
    boolean[] nullRows = keys.findNullRows(keyValues);
    if (nullRows == null && tableRows == null && keyIndex.getSize() == keyIds.length) {
      groups = null;
      return;
    }
    for (int row = 0; row < keyIds.length; row++) {
      if (nullRows != null && nullRows[row]) {
        keyIds[row] = KeyIndex.ABSENT;
      }
    }
    groups = RowGroups.create(keyIds, idCount);
    if (tableRows != null) {
      int[] rows = groups.rows();
      Arrays.setAll(rows, position -> tableRows[rows[position]]);
    }
  }

  /** Indexes only the ascending {@code rows} of {@code keyValues}. */
  static RowIndex createForRows(JoinKeys keys, Batch keyValues, int[] rows) {
    return new RowIndex(
        keys, Batches.retainRows(keyValues, rows, rows.length), rows, TaskRunner.SEQUENTIAL);
  }

  boolean isUnique() {
    return groups == null;
  }

  int[] findKeys(Batch keyValues) {
    return keyIndex.findKeys(keyValues);
  }

  /** Returns the first position of a key's rows, which end where those of the next id start. */
  int getStart(int keyId) {
    return groups == null ? keyId : groups.offsets()[keyId];
  }

  int getRow(int position) {
    return groups == null ? position : groups.rows()[position];
  }

  /** Returns the mean, over the indexed rows, of the number of rows with the same key. */
  double computeMeanGroupSize() {
    if (groups == null || groups.rows().length == 0) {
      return 1;
    }
    double pairCount = 0;
    for (int keyId = 0; keyId < idCount; keyId++) {
      double size = getStart(keyId + 1) - getStart(keyId);
      pairCount += size * size;
    }
    return pairCount / groups.rows().length;
  }

  /**
   * Returns the indexed rows by position, with each key's rows in the order of {@code orderedRows}.
   */
  int[] arrangeByKey(int[] orderedRows) {
    int[] keyIds = new int[orderedRows.length];
    Arrays.fill(keyIds, KeyIndex.ABSENT);
    int[] nextPositions = new int[idCount];
    for (int keyId = 0; keyId < nextPositions.length; keyId++) {
      nextPositions[keyId] = getStart(keyId);
      for (int position = getStart(keyId); position < getStart(keyId + 1); position++) {
        keyIds[getRow(position)] = keyId;
      }
    }
    int[] arranged = new int[getStart(nextPositions.length)];
    for (int row : orderedRows) {
      if (keyIds[row] != KeyIndex.ABSENT) {
        arranged[nextPositions[keyIds[row]]++] = row;
      }
    }
    return arranged;
  }
}
