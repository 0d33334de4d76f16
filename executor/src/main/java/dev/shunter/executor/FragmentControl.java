package dev.shunter.executor;

/**
 * How one fragment runs. Both caps apply to the sum over the fragment's statements.
 *
 * @param rowCap the most rows that the fragment may return
 * @param inputCap the most keys plus table rows that may be sent with the fragment
 * @param splitCount the most concurrent ranges of a splittable fragment; each needs a free slot
 * @param estimateNanos the predicted duration of one statement, which is its size in the queue
 */
public record FragmentControl(long rowCap, long inputCap, int splitCount, long estimateNanos) {
  public static final long NO_CAP = Long.MAX_VALUE;

  /** A short statement without caps. */
  public static final FragmentControl DEFAULT = new FragmentControl(NO_CAP, NO_CAP, 1, 10_000_000);

  boolean hasCap() {
    return rowCap != NO_CAP || inputCap != NO_CAP;
  }
}
