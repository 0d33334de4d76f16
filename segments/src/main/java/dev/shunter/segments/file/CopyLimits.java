package dev.shunter.segments.file;

import com.google.common.math.LongMath;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a planner keeps its copies, and how many bytes they may take.
 *
 * @param memoryByteCount the limit on the heap; 0 forbids copies on disk too
 * @param directory belongs to the copies alone; null if they have none
 * @param diskByteCount the limit in {@code directory}; null for one that follows the free space
 * @param hasPeers whether the planner starts in a cluster, which may not share its publishers yet
 */
public record CopyLimits(
    long memoryByteCount,
    @Nullable Path directory,
    @Nullable Long diskByteCount,
    boolean hasPeers) {
  public static final CopyLimits NONE = createInMemory(0);

  /** The logs share the disk, and a node that cannot write them leaves the cluster. */
  private static final long MINIMUM_RESERVED_BYTE_COUNT = 2L << 30;

  private static final int RESERVED_SHARE_DIVISOR = 20;

  /** The heap holds a few objects for each column of each chunk on disk. */
  private static final int DISK_BYTES_PER_HEAP_BYTE = 128;

  /** Creates the limits of a lone planner. */
  public CopyLimits(long memoryByteCount, @Nullable Path directory, @Nullable Long diskByteCount) {
    this(memoryByteCount, directory, diskByteCount, false);
  }

  public static CopyLimits createInMemory(long memoryByteCount) {
    return new CopyLimits(memoryByteCount, null, 0L);
  }

  boolean allowsDisk() {
    return memoryByteCount > 0 && (diskByteCount == null || diskByteCount > 0);
  }

  /**
   * Returns the present limit on disk.
   *
   * @param availableByteCount the free space, and what the copies occupy
   * @param totalByteCount the size of the file system
   */
  long computeDiskLimit(long availableByteCount, long totalByteCount) {
    long reservedByteCount =
        Math.max(MINIMUM_RESERVED_BYTE_COUNT, totalByteCount / RESERVED_SHARE_DIVISOR);
    long unreservedByteCount = Math.max(0, availableByteCount - reservedByteCount);
    // The other half is for spill files and saved tables.
    return Math.min(
        LongMath.saturatedMultiply(DISK_BYTES_PER_HEAP_BYTE, memoryByteCount),
        diskByteCount == null
            ? unreservedByteCount / 2
            : Math.min(diskByteCount, unreservedByteCount));
  }
}
