package dev.shunter.model;

/**
 * The state of a sequential probability ratio test between two hypotheses: that a challenger costs
 * as much as the incumbent, and that it is 1.25 times cheaper. All ratios are logarithms of the
 * challenger's cost over the incumbent's.
 *
 * @param pairedMean the mean ratio to the incumbent's run of the same query
 * @param unpairedMean the mean ratio to the incumbent's mean cost at the time of each run
 * @param score the log-likelihood ratio, up to a constant factor
 * @param squaredDeviation the sum over the pairs' scores; format 2 stores it instead of the score
 */
public record PlanComparison(
    int pairCount, float pairedMean, float unpairedMean, float score, float squaredDeviation) {
  public static final PlanComparison NONE = new PlanComparison(0, 0, 0, 0, 0);

  /** The midpoint of the two hypotheses. A smaller gain does not change a plan. */
  public static final double HYSTERESIS = Math.log(1.25) / 2;

  /** The standard deviation of a run's log cost that is assumed until it is measured. */
  public static final double RUN_DEVIATION = 0.35;

  /** Exceeds the score of any single pair. */
  private static final double PROMOTION_SCORE = 1.7;

  private static final double REJECTION_SCORE = -0.6;

  /** Ends the test of a challenger whose cost lies between the hypotheses. */
  private static final int MAXIMUM_PAIR_COUNT = 16;

  /** Returns the comparison that {@code pairCount} equal pairs produce. */
  public static PlanComparison create(int pairCount, float pairedMean, float unpairedMean) {
    return new PlanComparison(
        pairCount, pairedMean, unpairedMean, (float) (pairCount * computeScore(pairedMean)), 0);
  }

  /** Adds a pair. One that contradicts a rejection starts a new test. */
  public PlanComparison addPair(double pairedRatio, double unpairedRatio) {
    double pairScore = computeScore(pairedRatio);
    if (isRejected()
        && pairScore > 0
        && Math.max(pairedRatio, unpairedRatio) < pairedMean - Math.log(PlanHistory.DRIFT_RATIO)) {
      return NONE.addPair(pairedRatio, unpairedRatio);
    }
    int count = pairCount + 1;
    double deviation = pairScore - score / Math.max(1, pairCount);
    return new PlanComparison(
        count,
        (float) (pairedMean + (pairedRatio - pairedMean) / count),
        (float) (unpairedMean + (unpairedRatio - unpairedMean) / count),
        (float) (score + pairScore),
        (float) (squaredDeviation + deviation * deviation * pairCount / count));
  }

  /** Returns this comparison relative to the challenger that {@code promoted} describes. */
  public PlanComparison rebase(PlanComparison promoted) {
    float mean = pairedMean - promoted.pairedMean;
    return pairCount == 0
        ? NONE
        : new PlanComparison(
            pairCount,
            mean,
            unpairedMean - promoted.unpairedMean,
            (float) (pairCount * computeScore(mean)),
            squaredDeviation + promoted.squaredDeviation);
  }

  /** Returns this comparison after the incumbent's mean has risen by {@code logRatio}. */
  public PlanComparison rescaleIncumbent(double logRatio) {
    return new PlanComparison(
        pairCount, pairedMean, (float) (unpairedMean - logRatio), score, squaredDeviation);
  }

  /**
   * Returns the ratio of two runs. Whatever its work, a plan that is 1.5 times faster wins by the
   * 1.25 of the test.
   */
  public static double combineRatios(double costLogRatio, double elapsedLogRatio) {
    double limit = Math.log(PlanHistory.TOLERATED_RATIO) - 2 * HYSTERESIS;
    return Math.clamp(costLogRatio, elapsedLogRatio - limit, elapsedLogRatio + limit);
  }

  /** Returns the less favorable mean: a delayed incumbent or cheap parameters lower only one. */
  public double getLogRatio() {
    return Math.max(pairedMean, unpairedMean);
  }

  public boolean isAccepted() {
    // The score assumes RUN_DEVIATION, but under overload equal plans differ by any factor.
    boolean isSignificant = score + pairCount * HYSTERESIS > 3 * Math.sqrt(squaredDeviation);
    // A challenger rarely runs, so its caches are colder than those of the incumbent.
    return score >= PROMOTION_SCORE && isSignificant && unpairedMean < 2 * HYSTERESIS;
  }

  /**
   * Tests whether the challenger has the score for a promotion and both means exceed {@link
   * PlanHistory#TOLERATED_RATIO}, whatever the variance of its pairs.
   */
  public boolean exceedsTolerance() {
    return score >= PROMOTION_SCORE && getLogRatio() < -Math.log(PlanHistory.TOLERATED_RATIO);
  }

  /** Tests whether the challenger leads, after five pairs by 1.25 times. */
  public boolean isWinning() {
    return score > (pairCount < PlanHistory.SUFFICIENT_PAIR_COUNT ? 0 : pairCount * HYSTERESIS);
  }

  public boolean isRejected() {
    return score <= REJECTION_SCORE || pairCount >= MAXIMUM_PAIR_COUNT;
  }

  /** Limits the ratio, so that one delayed run cannot outweigh several others. */
  private static double computeScore(double logRatio) {
    double limit = Math.log(PlanHistory.SLOWDOWN_BOUND);
    return -Math.clamp(logRatio, -limit, limit) - HYSTERESIS;
  }
}
