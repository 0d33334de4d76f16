package dev.shunter.executor.memory;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The memory and spill space that all queries of a node share. Thread-safe. */
public final class NodeResources {
  /** Bounds the file descriptors, and lets that many threads read or write at once. */
  private static final int SPILL_FILE_COUNT = 32;

  private final BytePool memory;
  private final BytePool spillSpace;
  private final List<SpillFile> spillFiles;
  private final AtomicInteger nextFileIndex = new AtomicInteger();

  public NodeResources(long memoryLimit, Path spillDirectory, long spillLimit) {
    memory = new BytePool(memoryLimit);
    spillSpace = new BytePool(spillLimit);
    spillFiles =
        Stream.generate(() -> new SpillFile(spillDirectory)).limit(SPILL_FILE_COUNT).toList();
  }

  public long getMemoryByteCount() {
    return memory.getByteCount();
  }

  /** Withholds the memory that copies occupy from queries. */
  public void setCopyByteCount(long byteCount) {
    memory.setWithheldByteCount(byteCount);
  }

  public long getSpillByteCount() {
    return spillSpace.getByteCount();
  }

  BytePool getMemory() {
    return memory;
  }

  BytePool getSpillSpace() {
    return spillSpace;
  }

  SpillFile chooseSpillFile() {
    return spillFiles.get(Math.floorMod(nextFileIndex.getAndIncrement(), SPILL_FILE_COUNT));
  }
}
