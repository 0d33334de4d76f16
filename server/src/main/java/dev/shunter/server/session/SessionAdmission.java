package dev.shunter.server.session;

import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.scheduler.admission.AdmissionQueue;
import dev.shunter.scheduler.admission.Ticket;
import dev.shunter.scheduler.queue.UserShares;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Takes the queries of this planner's sessions through its {@link AdmissionQueue}. Thread-safe. */
final class SessionAdmission {
  /** A query's thread is woken for its request, the majority, its read index and its commit. */
  private static final int WAKE_COUNT = 4;

  private static final long CANCELLATION_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  private final AdmissionQueue queue;
  private final SchedulingDelay schedulingDelay = new SchedulingDelay();
  private final Map<Integer, String> userNamesByProcessId = new ConcurrentHashMap<>();

  SessionAdmission(UserShares shares) {
    queue = new AdmissionQueue(shares, System::nanoTime, Timeouts::scheduleAction);
  }

  void addSession(int processId, String userName) {
    userNamesByProcessId.put(processId, userName);
    queue.addConnection(userName);
  }

  void removeSession(int processId) {
    if (userNamesByProcessId.remove(processId) instanceof String userName) {
      queue.removeConnection(userName);
    }
  }

  /**
   * Runs {@code query} once it is admitted.
   *
   * @throws SqlException 53000 if it is refused or its {@code queue_timeout} expires, or the
   *     statement's cancellation
   */
  <T> T runQuery(ClientSession session, boolean prefersWaiting, Supplier<T> query) {
    String userName = Objects.requireNonNull(userNamesByProcessId.get(session.getProcessId()));
    QueryTimes times = session.getRecorder().progress.getTimes();
    Ticket ticket =
        queue.enqueue(userName, session.getRunningTemplate().getFingerprint(), prefersWaiting);
    boolean isComplete = false;
    try {
      if (!ticket.getGrant().isDone()) {
        WorkMeter meter = WorkMeter.getCurrent();
        meter.runBlocking(() -> waitForGrant(session, ticket.getGrant(), times, meter));
      }
      if (!ticket.getGrant().join()) {
        throw createRefusal(
                session, "user \"%s\" sends more queries than it can serve".formatted(userName))
            .withHint(
                "Retry after a short delay. The queries of a role with shunter.wait_on_overload wait instead.");
      }
      T result = query.get();
      isComplete = true;
      return result;
    } finally {
      queue.release(
          ticket,
          isComplete,
          new AdmissionQueue.Delay(
              times.getNanos(Activity.BACKEND_QUEUE) + times.getNanos(Activity.CPU_QUEUE),
              WAKE_COUNT * schedulingDelay.getNanos()));
    }
  }

  private static void waitForGrant(
      ClientSession session, CompletableFuture<Boolean> grant, QueryTimes times, WorkMeter meter) {
    long timeoutNanos = session.settings.getValues().getQueueTimeout().toNanos();
    while (!grant.isDone()) {
      meter.checkLimits();
      for (String name : SessionAnalysis.listBackends(session.getRunningTemplate())) {
        session.getServices().backends().getBackend(name).requireAvailable();
      }
      long remainingNanos =
          timeoutNanos == 0 ? Long.MAX_VALUE : timeoutNanos - times.getNanos(Activity.ADMISSION);
      if (remainingNanos <= 0) {
        throw createRefusal(
                session,
                "the query did not start within its queue_timeout of %d ms"
                    .formatted(timeoutNanos / 1_000_000))
            .withHint("Retry after a short delay.");
      }
      grant
          .copy()
          .completeOnTimeout(
              false, Math.min(remainingNanos, CANCELLATION_CHECK_NANOS), TimeUnit.NANOSECONDS)
          .join();
    }
  }

  private static SqlException createRefusal(ClientSession session, String reason) {
    String backendNames =
        SessionAnalysis.listBackends(session.getRunningTemplate()).stream()
            .map(name -> '"' + name + '"')
            .collect(Collectors.joining(", "));
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the planner or backend %s is overloaded: %s".formatted(backendNames, reason));
  }
}
