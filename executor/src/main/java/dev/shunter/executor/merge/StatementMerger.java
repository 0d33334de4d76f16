package dev.shunter.executor.merge;

import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RepeatTimeBudget;
import dev.shunter.core.connector.SharingPacer;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.executor.merge.LookupMerger.Lookup;
import dev.shunter.executor.merge.SharedStatement.Member;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.executor.queue.Slot;
import dev.shunter.executor.queue.SlotLender;
import dev.shunter.executor.queue.SlotRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets concurrent executions share a statement in one backend. An execution only joins a statement
 * that has not started, so it never sees data older than itself.
 *
 * <p>Executions gather while a statement waits for a slot, which delays nobody. When load delays
 * statements, they also gather for a multiple of that delay, if others are likely to arrive in that
 * time. Equal long statements then run one at a time, each for all who waited. Otherwise an
 * execution runs by itself at once. Thread-safe.
 */
public final class StatementMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementMerger.class);
  private static final int MAXIMUM_LANE_COUNT = 1024;

  /** An execution waits if at least this many others are expected to join it. */
  private static final double MINIMUM_EXPECTED_ARRIVALS = 0.5;

  private static final long LONGEST_GAP_NANOS = 4 * SharingPacer.LONGEST_GATHER_NANOS;
  private static final double GAP_SMOOTHING = 0.2;

  /** Heavy statements take other slots, for which light executions must not wait. */
  private record LaneKey(StatementShape.Key key, boolean isHeavy) {}

  /** The executions with one key. */
  private static final class Lane {
    private long lastArrivalNanos;
    private double meanGapNanos = LONGEST_GAP_NANOS;
    private @Nullable SharedStatement gathering;

    /** Completes when the lane's latest statement has ended, or repeats its reads. */
    private CompletableFuture<?> latestEnd = CompletableFuture.completedFuture(true);

    Lane(long nowNanos) {
      lastArrivalNanos = nowNanos - LONGEST_GAP_NANOS;
    }

    void recordArrival(long nowNanos) {
      long gapNanos = Math.clamp(nowNanos - lastArrivalNanos, 0, LONGEST_GAP_NANOS);
      meanGapNanos += GAP_SMOOTHING * (gapNanos - meanGapNanos);
      lastArrivalNanos = nowNanos;
    }
  }

  private final Connector connector;
  private final SiteQueue queue;
  private final LongSupplier clock;

  /** In the order of their last use. */
  private final SequencedMap<LaneKey, Lane> lanes = new LinkedHashMap<>(16, 0.75f, true);

  private final AtomicInteger gatheringCount = new AtomicInteger();
  private final LongAdder savedStatementCount = new LongAdder();

  public StatementMerger(Connector connector, SiteQueue queue, LongSupplier nanoClock) {
    clock = nanoClock;
    this.connector = connector;
    this.queue = queue;
  }

  /** Returns how many more statements would have run without sharing. */
  public long getSavedStatementCount() {
    return savedStatementCount.sum();
  }

  /**
   * Joins a statement, or returns false if the execution should run its own.
   *
   * @param tryRunAlone returns whether the execution can start its own statement without waiting
   * @param startListener runs when the joined statement starts in the backend
   * @param result receives the result if the execution joins; null means to go on by itself, and
   *     completing it with null leaves the statement. An execution that runs its own statement
   *     completes it afterwards
   */
  public boolean joinStatement(
      StatementShape shape,
      EvaluationContext context,
      long deadlineNanos,
      RepeatTimeBudget repeatBudget,
      SlotRequest slotRequest,
      int splitCount,
      BooleanSupplier tryRunAlone,
      Runnable startListener,
      CompletableFuture<@Nullable SharedResult> result) {
    boolean isHeavy = slotRequest.isLong();
    long nowNanos = clock.getAsLong();
    long gatherNanos = shape.getTimes().getGatherNanos(nowNanos);
    if (gatherNanos == 0 && gatheringCount.get() == 0 && tryRunAlone.getAsBoolean()) {
      return false;
    }
    StatementShape.Key key = shape.createKey(context, !isHeavy, nowNanos);
    if (key == null) {
      return false;
    }
    Member member =
        new Member(new Lookup(shape, context), deadlineNanos, repeatBudget, startListener, result);
    SharedStatement statement;
    Lane lane;
    Runnable gathering;
    synchronized (this) {
      lane = lanes.computeIfAbsent(new LaneKey(key, isHeavy), _ -> new Lane(nowNanos));
      if (lanes.size() > MAXIMUM_LANE_COUNT) {
        lanes.pollFirstEntry();
      }
      lane.recordArrival(nowNanos);
      if (lane.gathering != null && lane.gathering.addMember(member)) {
        return true;
      }
      CompletableFuture<?> previousEnd = lane.latestEnd;
      boolean isGathering;
      if (isHeavy) {
        // Repeats can take the predecessor's whole budget, after which its successor needs its own.
        lane.latestEnd =
            result
                .handle((_, _) -> true)
                .applyToEither(repeatBudget.getFirstCharge(), Function.identity());
        isGathering = gatherNanos > 0 && !previousEnd.isDone();
      } else {
        isGathering =
            gatherNanos >= MINIMUM_EXPECTED_ARRIVALS * lane.meanGapNanos && gatherNanos > 0;
      }
      if (!isGathering && tryRunAlone.getAsBoolean()) {
        return false;
      }
      gathering =
          !isGathering
              ? () -> {}
              : isHeavy ? previousEnd::join : () -> LockSupport.parkNanos(gatherNanos);
      statement = new SharedStatement(connector);
      statement.addMember(member);
      lane.gathering = statement;
      gatheringCount.incrementAndGet();
    }
    Thread.startVirtualThread(
        () ->
            BackgroundMeter.runTask(
                () ->
                    runStatement(
                        lane, statement, gathering, slotRequest, isHeavy ? splitCount : 1)));
    return true;
  }

  private void runStatement(
      Lane lane,
      SharedStatement statement,
      Runnable gathering,
      SlotRequest slotRequest,
      int splitCount) {
    SharedResult result = null;
    SqlException error = null;
    Slot slot = null;
    try {
      try {
        gathering.run();
        slot = queue.acquire(slotRequest, statement.getSlotGrant());
      } finally {
        endGathering(lane, statement);
      }
      if (slot != null) {
        queue.startStatement(slot, () -> statement.completeMembers(null));
        int addedCount =
            splitCount > 1 && connector.allowsConcurrentStatements()
                ? queue.widenSlot(slot, splitCount - 1)
                : 0;
        result = statement.execute(1 + addedCount, new SlotLender(queue, slot));
        queue.finishStatement(slot, statement.isComplete());
      }
    } catch (BackendUnavailableException | SnapshotChangedException exception) {
      error = exception;
    } catch (SqlException _) {
      // It may concern one member only, such as its cancellation, so each runs its own statement.

    } catch (RuntimeException exception) {
      LOGGER.warn("A shared statement failed; its queries run their own", exception);
    } finally {
      if (slot != null) {
        queue.release(slot);
      }
      if (error != null) {
        statement.failMembers(error);
      } else {
        savedStatementCount.add(result == null ? 0 : Math.max(0, statement.getMemberCount() - 1));
        statement.completeMembers(result);
      }
    }
  }

  private synchronized void endGathering(Lane lane, SharedStatement statement) {
    if (statement.equals(lane.gathering)) {
      lane.gathering = null;
    }
    gatheringCount.decrementAndGet();
  }
}
