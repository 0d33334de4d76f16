package dev.shunter.segments.table;

import dev.shunter.core.type.Type;
import org.jspecify.annotations.Nullable;

/** Chooses the width of each range of one attempt of a {@link RangedLoad}. Not thread-safe. */
final class RangeCutter {
  private static final int MAXIMUM_WIDTH_CHANGE = 4;

  /** Outliers among the keys make ranges nearly empty, and new bounds exclude them. */
  private static final int MAXIMUM_BOUNDS_COUNT = 4;

  /** A range of about {@code width} possible keys, under the bounds of that number. */
  record Cut(Region region, double width, int boundsNumber) {}

  private final Type type;
  private final double firstRowCount;
  private final double maximumRowCount;
  private @Nullable KeyBounds bounds;
  private int boundsCount;
  private boolean needsBounds = true;
  private double firstWidth;
  private double width;

  RangeCutter(Type type, double firstRowCount, double maximumRowCount) {
    this.type = type;
    this.firstRowCount = firstRowCount;
    this.maximumRowCount = maximumRowCount;
  }

  boolean needsBounds() {
    return needsBounds && boundsCount < MAXIMUM_BOUNDS_COUNT;
  }

  /** Sets the bounds of the next gap, which are null if it has no keys. */
  void setBounds(@Nullable KeyBounds newBounds, double missingRowCount) {
    bounds = newBounds;
    boundsCount++;
    needsBounds = false;
    firstWidth =
        bounds == null
            ? 0
            : ((double) bounds.maximum() - bounds.minimum() + 1)
                * firstRowCount
                / Math.max(firstRowCount, missingRowCount);
    width = firstWidth;
  }

  /** Returns the highest part of {@code gap}. */
  Cut cutRange(Region gap, int concurrency) {
    if (bounds == null) {
      return new Cut(gap, width, boundsCount);
    }
    long top = Region.clampBound(Math.min(gap.high(), bounds.maximum()), type);
    long bottom = Math.max(gap.low(), bounds.minimum());
    // The last ranges shrink, so that all statements end at about the same time.
    double cutWidth =
        Math.min(width, Math.max(firstWidth, ((double) top - bottom + 1) / concurrency));
    long low = Math.min(top, (long) (top - cutWidth + 1));
    return new Cut(
        low > bottom && low == Region.clampBound(low, type) && low <= gap.high()
            ? new Region(gap.columnIndex(), low, gap.high())
            : gap,
        cutWidth,
        boundsCount);
  }

  void recordRange(Cut cut, long rowCount, long nanos) {
    if (cut.boundsNumber == boundsCount) {
      double factor =
          Math.min(maximumRowCount / (rowCount + 1.0), RangedLoad.TARGET_NANOS / (nanos + 1.0));
      width = cut.width * Math.clamp(factor, 1.0 / MAXIMUM_WIDTH_CHANGE, MAXIMUM_WIDTH_CHANGE);
      needsBounds = rowCount < firstRowCount / (MAXIMUM_WIDTH_CHANGE * MAXIMUM_WIDTH_CHANGE);
    }
  }
}
