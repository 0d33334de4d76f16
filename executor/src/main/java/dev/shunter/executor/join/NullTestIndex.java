package dev.shunter.executor.join;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.RowGroups;
import dev.shunter.executor.hash.KeyIndex;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs of a mark join that have a NULL test key on either side, and whose test may
 * therefore be unknown. The table's rows are grouped by their NULL pattern. A group is searched by
 * the condition's keys and by the first test key that is NULL on neither side. Thread-safe.
 */
final class NullTestIndex {
  /** The first test keys have one bit each in a pattern; all later keys share one further bit. */
  static final int MAXIMUM_SEARCH_KEY_COUNT = 3;

  private final JoinDefinition definition;
  private final EvaluationContext context;
  private final Side side;
  private final Batch rows;
  private final int searchKeyCount;
  private final int patternCount;
  private final boolean hasNulls;

  /** Null until a pair has a NULL key. */
  private @Nullable RowGroups groups;

  /** By pattern and search key, built on first use. {@code searchKeyCount} stands for no key. */
  private final @Nullable RowIndex[][] indexes;

  NullTestIndex(JoinDefinition definition, Side side, Batch rows, EvaluationContext context) {
    this.definition = definition;
    this.context = context;
    this.side = side;
    this.rows = rows;
    searchKeyCount = Math.min(definition.testKeys().keys().size(), MAXIMUM_SEARCH_KEY_COUNT);
    patternCount = 2 << searchKeyCount;
    indexes = new RowIndex[patternCount][searchKeyCount + 1];
    hasNulls = findPatterns(side, rows) != null;
  }

  /** Passes the candidate pairs of {@code probe} to {@code matcher}. */
  void matchRows(Batch probe, PairMatcher matcher) {
    int[] probePatterns = findPatterns(side.getOpposite(), probe);
    if (probePatterns == null && !hasNulls) {
      return;
    }
    int[] offsets = getGroups().offsets();
    int[] patterns = probePatterns == null ? new int[probe.rowCount()] : probePatterns;
    for (int pattern = 0; pattern < patternCount; pattern++) {
      if (offsets[pattern] < offsets[pattern + 1]) {
        matchGroup(pattern, probe, patterns, matcher);
      }
    }
  }

  private void matchGroup(int pattern, Batch probe, int[] probePatterns, PairMatcher matcher) {
    int[] searchKeys = new int[probePatterns.length];
    Arrays.setAll(searchKeys, row -> chooseSearchKey(pattern | probePatterns[row]));
    for (int searchKey : Arrays.stream(searchKeys).filter(key -> key >= 0).distinct().toArray()) {
      RowIndex index = getIndex(pattern, searchKey);
      int[] keyIds =
          index.findKeys(createKeys(searchKey).evaluateKeys(side.getOpposite(), probe, context));
      for (int row = 0; row < keyIds.length; row++) {
        keyIds[row] = searchKeys[row] == searchKey ? keyIds[row] : KeyIndex.ABSENT;
      }
      matcher.matchRows(index, keyIds, JoinOutput.UNKNOWN);
    }
  }

  /** Returns -1 for a pair without NULL keys, which the join's own index finds. */
  private int chooseSearchKey(int pairPattern) {
    return pairPattern == 0
        ? -1
        : Math.min(Integer.numberOfTrailingZeros(~pairPattern), searchKeyCount);
  }

  private JoinKeys createKeys(int searchKey) {
    return searchKey == searchKeyCount
        ? definition.conditionKeys()
        : definition.conditionKeys().concatenate(getTestKey(searchKey));
  }

  private JoinKeys getTestKey(int index) {
    return new JoinKeys(List.of(definition.testKeys().keys().get(index)));
  }

  private synchronized RowGroups getGroups() {
    if (groups == null) {
      int[] patterns = findPatterns(side, rows);
      groups =
          RowGroups.create(patterns == null ? new int[rows.rowCount()] : patterns, patternCount);
    }
    return groups;
  }

  private synchronized RowIndex getIndex(int pattern, int searchKey) {
    RowIndex index = indexes[pattern][searchKey];
    if (index == null) {
      JoinKeys keys = createKeys(searchKey);
      index =
          RowIndex.createForRows(
              keys, keys.evaluateKeys(side, rows, context), getGroups().copyRows(pattern));
      indexes[pattern][searchKey] = index;
    }
    return index;
  }

  /** Returns the pattern of each row, or null if no row has a NULL test key. */
  private int @Nullable [] findPatterns(Side batchSide, Batch batch) {
    int[] patterns = null;
    for (int index = 0; index < definition.testKeys().keys().size(); index++) {
      JoinKeys key = getTestKey(index);
      boolean[] nullRows = key.findNullRows(key.evaluateKeys(batchSide, batch, context));
      if (nullRows != null) {
        patterns = patterns == null ? new int[nullRows.length] : patterns;
        for (int row = 0; row < nullRows.length; row++) {
          patterns[row] |= nullRows[row] ? 1 << Math.min(index, searchKeyCount) : 0;
        }
      }
    }
    return patterns;
  }
}
