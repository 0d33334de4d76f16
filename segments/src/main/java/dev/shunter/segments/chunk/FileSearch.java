package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The plan for finding the rows of one file that satisfy some constraints: by an index, or by
 * searching each chunk whose bounds permit a match. Planning reads at most three chunks.
 */
public final class FileSearch {
  private static final double NANOS_PER_SCANNED_ROW = 1.5;
  private static final double NANOS_PER_INDEX_ENTRY = 6;
  private static final double NANOS_PER_BISECTION = 150;

  /** The rows from an index are held at once, so beyond this many, only a small share is read. */
  private static final int SMALL_ENTRY_COUNT = 8192;

  private static final int LARGE_SHARE_DIVISOR = 32;

  private final ChunkList chunks;
  private final ListedFile listed;
  private final List<Constraint> constraints;

  /** The chunks whose bounds permit a match. */
  private final IntArrayList ordinals;

  private long candidateRowCount;
  private double estimatedRowCount;

  private @Nullable FileIndex index;
  private int indexedConstraint;
  private @Nullable IntArrayList entryBounds;

  /** The column whose missing index would save {@link #avoidableNanos}, or -1. */
  private int missingColumnIndex = -1;

  private double avoidableNanos;

  private FileSearch(
      ChunkList chunks, ListedFile listed, List<Constraint> constraints, IntArrayList ordinals) {
    this.chunks = chunks;
    this.listed = listed;
    this.constraints = constraints;
    this.ordinals = ordinals;
  }

  /** Reads only the footer, and returns null if no row can match. */
  static @Nullable FileSearch findCandidates(
      ChunkList chunks, ListedFile listed, List<Constraint> constraints) {
    IntArrayList ordinals = findOrdinals(listed, constraints);
    return ordinals.isEmpty() ? null : new FileSearch(chunks, listed, constraints, ordinals);
  }

  /** Must precede the other methods. */
  void planSearch() {
    if (constraints.isEmpty()) {
      listed.getFile().getBytes().requireIntact();
      estimatedRowCount = listed.getRowCount();
    } else {
      var _ = listed.getFile().getBytes().readBytes(this::choosePath);
    }
  }

  public double getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /** Adds a selection for at least each chunk that has a matching row. */
  public void addSelections(List<RowSelection> selections) {
    DataFile file = listed.getFile();
    @Nullable IntArrayList[] indexedRows = null;
    List<Constraint> remaining = constraints;
    if (index != null) {
      indexedRows = readIndexedRows(index);
      remaining = new ArrayList<>(constraints);
      remaining.remove(indexedConstraint);
    }
    if (missingColumnIndex >= 0) {
      file.getIndexes().recordAvoidableTime(missingColumnIndex, (long) avoidableNanos);
    }
    for (int position = 0; position < ordinals.size(); position++) {
      int ordinal = ordinals.getInt(position);
      IntArrayList rows = indexedRows == null ? null : indexedRows[ordinal];
      if (indexedRows == null || rows != null) {
        int listIndex = listed.getListIndex(ordinal);
        selections.add(new RowSelection(chunks.get(listIndex), listIndex, rows, remaining));
      }
    }
  }

  private static IntArrayList findOrdinals(ListedFile listed, List<Constraint> constraints) {
    FileFooter footer = listed.getFile().getFooter();
    int[] ordinals = new int[footer.getChunkCount()];
    int count = 0;
    for (int ordinal = 0; ordinal < ordinals.length; ordinal++) {
      ordinals[count] = ordinal;
      count += listed.getListIndex(ordinal) < 0 ? 0 : 1;
    }
    for (int index = 0; index < constraints.size(); index++) {
      KeyRanges keys = constraints.get(index).keys();
      int rangeCount = keys.getRangeCount();
      int firstEntry = footer.getEntry(0, constraints.get(index).columnIndex());
      int testedCount = rangeCount == 0 ? 0 : count;
      count = 0;
      for (int position = 0; position < testedCount; position++) {
        long minimum = footer.getMinimum(firstEntry + ordinals[position]);
        long maximum = footer.getMaximum(firstEntry + ordinals[position]);
        if (minimum <= keys.getHigh(rangeCount - 1)
            && maximum >= keys.getLow(0)
            && (rangeCount == 1 || keys.overlapsRange(minimum, maximum))) {
          ordinals[count++] = ordinals[position];
        }
      }
    }
    return IntArrayList.wrap(ordinals, count);
  }

