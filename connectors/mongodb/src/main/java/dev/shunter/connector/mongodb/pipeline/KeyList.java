package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.conversion.ValueOrdering;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The array of a condition {@code field = ANY (keys)}, which several commands may share out. */
record KeyList(Constant keys) {
  /** Half of MongoDB's limit for a command. */
  private static final int MAXIMUM_BYTE_COUNT = 8 << 20;

  private static final int BYTE_COUNT_PER_KEY = 32;

  boolean isTooLarge(Bindings bindings) {
    return keys.evaluate(bindings) instanceof List<?> values
        && estimateByteCount(values) > MAXIMUM_BYTE_COUNT;
  }

  /**
   * Returns the bindings of about {@code chunkCount} commands, or more if their size requires it.
   * Removes duplicates, which would return a document once per chunk.
   */
  List<Bindings> divideKeys(Bindings bindings, int chunkCount) {
    List<?> values = keys.evaluate(bindings) instanceof List<?> list ? list : List.of();
    long chunkLimit = Math.min(MAXIMUM_BYTE_COUNT, estimateByteCount(values) / chunkCount);
    Set<Object> seenKeys = new HashSet<>();
    List<List<Object>> chunks = new ArrayList<>(List.of(new ArrayList<>()));
    long chunkByteCount = 0;
    for (Object key : values) {
      if (key != null
          && seenKeys.add(ValueOrdering.normalizeKey(keys.getType().getElementType(), key))) {
        if (chunkByteCount > chunkLimit) {
          chunks.add(new ArrayList<>());
          chunkByteCount = 0;
        }
        chunks.getLast().add(key);
        chunkByteCount += estimateKeyByteCount(key);
      }
    }
    return chunks.stream()
        .map(chunk -> new Bindings(bindings.backend(), bindings.arguments(), Map.of(keys, chunk)))
        .toList();
  }

  private static long estimateByteCount(List<?> values) {
    return values.stream().mapToLong(KeyList::estimateKeyByteCount).sum();
  }

  private static long estimateKeyByteCount(@Nullable Object key) {
    return BYTE_COUNT_PER_KEY + (key instanceof String text ? 3L * text.length() : 0);
  }
}
