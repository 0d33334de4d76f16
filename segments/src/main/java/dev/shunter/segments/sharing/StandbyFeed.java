package dev.shunter.segments.sharing;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableVersion;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The feed of a planner that does not publish. A standby follows it, so that it has the changes
 * since its replica's versions when it takes over. Any other planner holds none. Not thread-safe.
 */
final class StandbyFeed {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyFeed.class);

  /** A barrier or a load that began before a demotion can restart the feed until it has ended. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final String backendName;
  private final BackendCopies copies;
  private final Replica replica;
  private final BooleanSupplier isPublishing;
  private final AtomicBoolean isUpdating = new AtomicBoolean();
  private long nextUpdateNanos;
  private volatile boolean wasComplete;

  StandbyFeed(
      String backendName, BackendCopies copies, Replica replica, BooleanSupplier isPublishing) {
    this.backendName = backendName;
    this.copies = copies;
    this.replica = replica;
    this.isPublishing = isPublishing;
    nextUpdateNanos = copies.getAccess().getScheduler().getNanos();
  }

  /** Tests whether only a planner that has followed the feed can adopt all present versions. */
  boolean isNeeded() {
    return !listFeedTables().isEmpty();
  }

  void runTick(long nowNanos, boolean isStandby) {
    if (nowNanos - nextUpdateNanos >= 0
        && !isPublishing.getAsBoolean()
        && isUpdating.compareAndSet(false, true)) {
      nextUpdateNanos = nowNanos + INTERVAL_NANOS;
      copies.getAccess().getScheduler().startTask(() -> updateFeed(isStandby));
    }
  }

  private void updateFeed(boolean isStandby) {
    boolean isComplete = false;
    try {
      if (isStandby) {
        isComplete = followFeed();
      } else if (!isPublishing.getAsBoolean()) {
        copies.stopFeed();
      }
    } catch (SqlException failure) {
      LOGGER.debug("Could not follow a feed as a standby", failure);
    } finally {
      if (isComplete != wasComplete) {
        wasComplete = isComplete;
        LOGGER.info(
            "This planner {} the change feed of backend {} as a standby",
            isComplete ? "follows" : "no longer follows all of",
            backendName);
      }
      isUpdating.set(false);
    }
  }

  /** Returns whether there are tables that need the feed, and it now covers all of them. */
  private boolean followFeed() {
    List<Table> feedTables = listFeedTables();
    Set<Table> tables =
        feedTables.stream()
            .filter(table -> copies.findTracking(table) instanceof ChangeTracking.Rows)
            .collect(Collectors.toSet());
    return !tables.isEmpty() && copies.getBarriers().readStates(tables).size() == feedTables.size();
  }

  /** A backend that is asked for each interval's changes keeps the log itself. */
  private List<Table> listFeedTables() {
    return copies.findSource() instanceof CopySource source && !source.requestsChanges()
        ? replica.listVersions().stream()
            .filter(version -> version.state() instanceof TableState.Position)
            .map(TableVersion::table)
            .toList()
        : List.of();
  }
}