  private FileSearch choosePath() {
    FileFooter footer = listed.getFile().getFooter();
    for (int position = 0; position < ordinals.size(); position++) {
      candidateRowCount += footer.getRowCount(ordinals.getInt(position));
    }
    int sampleOrdinal = ordinals.getInt(ordinals.size() / 2);
    double[] selectivities = new double[constraints.size()];
    int[] rangeCounts = new int[selectivities.length];
    double scanNanos = Double.MAX_VALUE;
    for (int position = 0; position < selectivities.length; position++) {
      Constraint constraint = constraints.get(position);
      ColumnSearch search = listed.getFile().getChunk(sampleOrdinal).createSearch(constraint);
      CodedKeys column = search.column();
      selectivities[position] = search.estimateSelectivity();
      rangeCounts[position] =
          constraint.keys().countRanges(column.getMinimum(), column.getMaximum());
      double rowNanos = NANOS_PER_SCANNED_ROW * candidateRowCount;
      scanNanos =
          Math.min(
              scanNanos,
              column.isSorted()
                  ? NANOS_PER_BISECTION * rangeCounts[position] * ordinals.size()
                      + selectivities[position] * rowNanos
                  : rowNanos + NANOS_PER_INDEX_ENTRY * rangeCounts[position] * ordinals.size());
    }
    int entryCount = chooseIndex(selectivities, rangeCounts, scanNanos);
    estimatedRowCount =
        index == null
            ? estimateScannedRows(multiplyOthers(selectivities, -1))
            : entryCount * multiplyOthers(selectivities, indexedConstraint);
    return this;
  }

  /** Returns the number of matching entries, if an existing index is chosen. */
  private int chooseIndex(double[] selectivities, int[] rangeCounts, double scanNanos) {
    DataFile file = listed.getFile();
    long entryLimit = Math.max(SMALL_ENTRY_COUNT, file.getRowCount() / LARGE_SHARE_DIVISOR);
    double bestNanos = scanNanos;
    int bestEntryCount = 0;
    int missingConstraint = -1;
    double missingNanos = Double.MAX_VALUE;
    for (int position = 0; position < selectivities.length; position++) {
      Constraint constraint = constraints.get(position);
      double bisectionNanos = NANOS_PER_BISECTION * Math.max(1, rangeCounts[position]);
      if (bisectionNanos >= bestNanos) {
        continue;
      }
      if (file.getIndexes().findIndex(constraint.columnIndex()) instanceof FileIndex found) {
        long limit = (long) ((bestNanos - bisectionNanos) / NANOS_PER_INDEX_ENTRY);
        if (found.findEntries(constraint.keys(), Math.min(entryLimit, limit))
            instanceof IntArrayList bounds) {
          index = found;
          entryBounds = bounds;
          indexedConstraint = position;
          bestEntryCount = countEntries(bounds);
          bestNanos = bisectionNanos + NANOS_PER_INDEX_ENTRY * bestEntryCount;
        }
      } else {
        double entryCount = selectivities[position] * candidateRowCount;
        double nanos = bisectionNanos + NANOS_PER_INDEX_ENTRY * entryCount;
        if (entryCount <= entryLimit && nanos < missingNanos) {
          missingConstraint = position;
          missingNanos = nanos;
        }
      }
    }
    if (2 * missingNanos < bestNanos) {
      missingColumnIndex = constraints.get(missingConstraint).columnIndex();
      avoidableNanos = bestNanos - missingNanos;
    }
    return bestEntryCount;
  }

  /** A range matches only parts of its first and last chunk, so those are no sample. */
  private double estimateScannedRows(double sampleSelectivity) {
    double rowCount = sampleSelectivity * candidateRowCount;
    for (int position : new int[] {0, ordinals.size() - 1}) {
      if (position != ordinals.size() / 2) {
        Chunk chunk = listed.getFile().getChunk(ordinals.getInt(position));
        double selectivity = 1;
        for (Constraint constraint : constraints) {
          selectivity *= chunk.createSearch(constraint).estimateSelectivity();
        }
        rowCount += (selectivity - sampleSelectivity) * chunk.getRowCount();
      }
    }
    return Math.max(0, rowCount);
  }

  /** Returns the rows by their chunk's ordinal. */
  private @Nullable IntArrayList[] readIndexedRows(FileIndex chosenIndex) {
    @Nullable IntArrayList[] rows = new IntArrayList[listed.getFile().getChunkCount()];
    chosenIndex.readRowIds(
        Objects.requireNonNull(entryBounds),
        rowId -> {
          IntArrayList chunkRows = rows[rowId >>> Chunk.ROW_BIT_COUNT];
          if (chunkRows == null) {
            chunkRows = new IntArrayList(2);
            rows[rowId >>> Chunk.ROW_BIT_COUNT] = chunkRows;
          }
          chunkRows.add(rowId % Chunk.MAXIMUM_ROW_COUNT);
        });
    return rows;
  }

  private static int countEntries(IntArrayList bounds) {
    int count = 0;
    for (int position = 0; position < bounds.size(); position += 2) {
      count += bounds.getInt(position + 1) - bounds.getInt(position);
    }
    return count;
  }

  private static double multiplyOthers(double[] selectivities, int omittedPosition) {
    double product = 1;
    for (int position = 0; position < selectivities.length; position++) {
      product *= position == omittedPosition ? 1 : selectivities[position];
    }
    return product;
  }
}
