package dev.shunter.scheduler.admission;

import static com.google.common.base.Preconditions.checkState;
import static dev.shunter.scheduler.queue.SlotRequest.LONG_NANOS;

import dev.shunter.scheduler.admission.Ticket.State;
import dev.shunter.scheduler.queue.UserShares;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A planner's queue of whole queries. Every query starts at once until queries are late, which
 * activates an {@link AdaptiveLimit}: the planner's if nearly all are, and that of each late
 * template. {@link Backlog} decides whether waiters are refused. A query that has started is never
 * refused. See journal/admission-queue.md. Thread-safe; no method blocks.
 */
public final class AdmissionQueue {
  /** Limits are activated at the end of such a period. */
  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** Sizes and waits grow with time, so waiters are also evaluated at this interval. */
  private static final long EVALUATION_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** One slow backend delays fewer queries than this; a saturated planner delays all. */
  private static final double SATURATED_LATE_SHARE = 7.0 / 8;

  /** The planner's limit at most halves in a round trip, or its cores would become idle. */
  private static final double MAXIMUM_LATENESS = 1.5;

  /** With fewer running queries, too few would share each barrier and commit. */
  private static final int MINIMUM_RUNNING_COUNT = 48;

  private static final int MAXIMUM_TEMPLATE_COUNT = 16_384;

  /**
   * What other queries have cost a query since its start.
   *
   * @param queueNanos its waits for the CPU's time slices and for backends' connections, which
   *     follow the users' shares
   * @param schedulingNanos its threads' waits for a core, which are alike for all queries
   */
  public record Delay(long queueNanos, long schedulingNanos) {}

  private record TemplateKey(String user, long fingerprint) {}

  private final UserShares shares;
  private final LongSupplier clock;
  private final ObjLongConsumer<Runnable> timer;

  private final AdaptiveLimit limit = new AdaptiveLimit();
  private final Map<String, UserState> users = new HashMap<>();
  private final Set<UserState> waitingUsers = new LinkedHashSet<>();

  /** In the order of their last use. */
  private final SequencedMap<TemplateKey, TemplateState> templates =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The running queries of under a second, in the order of their start. */
  private final SequencedSet<Ticket> recentTickets = new LinkedHashSet<>();

  private int waiterCount;
  private long periodStartNanos;
  private int periodCompletedCount;
  private int periodLateCount;
  private int periodLeastRunningCount;
  private boolean isEvaluationScheduled;

  /** {@code timer} runs an action on another thread, after a delay in nanoseconds. */
  public AdmissionQueue(
      UserShares shares, LongSupplier nanoClock, ObjLongConsumer<Runnable> timer) {
    this.shares = shares;
    this.timer = timer;
    clock = nanoClock;
    periodStartNanos = clock.getAsLong();
  }

  public synchronized void addConnection(String userName) {
    users.computeIfAbsent(userName, name -> new UserState(name, clock.getAsLong()))
        .connectionCount++;
  }

  public synchronized void removeConnection(String userName) {
    UserState user = getUser(userName);
    if (--user.connectionCount == 0 && user.getUnfinishedCount() == 0) {
      users.remove(userName);
    }
  }

  /**
   * Queues a query of an added connection. Its ticket must be released, whether or not it starts.
   *
   * @param prefersWaiting whether the user's queries wait instead of being refused
   */
  public synchronized Ticket enqueue(String userName, long fingerprint, boolean prefersWaiting) {
    long nowNanos = clock.getAsLong();
    advanceTime(nowNanos);
    UserState user = getUser(userName);
    user.prefersWaiting = prefersWaiting;
    user.backlog.recordArrival(user, nowNanos);
    TemplateState template = findTemplate(user, fingerprint, nowNanos);
    Ticket ticket = new Ticket(user, template, nowNanos);
    if (user.activeTemplates.add(template) && !user.backlog.isRefusing(nowNanos)) {
      template.limit.deactivate();
    }
    if (waiterCount == 0 && allowsStart() && user.allowsStart(template, nowNanos)) {
      startQuery(ticket, nowNanos);
    } else {
      addWaiter(ticket);
      startWaiters(nowNanos);
      refuseWaiters(user, nowNanos);
    }
    return ticket;
  }

