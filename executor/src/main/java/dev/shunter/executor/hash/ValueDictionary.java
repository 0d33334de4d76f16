package dev.shunter.executor.hash;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** Numbers the distinct boxed values of one key column from 1 by SQL equality; NULL is 0. */
final class ValueDictionary {
  /** A key reference and a code, at the map's lowest load. */
  static final int ENTRY_BYTE_COUNT = 24;

  private static final int ABSENT = -1;

  private final Type type;
  private final Object2IntOpenHashMap<Object> codes = new Object2IntOpenHashMap<>();
  private long byteCount;

  ValueDictionary(Type type) {
    this.type = type;
    codes.defaultReturnValue(ABSENT);
  }

  /** Returns each row's code. Unless {@code isAdding}, it only reads, and a new value gets -1. */
  long[] encodeValues(Vector column, int rowCount, boolean isAdding) {
    long[] rowCodes = new long[rowCount];
    WorkMeter meter = WorkMeter.getCurrent();
    for (int row = 0; row < rowCount; row++) {
      meter.chargeSteps(4);
      Object value = column.getValue(row);
      if (value != null) {
        Object key = ValueOrdering.normalizeKey(type, value);
        int code = isAdding ? codes.putIfAbsent(key, codes.size() + 1) : codes.getInt(key);
        if (code == ABSENT && isAdding) {
          code = codes.size();
          byteCount += ENTRY_BYTE_COUNT + ObjectVector.estimateValueByteCount(value);
        }
        rowCodes[row] = code;
      }
    }
    return rowCodes;
  }

  long estimateByteCount() {
    return byteCount;
  }
}
