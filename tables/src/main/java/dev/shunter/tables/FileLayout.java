package dev.shunter.tables;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.ParallelTasks;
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

  /** The files that one commit encodes at a time. Each takes up to 32 MB of heap. */
  private static final int CONCURRENT_FILE_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() >> 29,
          1,
          Math.min(8, Runtime.getRuntime().availableProcessors()));

  /** The segments of one file: either that file itself, or rows that are still to be written. */
  record Group(List<Segment> segments, long valueByteCount) {}

  private FileLayout() {}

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

  /** Divides {@code segments} into files, in order. */
  static List<Group> groupSegments(List<Segment> segments) {
    List<Group> groups = new ArrayList<>();
    List<Segment> pending = new ArrayList<>();
    long pendingByteCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (segment instanceof FileSegment) {
        groups.add(new Group(List.of(segment), segment.getByteCount()));
        continue;
      }
      pending.add(segment);
      pendingByteCount += segment.getByteCount();
      if (pendingByteCount >= FILE_VALUE_BYTE_COUNT
          || index + 1 == segments.size()
          || segments.get(index + 1) instanceof FileSegment) {
        // Preceding files of similar size are included, so that n small commits leave log n files.
        while (!groups.isEmpty()
            && Segment.countRows(groups.getLast().segments()) <= 2 * Segment.countRows(pending)
            && groups.getLast().valueByteCount() + pendingByteCount <= FILE_VALUE_BYTE_COUNT) {
          pendingByteCount += groups.getLast().valueByteCount();
          pending.addAll(0, groups.removeLast().segments());
        }
        groups.add(new Group(List.copyOf(pending), pendingByteCount));
        pending.clear();
        pendingByteCount = 0;
      }
    }
    return groups;
  }

  private static List<FileSegment> writeSegments(Workspace workspace, CreatedTable table) {
    List<TableColumn> columns = table.createHandle().describeTable().columns();
    List<Type> types = table.definition().listTypes();
    List<Group> groups = groupSegments(table.segments());
    FileSegment[] files = new FileSegment[groups.size()];
    List<Integer> newIndexes = new ArrayList<>();
    for (int index = 0; index < files.length; index++) {
      List<Segment> segments = groups.get(index).segments();
      if (segments.size() == 1 && segments.getFirst() instanceof FileSegment file) {
        files[index] = file;
      } else {
        newIndexes.add(index);
      }
    }
    ParallelTasks.runTasks(
        newIndexes.size(),
        CONCURRENT_FILE_COUNT,
        () -> {},
        task -> {
          Group group = groups.get(newIndexes.get(task));
          WorkMeter.requireTemporaryBytes(2 * group.valueByteCount());
          List<Batch> batches = new ArrayList<>();
          group.segments().forEach(segment -> segment.readRows().forEach(batches::add));
          files[newIndexes.get(task)] =
              new FileSegment(() -> workspace, workspace.writeFile(columns, batches), types);
        });
    return List.of(files);
  }
}
