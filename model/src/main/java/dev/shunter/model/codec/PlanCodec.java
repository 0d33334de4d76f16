package dev.shunter.model.codec;

import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanRecord.Comparison;
import dev.shunter.model.PlanSample;

/** The encoding of plan samples in observations, and of plan histories in models. */
final class PlanCodec {
  private PlanCodec() {}

  static void writePlanSample(BinaryWriter output, PlanSample sample) {
    output.writeLong(sample.templateId());
    output.writeLong(sample.classKey());
    output.writeLong(sample.planId());
    output.writeBytes(sample.recipe());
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
    output.writeFloat(history.referenceLogCost());
    output.writeCount(history.driftCount());
    output.writeCount(history.driftTime());
    output.writeCount(history.changeCount());
    output.writeCount(history.updateTime());
  }

  static PlanHistory readHistory(BinaryReader input) {
    return new PlanHistory(
        input.readLong(),
        input.readList(() -> readPlan(input)),
        input.readFloat(),
        input.readSmallCount(),
        input.readCount(),
        input.readSmallCount(),
        input.readCount());
  }

  private static void writePlan(BinaryWriter output, PlanRecord plan) {
    output.writeLong(plan.planId());
    output.writeBytes(plan.recipe());
    output.writeCount(plan.runCount());
    output.writeFloat(plan.logCost());
    output.writeFloat(plan.logElapsed());
    output.writeCount(plan.comparison().pairCount());
    output.writeFloat(plan.comparison().mean());
    output.writeFloat(plan.comparison().squaredDeviation());
    output.writeCount(plan.retryMillis());
    output.writeCount(plan.updateTime());
  }

  private static PlanRecord readPlan(BinaryReader input) {
    return new PlanRecord(
        input.readLong(),
        input.readBytes(),
        input.readCount(),
        input.readFloat(),
        input.readFloat(),
        new Comparison(input.readSmallCount(), input.readFloat(), input.readFloat()),
        input.readCount(),
        input.readCount());
  }
}
