package dev.shunter.segments.load;

import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.CompactionPolicy;
import dev.shunter.segments.chunk.FileRewrite;
import dev.shunter.segments.chunk.ListedFile;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.TableCopy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites the files of segments on one background thread. Thread-safe. */
public final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

  private final AtomicBoolean isRunning = new AtomicBoolean();

  /** Makes the next rewrite that {@code segment} needs, and returns false if there is none. */
  public static boolean compactSegment(TableCopy copy, Segment segment) {
    ChunkList chunks = segment.getChunks();
    List<ListedFile> files = selectFiles(segment, chunks);
    if (files.isEmpty() || segment.isDropped()) {
      return false;
    }
    FileRewrite rewrite =
        new FileRewrite(
            chunks,
            files,
            copy.getKeyedTable(),
            copy.getKeyColumnIndexes(),
            segment.getColumns(),
            segment.getStorage());
    try {
      copy.replaceChunks(segment, rewrite::applyTo);
    } finally {
      rewrite.deleteUnlistedFiles();
    }
    return true;
  }

  static boolean needsCompaction(Inventory.Item item) {
    return !selectFiles(item.segment(), item.segment().getChunks()).isEmpty();
  }

  private static List<ListedFile> selectFiles(Segment segment, ChunkList chunks) {
    return CompactionPolicy.selectFiles(chunks, segment.getStorage(), System.nanoTime());
  }

  /** Starts to compact {@code items}, unless the previous ones are unfinished. */
  void startCompaction(List<Inventory.Item> items) {
    if (!items.isEmpty() && isRunning.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("segment-compaction").start(() -> compactItems(items));
    }
  }

  private void compactItems(List<Inventory.Item> items) {
    try {
      for (Inventory.Item item : items) {
        try {
          compactSegment(item.table().getCopy(), item.segment());
        } catch (SqlException failure) {
          LOGGER.debug("Could not compact {}", item.table().getCopy().getTable(), failure);
        }
      }
    } finally {
      isRunning.set(false);
    }
  }
}
