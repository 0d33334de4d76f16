package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.Page.IntPage;
import dev.hardwood.internal.reader.Page.LongPage;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import java.util.function.LongUnaryOperator;

/** Reads a flat INT32 or INT64 column straight into the array of its vector. */
record IntegerReader(PageCursor cursor, Type type, Conversion conversion) implements ColumnReader {
  /**
   * Turns a stored integer into the SQL value, or into the unscaled value of a numeric.
   *
   * @param minimum with {@code maximum}, the values that {@code function} does not change
   */
  record Conversion(long minimum, long maximum, LongUnaryOperator function) {
    static final Conversion IDENTITY =
        new Conversion(Long.MIN_VALUE, Long.MAX_VALUE, value -> value);

    long convertValue(long value) {
      return value >= minimum && value <= maximum ? value : function.applyAsLong(value);
    }
  }

  @Override
  public Vector readRows(int[] rows, int rowCount) {
    long[] values = new long[rowCount];
    boolean[] nulls = null;
    int position = 0;
    while (position < rowCount) {
      Page page = cursor.seekValue(rows[position]);
      int pageStart = cursor.getPageStart();
      int pageEnd = cursor.getPageEnd();
      int[] definitionLevels = page.definitionLevels();
      int presentLevel = page.maxDefinitionLevel();
      int runLength = Math.min(rowCount - position, pageEnd - rows[position]);
      if (rows[position + runLength - 1] - rows[position] == runLength - 1
          && !containsNull(page, rows[position] - pageStart, runLength)) {
        readRun(page, rows[position] - pageStart, values, position, runLength);
        position += runLength;
        continue;
      }
      for (; position < rowCount && rows[position] < pageEnd; position++) {
        int index = rows[position] - pageStart;
        if (definitionLevels != null && definitionLevels[index] < presentLevel) {
          nulls = nulls == null ? new boolean[rowCount] : nulls;
          nulls[position] = true;
        } else {
          values[position] = conversion.convertValue(readInteger(page, index));
        }
      }
    }
    return type.kind() == TypeKind.NUMERIC
        ? new DecimalVector(values, nulls, rowCount, type.scale())
        : new LongVector(values, nulls, rowCount, false);
  }

  private static boolean containsNull(Page page, int firstIndex, int length) {
    int[] definitionLevels = page.definitionLevels();
    int presentLevel = page.maxDefinitionLevel();
    int differences = 0;
    if (definitionLevels != null) {
      for (int index = firstIndex; index < firstIndex + length; index++) {
        differences |= definitionLevels[index] ^ presentLevel;
      }
    }
    return differences != 0;
  }

  /** Reads consecutive values of a page without NULLs. */
  private void readRun(Page page, int firstIndex, long[] values, int position, int length) {
    if (page instanceof IntPage integers) {
      int[] stored = integers.values();
      for (int offset = 0; offset < length; offset++) {
        values[position + offset] = stored[firstIndex + offset];
      }
    } else {
      System.arraycopy(((LongPage) page).values(), firstIndex, values, position, length);
    }
    if (!conversion.equals(Conversion.IDENTITY)) {
      for (int index = position; index < position + length; index++) {
        values[index] = conversion.convertValue(values[index]);
      }
    }
  }

  static long readInteger(Page page, int index) {
    return page instanceof IntPage integers ? integers.get(index) : ((LongPage) page).get(index);
  }
}
