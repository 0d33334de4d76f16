package dev.shunter.segments.read;

import com.google.common.base.Suppliers;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.FileSearch;
import dev.shunter.segments.chunk.RowSelection;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.TableRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution of a filtered scan on segments. Its chunks may be read concurrently. */
public final class ScanRead {
  private static final class SelectedChunk {
    final RowSelection selection;

    /** The rows that pass the whole filter, if they are already known. */
    @Nullable IntArrayList filteredRows;

    SelectedChunk(RowSelection selection) {
      this.selection = selection;
    }
  }

  private final FilteredScan scan;
  private final TableRead read;
  private final boolean isBound;
  private final List<FileSearch> searches = new ArrayList<>();

  /** Most reads of a join are replaced by narrower ones before they need their chunks. */
  private final Supplier<List<SelectedChunk>> chunks = Suppliers.memoize(this::selectChunks);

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
    for (List<VisibleRows> chunkList : read.chunkLists()) {
      searches.addAll(ChunkList.copyOf(chunkList).planSearches(constraints));
    }
    double rowCount = 0;
    for (FileSearch search : searches) {
      rowCount += search.getEstimatedRowCount();
    }
    estimatedRowCount = rowCount;
  }

  /** Returns the read for the values that lateral joins have set in {@code context}. */
  public ScanRead bindCorrelation(EvaluationContext context) {
    if (isBound) {
      return this;
    }
    if (usedParts instanceof Set<Object> parts) {
      parts.addAll(collectParts(read));
    }
    return new ScanRead(
        scan, read, scan.addCorrelatedConstraints(read.constraints(), context), true);
  }

  public int getChunkCount() {
    return chunks.get().size();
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
    SelectedChunk selected = chunks.get().get(chunkIndex);
    VisibleRows chunk = selected.selection.getRows();
    if (usedParts instanceof Set<Object> parts && chunk.part() instanceof Object part) {
      parts.add(part);
    }
    IntArrayList rows = selected.filteredRows;
    if (rows == null) {
      rows = selected.selection.findRows();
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
    Set<Object> excludedParts = collectParts(read);
    chunks.get().forEach(selected -> excludedParts.remove(selected.selection.getRows().part()));
    parts.addAll(excludedParts);
    usedParts = parts;
  }

  /** Returns, in a new set, the parts of the chunks whose bounds permit a match. */
  static Set<Object> collectParts(TableRead read) {
    return read.listChunks().stream()
        .map(VisibleRows::part)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Decodes {@code column} of at least the rows that {@link #produceRows} will return. */
  List<Vector> readColumn(Column column, EvaluationContext context) {
    List<Vector> vectors = new ArrayList<>();
    for (SelectedChunk selected : chunks.get()) {
      Chunk chunk = selected.selection.getRows().chunk();
      IntArrayList rows = selected.filteredRows;
      if (rows == null) {
        rows = selected.selection.findRows();
        if (scan.isRepeatable()) {
          scan.applyResidual(chunk, rows, context);
          rows.trim();
          selected.filteredRows = rows;
        }
      }
      if (!rows.isEmpty()) {
        vectors.add(chunk.gatherColumn(scan.getColumnIndex(column), rows.elements(), rows.size()));
      }
    }
    return vectors;
  }

  private List<SelectedChunk> selectChunks() {
    List<RowSelection> selections = new ArrayList<>();
    searches.forEach(search -> search.addSelections(selections));
    List<SelectedChunk> selected = new ArrayList<>(selections.size());
    selections.forEach(selection -> selected.add(new SelectedChunk(selection)));
    return selected;
  }
}
