package dev.shunter.tables;

import dev.shunter.core.vector.Batch;
import java.util.List;

/** An immutable run of a table's rows. The versions of a table share those that did not change. */
interface Segment {
  /** Returns a text that no other segment of this process has. */
  String getId();

  long getRowCount();

  /** Estimates the heap of the rows. */
  long getByteCount();

  Iterable<Batch> readColumns(List<Integer> columnIndexes);

  Iterable<Batch> readRows();

  static long countRows(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::getRowCount).sum();
  }
}
