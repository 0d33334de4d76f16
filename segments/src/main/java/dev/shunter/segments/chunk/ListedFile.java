package dev.shunter.segments.chunk;

import java.util.Arrays;

/** The chunks that a {@link ChunkList} has of one file. Immutable once its list is complete. */
public final class ListedFile {
  private final DataFile file;

  /** The index in the list of each chunk of the file, or -1. */
  private final int[] listIndexes;

  private int rowCount;

  ListedFile(DataFile file) {
    this.file = file;
    listIndexes = new int[file.getChunkCount()];
    Arrays.fill(listIndexes, -1);
  }

  public DataFile getFile() {
    return file;
  }

  /** Returns the number of visible rows. */
  public int getRowCount() {
    return rowCount;
  }

  /** Returns the index in the list of the file's chunk {@code ordinal}, or -1. */
  int getListIndex(int ordinal) {
    return listIndexes[ordinal];
  }

  void addChunk(VisibleRows rows, int listIndex) {
    listIndexes[rows.chunk().getOrdinal()] = listIndex;
    rowCount += rows.getRowCount();
  }
}
