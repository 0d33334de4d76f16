package dev.shunter.segments.chunk;

import dev.shunter.core.catalog.Table;
import dev.shunter.segments.file.FileStorage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * New files with the visible rows of some files of a segment. They are written while the segment
 * changes, and then replace the old ones without the rows that it has lost meanwhile.
 */
public final class FileRewrite {
  /** A chunk of at least this many rows, none deleted, is copied without being decoded. */
  private static final int MINIMUM_COPIED_ROW_COUNT = Chunk.MAXIMUM_ROW_COUNT / 2;

  /** Bounds the heap that the decoded rows of one new chunk take. */
  private static final long MAXIMUM_MERGED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 1024;

  /** {@code chunk} has the visible rows of {@code sources}, in their order. */
  private record Replacement(Chunk chunk, List<VisibleRows> sources) {}

  private final Set<DataFile> oldFiles;
  private final List<Replacement> replacements = new ArrayList<>();

  /**
   * Writes the new files, and their indexes on each column that one of {@code files} has indexed.
   *
   * @param files some of those of {@code chunks}
   * @param columns those that the segment has of {@code table}
   */
  public FileRewrite(
      ChunkList chunks,
      Collection<ListedFile> files,
      Table table,
      List<Integer> keyColumnIndexes,
      BitSet columns,
      FileStorage storage) {
    oldFiles = files.stream().map(ListedFile::getFile).collect(Collectors.toSet());
    List<List<VisibleRows>> groups = groupChunks(chunks);
    BitSet indexedColumns = new BitSet();
    oldFiles.forEach(file -> file.getIndexes().collectColumns(indexedColumns));
    indexedColumns.and(columns);
    try (DataFileWriter writer = new DataFileWriter(storage, table.toString(), columns)) {
      ChunkBuilder builder =
          new ChunkBuilder(table, keyColumnIndexes, columns, writer::appendChunk);
      for (List<VisibleRows> group : groups) {
        if (group.size() == 1 && group.getFirst().deletedRowCount() == 0) {
          writer.appendChunk(group.getFirst().chunk());
          continue;
        }
        for (VisibleRows source : group) {
          IntArrayList rows = source.findRows(List.of());
          builder.appendRows(source.chunk(), rows.elements(), rows.size());
        }
        builder.flushRows();
      }
      for (Chunk chunk : writer.finishChunks(indexedColumns)) {
        replacements.add(new Replacement(chunk, groups.get(replacements.size())));
      }
      for (DataFile file : listNewFiles()) {
        indexedColumns.stream().forEach(file.getIndexes()::buildIndex);
      }
    }
  }

  /** Returns the rows of {@code current}, a later state of the segment, with the new files. */
  public ChunkList applyTo(ChunkList current) {
    Map<Chunk, VisibleRows> replacedRows = new HashMap<>();
    List<VisibleRows> keptRows = new ArrayList<>();
    for (VisibleRows rows : current) {
      if (oldFiles.contains(rows.chunk().getFile())) {
        replacedRows.put(rows.chunk(), rows);
      } else {
        keptRows.add(rows);
      }
    }
    // Inserted rows are merged with the last chunks, which should stay the small ones.
    List<VisibleRows> chunks = new ArrayList<>();
    for (Replacement replacement : replacements) {
      BitSet deletedRows = findDeletedRows(replacement.sources, replacedRows);
      int count = deletedRows.cardinality();
      if (count < replacement.chunk.getRowCount()) {
        Object part = replacement.sources.getFirst().part();
        chunks.add(
            new VisibleRows(replacement.chunk, part, count == 0 ? null : deletedRows, count));
      }
    }
    chunks.addAll(keptRows);
    return ChunkList.copyOf(chunks);
  }

  /** Deletes the new files that no segment lists. */
  public void deleteUnlistedFiles() {
    for (DataFile file : listNewFiles()) {
      file.addHolder();
      file.removeHolder();
    }
  }

  private List<DataFile> listNewFiles() {
    return replacements.stream().map(each -> each.chunk.getFile()).distinct().toList();
  }

  /** Returns the sources of each new chunk. A chunk has the rows of only one part. */
  private List<List<VisibleRows>> groupChunks(ChunkList chunks) {
    List<List<VisibleRows>> groups = new ArrayList<>();
    int rowCount = Chunk.MAXIMUM_ROW_COUNT;
    long byteCount = 0;
    for (VisibleRows rows : chunks) {
      if (rows.getRowCount() == 0 || !oldFiles.contains(rows.chunk().getFile())) {
        continue;
      }
      boolean isCopied =
          rows.deletedRowCount() == 0 && rows.getRowCount() >= MINIMUM_COPIED_ROW_COUNT;
      rowCount += isCopied ? Chunk.MAXIMUM_ROW_COUNT : rows.getRowCount();
      byteCount += rows.getByteCount();
      if (rowCount > Chunk.MAXIMUM_ROW_COUNT
          || byteCount > MAXIMUM_MERGED_BYTE_COUNT
          || !Objects.equals(rows.part(), groups.getLast().getFirst().part())) {
        groups.add(new ArrayList<>());
        rowCount = isCopied ? Chunk.MAXIMUM_ROW_COUNT : rows.getRowCount();
        byteCount = rows.getByteCount();
      }
      groups.getLast().add(rows);
    }
    return groups;
  }

  /** A source that is no longer listed has lost all rows, or they have moved to other chunks. */
  private static BitSet findDeletedRows(
      List<VisibleRows> sources, Map<Chunk, VisibleRows> currentRows) {
    BitSet deletedRows = new BitSet();
    int start = 0;
    for (VisibleRows source : sources) {
      VisibleRows current = currentRows.get(source.chunk());
      if (current == null) {
        deletedRows.set(start, start + source.getRowCount());
      } else if (current.deletedRowCount() > source.deletedRowCount()) {
        int newRow = start;
        for (int row = 0; row < source.chunk().getRowCount(); row++) {
          if (!isDeleted(source.deletedRows(), row)) {
            deletedRows.set(newRow++, isDeleted(current.deletedRows(), row));
          }
        }
      }
      start += source.getRowCount();
    }
    return deletedRows;
  }

  private static boolean isDeleted(@Nullable BitSet deletedRows, int row) {
    return deletedRows != null && deletedRows.get(row);
  }
}
