package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** COPY1230: a load outlasts its estimated duration while it receives rows, until its deadline. */
@Timeout(300)
final class LoadTimeoutTest {
  private static final Table TABLE = RepeatedRunTest.TABLE;
  private static final BitSet ALL_COLUMNS = BitSet.valueOf(new long[] {1});
  private static final long BYTE_LIMIT = 16 << 20;
  private static final Duration ROW_INTERVAL = Duration.ofMillis(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  /** The idle timeout that the store gives the load of a small table. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private enum Tracking {
    ROWS,
    PARTS,
    VERSION
  }

  /** Sends a row per {@link #ROW_INTERVAL}, and waits without sending beyond {@code rowLimit}. */
  private static final class SlowSource extends MemoryFeed {
    final TableCopy copy;
    private final TableState state;
    private final long rowLimit;

    /** A statement ends once it has lasted this long. */
    private final Duration duration;

    volatile long slotTimeoutNanos;
    volatile long sentRowCount;
    volatile boolean isCancelledDespiteProgress;
    private volatile long slotNanos;

    SlowSource(Tracking tracking, long rowLimit, Duration duration) {
      this.rowLimit = rowLimit;
      this.duration = duration;
      state = tracking == Tracking.PARTS ? new TableState.Parts(Set.of("part")) : position;
      ChangeTracking changeTracking =
          switch (tracking) {
            case ROWS -> findTracking(TABLE);
            case PARTS -> ChangeTracking.Coarse.PARTS;
            case VERSION -> ChangeTracking.Coarse.VERSION;
          };
      copy = TableCopy.create(TABLE, changeTracking, this, new Barriers(this));
    }

    @Override
    public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
      slotNanos = System.nanoTime();
      slotTimeoutNanos = Math.max(slotTimeoutNanos, deadlineNanos - slotNanos);
      return action.get();
    }

    @Override
    public Map<CopySource.Scope, TableState> readBarrier(
        Set<CopySource.Scope> scopes, long deadlineNanos) {
      return Maps.toMap(scopes, _ -> state);
    }

    @Override
    public void loadParts(
        PlanNode fragment,
        Set<?> parts,
        long deadlineNanos,
        CancellationToken cancellation,
        BiConsumer<Object, Batch> sink) {
      sendRows(cancellation, batch -> sink.accept("part", batch));
    }

    @Override
    public StateSession openSession(SessionOptions options, List<Table> tables) {
      CancellationToken cancellation = new CancellationToken();
      return new StateSession() {
        @Override
        public void executeFragment(
            PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
          sendRows(cancellation, sink);
        }

        @Override
        public Map<Table, TableState> readStates() {
          return Map.of(TABLE, state);
        }

        @Override
        public void cancel() {
          cancellation.cancel(SqlException.createStatementTimeout());
        }

        @Override
        public void close() {}
      };
    }

    private void sendRows(CancellationToken cancellation, BatchSink sink) {
      // The load's own timer runs every earlier timeout before this action.
      CompletableFuture<Void> end = new CompletableFuture<>();
      var timeout = Timeouts.scheduleAction(() -> end.complete(null), duration.toNanos());
      long previousNanos = slotNanos;
      boolean hasStalled = false;
      boolean isCancelled = false;
      sentRowCount = 0;
      for (boolean isLast = false; !isLast && !isCancelled; ) {
        isLast = end.isDone();
        long startNanos = System.nanoTime();
        if (sentRowCount < rowLimit) {
          sendRow(sink);
        }
        Uninterruptibles.sleepUninterruptibly(ROW_INTERVAL);
        isCancelled = cancellation.isCancelled();
        hasStalled |= System.nanoTime() - previousNanos >= IDLE_TIMEOUT.toNanos();
        previousNanos = startNanos;
      }
      timeout.cancel(false);
      if (isCancelled) {
        // A pause of this process justifies a cancellation, after which the store loads again.
        isCancelledDespiteProgress = !hasStalled;
        cancellation.throwIfCancelled();
      }
    }

    private void sendRow(BatchSink sink) {
      long id = sentRowCount;
      sentRowCount = id + 1;
      BatchWriter writer = new BatchWriter(List.of(Type.BIGINT), sink);
      writer.getColumn(0).appendValue(id);
      writer.endRow();
      writer.finish();
    }
  }

  @ParameterizedTest
  @EnumSource
  void completesALoadThatKeepsReceivingRows(Tracking tracking) throws InterruptedException {
    SlowSource source = new SlowSource(tracking, Long.MAX_VALUE, IDLE_TIMEOUT);
    BackendCopies backend = new BackendCopies(source);
    backend.setByteLimit(BYTE_LIMIT);
    SegmentStore store = new SegmentStore(BYTE_LIMIT, _ -> {});
    Miss miss = new Miss(source.copy, List.of(), ALL_COLUMNS, ROW_INTERVAL.toNanos(), 1000);
    for (int count = 0; count < 100; count++) {
      store.recordMiss(backend, miss);
    }
    while (source.copy.isEmpty() && !source.isCancelledDespiteProgress) {
      Thread.sleep(ROW_INTERVAL);
    }

    assertThat(source.isCancelledDespiteProgress).isFalse();
    assertThat(source.copy.getSegmentMap().findWholeTable().getRowCount())
        .isEqualTo(source.sentRowCount);
    assertThat(source.slotTimeoutNanos).isLessThanOrEqualTo(IDLE_TIMEOUT.toNanos());
  }

  @ParameterizedTest
  @CsvSource({"ROWS, 0", "ROWS, 2", "PARTS, 0", "PARTS, 2", "VERSION, 0", "VERSION, 2"})
  void cancelsALoadThatReceivesNoMoreRows(Tracking tracking, long rowLimit) {
    assertLoadTimesOut(
        new SlowSource(tracking, rowLimit, LONG_TIMEOUT), LONG_TIMEOUT, SHORT_TIMEOUT);
  }

  @ParameterizedTest
  @EnumSource
  void cancelsALoadAtItsDeadlineDespiteProgress(Tracking tracking) {
    assertLoadTimesOut(
        new SlowSource(tracking, Long.MAX_VALUE, LONG_TIMEOUT), SHORT_TIMEOUT, LONG_TIMEOUT);
  }

  private static void assertLoadTimesOut(
      SlowSource source, Duration timeout, Duration idleTimeout) {
    SegmentLoad load =
        new SegmentLoad(
            List.of(new Segment(Region.WHOLE_TABLE, ALL_COLUMNS)),
            BYTE_LIMIT,
            System.nanoTime() + timeout.toNanos(),
            idleTimeout.toNanos());

    assertThatThrownBy(() -> source.copy.loadSegments(load))
        .hasMessageContaining("statement timeout");
    assertThat(source.copy.isEmpty()).isTrue();
  }
}
