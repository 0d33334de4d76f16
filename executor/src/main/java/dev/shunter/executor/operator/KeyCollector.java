package dev.shunter.executor.operator;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.hash.DistinctFilter;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.memory.Reservation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the distinct non-NULL values of one column as the keys of a bind join. Thread-safe. */
final class KeyCollector implements BatchSink, AutoCloseable {
  private static final String PURPOSE = "the keys of a bind join";

  /** Keys beyond the input cap are counted up to here, which tells the planner their number. */
  private static final long COUNTED_KEY_LIMIT = 1 << 20;

  private final Type type;
  private final long keyLimit;
  private final DistinctFilter distinctKeys;
  private final Reservation reservation;
  private final LongArrayList longKeys = new LongArrayList();
  private final List<Object> boxedKeys = new ArrayList<>();

  KeyCollector(QueryResources resources, Type type, long inputCap) {
    this.type = type;
    keyLimit = Math.max(inputCap, COUNTED_KEY_LIMIT);
    distinctKeys = new DistinctFilter(resources, List.of(type), PURPOSE);
    reservation = resources.createReservation();
  }

  @Override
  public synchronized void accept(Batch batch) {
    if (longKeys.size() + boxedKeys.size() > keyLimit) {
      return;
    }
    Vector keys = distinctKeys.retainNewRows(batch).getColumn(0);
    reservation.grow(keys.estimateByteCount(), PURPOSE);
    for (int row = 0; row < keys.size(); row++) {
      if (keys instanceof LongVector longs && type.kind() != TypeKind.BOOLEAN) {
        if (!longs.isNull(row)) {
          longKeys.add(longs.values()[row]);
        }
      } else if (keys.getValue(row) instanceof Object key) {
        boxedKeys.add(key);
      }
    }
  }

  /** Returns the keys; numbers ascend, so that a backend reads its index sequentially. */
  List<?> finishKeys() {
    distinctKeys.close();
    if (!longKeys.isEmpty()) {
      Arrays.sort(longKeys.elements(), 0, longKeys.size());
      return longKeys;
    }
    if (type.kind().getStorage() != Storage.OBJECT) {
      boxedKeys.sort(ValueOrdering.getComparator(type));
    }
    return boxedKeys;
  }

  @Override
  public void close() {
    distinctKeys.close();
    reservation.close();
  }
}
