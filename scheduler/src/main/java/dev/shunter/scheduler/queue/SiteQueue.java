package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.error.SqlException;
import dev.shunter.scheduler.queue.Slot.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queue of one backend on this node. {@link StartRule} decides which requests may start, and
 * {@link UserQueue} their order. The queue cancels nothing, and refuses only by declared limits.
 * Thread-safe; no method blocks.
 *
 * <p>A slot is either used for one statement, whose owner waits for nothing else, or held while its
 * owner waits for other sites. Held slots are acquired in the order of the sites' names, and while
 * they are idle they block no request that is not held, so no cycle of waits can form. An owner of
 * held slots must also hold its slots at a site without {@link #hasReserve}.
 */
public final class SiteQueue {
  /** Sizes grow with time, so the waiters are also evaluated at this interval. */
  static final long EVALUATION_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final String siteName;
  private final LongSupplier clock;
  private final ObjLongConsumer<Runnable> timer;
  private final StartRule rule;
  private final UpkeepRule upkeep;
  private final Flows flows = new Flows();

  /** The users that have slots or wait. */
  private final Map<String, UserQueue> users = new LinkedHashMap<>();

  private final List<Slot> grantedSlots = new ArrayList<>();
  private volatile QueueLimits limits;
  private UserShares shares = new UserShares();
  private @Nullable Integer queuedLimit;
  private int activeCount;
  private int queuedCount;
  private int queuedQueryCount;
  private int peakDesiredCount;
  private int upkeepCount;
  private int peakUpkeepCount;
  private long grantCount;
  private boolean isEvaluationScheduled;

  /** {@code timer} runs an action on another thread, after a delay in nanoseconds. */
  public SiteQueue(
      String siteName,
      QueueLimits limits,
      LongSupplier nanoClock,
      ObjLongConsumer<Runnable> timer) {
    this.siteName = siteName;
    this.limits = limits;
    this.timer = timer;
    clock = nanoClock;
    rule = new StartRule(clock.getAsLong());
    upkeep = new UpkeepRule(clock.getAsLong());
  }

  /** Until this call, all users have equal shares. */
  public synchronized void setUserShares(UserShares userShares) {
    shares = userShares;
  }

  /** Sets the site's declared {@code max_queued}, or null for none. */
  public synchronized void setQueuedLimit(@Nullable Integer newLimit) {
    checkArgument(
        newLimit == null || newLimit > 0, "newLimit must be positive, but is %s", newLimit);
    queuedLimit = newLimit;
  }

  /** Sets the least time that the site takes to answer a request. */
  public synchronized void setRoundTripNanos(long roundTripNanos) {
    rule.setRoundTripNanos(roundTripNanos);
  }

  /** Changes the lease. Slots in use above it end with their work. */
  public synchronized void setLimits(QueueLimits newLimits) {
    limits = newLimits;
    grantWaiters();
  }

  public QueueLimits getLimits() {
    return limits;
  }

  /** Tests whether held slots always leave a connection for a request that is not held. */
  public boolean hasReserve() {
    return limits.hasReserve();
  }

  /** Returns the number of connections in use. */
  public synchronized int getActiveCount() {
    return activeCount;
  }

  public synchronized int getQueuedCount() {
    return queuedCount;
  }

  /** Returns the present demand, or the highest one since the last call if that is more. */
  synchronized SiteDemand takePeakDemand() {
    long nowNanos = clock.getAsLong();
    int longCount = 0;
    int unreservedCount = queuedCount;
    for (Slot slot : grantedSlots) {
      long sizeNanos = slot.getSizeNanos(nowNanos);
      longCount += sizeNanos >= SlotRequest.LONG_NANOS ? slot.connectionCount : 0;
      unreservedCount += slot.mayUseReserve(sizeNanos) ? 0 : slot.connectionCount;
    }
    for (UserQueue user : users.values()) {
      longCount += user.countLongWaiters(nowNanos);
    }
    SiteDemand demand =
        new SiteDemand(
            Math.max(peakDesiredCount, QueueLimits.addReserve(unreservedCount)),
            longCount * StartRule.LONG_WEIGHT,
            peakUpkeepCount);
    peakDesiredCount = activeCount + queuedCount;
    peakUpkeepCount = upkeepCount;
    return demand;
  }

  /** Returns the connections that may be in use even if the lease falls to its minimum. */
  synchronized int getCommittedCount() {
    int heldCount =
        grantedSlots.stream()
            .mapToInt(slot -> slot.request.isHeld() ? slot.connectionCount : 0)
            .sum();
    return Math.max(activeCount, heldCount + (limits.hasReserve() ? 1 : 0));
  }

  /**
   * Decides on a query before it has caused work anywhere. Its requests are never refused later.
   *
   * @param timeoutNanos the query's {@code queue_timeout}; 0 for none
   * @throws SqlException 53000 if the queue is beyond a declared limit
   */
  public synchronized void admitQuery(SlotRequest request, long timeoutNanos) {
    if (queuedCount > 0
        && users.get(request.user()) instanceof UserQueue user
        && findExceededLimit(request, user, timeoutNanos) instanceof String reason
        && !(user.getWaiters(request.toHeld()).isEmpty()
            && testArrival(request, slot -> canStart(slot, slot.arrivalNanos)))) {
      throw createOverloadError(reason);
    }
  }

  /** Looks only at the waiters of the request's user and flow, so no other backlog refuses it. */
  private @Nullable String findExceededLimit(
      SlotRequest request, UserQueue user, long timeoutNanos) {
    if (timeoutNanos == 0 && queuedLimit == null) {
      return null;
    }
    long nowNanos = clock.getAsLong();
    int ownCount = 0;
    long waitNanos = 0;
    for (Slot waiter :
        Iterables.concat(user.getWaiters(request), user.getWaiters(request.toHeld()))) {
      waitNanos = Math.max(waitNanos, nowNanos - waiter.arrivalNanos);
      ownCount += waiter.queryCount;
    }
    if (timeoutNanos > 0 && waitNanos > timeoutNanos) {
      return "an earlier execution of this statement has been waiting for %d ms, and queue_timeout is %d ms"
          .formatted(waitNanos / 1_000_000, timeoutNanos / 1_000_000);
    }
    return queuedLimit != null
            && queuedQueryCount >= queuedLimit
            && ownCount + 1 >= queuedQueryCount / countWaitingFlows()
        ? "%d queries are waiting, and max_queued is %d".formatted(queuedQueryCount, queuedLimit)
        : null;
  }

  public SqlException createOverloadError(String reason) {
    return new BackendOverloadedException(siteName, reason).withHint("Retry after a short delay.");
  }

  /** Tests whether {@code request} would wait for a connection or for an overdue execution. */
  public synchronized boolean isBlocked(SlotRequest request) {
    return queuedCount > 0
        && testArrival(
            request,
            slot ->
                slot.isOverdue(slot.getSizeNanos(slot.arrivalNanos))
                    ? !canStart(slot, slot.arrivalNanos)
                    : !StartRule.hasConnection(slot, grantedSlots, limits, slot.arrivalNanos));
  }

  /**
   * Queues a request, which must be released whether or not it is granted.
   *
   * @param grant completed with true by the queue, or with false by anyone to end the wait
   */
  public synchronized Slot enqueue(SlotRequest request, CompletableFuture<Boolean> grant) {
    Slot slot = addWaiter(request, grant);
    upkeep.recordRequest(request, slot.arrivalNanos);
    if (queuedCount == 1 || canStart(slot, slot.arrivalNanos)) {
      grantWaiters();
    }
    peakDesiredCount = Math.max(peakDesiredCount, activeCount + queuedCount);
    peakUpkeepCount = Math.max(peakUpkeepCount, upkeepCount);
    return slot;
  }

  /** Takes a slot only if that needs no wait. */
  public synchronized @Nullable Slot tryAcquire(SlotRequest request) {
    Slot slot = enqueue(request, new CompletableFuture<>());
    if (slot.state == State.GRANTED) {
      return slot;
    }
    release(slot);
    return null;
  }

  /** Records that {@code queryCount} queries share the statement that waits for {@code slot}. */
  public synchronized void setQueryCount(Slot slot, int queryCount) {
    if (slot.state == State.WAITING) {
      queuedQueryCount += queryCount - slot.queryCount;
      slot.queryCount = queryCount;
    }
  }

  /** Records short work that needs no slot, but for which long statements must leave capacity. */
  public synchronized void recordShortWork() {
    rule.recordShortWork(clock.getAsLong());
  }

  /** Tests whether short work has been frequent during the last second. */
  public synchronized boolean isServingShortWork() {
    return rule.isServingShortWork(clock.getAsLong());
  }

  /**
   * Adds up to {@code desiredCount} connections for parallel ranges to a granted slot, out of the
   * unused concurrency, and returns how many.
   */
  public synchronized int acquireExtraConnections(Slot slot, int desiredCount) {
    requireGranted(slot);
    int spareCount =
        Math.min(
            limits.getUnreservedCount() - activeCount,
            rule.countSpareRanges(slot, grantedSlots, limits.concurrency(), clock.getAsLong()));
    int addedCount = Math.clamp(spareCount, 0, desiredCount);
    addConnections(slot, addedCount);
    return addedCount;
  }

  /** Lets the session of {@code slot} use extra connections for a part of its statement. */
  public SpareConnections getSpareConnections(Slot slot) {
    return (desiredCount, action) -> borrowConnections(slot, desiredCount, action);
  }

  private void borrowConnections(Slot slot, int desiredCount, IntConsumer action) {
    int count = acquireExtraConnections(slot, desiredCount);
    try {
      action.accept(count);
    } finally {
      synchronized (this) {
        addConnections(slot, slot.state == State.GRANTED ? -count : 0);
        grantWaiters();
      }
    }
  }

  /** Starts a statement in a granted slot. */
  public synchronized void startStatement(Slot slot) {
    requireGranted(slot);
    if (slot.statementCount++ == 0) {
      slot.startNanos = clock.getAsLong();
      slot.flow.addRunningSlot(slot);
    }
  }

  /** Ends a statement, which {@code isComplete} unless it failed or was cut short. */
  public synchronized void finishStatement(Slot slot, boolean isComplete) {
    checkState(slot.statementCount > 0, "no statement runs in the slot of %s", slot.request);
    if (--slot.statementCount > 0) {
      return;
    }
    slot.flow.removeRunningSlot(slot);
    // A flow whose statements are all cut short, as by a LIMIT, needs a duration too.
    if (isComplete || !slot.flow.hasCompletion()) {
      long durationNanos = Math.max(1, clock.getAsLong() - slot.startNanos);
      slot.longestDurationNanos = Math.max(slot.longestDurationNanos, durationNanos);
      if (durationNanos < SlotRequest.LONG_NANOS) {
        recordShortWork();
      }
    }
    if (slot.request.isHeld()) {
      grantWaiters();
    }
  }

  /** Ends a request, granted or not. Does nothing if it has ended. */
  public synchronized void release(Slot slot) {
    boolean wasGranted = slot.state == State.GRANTED;
    removeSlot(slot);
    if (wasGranted) {
      grantWaiters();
    }
  }

  private boolean testArrival(SlotRequest request, Predicate<Slot> condition) {
    Slot slot = addWaiter(request, new CompletableFuture<>());
    boolean result = condition.test(slot);
    removeSlot(slot);
    return result;
  }

  private int countWaitingFlows() {
    return users.values().stream().mapToInt(UserQueue::getWaitingFlowCount).sum();
  }

  private Slot addWaiter(SlotRequest request, CompletableFuture<Boolean> grant) {
    UserQueue user = users.computeIfAbsent(request.user(), _ -> new UserQueue());
    user.share = shares.getShare(request.user());
    if (user.getWaitingFlowCount() == 0) {
      user.lastGrantIndex = grantCount++;
      user.waitingSinceNanos = clock.getAsLong();
    }
    Slot slot =
        new Slot(request, clock.getAsLong(), grant, user, flows.retainFlow(request.flowKey()));
    user.addWaiter(slot);
    queuedCount++;
    queuedQueryCount++;
    upkeepCount += request.isUpkeep() ? 1 : 0;
    return slot;
  }

  private void removeWaiter(Slot slot, State newState, long nowNanos) {
    slot.state = newState;
    slot.user.removeWaiter(slot, nowNanos);
    queuedCount--;
    queuedQueryCount -= slot.queryCount;
  }

  private void removeSlot(Slot slot) {
    switch (slot.state) {
      case RELEASED -> {
        return;
      }
      case WAITING -> removeWaiter(slot, State.RELEASED, slot.arrivalNanos);
      case GRANTED -> {
        slot.state = State.RELEASED;
        slot.user.grantedCount--;
        slot.flow.removeRunningSlot(slot);
        if (slot.longestDurationNanos > 0) {
          slot.flow.recordCompletion(slot.startNanos, slot.longestDurationNanos);
        }
        grantedSlots.remove(slot);
        addConnections(slot, -slot.connectionCount);
      }
    }
    upkeepCount -= slot.request.isUpkeep() ? 1 : 0;
    flows.releaseFlow(slot.request.flowKey(), slot.flow);
    if (slot.user.grantedCount + slot.user.getWaitingFlowCount() == 0) {
      users.remove(slot.request.user());
    }
    checkState(
        !users.isEmpty() || (activeCount | queuedCount | queuedQueryCount | upkeepCount) == 0,
        "the queue of %s has no request, but a counter is not 0",
        siteName);
  }

  /** Afterwards no request waits that the rule permits, and an evaluation is due if any waits. */
  private void grantWaiters() {
    if (queuedCount == 0) {
      return;
    }
    long nowNanos = clock.getAsLong();
    while (findNextWaiter(nowNanos) instanceof Slot slot) {
      if (slot.grant.complete(true)) {
        grantSlot(slot, nowNanos);
      } else {
        removeSlot(slot);
      }
    }
    checkState(
        queuedCount == 0 || activeCount > 0,
        "%s requests wait at the idle site %s",
        queuedCount,
        siteName);
    if (queuedCount > 0 && !isEvaluationScheduled) {
      isEvaluationScheduled = true;
      timer.accept(this::runScheduledEvaluation, EVALUATION_INTERVAL_NANOS);
    }
  }

  private synchronized void runScheduledEvaluation() {
    isEvaluationScheduled = false;
    grantWaiters();
  }

  private @Nullable Slot findNextWaiter(long nowNanos) {
    if (users.get(SlotRequest.UPKEEP_USER) instanceof UserQueue user
        && UpkeepRule.hasPriority(grantedSlots, limits, nowNanos)
        && user.findNextWaiter(nowNanos, slot -> canStart(slot, nowNanos)) instanceof Slot slot) {
      return slot;
    }
    Slot next = null;
    for (UserQueue user : users.values()) {
      if (user.getWaitingFlowCount() > 0
          && (next == null || user.precedes(next.user, grantCount))
          && user.findNextWaiter(nowNanos, slot -> canStart(slot, nowNanos)) instanceof Slot slot) {
        next = slot;
      }
    }
    return next;
  }

  private boolean canStart(Slot waiter, long nowNanos) {
    if (waiter.request.isUpkeep() && UpkeepRule.hasPriority(grantedSlots, limits, nowNanos)) {
      return StartRule.hasConnection(waiter, grantedSlots, limits, nowNanos);
    }
    return StartRule.hasConnection(waiter, grantedSlots, limits, nowNanos)
        && (rule.isWithinConcurrency(waiter, grantedSlots, limits, nowNanos)
            || isBelowShare(waiter.user, nowNanos))
        && !upkeep.keepsLastConnection(grantedSlots, limits, nowNanos);
  }

  /** The cores that long statements leave to a saturating user would exceed that user's share. */
  private boolean isBelowShare(UserQueue user, long nowNanos) {
    for (UserQueue other : users.values()) {
      if (other.grantedCount / other.share > user.grantedCount / user.share
          && other.isSaturating(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  private void grantSlot(Slot slot, long nowNanos) {
    slot.initialSizeNanos = slot.getSizeNanos(nowNanos);
    slot.startNanos = nowNanos;
    removeWaiter(slot, State.GRANTED, nowNanos);
    slot.user.grantedCount++;
    slot.user.lastGrantIndex = grantCount++;
    grantedSlots.add(slot);
    addConnections(slot, 1);
    if (!slot.request.isHeld()) {
      slot.flow.addRunningSlot(slot);
    }
    checkState(
        activeCount <= limits.connectionCount()
            || grantedSlots.stream()
                .allMatch(other -> other.request.isHeld() != other.equals(slot)),
        "a grant raised activeCount to %s, above %s",
        activeCount,
        limits);
  }

  private void addConnections(Slot slot, int count) {
    slot.connectionCount += count;
    activeCount += count;
  }

  private static void requireGranted(Slot slot) {
    checkState(slot.state == State.GRANTED, "the slot of %s is %s", slot.request, slot.state);
  }
}
