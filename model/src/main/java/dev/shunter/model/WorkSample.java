package dev.shunter.model;

/**
 * The measured time of one statement in a backend, or of one query's central operators.
 *
 * @param shapeKey identifies the operators and the order of magnitude of their work
 * @param accessKey identifies only how the tables are accessed; shared by many shapes. The
 *     regression skips the summary under this key
 * @param features the amount of each {@link WorkFeature}
 * @param isLowerBound whether the statement was cancelled
 */
public record WorkSample(
    String site,
    long shapeKey,
    long accessKey,
    float[] features,
    long nanos,
    boolean isLowerBound) {
  public boolean isValid() {
    return nanos >= 0 && Bounds.areFeatures(features);
  }

  /** Returns a sample that trains only its shape's summary, because its features are guesses. */
  public WorkSample excludeFromRegression() {
    return new WorkSample(site, shapeKey, shapeKey, features, nanos, isLowerBound);
  }
}
