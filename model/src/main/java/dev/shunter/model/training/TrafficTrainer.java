package dev.shunter.model.training;

import dev.shunter.model.Bounds;
import dev.shunter.model.PlanSample;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.SiteTraffic;
import dev.shunter.model.WorkSample;

/** Folds one round of a site's samples into its {@link SiteTraffic}. */
final class TrafficTrainer {
  /** The time constant of the means. A faster price would reverse the comparisons of plans. */
  private static final double WINDOW_NANOS = 20e9;

  /** Only this much of a statement counts, so that one client's long scans raise no price. */
  private static final double SHORT_STATEMENT_NANOS = 20e6;

  /** The step of the running median, as a share of its value plus {@link #MEDIAN_BASE_NANOS}. */
  private static final double MEDIAN_STEP_SHARE = 0.2;

  private static final double MEDIAN_BASE_NANOS = 5e6;

  private double concurrency;
  private double compileNanos;
  private double snapshotLossCount;
  private double snapshotNanos;

  TrafficTrainer(SiteCosts site, long time) {
    double retention = Math.exp(-Math.max(0, time - site.updateTime()) * 1e6 / WINDOW_NANOS);
    concurrency = retention * site.traffic().concurrency();
    compileNanos = site.traffic().compileNanos();
    snapshotLossCount = retention * site.traffic().snapshotLossCount();
    snapshotNanos = retention * site.traffic().snapshotNanos();
  }

  void addSample(WorkSample sample) {
    concurrency += Math.min(sample.nanos(), SHORT_STATEMENT_NANOS) / WINDOW_NANOS;
    snapshotLossCount += sample.session().isSnapshotLost() ? 1 : 0;
    snapshotNanos += sample.session().snapshotNanos();
  }

  /** Adds the times of a shape's first execution and of a later one. */
  void addFirstExecution(double firstNanos, double laterNanos) {
    if (laterNanos < PlanSample.WARM_UP_NANOS) {
      double step = MEDIAN_STEP_SHARE * (compileNanos + MEDIAN_BASE_NANOS);
      double excessNanos = Math.clamp(firstNanos - laterNanos, 0, PlanSample.WARM_UP_NANOS);
      compileNanos += Math.clamp(excessNanos - compileNanos, -step, step);
    }
  }

  SiteTraffic buildTraffic() {
    return new SiteTraffic(
        (float) concurrency,
        (float) compileNanos,
        (float) snapshotLossCount,
        (float) Math.min(snapshotNanos, Bounds.MAXIMUM_AMOUNT));
  }
}
