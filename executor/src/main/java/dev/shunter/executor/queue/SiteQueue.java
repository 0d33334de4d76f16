package dev.shunter.executor.queue;

import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The queue of one site on this node, and the only admission control: a short and a long {@link
 * Lane} that share the slots of a lease. Thread-safe; only {@link #acquire} blocks.
 *
 * <p>A slot is either used for one statement, whose owner waits for nothing else, or held while its
 * owner waits for other sites. Held slots are acquired in the order of the sites' names, and leave
 * a quarter of the slots for short statements, so no cycle of waits can form. An owner of held
 * slots must also hold its long slots, and its slots at a site without {@link #hasReserve}.
 */
public final class SiteQueue {
  /** The time after which a statement must leave the short lane. */
  public static final Duration QUANTUM = Duration.ofMillis(200);

  private static final long SLOW_QUARTILE_NANOS = QUANTUM.toNanos() / 2;
  private static final int QUANTUM_PER_QUARTILE = 20;
  private static final long LONGEST_QUANTUM_NANOS = Duration.ofSeconds(3).toNanos();

  /** A short statement that would wait longer is refused even during a recovery. */
  private static final long MAXIMUM_SHORT_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bounds the client connections that one user's long statements keep waiting. */
  private static final int MAXIMUM_LONG_WAITER_COUNT = 32;

  private final String siteName;
  private final LongSupplier clock;
  private final Lane shortLane = new Lane();
  private final Lane longLane = new Lane();
  private final ConcurrencyLimit concurrencyLimit = new ConcurrencyLimit();
  private ClientLoad clients = new ClientLoad();
  private final OverloadDetector overloadDetector = new OverloadDetector();

  /** The short lane's slots that are running a statement, oldest first. */
  private final SequencedSet<Slot> runningSlots = new LinkedHashSet<>();

  /** The long slots that count against the lease's {@link SlotLimits#longCount}. */
  private final Set<Slot> leasedLongSlots = new HashSet<>();

  /** The flows that have had a short statement since the last outage, direct-mapped. */
  private final int[] warmFlows = new int[1024];

  private volatile SlotLimits limits;
  private int activeCount;
  private int heldCount;
  private int longCount;

  /** Whether a statement has run for half the quantum, and no later one has completed. */
  private boolean isSilent;

  private int longWidth;
  private int peakDesiredCount;
  private long newestCompletedStartNanos;
  private long lastCompletionNanos;
  private long lastRequeueNanos;

  public SiteQueue(String siteName, SlotLimits limits, LongSupplier nanoClock) {
    this.siteName = siteName;
    this.limits = limits;
    clock = nanoClock;
    lastRequeueNanos = clock.getAsLong() - QUANTUM.toNanos();
    newestCompletedStartNanos = lastRequeueNanos;
    lastCompletionNanos = lastRequeueNanos;
  }

  /** Until this call, all users have equal shares and no pool counts as exhausted. */
  public synchronized void setClientLoad(ClientLoad nodeClients) {
    clients = nodeClients;
  }

  /** Records that the site has returned from an outage, possibly with cold caches. */
  public synchronized void startRecovery() {
    clients.startRecovery();
    Arrays.fill(warmFlows, 0);
  }

  /** Changes the lease. Slots in use above it end with their work. */
  public synchronized void setLimits(SlotLimits newLimits) {
    limits = newLimits;
    grantWaiters();
  }

  public SlotLimits getLimits() {
    return limits;
  }

  /** Tests whether held slots always leave one for a short statement. */
  public boolean hasReserve() {
    return limits.hasReserve();
  }

  public synchronized int getActiveCount() {
    return activeCount;
  }

  public synchronized int getQueuedCount() {
    return shortLane.getWaitingCount() + longLane.getWaitingCount();
  }

  /** Returns the most slots that were needed at once since the last call. */
  synchronized int takePeakDemand() {
    int demand = Math.max(peakDesiredCount, getDesiredCount());
    peakDesiredCount = getDesiredCount();
    return demand;
  }

  synchronized SlotDemand getLongDemand() {
    return new SlotDemand(leasedLongSlots.size(), longCount + longLane.getWaitingCount());
  }

  /** Returns the slots that may be in use even if the lease falls to its minimum. */
  synchronized int getCommittedCount() {
    return Math.max(activeCount, heldCount + (limits.hasReserve() ? 1 : 0));
  }

  synchronized @Nullable Slot findOldestLongWaiter() {
    return longLane.findOldestWaiter();
  }

  /**
   * Decides on a query before it has caused work anywhere. Its requests are never refused later.
   *
   * @throws SqlException 53000 if the site is overloaded
   */
  public synchronized void admitQuery(SlotRequest request) {
    if (request.isHedge()) {
      return;
    }
    // A request that is expected to be short follows its flow's requeued statements.
    if (longLane.getWaitingCount(request.user()) >= MAXIMUM_LONG_WAITER_COUNT
        && (request.isLong() || longLane.countFlowWaiters(request) >= MAXIMUM_LONG_WAITER_COUNT)
        && clients.hasPersisted(
            Duration.ofNanos(longLane.getLongestWaitNanos(clock.getAsLong())),
            Duration.ofNanos(LONGEST_QUANTUM_NANOS))) {
      throw createOverloadError(
          MAXIMUM_LONG_WAITER_COUNT + " long statements of this user are already waiting");
    }
    long nowNanos = clock.getAsLong();
    boolean hasLongBacklog =
        !request.isLong() && shortLane.getLongestWaitNanos(nowNanos) > MAXIMUM_SHORT_WAIT_NANOS;
    if (!hasLongBacklog && !overloadDetector.isShedding()) {
      return;
    }
    long waitNanos = getLane(request).estimateWaitNanos(request, nowNanos);
    if (overloadDetector.shouldRefuse(nowNanos, waitNanos)
        || (hasLongBacklog && waitNanos > MAXIMUM_SHORT_WAIT_NANOS)) {
      throw createOverloadError("statements arrive faster than it completes them");
    }
  }

  public SqlException createOverloadError(String reason) {
    return new BackendOverloadedException(siteName, reason).withHint("Retry after a short delay.");
  }

  /**
   * Queues a request, which must be released whether or not it is granted.
   *
   * @param grant completed with true by the queue, or with false by anyone to end the wait
   */
  public synchronized Slot enqueue(SlotRequest request, CompletableFuture<Boolean> grant) {
    Lane lane = getLane(request);
    Slot slot =
        new Slot(
            request,
            clock.getAsLong(),
            grant,
            lane.getFlow(request, clients.getShare(request.user())));
    lane.addWaiter(slot);
    grantWaiters();
    peakDesiredCount = Math.max(peakDesiredCount, getDesiredCount());
    return slot;
  }

  /** Waits for a slot. Returns null if another thread completes {@code grant} with false. */
  public @Nullable Slot acquire(SlotRequest request, CompletableFuture<Boolean> grant) {
    Slot slot = enqueue(request, grant);
    if (grant.join()) {
      synchronized (this) {
        // The granting thread has finished updating the slot.
        return slot;
      }
    }
    release(slot);
    return null;
  }

  /** Tests whether the site answers nothing, and unanswered statements have filled the lease. */
  public synchronized boolean isStalled() {
    return isSilent && shortLane.getWaitingCount() > 0;
  }

  /**
   * Tests whether a statement that started at {@code startNanos} may be waiting for a worker that a
   * stalled one holds: no later statement has completed, and none at all for half the quantum.
   */
  public synchronized boolean mayBeBlocked(long startNanos) {
    return newestCompletedStartNanos - startNanos <= 0
        && clock.getAsLong() - lastCompletionNanos > QUANTUM.toNanos() / 2;
  }

  /** Takes a slot only if one is free. */
  public synchronized @Nullable Slot tryAcquire(SlotRequest request) {
    Slot slot = enqueue(request, new CompletableFuture<>());
    if (slot.grant.isDone()) {
      return slot;
    }
    release(slot);
    return null;
  }

  /** Adds up to {@code desiredCount} spare slots for parallel ranges, and returns how many. */
  public synchronized int widenSlot(Slot slot, int desiredCount) {
    int spareCount = getQueuedCount() > 0 ? 0 : getLongCapacity() - activeCount;
    if (clock.getAsLong() - newestCompletedStartNanos < QUANTUM.toNanos()) {
      spareCount = Math.min(spareCount, limits.rangeCount() / Math.max(1, longCount) - slot.width);
    }
    int addedCount = Math.clamp(spareCount, 0, desiredCount);
    addWidth(slot, addedCount);
    return addedCount;
  }

  /** As {@link #widenSlot}, but also while requests wait. A quarter of the slots is never taken. */
  synchronized int widenSlotWithPriority(Slot slot, int desiredCount) {
    int addedCount = Math.clamp((long) getLongCapacity() - activeCount, 0, desiredCount);
    addWidth(slot, addedCount);
    return addedCount;
  }

  /** Returns slots that {@link #widenSlot} added. */
  public synchronized void narrowSlot(Slot slot, int count) {
    addWidth(slot, -Math.min(count, slot.width));
    grantWaiters();
  }

  /**
   * A suspended slot does not count against the lease. Resuming it never waits, so from its first
   * suspension on it is a long slot beyond the lease, and its statement is not requeued.
   */
  synchronized void setSuspended(Slot slot, boolean isSuspended) {
    int width = slot.width;
    addWidth(slot, -width);
    slot.isSuspended = isSuspended;
    runningSlots.remove(slot);
    longCount += slot.isLong ? 0 : 1;
    leasedLongSlots.remove(slot);
    slot.isLong = true;
    addWidth(slot, width);
    grantWaiters();
  }

  /**
   * Starts the quantum of a statement in a granted slot.
   *
   * @param requeueAction makes the owner cancel the statement and release the slot, without
   *     blocking; null if the statement must not be interrupted
   */
  public synchronized void startStatement(Slot slot, @Nullable Runnable requeueAction) {
    slot.requeueAction = requeueAction;
    slot.hasProvedShort = false;
    if (slot.statementCount++ == 0 && !slot.isLong) {
      startRunning(slot);
    }
  }

  /** Ends a statement, which {@code isComplete} unless it failed or was cut short. */
  public synchronized void finishStatement(Slot slot, boolean isComplete) {
    if (--slot.statementCount > 0) {
      return;
    }
    if (isComplete) {
      lastCompletionNanos = clock.getAsLong();
      recordDuration(slot);
    }
    if (!runningSlots.remove(slot)) {
      return;
    }
    if (isComplete) {
      long nowNanos = clock.getAsLong();
      concurrencyLimit.recordStatement(nowNanos - slot.startNanos, slot.concurrencyAtStart);
      // With fewer waiters than slots, a long wait is that of one slow plan, and no backlog.
      int waitingCount = shortLane.getWaitingCount();
      long waitNanos =
          waitingCount > limits.slotCount() ? shortLane.getLongestWaitNanos(nowNanos) : 0;
      overloadDetector.recordCompletion(
          nowNanos, isBacklogBounded(waitNanos) ? 0 : waitNanos, waitingCount, clients);
      if (slot.startNanos - newestCompletedStartNanos > 0) {
        newestCompletedStartNanos = slot.startNanos;
      }
    }
    grantWaiters();
  }

  /** Ends a request, granted or not. */
  public synchronized void release(Slot slot) {
    Lane lane = getLane(slot.request);
    if (slot.width == 0) {
      lane.removeWaiter(slot);
      return;
    }
    if (slot.hasProvedShort) {
      slot.flow.raiseAllowance(slot.flow.getGrantedCount() + 1);
    }
    lane.recordRelease(slot);
    runningSlots.remove(slot);
    addWidth(slot, -slot.width);
    longCount -= slot.isLong ? 1 : 0;
    leasedLongSlots.remove(slot);
    grantWaiters();
  }

  /**
   * Moves each statement that has overrun the quantum to a free long slot, or else requeues it. To
   * be called several times per quantum.
   *
   * <p>A statement counts as slow only if a later one has completed. Otherwise the whole site is
   * paused or cold, and one statement per quantum makes room to find out.
   */
  public void enforceQuantum() {
    List<Runnable> requeueActions = new ArrayList<>();
    synchronized (this) {
      long nowNanos = clock.getAsLong();
      isSilent =
          runningSlots.stream()
              .anyMatch(
                  slot ->
                      slot.startNanos - newestCompletedStartNanos > 0
                          && nowNanos - slot.startNanos > QUANTUM.toNanos() / 2);
      grantWaiters();
      for (Slot slot : List.copyOf(runningSlots)) {
        boolean isOvertaken = newestCompletedStartNanos - slot.startNanos > 0;
        boolean mayBlockOthers =
            shortLane.getWaitingCount() > 0 && nowNanos - lastRequeueNanos > QUANTUM.toNanos();
        if (nowNanos - slot.startNanos
                < (slot.isFirstRun ? LONGEST_QUANTUM_NANOS : getQuantumNanos())
            || slot.statementCount == 0
            || !(isOvertaken || mayBlockOthers)) {
          continue;
        }
        runningSlots.remove(slot);
        lastRequeueNanos = nowNanos;
        // Others overtook it at first and now wait too, so slow statements have taken all workers.
        boolean isBlocking = isOvertaken && isSilent;
        boolean isLongSlotFree = hasLongCapacity(0) && longLane.getWaitingCount() == 0;
        if (slot.requeueAction == null || (!isBlocking && isLongSlotFree)) {
          slot.isLong = true;
          if (isLongSlotFree) {
            leasedLongSlots.add(slot);
          }
          longCount++;
          longWidth += slot.width;
        } else {
          requeueActions.add(slot.requeueAction);
        }
      }
      grantWaiters();
    }
    requeueActions.forEach(Runnable::run);
  }

  /**
   * A pool whose connections are all busy bounds its own backlog, and may be a closed loop, to
   * which refusals bring nothing. Clients that connect for each query look the same, but wait ever
   * longer.
   */
  private boolean isBacklogBounded(long waitNanos) {
    return waitNanos < LONGEST_QUANTUM_NANOS
        && shortLane.findOldestWaiter() instanceof Slot oldest
        && clients.getPool(oldest.request.user()).isExhausted();
  }

  /** A long statement counts twice, since it must leave a slot for short ones. */
  private int getDesiredCount() {
    return activeCount
        + shortLane.getWaitingCount()
        - leasedLongSlots.size()
        + 2 * Math.clamp(limits.longCount(), 0, longCount + longLane.getWaitingCount());
  }

  /**
   * On a cold or starved node every statement is slow, and the long lane could not take them all.
   */
  private double getQuantumNanos() {
    double quartileNanos = concurrencyLimit.getLowerQuartileNanos();
    return quartileNanos > SLOW_QUARTILE_NANOS
        ? Math.min(QUANTUM_PER_QUARTILE * quartileNanos, LONGEST_QUANTUM_NANOS)
        : QUANTUM.toNanos();
  }

  /**
   * A statement that proves short shows that its flow's requests may be in the long lane only
   * because the site was slow. One of them may then start beyond the lease, and one more for each
   * of those that proves short too.
   */
  private void recordDuration(Slot slot) {
    long nanos = clock.getAsLong() - slot.startNanos;
    boolean isShort = nanos < getQuantumNanos() / 2;
    if (slot.request.isLong()) {
      slot.hasProvedShort = isShort;
      return;
    }
    concurrencyLimit.recordDuration(nanos);
    if (isShort) {
      longLane.forEachWaitingFlow(slot.request, flow -> flow.raiseAllowance(1));
      warmFlows[getFlowIndex(slot)] = slot.request.flow();
    }
  }

  private int getFlowIndex(Slot slot) {
    return Math.floorMod(slot.request.flow(), warmFlows.length);
  }

  private Lane getLane(SlotRequest request) {
    return request.isLong() ? longLane : shortLane;
  }

  private void grantWaiters() {
    grantWaiters(longLane);
    grantWaiters(shortLane);
  }

  private void grantWaiters(Lane lane) {
    while (lane.getWaitingCount() > 0 && lane.findNext(this::hasCapacity) instanceof Slot slot) {
      if (slot.grant.complete(true)) {
        if (slot.isLong && hasLeasedSlotFor(slot)) {
          leasedLongSlots.add(slot);
        }
        lane.recordGrant(slot, clock.getAsLong());
        addWidth(slot, 1);
        if (slot.isLong) {
          slot.startNanos = clock.getAsLong();
          longCount++;
        } else if (!slot.request.isHeld()) {
          startRunning(slot);
        }
      }
      lane.removeWaiter(slot);
    }
  }

  private void startRunning(Slot slot) {
    slot.startNanos = clock.getAsLong();
    runningSlots.add(slot);
    // A cold backend compiles a text for up to seconds, and a cancellation would discard that work.
    slot.isFirstRun = false;
    if (clients.isRecovering() && warmFlows[getFlowIndex(slot)] != slot.request.flow()) {
      // Statements that wait for a lock never become warm, so only few may get the longer quantum.
      List<Slot> firstRuns = runningSlots.stream().filter(other -> other.isFirstRun).toList();
      slot.isFirstRun =
          firstRuns.size() < Math.ceilDiv(limits.slotCount(), 2)
              && firstRuns.stream().noneMatch(other -> other.request.flow() == slot.request.flow());
    }
    slot.concurrencyAtStart = runningSlots.size();
  }

  private boolean hasCapacity(Slot slot) {
    int reserve = limits.hasReserve() ? 1 : 0;
    // The reserve also holds while slots from a larger lease are still held.
    boolean hasSlot =
        slot.request.isHeld()
            ? activeCount < limits.slotCount() && heldCount < getLongCapacity()
            : activeCount < Math.max(limits.slotCount(), heldCount + reserve);
    if (!slot.isLong) {
      return hasSlot && isWithinConcurrencyLimit(slot);
    }
    if (slot.request.isHedge() && !slot.flow.hasUserSlots()) {
      // Stalled incumbents may hold every long slot, and release them only when their hedges
      // finish.
      return hasSlot;
    }
    if (slot.flow.hasAllowance() && longWidth < getLongCapacity()) {
      return hasSlot;
    }
    return hasSlot && hasLeasedSlotFor(slot);
  }

  /**
   * The last long slot is left for a user who has none. A client's slots beyond the lease do not
   * count, since a steady series of them would keep its other statements waiting forever.
   */
  private boolean hasLeasedSlotFor(Slot slot) {
    boolean hasUserSlot =
        slot.request.isHedge()
            ? slot.flow.hasUserSlots()
            : leasedLongSlots.stream()
                .anyMatch(leased -> leased.request.user().equals(slot.request.user()));
    return hasLongCapacity(hasUserSlot ? 1 : 0);
  }

  /**
   * A flow's own slots count twice, so a saturating one leaves the others room to start at once. A
   * cold or silent site is slow at any concurrency, so there a limit would only idle its cores.
   */
  private boolean isWithinConcurrencyLimit(Slot slot) {
    int runningCount = runningSlots.size();
    return concurrencyLimit.allowsAnother(
            runningCount + Math.min(runningCount, slot.flow.getGrantedCount()))
        || isSilent
        || clients.isRecovering();
  }

  private boolean hasLongCapacity(int reserve) {
    return leasedLongSlots.size() + reserve < limits.longCount() && longWidth < getLongCapacity();
  }

  /** Returns the slots that long statements with their ranges, or else held requests, may fill. */
  private int getLongCapacity() {
    return Math.max(1, limits.slotCount() - Math.ceilDiv(limits.slotCount(), 4));
  }

  private void addWidth(Slot slot, int count) {
    slot.width = slot.width + count;
    activeCount += slot.isSuspended ? 0 : count;
    heldCount += slot.request.isHeld() && !slot.isSuspended ? count : 0;
    longWidth += slot.isLong && !slot.isSuspended ? count : 0;
  }
}
