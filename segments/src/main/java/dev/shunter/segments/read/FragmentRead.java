package dev.shunter.segments.read;

import com.google.common.collect.Lists;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableRead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the segments for one execution of a fragment. The scan with the fewest rows is resolved
 * first, and its join keys then restrict the others, as a backend's nested loops would.
 */
public final class FragmentRead {
  private static final int MAXIMUM_KEY_COUNT = 250_000;

  /** The keys of a whole table seldom reduce another, so only a few are worth collecting. */
  private static final int MAXIMUM_UNFILTERED_KEY_COUNT = 256;

  private static final int NANOS_PER_ROW = 20;
  private static final int NANOS_PER_VALUE = 5;

  /** Less local work than this is always preferred to a statement. */
  private static final long NEGLIGIBLE_LOCAL_NANOS = Duration.ofMillis(3).toNanos();

  /** A statement also costs the planner's CPU, and may use several of the backend's cores. */
  private static final int STATEMENT_COST_RATIO = 4;

  private final FragmentScans fragment;
  private final List<@Nullable TableCopy> copies;
  private final EvaluationContext context;
  private final List<List<Batch>> sentTables;
  private final List<List<Constraint>> constraintLists = new ArrayList<>();
  private final @Nullable ScanRead[] reads;
  private final BitSet unresolvedLeaves = new BitSet();
  private final long estimateNanos;
  private final boolean isHit;

  /**
   * Finds the segments.
   *
   * @param copies has an entry for each leaf, which is null for a sent table
   * @param estimateNanos the model's duration of the fragment's statement
   */
  FragmentRead(
      FragmentScans fragment,
      List<@Nullable TableCopy> copies,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos) {
    this.estimateNanos = estimateNanos;
    this.fragment = fragment;
    this.copies = copies;
    this.context = context;
    this.sentTables = sentTables;
    reads = new ScanRead[copies.size()];
    resolveScans();
    double nanos = 0;
    for (ScanRead read : listReads()) {
      nanos +=
          read.getEstimatedRowCount()
              * (NANOS_PER_ROW + NANOS_PER_VALUE * read.getScan().getColumns().cardinality());
    }
    isHit =
        unresolvedLeaves.isEmpty()
            && (nanos < NEGLIGIBLE_LOCAL_NANOS
                || nanos / STATEMENT_COST_RATIO < Math.max(estimateNanos, getStatementNanos()));
    if (!isHit) {
      // A miss is kept until its statement ends, and must not retain chunks for that long.
      Arrays.fill(reads, null);
    }
  }

  /** Tests whether the fragment should be evaluated on segments. */
  public boolean isHit() {
    return isHit;
  }

  /** Returns the read of a leaf that is no sent table. Requires {@link #isHit}. */
  public ScanRead getScanRead(int leafIndex) {
    return Objects.requireNonNull(reads[leafIndex]);
  }

  FragmentScans getFragment() {
    return fragment;
  }

  /**
   * Returns the backend time that a hit saves. The model's estimate fits the parameters, but
   * includes the load at the time of the search.
   */
  long getStatementNanos() {
    long unloadedNanos = fragment.getStatementDuration().getNanos();
    return unloadedNanos == 0
        ? estimateNanos
        : Math.max(unloadedNanos, (long) Math.sqrt((double) unloadedNanos * estimateNanos));
  }

  List<ScanRead> listReads() {
    List<ScanRead> found = new ArrayList<>(reads.length);
    for (ScanRead read : reads) {
      if (read != null) {
        found.add(read);
      }
    }
    return found;
  }

  /** Lists the scans that no segments cover, among which the statement's time is divided. */
  List<Miss> listMisses(ToDoubleFunction<Table> tableSizes) {
    return unresolvedLeaves.stream()
        .mapToObj(
            index ->
                new Miss(
                    getCopy(index),
                    constraintLists.get(index),
                    getScan(index).getColumns(),
                    getStatementNanos() / unresolvedLeaves.cardinality(),
                    tableSizes.applyAsDouble(getScan(index).getTable())))
        .toList();
  }

  private void resolveScans() {
    for (FilteredScan scan : fragment.getScans()) {
      unresolvedLeaves.set(constraintLists.size(), scan != null);
      constraintLists.add(scan == null ? List.of() : scan.createConstraints(context));
    }
    for (int index = 0; index < reads.length; index++) {
      if (unresolvedLeaves.get(index)) {
        findSegments(index);
      } else {
        reduceOtherLeaves(index);
      }
    }
    for (int index = findSmallestRead(); index >= 0; index = findSmallestRead()) {
      unresolvedLeaves.clear(index);
      boolean isFiltered =
          !constraintLists.get(index).isEmpty() || getScan(index).findUncorrelatedFilter() != null;
      if (getScanRead(index).getEstimatedRowCount()
          <= (isFiltered ? MAXIMUM_KEY_COUNT : MAXIMUM_UNFILTERED_KEY_COUNT)) {
        reduceOtherLeaves(index);
      }
    }
  }

  /** Returns the unresolved leaf with the fewest rows among those that segments cover, or -1. */
  private int findSmallestRead() {
    int smallest = -1;
    for (int index = 0; index < reads.length; index++) {
      if (unresolvedLeaves.get(index)
          && reads[index] instanceof ScanRead read
          && (smallest < 0
              || read.getEstimatedRowCount() < getScanRead(smallest).getEstimatedRowCount())) {
        smallest = index;
      }
    }
    return smallest;
  }

  private void findSegments(int leafIndex) {
    FilteredScan scan = getScan(leafIndex);
    TableRead read =
        getCopy(leafIndex).readRows(List.copyOf(constraintLists.get(leafIndex)), scan.getColumns());
    reads[leafIndex] = read == null ? null : new ScanRead(scan, read);
  }

  private void reduceOtherLeaves(int sourceIndex) {
    for (FragmentLeaves.Reduction reduction : fragment.getLeaves().getReductions()) {
      int targetIndex = reduction.target().leafIndex();
      if (reduction.source().leafIndex() == sourceIndex && unresolvedLeaves.get(targetIndex)) {
        new Constraint(
                getScan(targetIndex).getColumnIndex(reduction.target().column()),
                collectKeys(readColumn(sourceIndex, reduction.source().column())))
            .addTo(constraintLists.get(targetIndex));
        findSegments(targetIndex);
      }
    }
  }

  private List<Vector> readColumn(int leafIndex, Column column) {
    return fragment.getLeaves().getLeaves().get(leafIndex) instanceof PlanNode.SentTable table
        ? Lists.transform(
            sentTables.get(table.tableIndex()),
            batch -> batch.getColumn(table.columns().indexOf(column)))
        : getScanRead(leafIndex).readColumn(column, context);
  }

  private static KeyRanges collectKeys(List<Vector> vectors) {
    LongArrayList keys = new LongArrayList();
    for (Vector vector : vectors) {
      WorkMeter.chargeLoop(vector.size());
      for (int row = 0; row < vector.size(); row++) {
        if (vector.getValue(row) instanceof Object value) {
          keys.add(SearchKeys.computeKey(value));
        }
      }
    }
    return KeyRanges.createFromKeys(keys.elements(), keys.size());
  }

  private FilteredScan getScan(int leafIndex) {
    return Objects.requireNonNull(fragment.getScans().get(leafIndex));
  }

  private TableCopy getCopy(int leafIndex) {
    return Objects.requireNonNull(copies.get(leafIndex));
  }
}
