package dev.shunter.model;

/** The domain of the model's numbers. No product of two values within it overflows a float. */
public final class Bounds {
  /** The largest count of rows or nanoseconds. */
  public static final float MAXIMUM_AMOUNT = 1e19f;

  public static final float MAXIMUM_LOG = (float) Math.log(MAXIMUM_AMOUNT);

  private Bounds() {}

  static boolean areAmounts(float... values) {
    for (float value : values) {
      if (!(value >= 0 && value <= MAXIMUM_AMOUNT)) {
        return false;
      }
    }
    return true;
  }

  /** Tests whether {@code features} holds an amount of each {@link WorkFeature}, not all zero. */
  static boolean areFeatures(float[] features) {
    float sum = 0;
    for (float feature : features) {
      sum += feature;
    }
    return features.length == WorkFeature.COUNT && areAmounts(features) && sum > 1 / MAXIMUM_AMOUNT;
  }

  /** Limits a unit cost to the positive amounts. */
  public static float clampCost(double nanos) {
    return (float) Math.clamp(nanos, 1 / MAXIMUM_AMOUNT, MAXIMUM_AMOUNT);
  }
}
