package dev.shunter.server.query.race;

/**
 * A token bucket that keeps hedges from amplifying an overload. A hedge that wins has ended a
 * longer run, so its token is refunded. Thread-safe.
 */
final class HedgeBudget {
  static final int CAPACITY = 10;
  private static final double TOKENS_PER_NANO = 5 / 1e9;

  private double tokenCount = CAPACITY;
  private long refillNanos = System.nanoTime();

  synchronized boolean tryAcquireToken() {
    long nowNanos = System.nanoTime();
    tokenCount = Math.min(CAPACITY, tokenCount + TOKENS_PER_NANO * (nowNanos - refillNanos));
    refillNanos = nowNanos;
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  synchronized void refundToken() {
    tokenCount++;
  }
}
