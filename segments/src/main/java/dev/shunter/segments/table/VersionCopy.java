package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy of a table that has only a version, so that any change drops all segments. */
final class VersionCopy extends TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionCopy.class);
  private static final long MEASUREMENT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** While queries avoid a table's barrier, it is measured after pauses of this many durations. */
  private static final int PAUSE_RATIO = 40;

  private final AtomicBoolean isMeasuring = new AtomicBoolean();
  private volatile long measurementNanos;
  private volatile long barrierNanos;

  VersionCopy(Table table, BackendAccess backend, Barriers barriers) {
    super(table, ChangeTracking.Coarse.VERSION, backend, barriers);
  }

  @Override
  public synchronized void advanceTo(TableState target) {
    if (findState() != null && !target.equals(findState())) {
      resetCopy(DropCause.NEW_VERSION);
    }
  }

  /** A query compares with the best of many statements, so a few samples under load say little. */
  @Override
  public void recordAvoidedBarrier() {
    if (backend.getScheduler().getNanos() - measurementNanos
            > Math.min(MEASUREMENT_INTERVAL_NANOS, PAUSE_RATIO * barrierNanos)
        && isMeasuring.compareAndSet(false, true)) {
      backend.getScheduler().startTask(this::repeatMeasurement);
    }
  }

  /** A version may be a checksum of all rows. */
  @Override
  long getBarrierNanos() {
    return barrierNanos;
  }

  @Override
  public void loadSegments(SegmentLoad load) {
    int resetCount = getResetCount();
    readCurrentState();
    TableState loadedState = new SegmentReader(this, load).readSnapshot();
    boolean isCurrent = measureBarrier().equals(loadedState);
    synchronized (this) {
      if (!isCurrent || resetCount != getResetCount()) {
        throw createChangeError();
      }
      advanceTo(loadedState);
      startAt(loadedState);
      addSegments(load.segments(), Objects.requireNonNull(findState()));
    }
  }

  @Override
  synchronized void adoptSegments(List<Segment> adopted, TableVersion origin) {
    if (isEmpty() && origin.state() instanceof TableState.Version version) {
      barrierNanos = origin.durations().barrierNanos();
      replaceSegments(adopted, version);
    }
  }

  private void repeatMeasurement() {
    try {
      measureBarrier();
      publishVersion(RowImages.NONE);
    } catch (SqlException failure) {
      LOGGER.debug("Could not read the version of {}", getTable(), failure);
    } finally {
      // The measurements of a locked table would otherwise accumulate, each in its own slot.
      measurementNanos = backend.getScheduler().getNanos();
      isMeasuring.set(false);
    }
  }

  private TableState measureBarrier() {
    long startNanos = backend.getScheduler().getNanos();
    TableState current = readCurrentState();
    measurementNanos = backend.getScheduler().getNanos();
    long nanos = measurementNanos - startNanos;
    barrierNanos = barrierNanos == 0 ? nanos : Math.min(nanos, barrierNanos + barrierNanos / 4);
    return current;
  }
}
