package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.file.DamagedFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The copy of a table whose changed rows a feed reports. Changes are read and applied under a
 * {@link BackgroundMeter}. Changes that exceed its limit reset the copy.
 */
final class FeedCopy extends TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedCopy.class);
  private static final long FEED_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** A late barrier or feed should not cost the rows that a load has already read. */
  private static final int MAXIMUM_ATTEMPT_COUNT = 6;

  private SegmentMap reportedSegments = SegmentMap.EMPTY;

  FeedCopy(Table table, ChangeTracking.Rows tracking, BackendAccess backend, Barriers barriers) {
    super(table, tracking, backend, barriers);
  }

  @Override
  public void advanceTo(TableState target) {
    if (target instanceof TableState.Position position) {
      updateLock.runExclusively(() -> applyChanges(position));
    } else {
      resetCopy(DropCause.NEW_TRACKING);
    }
  }

  @Override
  public void loadSegments(SegmentLoad load) {
    // Starts the feed, which must cover the load's position.
    readCurrentState();
    TableState.Position position = requirePosition(new SegmentReader(this, load).readSnapshot());
    catchUpSegments(load.segments(), position, load.progress().getCancellation());
  }

  /** Only positions of this planner's feed are published, so that replicas can order them. */
  @Override
  void adoptSegments(List<Segment> adopted, TableVersion origin) {
    if (origin.state() instanceof TableState.Position position) {
      catchUpSegments(adopted, position, new CancellationToken());
    }
  }

  /** Brings segments that show {@code start} to the copy's state, and adds them. */
  private void catchUpSegments(
      List<Segment> newSegments, TableState.Position start, CancellationToken cancellation) {
    List<Segment> segments = newSegments;
    TableState.Position position = start;
    for (int attempt = 1; ; attempt++) {
      try {
        // A load without a snapshot is right only from a position after its end.
        TableState.Position end = requirePosition(readCurrentState());
        segments = updateNewSegments(segments, position, end);
        position = end;
        addNewSegments(segments, end);
        return;
      } catch (SqlException failure) {
        cancellation.throwIfCancelled();
        if (!isBusy(failure) || attempt == MAXIMUM_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  synchronized void publishVersion(RowImages changes) {
    super.publishVersion(changes);
    if (reportedSegments != getSegmentMap()) {
      reportedSegments = getSegmentMap();
      backend.getCopySource().setCopiedByteCount(getTable(), getByteCount());
    }
  }

  private void addNewSegments(List<Segment> segments, TableState.Position position) {
    updateLock.runExclusively(
        () -> {
          startAt(position);
          applyChanges(position);
          startAt(position);
          if (!(findState() instanceof TableState.Position current)) {
            throw createChangeError();
          } else if (current.compareTo(position) < 0) {
            throw SqlException.createStatementTimeout();
          }
          addSegments(updateNewSegments(segments, position, current), current);
        });
  }

  /** A table's tracking can change during a load. */
  private TableState.Position requirePosition(TableState state) {
    if (state instanceof TableState.Position position) {
      return position;
    }
    throw createChangeError();
  }

  /** Applies changes to segments that no query can read yet, and returns those that remain. */
  private List<Segment> updateNewSegments(
      List<Segment> segments, TableState.Position from, TableState.Position to) {
    List<Segment> remaining = new ArrayList<>(segments);
    BackgroundMeter.runTask(
        () -> {
          SegmentMap segmentMap = new SegmentMap(segments);
          TableChanges changes = readChanges(segmentMap, from, to);
          if (!(changes instanceof TableChanges.Rows rows)) {
            throw changes == TableChanges.Gap.LATE
                ? SqlException.createStatementTimeout()
                : createChangeError();
          }
          ChangeApplication application = createApplication(segmentMap, rows.changes(), from, to);
          application.buildChunks().forEach(Segment::setChunks);
          remaining.removeAll(application.getLostSegments());
        });
    return remaining;
  }

  /** Does nothing if the copy is at or after {@code target}, or if the feed is late. */
  private void applyChanges(TableState.Position target) {
    if (!(findState() instanceof TableState.Position current) || current.compareTo(target) >= 0) {
      return;
    }
    try {
      BackgroundMeter.runTask(() -> moveCopy(current, target));
    } catch (RuntimeException failure) {
      // A peer may replace a damaged file. Otherwise the store drops its segment.
      if (isBusyOrUnavailable(failure) || failure instanceof DamagedFileException) {
        throw failure;
      }
      LOGGER
          .atLevel(failure instanceof SqlException ? Level.INFO : Level.WARN)
          .setCause(failure instanceof SqlException ? null : failure)
          .log("Could not apply the changes of {}: {}", getTable(), failure.getMessage());
      resetCopy(DropCause.FAILED_UPDATE);
    }
  }

  static boolean isBusyOrUnavailable(RuntimeException failure) {
    return failure instanceof BackendUnavailableException || isBusy(failure);
  }

  private static boolean isBusy(RuntimeException failure) {
    return failure instanceof SqlException error
        && (error.getState() == SqlState.QUERY_CANCELED
            || error.getState() == SqlState.INSUFFICIENT_RESOURCES);
  }

  private void moveCopy(TableState.Position from, TableState.Position to) {
    SegmentMap segments = getSegmentMap();
    TableChanges changes = readChanges(segments, from, to);
    if (changes instanceof TableChanges.Rows rows) {
      ChangeApplication application = createApplication(segments, rows.changes(), from, to);
      commitState(
          from,
          to,
          application.buildChunks(),
          application.getLostSegments(),
          new RowImages(application.getRowImages(), rows.isNet()));
    } else if (changes == TableChanges.Gap.RESET) {
      resetCopy(DropCause.FEED_GAP);
    }
  }

  private ChangeApplication createApplication(
      SegmentMap segments,
      List<RowChange> changes,
      TableState.Position from,
      TableState.Position to) {
    ChangeApplication application = new ChangeApplication(this, segments, changes);
    return !application.getLostSegments().isEmpty()
            && backend.getCopySource().completeChanges(getTable(), getColumns(segments), from, to)
                instanceof List<RowChange> completed
        ? new ChangeApplication(this, segments, completed)
        : application;
  }

  private TableChanges readChanges(
      SegmentMap segments, TableState.Position from, TableState.Position to) {
    int order = from.compareTo(to);
    if (order >= 0) {
      return order == 0 ? TableChanges.NONE : TableChanges.Gap.RESET;
    }
    long deadlineNanos = System.nanoTime() + FEED_TIMEOUT_NANOS;
    CopySource source = backend.getCopySource();
    Supplier<TableChanges> reader =
        () ->
            source.readChanges(
                getTable(),
                getColumns(segments),
                from,
                to,
                Math.max(0, deadlineNanos - System.nanoTime()));
    return source.requestsChanges() ? backend.runLoad(deadlineNanos, reader) : reader.get();
  }

  /** Returns the key, and the columns that any of {@code segments} holds. */
  private BitSet getColumns(SegmentMap segments) {
    BitSet columns = new BitSet();
    getKeyColumnIndexes().forEach(columns::set);
    segments.getSegments().forEach(segment -> columns.or(segment.getColumns()));
    return columns;
  }
}
