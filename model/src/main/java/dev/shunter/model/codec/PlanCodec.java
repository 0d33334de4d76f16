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
  }

  static PlanSample readPlanSample(BinaryReader input) {
    return new PlanSample(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBytes(),
        input.readCount(),
        input.readCount(),
        input.readHalfFloat(),
        input.readBoolean(),
        input.readLong(),
        input.readCount());
  }

  static void writeHistory(BinaryWriter output, PlanHistory history) {
    output.writeLong(history.templateId());
    output.writeList(history.plans(), plan -> writePlan(output, plan));
    output.writeFloat(history.baseline().logCost());
    if (output.getFormatVersion() > Formats.OLDEST) {
      output.writeFloat(history.baseline().variance());
      output.writeFloat(history.baseline().logLoad());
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
        new PlanComparison(pairCount, pairedMean, unpairedMean, score, squaredDeviation),
        isOldest ? 0 : input.readCount(),
        retestMillis,
        updateTime);
  }
}
