package dev.shunter.planner.search;

import dev.shunter.planner.search.Step.Reduction;
import java.util.SplittableRandom;

/**
 * Bends the search toward a policy's rule. The fixed policies use the same search and cost model as
 * the learned one, so each gets the best join order that its rule allows.
 */
public final class Preference {
  /** Outweighs any predicted cost. */
  private static final double RULE_PENALTY = 1e15;

  private static final double AVOIDANCE_PENALTY = 1e12;
  private static final double SMALL_ROW_COUNT = 15;

  /** A random plan avoids statements that are expected to move more rows than this. */
  private static final double RANDOM_ROW_CAP = 500_000;

  private static final double RANDOM_PER_ROW_NANOS = 1e9;

  private final Policy.Kind kind;
  private final SplittableRandom random;
  private boolean omitsUnselectiveKeys;

  /** {@code seed} matters only to the random policy. */
  public Preference(Policy.Kind kind, long seed) {
    this.kind = kind;
    random = new SplittableRandom(seed);
    omitsUnselectiveKeys = isCostBased();
  }

  /** Creates the preference of {@code bind}, except for keys that restrict nothing. */
  public static Preference createSelectiveBind() {
    Preference preference = create(Policy.Kind.BIND);
    preference.omitsUnselectiveKeys = true;
    return preference;
  }

  boolean omitsUnselectiveKeys() {
    return omitsUnselectiveKeys;
  }

  /** Creates a preference that has no randomness. */
  public static Preference create(Policy.Kind kind) {
    return new Preference(kind, 0);
  }

  /** {@code fullSet} holds all relations of the step's block. */
  boolean allowsStep(Step step, long readSet, long fullSet) {
    // Splitting avg into sum and count is how some backends can take a whole block at all.
    boolean isWholeAggregate =
        step.reduction() == Reduction.PARTIAL_AGGREGATION && step.groupSet() == fullSet;
    boolean isPlain =
        step.sentSet() == 0 && (step.reduction() == Reduction.NONE || isWholeAggregate);
    return switch (kind) {
      case PULL -> isPlain && step.keySourceSet() == 0 && isBareRead(step);
      case PUSH -> isPlain && step.keySourceSet() == 0;
      case BIND -> isPlain && step.keyMode() != Step.KeyMode.RANGE;
      case ORDERED ->
          isPlain
              && step.keyMode() != Step.KeyMode.RANGE
              && Long.bitCount((readSet | step.groupSet()) + 1) == 1;
      default -> true;
    };
  }

  /** Tests whether a step pushes no operator but filters and projections. */
  static boolean isBareRead(Step step) {
    return Long.bitCount(step.groupSet()) == 1
        && step.operatorCount() == 0
        && step.sentSet() == 0
        && step.reduction() == Reduction.NONE;
  }

  /** Tests whether a plain read is so small and fast that pushing more into it cannot pay. */
  boolean isTooSmallToReduce(PlanAnnotation.Statement statement) {
    return isCostBased()
        && statement.rowCount() < SMALL_ROW_COUNT
        && statement.inputCount() < SMALL_ROW_COUNT;
  }

  boolean isCostBased() {
    return kind == Policy.Kind.LEARNED || kind == Policy.Kind.PRIOR;
  }

  boolean pushesByRule() {
    return kind == Policy.Kind.PUSH || kind == Policy.Kind.BIND || kind == Policy.Kind.ORDERED;
  }

  /** A pushed cross product counts more than the statement that it saves. */
  static double getProductPenalty(int productCount) {
    return 2 * RULE_PENALTY * productCount;
  }

  /**
   * Gives each form the same chance to be drawn, whatever its number of steps. The row cap of a
   * random plan does not bound the number of its statements.
   */
  double getFormPenalty(BlockPlan plan, boolean isPerRow) {
    if (!isRandom()) {
      return 0;
    }
    return RULE_PENALTY
        * (isPerRow && plan.readyNanos() > RANDOM_PER_ROW_NANOS ? Long.SIZE : random.nextDouble());
  }

  boolean isRandom() {
    return kind == Policy.Kind.RANDOM;
  }

  boolean allowsPushedSubquery() {
    return kind != Policy.Kind.PULL;
  }

  /** Returns the penalty of a step that reads {@code rowCount} rows. */
  double getStepPenalty(Step step, boolean isFirst, double rowCount, boolean isAvoided) {
    double penalty = isAvoided ? AVOIDANCE_PENALTY : 0;
    double statementPenalty = step.isNested() ? 0 : RULE_PENALTY;
    return penalty
        + switch (kind) {
          case PUSH -> statementPenalty;
          case BIND, ORDERED ->
              statementPenalty + (isFirst || step.keySourceSet() != 0 ? 0 : RULE_PENALTY / 8);
          case RANDOM ->
              AVOIDANCE_PENALTY * Long.bitCount(step.groupSet()) * Math.exp(random.nextGaussian())
                  + (rowCount > RANDOM_ROW_CAP ? RULE_PENALTY : 0);
          default -> 0;
        };
  }

  /** Returns the penalty of the operators that a state leaves to Shunter. */
  double getCentralOperatorPenalty(SearchState state) {
    // The three operators that merge a partial aggregate count less than the aggregate itself.
    double operatorCount = state.operators().size() - (state.isReduced() ? 2.5 : 0);
    return pushesByRule() ? operatorCount * RULE_PENALTY / 64 : 0;
  }
}
