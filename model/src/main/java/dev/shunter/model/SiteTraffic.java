package dev.shunter.model;

/**
 * What a site's recent statements say about the costs that no single statement's time shows.
 *
 * @param concurrency the mean number of short statements that run at once
 * @param compileNanos the median extra time of a statement shape's first execution
 * @param snapshotLossCount the recent runs that lost their snapshot between statements
 * @param snapshotNanos the time for which recent runs needed a snapshot across statements
 */
public record SiteTraffic(
    float concurrency, float compileNanos, float snapshotLossCount, float snapshotNanos) {
  public static final SiteTraffic NONE = new SiteTraffic(0, 0, 0, 0);

  private static final double IDLE_PRICE = 0.25;
  private static final double MAXIMUM_SURCHARGE = 2;

  /** A site starts with this much time without a loss, so that one loss proves little. */
  private static final double PRIOR_SNAPSHOT_NANOS = 1e9;

  public static SiteTraffic find(Model model, String site) {
    return model.sites().find(Hashes.hashText(site)) instanceof SiteCosts costs
        ? costs.traffic()
        : NONE;
  }

  /**
   * Returns the cost of a unit of work, in units of the query's own latency. Work delays the short
   * statements beside it, but on a site with several processors not all of them.
   */
  public double getPrice() {
    return IDLE_PRICE + MAXIMUM_SURCHARGE * concurrency / (MAXIMUM_SURCHARGE + concurrency);
  }

  /** Returns the probability that a snapshot lasts for {@code nanos}. */
  public double getSnapshotSurvival(double nanos) {
    return Math.exp(-nanos * snapshotLossCount / (PRIOR_SNAPSHOT_NANOS + snapshotNanos));
  }

  boolean isValid() {
    return Bounds.areAmounts(concurrency, compileNanos, snapshotLossCount, snapshotNanos);
  }
}
