package dev.shunter.server.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.server.query.execution.SessionProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final Duration LONG_WAIT = Duration.ofMinutes(5);

  private final CancellationToken cancellation = new CancellationToken();

  @Test
  void excessQueryIsRefusedAndFreesNoSlot() {
    AdmissionControl admission = createAdmission(1, new HeavyQueryQueue());
    AdmissionControl.Ticket ticket = admission.admit(createRequest("a", false));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertFails(
          () -> admission.admit(createRequest("a", false)), SqlState.INSUFFICIENT_RESOURCES);
    }
    ticket.close();
    admission.admit(createRequest("a", false)).close();
  }

  @Test
  void waitingUsersTakeTurnsAndLookupsPassThem() throws InterruptedException {
    HeavyQueryQueue queue = new HeavyQueryQueue(1, LONG_WAIT);
    AdmissionControl admission = createAdmission(100, queue);
    AdmissionControl.Ticket first = admission.admit(createRequest("first", true));
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> waiters = new ArrayList<>();
    for (String user : List.of("a", "a", "a", "b")) {
      waiters.add(
          Thread.startVirtualThread(
              () -> {
                try (var _ = admission.admit(createRequest(user, true))) {
                  order.add(user);
                }
              }));
      waitForWaiters(queue, waiters.size());
    }
    admission.admit(createRequest("dashboard", false)).close();
    first.close();
    for (Thread waiter : waiters) {
      waiter.join();
    }
    assertThat(order).containsExactly("a", "b", "a", "a");
  }

  @Test
  void heavyQueryTakesAnOverflowSlotAfterTheLongestWaitOrIsRefused() {
    AdmissionControl admission = createAdmission(5, new HeavyQueryQueue(1, Duration.ofMillis(1)));
    for (int index = 0; index < 4; index++) {
      admission.admit(createRequest("a", true));
    }
    assertFails(() -> admission.admit(createRequest("a", true)), SqlState.INSUFFICIENT_RESOURCES);
    admission.admit(createRequest("dashboard", false)).close();
  }

  @Test
  void cancelledWaiterLeavesTheQueue() {
    HeavyQueryQueue queue = new HeavyQueryQueue(1, LONG_WAIT);
    AdmissionControl admission = createAdmission(2, queue);
    admission.admit(createRequest("a", true));
    CompletableFuture<?> canceller =
        CompletableFuture.runAsync(
            () -> {
              waitForWaiters(queue, 1);
              cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
            });
    assertFails(() -> admission.admit(createRequest("b", true)), SqlState.QUERY_CANCELED);
    canceller.join();
    assertThat(queue.getWaiterCount()).isZero();
    admission.admit(createRequest("dashboard", false)).close();
  }

  private static void waitForWaiters(HeavyQueryQueue queue, int expectedCount) {
    while (queue.getWaiterCount() < expectedCount) {
      Thread.yield();
    }
  }

  private static void assertFails(ThrowingCallable call, SqlState expectedState) {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(call)
        .extracting(SqlException::getState)
        .isEqualTo(expectedState);
  }

  private static AdmissionControl createAdmission(int queryLimit, HeavyQueryQueue queue) {
    return new AdmissionControl(
        queryLimit,
        queue,
        name -> {
          throw new AssertionError("no request names the backend " + name);
        });
  }

  private AdmissionRequest createRequest(String user, boolean isHeavy) {
    return new AdmissionRequest(
        user,
        new SessionProfile(),
        isHeavy ? 1e9 : 1e6,
        isHeavy,
        Set.of(),
        System.nanoTime() + 2 * LONG_WAIT.toNanos(),
        cancellation);
  }
}
