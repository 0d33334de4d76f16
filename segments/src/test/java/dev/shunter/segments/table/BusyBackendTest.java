package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A busy backend needs copies most, so its delays must not discard them. */
@Timeout(300)
final class BusyBackendTest {
  private static final Table TABLE = RepeatedRunTest.TABLE;
  private static final BitSet ALL_COLUMNS = BitSet.valueOf(new long[] {1});
  private static final long BYTE_LIMIT = 100_000;
  private static final Duration STATEMENT_DURATION = Duration.ofMillis(10);

  /** Sends a row per {@link #STATEMENT_DURATION} until {@code isCancelled} is complete. */
  private record SlowSession(CompletableFuture<Boolean> isCancelled, TableState state)
      implements StateSession {
    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      // The load's timeout is on the same timer thread, so no delay can reorder the two.
      var _ =
          Timeouts.scheduleAction(
              () -> isCancelled.complete(false), Duration.ofSeconds(10).toNanos());
      for (long id = 0; !isCancelled.isDone(); id++) {
        sendRow(id, sink);
        Uninterruptibles.sleepUninterruptibly(STATEMENT_DURATION);
      }
      if (isCancelled.join()) {
        throw SqlException.createStatementTimeout();
      }
    }

    @Override
    public Map<Table, TableState> readStates() {
      return Map.of(TABLE, state);
    }

    @Override
    public void cancel() {
      isCancelled.complete(true);
    }

    @Override
    public void close() {}
  }

  private final SegmentStore store = new SegmentStore(BYTE_LIMIT, _ -> {});

  /** COPY1230: the load of a small table had a timeout of 5 s. */
  @Test
  void completesALoadThatKeepsReceivingRows() {
    CompletableFuture<Boolean> isCancelled = new CompletableFuture<>();
    BackendCopies backend =
        new BackendCopies(
            new MemoryFeed() {
              @Override
              public StateSession openSession(SessionOptions options, List<Table> tables) {
                return isCancelled.isDone()
                    ? super.openSession(options, tables)
                    : new SlowSession(isCancelled, position);
              }
            });
    recordMisses(backend, STATEMENT_DURATION, 1000);

    assertThat(isCancelled.join()).as("the load is cancelled while it receives rows").isFalse();
  }

  /** LIM23: the estimate of the second table, 77 kB, fits only without the 40 kB of the first. */
  @Test
  void keepsACopyBesideALoadThatGetsNoRow() throws InterruptedException {
    MemoryFeed feed = new MemoryFeed();
    feed.rows = new Random(1).longs(5000).mapToObj(id -> List.<Object>of(id)).toList();
    TableCopy heldCopy = recordMisses(new BackendCopies(feed), STATEMENT_DURATION, 5000);
    while (heldCopy.isEmpty()) {
      Thread.sleep(STATEMENT_DURATION);
    }
    CompletableFuture<Boolean> isEvicted = new CompletableFuture<>();
    MemoryFeed busyFeed =
        new MemoryFeed() {
          @Override
          public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
            isEvicted.complete(heldCopy.isEmpty());
            throw SqlException.createStatementTimeout();
          }
        };
    recordMisses(new BackendCopies(busyFeed), Duration.ofSeconds(1), 30_000);

    assertThat(isEvicted.join()).as("the held copy is evicted").isFalse();
  }

  /** Records enough misses for a load of the whole table, and returns its copy. */
  private TableCopy recordMisses(BackendCopies backend, Duration duration, int tableRowCount) {
    backend.setByteLimit(BYTE_LIMIT);
    TableCopy copy = backend.findCopy(TABLE);
    for (int count = 0; count < 100; count++) {
      store.recordMiss(
          backend, new Miss(copy, List.of(), ALL_COLUMNS, duration.toNanos(), tableRowCount));
    }
    return copy;
  }

  private static void sendRow(long id, BatchSink sink) {
    BatchWriter writer = new BatchWriter(List.of(Type.BIGINT), sink);
    writer.getColumn(0).appendValue(id);
    writer.endRow();
    writer.finish();
  }
}
