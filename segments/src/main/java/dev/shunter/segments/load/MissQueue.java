package dev.shunter.segments.load;

import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableCopy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Passes a sample of each table's misses to the store's thread, so that its work does not grow with
 * the cluster's rate, and a busy table displaces no other's misses. Thread-safe.
 */
final class MissQueue {
  static final int MAXIMUM_TABLE_MISS_COUNT = 256;

  private record Source(BackendCopies backend, TableCopy copy) {}

  private Map<Source, Reservoir<Miss>> samples = new LinkedHashMap<>();

  synchronized void addMiss(BackendCopies backend, Miss miss) {
    samples
        .computeIfAbsent(
            new Source(backend, miss.copy()), _ -> new Reservoir<>(MAXIMUM_TABLE_MISS_COUNT))
        .addElement(miss);
  }

  /** Empties the queue. The times of the sampled misses include those of the others. */
  void drainTo(BiConsumer<BackendCopies, Miss> sink) {
    takeSamples()
        .forEach(
            (source, sample) ->
                sample
                    .mapSample(Miss::multiplyWeight)
                    .forEach(miss -> sink.accept(source.backend, miss)));
  }

  private synchronized Map<Source, Reservoir<Miss>> takeSamples() {
    Map<Source, Reservoir<Miss>> taken = samples;
    samples = new LinkedHashMap<>();
    return taken;
  }
}
