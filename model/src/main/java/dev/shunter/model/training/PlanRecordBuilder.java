package dev.shunter.model.training;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;

/** The mutable form of a {@link PlanRecord}, during one training round. */
final class PlanRecordBuilder {
  static final long FIRST_RETEST_MILLIS = 5_000;

  /** The retest interval grows by this share of the time for which a result has stood. */
  private static final double RETEST_BACKOFF = 0.1;

  final long planId;
  private final byte[] placement;
  long runCount;
  double logCost;
  double logElapsed;
  double formerLogCost = Double.POSITIVE_INFINITY;
  double rivalLogElapsed;
  PlanComparison comparison = PlanComparison.NONE;
  long idleMillis;
  long retestMillis = FIRST_RETEST_MILLIS;
  long updateTime;

  PlanRecordBuilder(PlanSample sample) {
    planId = sample.planId();
    placement = sample.placement();
    moveMeans(sample, 1);
  }

  PlanRecordBuilder(PlanRecord record) {
    planId = record.planId();
    placement = record.placement();
    runCount = record.runCount();
    logCost = record.logCost();
    logElapsed = record.logElapsed();
    formerLogCost = record.formerLogCost();
    rivalLogElapsed = record.rivalLogElapsed();
    comparison = record.comparison();
    idleMillis = record.idleMillis();
    retestMillis = record.retestMillis();
    updateTime = record.updateTime();
  }

  void moveMeans(PlanSample sample, double gain) {
    logCost += gain * (sample.getLogCost() - logCost);
    logElapsed += gain * (sample.getLogElapsed() - logElapsed);
  }

  void countRun(PlanSample sample, long time) {
    runCount += sample.isLowerBound() ? 0 : 1;
    retestMillis += isStale() ? 0 : (long) (RETEST_BACKOFF * idleMillis);
    idleMillis = 0;
    updateTime = time;
  }

  boolean isStale() {
    return retestMillis == 0;
  }

  void setStale(boolean isStale) {
    retestMillis = isStale ? 0 : Math.max(retestMillis, FIRST_RETEST_MILLIS);
  }

  PlanRecord build() {
    return new PlanRecord(
        planId,
        placement,
        runCount,
        (float) logCost,
        (float) logElapsed,
        (float) formerLogCost,
        (float) rivalLogElapsed,
        comparison,
        idleMillis,
        retestMillis,
        updateTime);
  }
}
