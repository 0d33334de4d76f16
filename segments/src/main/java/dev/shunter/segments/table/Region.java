package dev.shunter.segments.table;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.segments.chunk.SearchKeys;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table whose column {@code columnIndex} lies in a closed range, or all rows. The
 * extreme long values mean no bound.
 *
 * @param value if not null, the region has the rows with this value, and both bounds are its hash
 *     code. Its segment may also have some rows of other values with that hash code
 * @param hasNulls whether a range without a lower bound also has the rows whose column is NULL
 */
public record Region(
    int columnIndex, long low, long high, @Nullable Object value, boolean hasNulls) {
  public static final Region WHOLE_TABLE = new Region(-1, Long.MIN_VALUE, Long.MAX_VALUE);

  /** Every backend compares exactly with the dates from 1901 to 2261. */
  private static final long FIRST_DAY = LocalDate.of(1901, 1, 1).toEpochDay();

  private static final long LAST_DAY = LocalDate.of(2261, 1, 1).toEpochDay();

  public Region(int columnIndex, long low, long high) {
    this(columnIndex, low, high, null, false);
  }

  /** Creates the region of one text or UUID. */
  public static Region createForValue(int columnIndex, Object value) {
    long key = SearchKeys.computeKey(value);
    return new Region(columnIndex, key, key, value, false);
  }

  /** Returns the nearest value to {@code bound} with which every backend compares exactly. */
  public static long clampBound(long bound, Type type) {
    long unit = type.kind() == TypeKind.DATE ? 1 : TimeUnit.DAYS.toMicros(1);
    return Types.isInteger(type) ? bound : Math.clamp(bound, FIRST_DAY * unit, LAST_DAY * unit);
  }

  public boolean isWholeTable() {
    return columnIndex < 0;
  }

  public boolean containsRegion(Region other) {
    return isWholeTable()
        || (columnIndex == other.columnIndex
            && low <= other.low
            && other.high <= high
            && (hasNulls || !other.hasNulls));
  }

  /** Tests whether the regions are on the same column, and overlap. */
  public boolean conflictsWith(Region other) {
    return columnIndex == other.columnIndex && low <= other.high && other.low <= high;
  }

  /** Omits the value, which is a user's literal. */
  @Override
  public String toString() {
    return isWholeTable()
        ? "the whole table"
        : "column %d from %d to %d".formatted(columnIndex, low, high);
  }
}