  /**
   * Ends a query. Does nothing if it has ended or was refused.
   *
   * @param isComplete false if the query has failed, so that its duration is only a lower bound
   */
  public synchronized void release(Ticket ticket, boolean isComplete, Delay delay) {
    if (ticket.state == State.WAITING) {
      removeWaiter(ticket);
      removeTicket(ticket);
    } else if (ticket.state == State.RUNNING) {
      long nowNanos = clock.getAsLong();
      advanceTime(nowNanos);
      finishQuery(ticket, isComplete, delay, nowNanos);
      startWaiters(nowNanos);
    }
  }

  private UserState getUser(String userName) {
    return Objects.requireNonNull(users.get(userName), "userName has no connection");
  }

  private TemplateState findTemplate(UserState user, long fingerprint, long nowNanos) {
    TemplateKey key = new TemplateKey(user.name, fingerprint);
    if (templates.get(key) instanceof TemplateState template) {
      return template;
    }
    templates.put(key, new TemplateState(false, nowNanos));
    if (templates.size() > MAXIMUM_TEMPLATE_COUNT) {
      templates.pollFirstEntry();
    }
    return user.newTemplates;
  }

  private void advanceTime(long nowNanos) {
    while (!recentTickets.isEmpty()
        && nowNanos - recentTickets.getFirst().startNanos >= LONG_NANOS) {
      recentTickets.removeFirst().user.longCount++;
    }
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    if (periodLeastRunningCount > MINIMUM_RUNNING_COUNT
        && periodLateCount > SATURATED_LATE_SHARE * periodCompletedCount) {
      limit.activate();
    }
    users.values().forEach(user -> limitTemplates(user, nowNanos));
    periodStartNanos = nowNanos;
    periodCompletedCount = 0;
    periodLateCount = 0;
    periodLeastRunningCount = recentTickets.size();
  }

  /** Long queries are limited before any has completed, since the pool would be full by then. */
  private static void limitTemplates(UserState user, long nowNanos) {
    if (user.getUnfinishedCount() <= Backlog.GUARANTEED_QUERY_COUNT) {
      return;
    }
    boolean limitsLong =
        user.longCount >= Math.clamp(user.connectionCount / 8, 4, Backlog.GUARANTEED_QUERY_COUNT);
    for (TemplateState template : user.activeTemplates) {
      if (template.isLate()
          || (limitsLong
              && template.running.size() > 1
              && template.computeSizeNanos(nowNanos) >= LONG_NANOS)) {
        template.limit.activate();
      }
    }
  }

  private boolean allowsStart() {
    return limit.allowsStart() || recentTickets.size() < MINIMUM_RUNNING_COUNT;
  }

  /** Afterwards no query waits that the limits permit, and an evaluation is due if any waits. */
  private void startWaiters(long nowNanos) {
    while (waiterCount > 0 && allowsStart() && findNextWaiter(nowNanos) instanceof Ticket ticket) {
      removeWaiter(ticket);
      startQuery(ticket, nowNanos);
    }
    if (waiterCount > 0 && !isEvaluationScheduled) {
      isEvaluationScheduled = true;
      timer.accept(this::runScheduledEvaluation, EVALUATION_INTERVAL_NANOS);
    }
  }

  private synchronized void runScheduledEvaluation() {
    isEvaluationScheduled = false;
    long nowNanos = clock.getAsLong();
    advanceTime(nowNanos);
    startWaiters(nowNanos);
    for (UserState user : waitingUsers.toArray(UserState[]::new)) {
      refuseWaiters(user, nowNanos);
    }
  }

