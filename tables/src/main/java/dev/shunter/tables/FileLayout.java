package dev.shunter.tables;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.tables.workspace.StoredFile;
import dev.shunter.tables.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;

/** Writes the local segments of a saved table to files. */
final class FileLayout {
  /** A file is read whole, so this heap size of its rows bounds the memory of a scan. */
  private static final long FILE_VALUE_BYTE_COUNT = 16 << 20;

  /** Smaller appends are merged with the table's last files, which keeps the file list short. */
  private static final long SEPARATE_APPEND_BYTE_COUNT = 1 << 20;

  private final Workspace workspace;
  private final List<TableColumn> columns;
  private final List<FileSegment> files = new ArrayList<>();
  private final List<Segment> pending = new ArrayList<>();
  private final List<Type> types;
  private long pendingByteCount;

  private FileLayout(Workspace workspace, CreatedTable table) {
    this.workspace = workspace;
    columns = table.createHandle().describeTable().columns();
    types = table.definition().listTypes();
  }

  /** Returns the files that hold all rows of {@code table}, in order. */
  static List<StoredFile> writeFiles(Workspace workspace, CreatedTable table) {
    return writeSegments(workspace, table).stream().map(FileSegment::file).toList();
  }

  /**
   * Returns the segments that {@code table} has gained. Large ones are replaced by files, which a
   * commit can add to any version of the table without writing them again.
   */
  static List<? extends Segment> prepareAppend(Workspace workspace, CreatedTable table) {
    List<LocalSegment> added = table.listLocalSegments();
    return added.stream().mapToLong(LocalSegment::getByteCount).sum() < SEPARATE_APPEND_BYTE_COUNT
        ? added
        : writeSegments(workspace, table.withSegments(List.copyOf(added)));
  }

  private static List<FileSegment> writeSegments(Workspace workspace, CreatedTable table) {
    FileLayout layout = new FileLayout(workspace, table);
    for (Segment segment : table.segments()) {
      if (segment instanceof FileSegment file) {
        layout.writePendingRows();
        layout.files.add(file);
      } else {
        layout.pending.add(segment);
        layout.pendingByteCount += ((LocalSegment) segment).getByteCount();
        if (layout.pendingByteCount >= FILE_VALUE_BYTE_COUNT) {
          layout.writePendingRows();
        }
      }
    }
    layout.writePendingRows();
    return layout.files;
  }

  /** Includes preceding files of similar size, so that n small commits leave log n files. */
  private void writePendingRows() {
    if (pending.isEmpty()) {
      return;
    }
    while (!files.isEmpty()
        && files.getLast().getRowCount() <= 2 * Segment.countRows(pending)
        && files.getLast().file().valueByteCount() + pendingByteCount <= FILE_VALUE_BYTE_COUNT) {
      pendingByteCount += files.getLast().file().valueByteCount();
      pending.addFirst(files.removeLast());
    }
    WorkMeter.requireTemporaryBytes(2 * pendingByteCount);
    List<Batch> batches = new ArrayList<>();
    pending.forEach(segment -> segment.readRows().forEach(batches::add));
    files.add(new FileSegment(() -> workspace, workspace.writeFile(columns, batches), types));
    pending.clear();
    pendingByteCount = 0;
  }
}
