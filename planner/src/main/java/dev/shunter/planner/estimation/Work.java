package dev.shunter.planner.estimation;

import dev.shunter.model.Hashes;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSample;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The work of one statement in a backend, or of central operators.
 *
 * @param shape hashes the operators
 * @param accessShape hashes only the tables and the columns that restrict them
 * @param splitCount the concurrent ranges or threads that share the work
 */
public record Work(
    String site,
    List<Amount> amounts,
    List<ScanAccess> scans,
    long shape,
    long accessShape,
    int splitCount) {
  /** Ranges are uneven and share memory and cores, so the speedup is less than their number. */
  private static final double SPEEDUP_EXPONENT = 0.7;

  private static final double MAXIMUM_SPEEDUP = 4;
  private static final double SIZE_BUCKET_LOG_WIDTH = Math.log(2.5);
  private static final double KEY_BUCKET_LOG_WIDTH = Math.log(10);
  private static final WorkFeature[] FEATURES = WorkFeature.values();

  /** {@code rows} times {@code weight} units of a feature. */
  public record Amount(WorkFeature feature, Quantity rows, double weight) {}

  public Work withSplitCount(int count) {
    return new Work(site, amounts, scans, shape, accessShape, count);
  }

  /** Returns the work of all splits together over the elapsed time. */
  public double getSpeedup() {
    return Math.min(MAXIMUM_SPEEDUP, Math.pow(splitCount, SPEEDUP_EXPONENT));
  }

  /** Returns the features of all splits together, as the search estimated them. */
  float[] getFeatures() {
    return sumFeatures(Quantity::getValue);
  }

  /** Returns the part of {@code features} that determines the elapsed time. */
  float[] divideAmongSplits(float[] features) {
    if (splitCount == 1) {
      return features;
    }
    float speedup = (float) getSpeedup();
    float[] divided = features.clone();
    for (WorkFeature feature : FEATURES) {
      divided[feature.ordinal()] /= feature.isPerRow() ? speedup : 1;
    }
    return divided;
  }

  /** Creates the sample of an execution whose measurements {@code estimation} holds. */
  public WorkSample createSample(EstimationContext estimation, long nanos, boolean isLowerBound) {
    float[] features = sumFeatures(rows -> rows.evaluate(estimation));
    return new WorkSample(
        site,
        getShapeKey(getSizeBucket(features)),
        getAccessKey(features),
        divideAmongSplits(features),
        nanos,
        isLowerBound);
  }

  /** Sizes are bucketed by prior costs, which do not change as the model learns. */
  static int getSizeBucket(float[] features) {
    return (int) (Math.log1p(sumPriorNanos(features)) / SIZE_BUCKET_LOG_WIDTH);
  }

  /** Returns the size of the work in a unit that depends on neither the load nor the learning. */
  public double getPriorNanos() {
    return sumPriorNanos(getFeatures());
  }

  private static double sumPriorNanos(float[] features) {
    double nanos = 0;
    for (WorkFeature feature : FEATURES) {
      nanos += feature.getPriorNanos() * features[feature.ordinal()];
    }
    return nanos;
  }

  long getShapeKey(int sizeBucket) {
    return Hashes.combine(Hashes.hashText(site), shape, sizeBucket);
  }

  long getAccessKey(float[] features) {
    double keyCount = features[WorkFeature.SENT_KEY.ordinal()];
    long keyBucket = (long) (Math.log1p(keyCount) / KEY_BUCKET_LOG_WIDTH);
    return Hashes.combine(~Hashes.hashText(site), accessShape, keyBucket);
  }

  private float[] sumFeatures(ToDoubleFunction<Quantity> evaluator) {
    float[] features = new float[WorkFeature.COUNT];
    for (Amount amount : amounts) {
      features[amount.feature().ordinal()] +=
          (float) (amount.weight() * evaluator.applyAsDouble(amount.rows()));
    }
    return features;
  }
}
