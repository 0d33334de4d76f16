package dev.shunter.model.codec;

import dev.shunter.model.Formats;
import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanHistory.Baseline;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;

/** The encoding of plan samples in observations, and of plan histories in models. */
final class PlanCodec {
  private PlanCodec() {}

  static void writePlanSample(BinaryWriter output, PlanSample sample) {
    output.writeLong(sample.templateId());
    output.writeLong(sample.classKey());
    output.writeLong(sample.planId());
    output.writeBytes(sample.placement());
    output.writeCount(sample.costNanos());
    output.writeCount(sample.elapsedNanos());
    output.writeHalfFloat(sample.logLoad());
    output.writeBoolean(sample.isLowerBound());
    output.writeLong(sample.pairedPlanId());
    output.writeCount(sample.pairedCostNanos());
    if (output.getFormatVersion() > Formats.OLDEST) {
      output.writeCount(sample.pairedElapsedNanos());
    }
  }

  static PlanSample readPlanSample(BinaryReader input) {
    long templateId = input.readLong();
    long classKey = input.readLong();
    long planId = input.readLong();
    byte[] placement = input.readBytes();
    long costNanos = input.readCount();
    long elapsedNanos = input.readCount();
    float logLoad = input.readHalfFloat();
    boolean isLowerBound = input.readBoolean();
    long pairedPlanId = input.readLong();
    long pairedCostNanos = input.readCount();
    long pairedElapsedNanos =
        input.getFormatVersion() > Formats.OLDEST
            ? input.readCount()
            : (long) ((double) pairedCostNanos / Math.max(1, costNanos) * elapsedNanos);
    return new PlanSample(
        templateId,
        classKey,
        planId,
        placement,
        costNanos,
        elapsedNanos,
        logLoad,
        isLowerBound,
        pairedPlanId,
        pairedCostNanos,
        pairedElapsedNanos);
  }

  static void writeHistory(BinaryWriter output, PlanHistory history) {
    output.writeLong(history.templateId());
    output.writeList(history.plans(), plan -> writePlan(output, plan));
    output.writeFloat(history.baseline().logCost());
    if (output.getFormatVersion() > Formats.OLDEST) {
      output.writeFloat(history.baseline().variance());
      output.writeFloat(history.baseline().logLoad());
      output.writeFloat(history.lossCount());
    }
    output.writeCount(history.driftCount());
    output.writeCount(history.driftTime());
    output.writeCount(history.changeCount());
    output.writeCount(history.updateTime());
  }

  static PlanHistory readHistory(BinaryReader input) {
    return new PlanHistory(
        input.readLong(),
        input.readList(() -> readPlan(input)),
        input.getFormatVersion() > Formats.OLDEST
            ? new Baseline(input.readFloat(), input.readFloat(), input.readFloat())
            : Baseline.create(input.readFloat()),
        input.getFormatVersion() > Formats.OLDEST ? input.readFloat() : 0,
        input.readSmallCount(),
        input.readCount(),
        input.readSmallCount(),
        input.readCount());
  }

  private static void writePlan(BinaryWriter output, PlanRecord plan) {
    output.writeLong(plan.planId());
    output.writeBytes(plan.placement());
    output.writeCount(plan.runCount());
    output.writeFloat(plan.logCost());
    output.writeFloat(plan.logElapsed());
    output.writeCount(plan.comparison().pairCount());
    output.writeFloat(plan.comparison().pairedMean());
    output.writeFloat(plan.comparison().squaredDeviation());
    output.writeCount(plan.retestMillis());
    output.writeCount(plan.updateTime());
    if (output.getFormatVersion() > Formats.OLDEST) {
      output.writeFloat(plan.comparison().unpairedMean());
      output.writeFloat(plan.comparison().score());
      output.writeFloat(plan.formerLogCost());
      output.writeFloat(plan.rivalLogElapsed());
      output.writeCount(plan.idleMillis());
    }
  }

  private static PlanRecord readPlan(BinaryReader input) {
    long planId = input.readLong();
    byte[] placement = input.readBytes();
    long runCount = input.readCount();
    float logCost = input.readFloat();
    float logElapsed = input.readFloat();
    int pairCount = input.readSmallCount();
    float pairedMean = input.readFloat();
    float squaredDeviation = input.readFloat();
    long retestMillis = input.readCount();
    long updateTime = input.readCount();
    boolean isOldest = input.getFormatVersion() == Formats.OLDEST;
    float unpairedMean = isOldest ? pairedMean : input.readFloat();
    float score =
        isOldest
            ? PlanComparison.create(pairCount, pairedMean, pairedMean).score()
            : input.readFloat();
    return new PlanRecord(
        planId,
        placement,
        runCount,
        logCost,
        logElapsed,
        isOldest ? Float.POSITIVE_INFINITY : input.readFloat(),
        isOldest ? Float.NEGATIVE_INFINITY : input.readFloat(),
        new PlanComparison(pairCount, pairedMean, unpairedMean, score, squaredDeviation),
        isOldest ? 0 : input.readCount(),
        retestMillis,
        updateTime);
  }
}
