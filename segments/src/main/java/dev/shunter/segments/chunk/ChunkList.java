package dev.shunter.segments.chunk;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;

/** The chunks of a segment in one state of its table, each at most once. Immutable. */
public final class ChunkList extends AbstractList<VisibleRows> implements RandomAccess {
  public static final ChunkList EMPTY = new ChunkList(new VisibleRows[0]);

  private final VisibleRows[] chunks;
  private final List<ListedFile> files;
  private final long rowCount;
  private final long bitmapByteCount;

  @SuppressWarnings("ReferenceEquality")
  private ChunkList(VisibleRows[] chunks) {
    this.chunks = chunks;
    Map<DataFile, ListedFile> listedFiles = new IdentityHashMap<>(4);
    List<ListedFile> orderedFiles = new ArrayList<>();
    ListedFile listed = null;
    long count = 0;
    long byteCount = 0;
    for (int index = 0; index < chunks.length; index++) {
      DataFile file = chunks[index].chunk().getFile();
      if (listed == null || listed.getFile() != file) {
        listed = listedFiles.computeIfAbsent(file, ListedFile::new);
        if (listedFiles.size() > orderedFiles.size()) {
          orderedFiles.add(listed);
        }
      }
      listed.addChunk(chunks[index], index);
      count += chunks[index].getRowCount();
      byteCount += chunks[index].getBitmapByteCount();
    }
    files = List.copyOf(orderedFiles);
    rowCount = count;
    bitmapByteCount = byteCount;
  }

  /** Returns {@code chunks} itself if it is a {@code ChunkList}. */
  public static ChunkList copyOf(Collection<VisibleRows> chunks) {
    return chunks instanceof ChunkList list
        ? list
        : new ChunkList(chunks.toArray(new VisibleRows[0]));
  }

  @Override
  public VisibleRows get(int index) {
    return chunks[index];
  }

  @Override
  public int size() {
    return chunks.length;
  }

  public List<ListedFile> getFiles() {
    return files;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the files and their indexes so far, on the heap and on disk. */
  public long getByteCount() {
    return getHeapByteCount() + getDiskByteCount();
  }

  public long getHeapByteCount() {
    long byteCount = bitmapByteCount;
    for (ListedFile listed : files) {
      byteCount += listed.getFile().getHeapByteCount();
    }
    return byteCount;
  }

  public long getDiskByteCount() {
    long byteCount = 0;
    for (ListedFile listed : files) {
      byteCount += listed.getFile().getDiskByteCount();
    }
    return byteCount;
  }

  /** Tests whether a file cannot be read, and no other planner can replace it. */
  public boolean hasDamagedFile() {
    return files.stream().anyMatch(listed -> listed.getFile().isLost());
  }

  /** Keeps the files on disk until a matching call of {@link #releaseFiles}. */
  public void retainFiles() {
    files.forEach(listed -> listed.getFile().addHolder());
  }

  /** Deletes from disk the files that no other list retains. They stay readable. */
  public void releaseFiles() {
    files.forEach(listed -> listed.getFile().removeHolder());
  }

  /**
   * Plans the search of each file whose bounds permit a match.
   *
   * @throws dev.shunter.segments.file.DamagedFileException if one of those is absent or damaged
   */
  public List<FileSearch> planSearches(List<Constraint> constraints) {
    List<FileSearch> searches = new ArrayList<>();
    for (ListedFile listed : files) {
      if (FileSearch.findCandidates(this, listed, constraints) instanceof FileSearch search) {
        listed.getFile().markSearched();
        searches.add(search);
      }
    }
    searches.forEach(FileSearch::planSearch);
    return searches;
  }

  /** Returns a selection for at least each chunk that has a matching row. */
  public List<RowSelection> selectRows(List<Constraint> constraints) {
    List<RowSelection> selections = new ArrayList<>();
    planSearches(constraints).forEach(search -> search.addSelections(selections));
    return selections;
  }
}
