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
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.replication.DemandBuffer;
import dev.shunter.segments.replication.ReplicaMessage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableRead;
import dev.shunter.segments.table.TableVersion;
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
  /** The estimate of a fragment that has no statement, and so is a hit whenever it is covered. */
  public static final long NO_STATEMENT = -1;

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
  private final List<@Nullable TableVersion> versions;
  private final EvaluationContext context;
  private final List<List<Batch>> sentTables;
  private final List<List<Constraint>> constraintLists = new ArrayList<>();
  private final @Nullable ScanRead[] reads;
  private final BitSet unresolvedLeaves = new BitSet();
  private final long estimateNanos;
  private final long tableStatementNanos;
  private final long localNanos;
  private final boolean isHit;

  /**
   * Finds the segments.
   *
   * @param versions has an entry for each leaf; null for a sent table, or one without segments
   * @param estimateNanos the model's duration of the fragment's statement, or {@link #NO_STATEMENT}
   */
  FragmentRead(
      FragmentScans fragment,
      List<@Nullable TableVersion> versions,
      EvaluationContext context,
      List<List<Batch>> sentTables,
      long estimateNanos) {
    this.estimateNanos = estimateNanos;
    this.fragment = fragment;
    this.versions = new ArrayList<>(versions);
    this.context = context;
    this.sentTables = sentTables;
    reads = new ScanRead[versions.size()];
    long sumNanos = 0;
    for (TableVersion version : versions) {
      sumNanos += version == null ? 0 : version.durations().statementNanos();
    }
    tableStatementNanos = sumNanos;
    resolveScans();
    double nanos = 0;
    for (ScanRead read : listReads()) {
      nanos +=
          read.getEstimatedRowCount()
              * (NANOS_PER_ROW + NANOS_PER_VALUE * read.getScan().getColumns().cardinality());
    }
    localNanos = (long) nanos;
    isHit =
        isCovered()
            && (estimateNanos == NO_STATEMENT
                || nanos < NEGLIGIBLE_LOCAL_NANOS
                || nanos / STATEMENT_COST_RATIO < Math.max(estimateNanos, getStatementNanos()));
    // A read is kept until its scans or its statement end, and must retain no other chunks.
    this.versions.clear();
    if (!isHit) {
      Arrays.fill(reads, null);
    }
  }

  /** Tests whether the segments have all rows that the fragment needs. */
  public boolean isCovered() {
    return unresolvedLeaves.isEmpty();
  }

  /** Estimates the CPU time of the covered scans. */
  public long getLocalNanos() {
    return localNanos;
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
    if (estimateNanos == NO_STATEMENT) {
      return Math.max(tableStatementNanos, localNanos);
    }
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

  /** Returns the duration that the statement would have now, without the wait for a slot. */
  long getExpectedStatementNanos() {
    return Math.max(
        Math.max(estimateNanos, getStatementNanos()), fragment.getRecentStatementNanos());
  }

  /** Reports the scans that no segments cover, among which the statement's time is divided. */
  void recordMisses(DemandBuffer demand, long nanos, ToDoubleFunction<Table> tableSizes) {
    unresolvedLeaves.stream()
        .forEach(
            index ->
                demand.recordMiss(
                    BackendCopies.getCopiedTable(getScan(index).getTable()),
                    new ReplicaMessage.MissedScan(
                        constraintLists.get(index),
                        getScan(index).getColumns(),
                        getStatementNanos() / unresolvedLeaves.cardinality(),
                        nanos,
                        tableSizes.applyAsDouble(getScan(index).getTable()),
                        1)));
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
        versions.get(leafIndex) instanceof TableVersion version
            ? version.readRows(List.copyOf(constraintLists.get(leafIndex)), scan.getColumns())
            : null;
    try {
      reads[leafIndex] = read == null ? null : new ScanRead(scan, read);
    } catch (DamagedFileException _) {
      // The keys of another leaf may still exclude the file.
      reads[leafIndex] = null;
    }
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
}
