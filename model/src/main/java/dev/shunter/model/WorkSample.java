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
    boolean isLowerBound,
    Session session) {

  /**
   * How the statement ran.
   *
   * @param workShare the query's share of a statement that several queries shared, or else 1
   * @param snapshotNanos for how long the plan needs one snapshot across several statements in the
   *     site; only one sample of a run has it, and {@code isSnapshotLost}
   */
  public record Session(float workShare, long snapshotNanos, boolean isSnapshotLost) {
    public static final Session SINGLE = new Session(1, 0, false);
  }

  public WorkSample(
      String site,
      long shapeKey,
      long accessKey,
      float[] features,
      long nanos,
      boolean isLowerBound) {
    this(site, shapeKey, accessKey, features, nanos, isLowerBound, Session.SINGLE);
  }

  public boolean isValid() {
    return nanos >= 0
        && Bounds.areFeatures(features)
        && session.workShare >= 0
        && session.workShare <= 1
        && session.snapshotNanos >= 0;
  }

  public WorkSample withSession(Session newSession) {
    return new WorkSample(site, shapeKey, accessKey, features, nanos, isLowerBound, newSession);
  }

  /** Returns a sample that trains only its shape's summary, because its features are guesses. */
  public WorkSample excludeFromRegression() {
    return new WorkSample(site, shapeKey, shapeKey, features, nanos, isLowerBound, session);
  }
}
