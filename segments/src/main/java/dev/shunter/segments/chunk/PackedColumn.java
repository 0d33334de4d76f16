package dev.shunter.segments.chunk;

import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.file.StoredFile;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A view of one column of a chunk: an integer key for each row, and the way back to the values. The
 * bytes are: the encoding; its parameter; the keys; and for boxed values, the dictionary.
 */
final class PackedColumn {
  /** Files store the ordinals. */
  enum Encoding {
    LONGS,
    BOOLEANS,
    /** The parameter is the scale. */
    DECIMALS,
    /** A value is its key divided by the parameter, or has the key as its bits if that is 0. */
    DOUBLES,
    BOXED_VALUES
  }

  static final int KEYS_OFFSET = 1 + Integer.BYTES;

  private static final Encoding[] ENCODINGS = Encoding.values();

  /** A read of fewer rows touches too few pages for a prefetch to pay. */
  private static final int MINIMUM_PREFETCHED_ROW_COUNT = 256;

  /** Pages that were used this recently are still cached, which saves the system call. */
  private static final long PREFETCH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final StoredFile file;
  private final int offset;
  private final int length;
  private final Encoding encoding;
  private final int parameter;
  private final CodedKeys keys;
  private final @Nullable ValueDictionary dictionary;

  /** Not synchronized, since a lost update only repeats a prefetch. */
  private long prefetchNanos = System.nanoTime();

  PackedColumn(StoredFile file, int offset, int length) {
    this.file = file;
    this.offset = offset;
    this.length = length;
    encoding = ENCODINGS[file.getBuffer().get(offset)];
    parameter = file.getBuffer().getInt(offset + 1);
    keys = new CodedKeys(file.getBuffer(), offset + KEYS_OFFSET);
    dictionary =
        encoding == Encoding.BOXED_VALUES ? new ValueDictionary(file, keys.getEndOffset()) : null;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isViewOf(StoredFile bytes) {
    return file == bytes;
  }

  CodedKeys getKeys() {
    return keys;
  }

  /** Precedes a read of {@code rowCount} rows. */
  void prefetchRows(int rowCount) {
    if (rowCount >= MINIMUM_PREFETCHED_ROW_COUNT
        && file.isMapped()
        && System.nanoTime() - prefetchNanos > PREFETCH_INTERVAL_NANOS) {
      prefetchNanos = System.nanoTime();
      file.prefetchRange(offset, length);
    }
  }

  /** Decodes the first {@code count} of {@code rows}. */
  Vector gatherRows(int[] rows, int count) {
    prefetchRows(count);
    long[] values = new long[count];
    return switch (encoding) {
      case LONGS, BOOLEANS ->
          new LongVector(
              values, keys.gatherKeys(rows, values), count, encoding == Encoding.BOOLEANS);
      case DECIMALS -> new DecimalVector(values, keys.gatherKeys(rows, values), count, parameter);
      case DOUBLES -> {
        boolean[] nulls = keys.gatherKeys(rows, values);
        double[] doubles = new double[count];
        for (int index = 0; index < count; index++) {
          doubles[index] = decodeDouble(values[index], parameter);
        }
        yield new DoubleVector(doubles, nulls, count);
      }
      case BOXED_VALUES -> {
        keys.getCodes().gatherValues(rows, 0, count, values);
        yield new ObjectVector(
            Objects.requireNonNull(dictionary).decodeValues(values, (int) keys.getNullCode()),
            count);
      }
    };
  }

  static double decodeDouble(long key, int divisor) {
    return divisor == 0 ? Double.longBitsToDouble(key) : (double) key / divisor;
  }
}
