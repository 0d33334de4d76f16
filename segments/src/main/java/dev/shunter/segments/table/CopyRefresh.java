package dev.shunter.segments.table;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.error.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the copies on disk up to date that no feed follows. Otherwise only a query would remove
 * their deleted rows, or notice a revoked grant.
 */
public final class CopyRefresh {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRefresh.class);

  private CopyRefresh() {}

  /** Blocks while it refreshes {@code copy}, if that needs it. A failure leaves it unchanged. */
  public static void refreshCopy(BackendCopies backend, TableCopy copy) {
    if (copy.getSegmentMap().getSegments().stream()
        .allMatch(segment -> segment.getChunks().getDiskByteCount() == 0)) {
      return;
    }
    try {
      if (!copy.getTracking().equals(backend.findTracking(copy.getTable()))) {
        copy.resetCopy(DropCause.NEW_TRACKING);
      } else if (copy.getTracking() instanceof ChangeTracking.Coarse) {
        copy.advanceTo(copy.readCurrentState());
      }
    } catch (SqlException failure) {
      LOGGER.debug("Could not refresh the copy of {}", copy.getTable(), failure);
    }
  }
}
