package dev.shunter.segments.read;

import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.RowSelection;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.TableRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution of a filtered scan on segments. Its chunks may be read concurrently. */
public final class ScanRead {
  private final FilteredScan scan;
  private final TableRead read;
  private final boolean isBound;
  private final List<RowSelection> selections = new ArrayList<>();

  /** The rows of each selection that pass the whole filter, if they are already known. */
  private final @Nullable IntArrayList[] filteredRows;

  private final double estimatedRowCount;
  private volatile @Nullable Set<Object> usedParts;

  ScanRead(FilteredScan scan, TableRead read) {
    this(scan, read, read.constraints(), !scan.hasCorrelatedConstraints());
  }

  private ScanRead(
      FilteredScan scan, TableRead read, List<Constraint> constraints, boolean isBound) {
    this.scan = scan;
    this.read = read;
    this.isBound = isBound;
    for (List<VisibleRows> chunks : read.chunkLists()) {
      selections.addAll(ChunkList.copyOf(chunks).selectRows(constraints));
    }
    filteredRows = new IntArrayList[selections.size()];
    double rowCount = 0;
    for (RowSelection selection : selections) {
      rowCount += selection.estimateRowCount();
    }
    estimatedRowCount = rowCount;
  }

  /** Returns the read for the values that lateral joins have set in {@code context}. */
  public ScanRead bindCorrelation(EvaluationContext context) {
    if (isBound) {
      return this;
    }
    if (usedParts instanceof Set<Object> parts) {
      parts.addAll(collectParts());
    }
    return new ScanRead(
        scan, read, scan.addCorrelatedConstraints(read.constraints(), context), true);
  }

  public int getChunkCount() {
    return selections.size();
  }

  /** Estimates the rows that satisfy the conditions on search keys. */
  public double getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /**
   * Passes the rows of one chunk that satisfy the filter to {@code sink}. A scan within a lateral
   * join needs {@link #bindCorrelation} first.
   */
  public void produceRows(int chunkIndex, EvaluationContext context, BatchSink sink) {
    if (!isBound) {
      throw new IllegalStateException("the scan of %s is not bound".formatted(scan.getTable()));
    }
    RowSelection selection = selections.get(chunkIndex);
    VisibleRows chunk = selection.getRows();
    if (usedParts instanceof Set<Object> parts && chunk.part() instanceof Object part) {
      parts.add(part);
    }
    IntArrayList rows = filteredRows[chunkIndex];
    if (rows == null) {
      rows = selection.findRows();
      scan.applyResidual(chunk.chunk(), rows, context);
    }
    scan.produceRows(chunk.chunk(), rows, sink);
  }

  FilteredScan getScan() {
    return scan;
  }

  TableRead getTableRead() {
    return read;
  }

  /**
   * Adds to the thread-safe set {@code parts} those that an index has read and excluded, and makes
   * {@link #produceRows} add the part of each chunk.
   */
  void recordUsedParts(Set<Object> parts) {
    Set<Object> excludedParts = collectParts();
    selections.forEach(selection -> excludedParts.remove(selection.getRows().part()));
    parts.addAll(excludedParts);
    usedParts = parts;
  }

  /** Returns, in a new set, the parts of the chunks whose bounds permit a match. */
  Set<Object> collectParts() {
    return read.listChunks().stream()
        .map(VisibleRows::part)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Decodes {@code column} of at least the rows that {@link #produceRows} will return. */
  List<Vector> readColumn(Column column, EvaluationContext context) {
    List<Vector> vectors = new ArrayList<>();
    for (int index = 0; index < filteredRows.length; index++) {
      Chunk chunk = selections.get(index).getRows().chunk();
      IntArrayList rows = filteredRows[index];
      if (rows == null) {
        rows = selections.get(index).findRows();
        if (scan.isRepeatable()) {
          scan.applyResidual(chunk, rows, context);
          rows.trim();
          filteredRows[index] = rows;
        }
      }
      if (!rows.isEmpty()) {
        vectors.add(chunk.gatherColumn(scan.getColumnIndex(column), rows.elements(), rows.size()));
      }
    }
    return vectors;
  }
}
