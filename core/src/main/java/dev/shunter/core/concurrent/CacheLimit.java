package dev.shunter.core.concurrent;

/** The limits of a cache in bytes and in entries, expressed as one maximum weight. */
public record CacheLimit(long byteLimit, int entryLimit) {
  /** Allows the maximum heap size divided by {@code heapDivisor}. */
  public static CacheLimit createFromHeap(int heapDivisor, int entryLimit) {
    return new CacheLimit(Runtime.getRuntime().maxMemory() / heapDivisor, entryLimit);
  }

  /** Returns the weight of an entry; the weights of all entries sum to at most the byte limit. */
  public int computeWeight(long byteCount) {
    return (int) Math.min(Integer.MAX_VALUE, Math.max(byteCount, byteLimit / entryLimit));
  }
}
