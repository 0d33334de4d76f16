package dev.shunter.segments.transfer;

import dev.shunter.segments.chunk.DataFile;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file that this planner holds or should hold. Guarded by the monitor of its registry. */
final class FileEntry {
  /** Where the budget has room for the file. */
  enum Location {
    DISK,
    HEAP,
    NONE
  }

  final DataFile file;

  /** Null for a file that this planner has written, or has received within a delta. */
  @Nullable String publisher;

  volatile BitSet indexedColumns = new BitSet();

  /** Whether only an offer has named the file so far. */
  boolean isOffered;

  /** Whether a sweep has found the file listed, since when the entry is one of its holders. */
  boolean isHolder;

  /** Until then the file stays although no version lists it. */
  long expiryNanos;

  /** The recent share of sweeps between which a search has needed the file. */
  double searchShare;

  volatile Location location = Location.NONE;

  /** Whether a pull is queued or running. */
  boolean isPulling;

  /** Completes when the latest pull and its indexes have ended, with any outcome. */
  CompletableFuture<?> preparation = CompletableFuture.completedFuture(true);

  long retryNanos;

  /** The pulls that have failed since the last success. */
  int failureCount;

  FileEntry(DataFile file, long nowNanos) {
    this.file = file;
    expiryNanos = nowNanos;
    retryNanos = nowNanos;
  }

  /** Tests whether a segment of this planner lists the file. */
  boolean isPublished() {
    return file.getHolderCount() > (isHolder ? 1 : 0);
  }
}
