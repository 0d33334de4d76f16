package dev.shunter.planner.search;

import java.util.List;

/**
 * One decision of the search: read some relations, and join them with what was read before. Sets
 * are bit masks over the block's relations.
 *
 * @param groupSet the relations that one statement reads
 * @param keySourceSet the relations of the earlier results whose keys restrict the group
 * @param sentSet the relations of the earlier results that are sent to the backend and joined there
 * @param operatorCount how many of the block's operators the statement includes; in a nested step,
 *     1 if its apply runs in a backend
 * @param isNested whether the group, a single subquery, is planned on its own instead
 * @param nested the placements of that subquery's blocks
 */
public record Step(
    long groupSet,
    long keySourceSet,
    long sentSet,
    Reduction reduction,
    int operatorCount,
    KeyMode keyMode,
    boolean isNested,
    List<Placement> nested) {

  /** An operator that the step applies below the remaining joins. */
  public enum Reduction {
    NONE,
    PARTIAL_AGGREGATION,
    /** Cuts the statement to its first rows, which drive a batch loop. */
    TOP_ROWS,
    /** Removes the duplicates from the right input of a semi, anti or mark join. */
    DISTINCT,
    /** As {@link #TOP_ROWS}, but Shunter cuts the result of the step's joins. */
    CENTRAL_TOP_ROWS;

    /** Tests whether this replaces one of the block's own operators, as only one step may. */
    boolean isBlockOperator() {
      return this == PARTIAL_AGGREGATION || this == TOP_ROWS || this == CENTRAL_TOP_ROWS;
    }
  }

  /** What a bind join sends. */
  public enum KeyMode {
    /** The keys of the latest result that has them, which is the most selective. */
    LATEST,
    /** Those of the first such result, so that several bind joins can run concurrently. */
    EARLIEST,
    /**
     * Only the lowest and the highest key of the latest result; without an equality, its implied
     * filters.
     */
    RANGE,
    /**
     * The keys of the latest result, and its keys and bounds for each of several tiles of its rows,
     * so that a key selects only rows near its own bounds.
     */
    TILES,
    /** As {@link #TILES}, with one statement for each chunk of the rows. */
    CHUNKS
  }

  /** Creates the step of a statement without keys. */
  public static Step createStatement(
      long groupSet, long sentSet, Reduction reduction, int operatorCount) {
    return new Step(
        groupSet, 0, sentSet, reduction, operatorCount, KeyMode.LATEST, false, List.of());
  }

  public Step withKeys(long sourceSet, KeyMode mode) {
    return new Step(groupSet, sourceSet, sentSet, reduction, operatorCount, mode, isNested, nested);
  }

  Step withReduction(Reduction newReduction) {
    return new Step(
        groupSet, keySourceSet, sentSet, newReduction, operatorCount, keyMode, isNested, nested);
  }

  Step withNested(List<Placement> placements) {
    return new Step(
        groupSet, keySourceSet, sentSet, reduction, operatorCount, keyMode, true, placements);
  }
}
