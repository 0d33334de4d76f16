package dev.shunter.connector.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.connector.lake.parquet.ReaderMemoryPool.Reservation;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** FILE44. The heap has 1024 bytes: the pool 320, a small reader 32, and an uncounted one 4. */
@Timeout(60)
final class ReaderMemoryPoolTest {
  private final ReadScope scope = ReadScope.createWithoutDeadline();
  private ReaderMemoryPool pool = new ReaderMemoryPool(1024, Duration.ofHours(1));

  @Test
  void admitsLargeReadersInOrderAndLetsSmallOnesPass() throws Exception {
    Reservation running = reserveBytes(200);
    Reservation first = pool.createReservation(false);
    FutureTask<Boolean> firstWait = startWaiting(first, 125, scope);
    FutureTask<Boolean> secondWait = startWaiting(pool.createReservation(false), 50, scope);
    Reservation _ = reserveBytes(30);
    running.close();
    assertThat(firstWait.get()).isTrue();
    assertThat(secondWait.isDone()).isFalse();
    first.close();
    assertThat(secondWait.get()).isTrue();
  }

  @Test
  void servesLookUpsAndOneLargeReaderWhileSmallReadersFillThePool() {
    for (int count = 0; count < 10; count++) {
      Reservation _ = reserveBytes(32);
    }
    assertThatThrownBy(() -> reserveBytes(5)).hasMessageContaining("out of memory");
    Reservation _ = reserveBytes(4);
    Reservation _ = reserveBytes(1000);
    assertThatThrownBy(() -> reserveBytes(33)).hasMessageContaining("out of memory");
  }

  @Test
  void admitsOneSelectiveReaderAtATimeBeforeWaitingScans() throws Exception {
    Reservation _ = reserveBytes(250);
    ReadScope scanScope = scope.createChild();
    FutureTask<Boolean> scanWait = startWaiting(pool.createReservation(false), 125, scanScope);
    Reservation firstLookUp = pool.createReservation(true);
    firstLookUp.addBytes(100);
    firstLookUp.addBytes(50);
    FutureTask<Boolean> secondLookUpWait = startWaiting(pool.createReservation(true), 100, scope);
    firstLookUp.close();
    assertThat(secondLookUpWait.get()).isTrue();
    assertThat(scanWait.isDone()).isFalse();
    scanScope.abort(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
  }

  /** A reader whose {@code addBytes} is refused waits in the queue. */
  @Test
  void admitsConcurrentLookUpsBesideAWideScan() {
    Reservation _ = reserveBytes(256);
    pool.createReservation(true).addBytes(100);
    assertThatCode(() -> pool.createReservation(true).addBytes(10))
        .as("the second look-up")
        .doesNotThrowAnyException();
  }

  /** The second look-up exceeds the size of a small reader. */
  @Test
  @KnownBug(id = "FILE44", symptom = "out of memory")
  void admitsConcurrentLargeLookUpsBesideAWideScan() {
    Reservation _ = reserveBytes(256);
    pool.createReservation(true).addBytes(100);
    assertThatCode(() -> pool.createReservation(true).addBytes(33)).doesNotThrowAnyException();
  }

  @Test
  void limitsTheShareOfSmallSelectiveReaders() {
    Reservation _ = reserveBytes(256);
    pool.createReservation(true).addBytes(100);
    Reservation lookUp = pool.createReservation(true);
    lookUp.addBytes(32);
    pool.createReservation(true).addBytes(32);
    assertThatThrownBy(() -> pool.createReservation(true).addBytes(5))
        .hasMessageContaining("out of memory");
    lookUp.close();
    pool.createReservation(true).addBytes(32);
  }

  @Test
  void removesAnAbortedWaiter() throws Exception {
    Reservation _ = reserveBytes(200);
    ReadScope abortedScope = scope.createChild();
    FutureTask<Boolean> abortedWait =
        startWaiting(pool.createReservation(false), 125, abortedScope);
    FutureTask<Boolean> laterWait = startWaiting(pool.createReservation(false), 50, scope);
    abortedScope.abort(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    assertThatThrownBy(abortedWait::get).hasRootCauseMessage("cancelled");
    assertThat(laterWait.get()).isTrue();
  }

  @Test
  void makesALastAttemptWithoutAReservationIfTheQueueStalls() {
    pool = new ReaderMemoryPool(1024, Duration.ofMillis(1));
    Reservation _ = reserveBytes(200);
    Reservation waiter = pool.createReservation(false);
    assertThatThrownBy(() -> waiter.addBytes(200)).hasMessageContaining("out of memory");
    assertThat(waiter.awaitLargerReservation(0, scope)).isTrue();
    waiter.addBytes(200);
    assertThat(waiter.awaitLargerReservation(0, scope)).isFalse();
  }

  private Reservation reserveBytes(long byteCount) {
    Reservation reservation = pool.createReservation(false);
    reservation.addBytes(byteCount);
    return reservation;
  }

  /** Returns once {@code reservation} is in the queue for twice {@code refusedByteCount}. */
  private static FutureTask<Boolean> startWaiting(
      Reservation reservation, long refusedByteCount, ReadScope waitScope) {
    assertThatThrownBy(() -> reservation.addBytes(refusedByteCount))
        .hasMessageContaining("out of memory");
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              try {
                return reservation.awaitLargerReservation(0, waitScope);
              } catch (SqlException e) {
                reservation.close();
                throw e;
              }
            });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(task.isDone()).isFalse();
      Thread.yield();
    }
    return task;
  }
}
