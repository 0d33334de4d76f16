package dev.shunter.planner.search;

import dev.shunter.model.Hashes;
import dev.shunter.planner.search.Step.Reduction;
import dev.shunter.sql.rewrite.PlanForms;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that place one block. Its encoding, the recipe, is what the model stores: it holds
 * no user's value, and any node rebuilds the plan from it. Rebuilding validates every step, so a
 * recipe that no longer fits its query is dropped and cannot give a wrong answer.
 *
 * @param formNumber the form of the query that the steps place; encoded as a trailing number unless
 *     it is 0
 */
public record Placement(List<Step> steps, int formNumber) {
  private static final byte OLDEST_FORMAT_VERSION = 2;

  /**
   * Adds forms above PER_ROW, tiles, chunks and central cuts. Only recipes with these use it, so
   * older nodes read all others.
   */
  private static final byte FORMAT_VERSION = 3;

  /** That of a local plan. Every other placement has a step. */
  static final Placement LOCAL = new Placement(List.of());

  public static final long LOCAL_PLAN_ID = LOCAL.getPlanId();

  public Placement(List<Step> steps) {
    this(steps, PlanForms.DEFAULT);
  }

  /** Independent steps run concurrently, so their order is not part of a plan's identity. */
  public long getPlanId() {
    long planId = 2L * formNumber;
    for (Step step : steps) {
      long hash = Hashes.combine(step.groupSet(), step.keySourceSet(), step.sentSet());
      hash = Hashes.combine(hash, step.reduction().ordinal(), step.operatorCount());
      hash = Hashes.combine(hash, step.keyMode().ordinal(), step.isNested() ? 1 : 0);
      for (Placement placement : step.nested()) {
        hash = Hashes.combine(hash, placement.getPlanId());
      }
      planId += hash;
    }
    return planId | 1;
  }

  boolean hasPartialAggregation() {
    return containsStep(step -> step.reduction() == Reduction.PARTIAL_AGGREGATION);
  }

  private boolean containsStep(Predicate<Step> test) {
    return steps.stream()
        .anyMatch(
            step ->
                test.test(step)
                    || step.nested().stream().anyMatch(nested -> nested.containsStep(test)));
  }

  public byte[] encodeRecipe() {
    LongStream.Builder builder = LongStream.builder();
    writeNumbers(builder);
    if (formNumber != PlanForms.DEFAULT) {
      builder.add(formNumber);
    }
    long[] numbers = builder.build().toArray();
    boolean hasNewStep =
        containsStep(
            step ->
                step.keyMode() == Step.KeyMode.TILES
                    || step.keyMode() == Step.KeyMode.CHUNKS
                    || step.reduction() == Reduction.CENTRAL_TOP_ROWS);
    ByteBuffer output =
        ByteBuffer.allocate(1 + numbers.length * (1 + Long.BYTES))
            .put(
                hasNewStep || formNumber > PlanForms.PER_ROW
                    ? FORMAT_VERSION
                    : OLDEST_FORMAT_VERSION);
    for (long number : numbers) {
      if (number <= Byte.MAX_VALUE) {
        output.put((byte) number);
      } else {
        output.putLong(~number);
      }
    }
    byte[] recipe = new byte[output.position()];
    output.get(0, recipe);
    return recipe;
  }

  /** Returns null for a recipe in another release's format; its class then starts afresh. */
  public static @Nullable Placement decodeRecipe(byte[] recipe) {
    ByteBuffer input = ByteBuffer.wrap(recipe);
    byte version = input.get();
    return version == OLDEST_FORMAT_VERSION || version == FORMAT_VERSION
        ? new Placement(
            readPlacement(input).steps(),
            input.hasRemaining() ? (int) readNumber(input) : PlanForms.DEFAULT)
        : null;
  }

  private void writeNumbers(LongConsumer output) {
    output.accept(steps.size());
    for (Step step : steps) {
      output.accept(step.groupSet());
      output.accept(step.keySourceSet());
      output.accept(step.sentSet());
      output.accept(step.reduction().ordinal());
      output.accept(step.operatorCount());
      output.accept(step.keyMode().ordinal());
      output.accept(step.isNested() ? 1 : 0);
      output.accept(step.nested().size());
      step.nested().forEach(placement -> placement.writeNumbers(output));
    }
  }

  private static Placement readPlacement(ByteBuffer input) {
    List<Step> steps = new ArrayList<>();
    for (long remaining = readNumber(input); remaining > 0; remaining--) {
      steps.add(
          new Step(
              readNumber(input),
              readNumber(input),
              readNumber(input),
              Reduction.values()[(int) readNumber(input)],
              (int) readNumber(input),
              Step.KeyMode.values()[(int) readNumber(input)],
              readNumber(input) != 0,
              LongStream.range(0, readNumber(input)).mapToObj(_ -> readPlacement(input)).toList()));
    }
    return new Placement(steps);
  }

  private static long readNumber(ByteBuffer input) {
    return input.get(input.position()) >= 0 ? input.get() : ~input.getLong();
  }
}