  /** The user with the fewest running queries per share goes first, and equals take turns. */
  private @Nullable Ticket findNextWaiter(long nowNanos) {
    Ticket next = null;
    double leastLoad = Double.POSITIVE_INFINITY;
    for (UserState user : waitingUsers) {
      double load = (double) user.runningCount / shares.getShare(user.name);
      if (load < leastLoad && user.findNextWaiter(nowNanos) instanceof Ticket ticket) {
        next = ticket;
        leastLoad = load;
      }
    }
    if (next != null) {
      waitingUsers.remove(next.user);
      waitingUsers.add(next.user);
    }
    return next;
  }

  private void refuseWaiters(UserState user, long nowNanos) {
    if (user.waiterCount == 0 || user.prefersWaiting || !user.backlog.isOverload(user, nowNanos)) {
      return;
    }
    while (user.findWaiterToRefuse(nowNanos) instanceof Ticket ticket) {
      removeWaiter(ticket);
      removeTicket(ticket);
      user.backlog.recordRefusal(nowNanos);
      ticket.grant.complete(false);
    }
  }

  private void addWaiter(Ticket ticket) {
    ticket.template.waiters.add(ticket);
    ticket.user.waitingTemplates.add(ticket.template);
    ticket.user.waiterCount++;
    ticket.user.arrivalSumNanos += ticket.arrivalNanos;
    waitingUsers.add(ticket.user);
    waiterCount++;
  }

  private void removeWaiter(Ticket ticket) {
    checkState(ticket.template.waiters.remove(ticket), "a %s ticket is no waiter", ticket.state);
    if (ticket.template.waiters.isEmpty()) {
      ticket.user.waitingTemplates.remove(ticket.template);
    }
    ticket.user.arrivalSumNanos -= ticket.arrivalNanos;
    if (--ticket.user.waiterCount == 0) {
      waitingUsers.remove(ticket.user);
    }
    waiterCount--;
  }

  private void startQuery(Ticket ticket, long nowNanos) {
    ticket.state = State.RUNNING;
    ticket.startNanos = nowNanos;
    ticket.template.recordStart(ticket);
    ticket.user.runningCount++;
    recentTickets.add(ticket);
    limit.recordStart();
    ticket.grant.complete(true);
  }

  private void finishQuery(Ticket ticket, boolean isComplete, Delay delay, long nowNanos) {
    TemplateState template = ticket.template;
    UserState user = ticket.user;
    template.running.remove(ticket);
    user.runningCount--;
    if (!recentTickets.remove(ticket)) {
      user.longCount--;
    }
    removeTicket(ticket);
    long queuedNanos = delay.queueNanos() + delay.schedulingNanos();
    long serviceNanos = Math.max(0, nowNanos - ticket.startNanos - queuedNanos);
    double templateLateness = AdaptiveLimit.computeLateness(serviceNanos, delay.queueNanos());
    // Saturated cores also prolong the other waits, so those excuse no wait for a core.
    double lateness =
        Math.max(templateLateness, AdaptiveLimit.computeLateness(0, delay.schedulingNanos()));
    if (isComplete) {
      template.recordCompletion(ticket.startNanos, serviceNanos, delay.queueNanos(), nowNanos);
    } else {
      // A query that has timed out shows no spare capacity.
      templateLateness = Math.max(1, templateLateness);
    }
    user.backlog.recordCompletion(nowNanos);
    boolean isRefusing = user.backlog.isRefusing(nowNanos);
    template.limit.recordCompletion(
        templateLateness, template.running.size(), template.waiters.size(), isRefusing);
    limit.recordCompletion(
        Math.min(lateness, MAXIMUM_LATENESS), recentTickets.size(), waiterCount, isRefusing);
    periodCompletedCount++;
    periodLateCount += lateness > 1 ? 1 : 0;
    periodLeastRunningCount = Math.min(periodLeastRunningCount, recentTickets.size());
  }

  private static void removeTicket(Ticket ticket) {
    ticket.state = State.RELEASED;
    if (ticket.template.getUnfinishedCount() == 0) {
      ticket.user.activeTemplates.remove(ticket.template);
    }
  }
}
