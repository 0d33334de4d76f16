package dev.shunter.executor.join;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.batch.Vectors;
import dev.shunter.executor.hash.KeyIndex;
import dev.shunter.executor.runtime.Scope;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins one probe batch with a table, a bounded number of candidate pairs at a time. */
final class PairMatcher {
  private final JoinDefinition definition;
  private final @Nullable PairPredicate residual;
  private final Scope scope;
  private final JoinTable table;
  private final Batch probe;
  private final byte[] probeStates;
  private final BatchSink sink;
  private final boolean isTableLeft;
  private int[] probeRows;
  private int[] tableRows;
  private int pairCount;

  PairMatcher(
      JoinDefinition definition,
      @Nullable PairPredicate residual,
      Scope scope,
      JoinTable table,
      Batch probe,
      byte[] probeStates,
      BatchSink sink) {
    this.definition = definition;
    this.residual = residual;
    this.scope = scope;
    this.table = table;
    this.probe = probe;
    this.probeStates = probeStates;
    this.sink = sink;
    isTableLeft = table.getSide() == Side.LEFT;
    probeRows = new int[Math.max(probe.rowCount(), 16)];
    tableRows = new int[probeRows.length];
  }

  /**
   * Pairs each probe row with the rows of its key.
   *
   * @param finalState the highest match state that these pairs can give a left row
   */
  void matchRows(RowIndex index, int[] keyIds, byte finalState) {
    if (index.isUnique()) {
      for (int row = 0; row < keyIds.length; row++) {
        probeRows[pairCount] = row;
        tableRows[pairCount] = keyIds[row];
        pairCount += keyIds[row] == KeyIndex.ABSENT ? 0 : 1;
      }
      flushPairs(true);
    } else if (definition.output().hasPairs() || isTableLeft) {
      for (int row = 0; row < keyIds.length; row++) {
        if (keyIds[row] != KeyIndex.ABSENT) {
          addAllPairs(index, row, index.getStart(keyIds[row]), index.getStart(keyIds[row] + 1));
        }
      }
      flushPairs(false);
    } else {
      matchUntilDecided(index, keyIds, finalState);
    }
  }

  /**
   * Pairs each probe row with those rows of its key that {@code ranges} finds for its {@code
   * operands}.
   */
  void matchRanges(RowIndex index, int[] keyIds, RangeIndex ranges, Batch operands) {
    boolean needsAllPairs = definition.output().hasPairs();
    // In a test for existence, the first candidate usually decides a probe row.
    boolean[] passes =
        needsAllPairs || isTableLeft ? new boolean[] {true} : new boolean[] {false, true};
    for (boolean isExhaustive : passes) {
      for (int row = 0; row < keyIds.length; row++) {
        int probeRow = row;
        if (keyIds[row] == KeyIndex.ABSENT) {
          continue;
        }
        scope.checkRunning();
        ranges.visitRows(
            operands,
            row,
            index.getStart(keyIds[row]),
            index.getStart(keyIds[row] + 1),
            tableRow -> {
              if (!needsAllPairs
                  && (isTableLeft ? table.getStates()[tableRow] : probeStates[probeRow])
                      == JoinOutput.MATCHED) {
                return isTableLeft;
              }
              addPair(probeRow, tableRow);
              return isExhaustive;
            });
      }
      flushPairs(false);
    }
  }

  private void addAllPairs(RowIndex index, int probeRow, int start, int end) {
    boolean skipsMatchedRows = !definition.output().hasPairs();
    if (end - start > Batch.TARGET_ROW_COUNT) {
      scope.checkRunning();
    }
    for (int position = start; position < end; position++) {
      int tableRow = index.getRow(position);
      if (!skipsMatchedRows || table.getStates()[tableRow] != JoinOutput.MATCHED) {
        addPair(probeRow, tableRow);
      } else if (residual == null && definition.branches().size() == 1) {
        // Whoever matched this row also matches the rest of its key.
        return;
      }
    }
  }

  /** Tries 1, 2, 4, ... candidates of each left row, and drops the rows that are decided. */
  private void matchUntilDecided(RowIndex index, int[] keyIds, byte finalState) {
    long triedCount = 0;
    boolean hasCandidates = true;
    while (hasCandidates) {
      hasCandidates = false;
      long nextTriedCount = 2 * triedCount + 1;
      for (int row = 0; row < keyIds.length; row++) {
        if (keyIds[row] == KeyIndex.ABSENT || probeStates[row] >= finalState) {
          continue;
        }
        int start = index.getStart(keyIds[row]);
        int candidateCount = index.getStart(keyIds[row] + 1) - start;
        for (long tried = triedCount; tried < Math.min(nextTriedCount, candidateCount); tried++) {
          addPair(row, index.getRow(start + (int) tried));
        }
        hasCandidates |= candidateCount > nextTriedCount;
      }
      flushPairs(false);
      triedCount = nextTriedCount;
    }
  }

  private void addPair(int probeRow, int tableRow) {
    if (pairCount == probeRows.length) {
      if (pairCount >= Batch.TARGET_ROW_COUNT) {
        flushPairs(false);
      } else {
        probeRows = Arrays.copyOf(probeRows, Math.min(4 * pairCount, Batch.TARGET_ROW_COUNT));
        tableRows = Arrays.copyOf(tableRows, probeRows.length);
      }
    }
    probeRows[pairCount] = probeRow;
    tableRows[pairCount++] = tableRow;
  }

  private void flushPairs(boolean hasDistinctProbeRows) {
    scope.checkRunning();
    if (residual != null && pairCount > 0) {
      retainPairs(evaluatePairs(residual));
    }
    if (pairCount == 0) {
      return;
    }
    if (definition.test() != null) {
      recordTests(evaluatePairs(definition.test()));
    } else {
      recordMatches(probeStates, probeRows);
      recordMatches(table.getStates(), tableRows);
    }
    if (definition.output().hasPairs()) {
      Batch probeColumns =
          hasDistinctProbeRows
              ? Batches.retainRows(probe, probeRows, pairCount)
              : probe.gather(probeRows, pairCount);
      Batch tableColumns = table.getRows().gather(tableRows, pairCount);
      sink.accept(
          isTableLeft
              ? Batches.appendColumns(tableColumns, probeColumns.columns())
              : Batches.appendColumns(probeColumns, tableColumns.columns()));
    }
    pairCount = 0;
  }

  private Vector evaluatePairs(PairPredicate predicate) {
    return isTableLeft
        ? predicate.evaluatePairs(
            table.getRows(), tableRows, probe, probeRows, pairCount, scope.context())
        : predicate.evaluatePairs(
            probe, probeRows, table.getRows(), tableRows, pairCount, scope.context());
  }

  private void retainPairs(Vector results) {
    int count = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      if (Vectors.isTrue(results, pair)) {
        probeRows[count] = probeRows[pair];
        tableRows[count++] = tableRows[pair];
      }
    }
    pairCount = count;
  }

  private void recordTests(Vector results) {
    for (int pair = 0; pair < pairCount; pair++) {
      int row = probeRows[pair];
      probeStates[row] = JoinOutput.raiseState(probeStates[row], results, pair);
    }
  }

  private void recordMatches(byte[] states, int[] rows) {
    for (int pair = 0; states.length > 0 && pair < pairCount; pair++) {
      if (states[rows[pair]] != JoinOutput.MATCHED) {
        states[rows[pair]] = JoinOutput.MATCHED;
      } else if (definition.kind() == JoinKind.SINGLE) {
        throw SqlException.createCardinalityViolation();
      }
    }
  }
}
