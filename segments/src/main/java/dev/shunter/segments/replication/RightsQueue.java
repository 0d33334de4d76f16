package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.table.BackendAccess;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the rights of parts in rounds, each for all requests that waited at its start, so that a
 * part is read once however many queries use it. A check can take as long as a scan, so only
 * requests of one table and of similar sizes share a round. Thread-safe.
 */
final class RightsQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(RightsQueue.class);
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  /** Most checks run beside a barrier, which takes longer. */
  private static final long SHORTEST_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Fewer than twice this many parts are read concurrently, and so take as long as one. */
  private static final int SMALLEST_SIZE_CLASS = 8;

  private record Flow(Table table, int sizeClass) {}

  private record Requester(Consumer<PublisherMessage> replica, long requestId) {}

  private static final class Round {
    final Flow flow;
    final Set<Requester> requesters = new LinkedHashSet<>();
    final Set<Object> parts = new HashSet<>();
    final CancellationToken cancellation = new CancellationToken();

    Round(Flow flow) {
      this.flow = flow;
    }
  }

  private final BackendCopies copies;
  private final BackendAccess backend;
  private final Map<Requester, Round> roundsByRequester = new HashMap<>();
  private final Map<Flow, Round> nextRounds = new HashMap<>();

  /** The latest started round of each flow, until the next may start. */
  private final Map<Flow, Round> runningRounds = new HashMap<>();

  RightsQueue(BackendCopies copies) {
    this.copies = copies;
    backend = copies.getAccess();
  }

  synchronized void addRequest(
      Consumer<PublisherMessage> replica, ReplicaMessage.RightsCheck check) {
    Flow flow =
        new Flow(
            check.table(),
            Math.max(SMALLEST_SIZE_CLASS, Integer.highestOneBit(check.parts().size())));
    Round round = nextRounds.computeIfAbsent(flow, Round::new);
    Requester requester = new Requester(replica, check.requestId());
    round.requesters.add(requester);
    round.parts.addAll(check.parts());
    roundsByRequester.put(requester, round);
    if (!runningRounds.containsKey(flow)) {
      startNextRound(flow);
    }
  }

  /** Aborts a round that has no other requester. */
  void cancelRequest(Consumer<PublisherMessage> replica, long requestId) {
    Requester requester = new Requester(replica, requestId);
    Round round;
    synchronized (this) {
      round = roundsByRequester.remove(requester);
      if (round == null || !round.requesters.remove(requester) || !round.requesters.isEmpty()) {
        return;
      }
      nextRounds.remove(round.flow, round);
    }
    round.cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the run has ended"));
  }

  private void startNextRound(Flow flow) {
    if (nextRounds.remove(flow) instanceof Round round) {
      runningRounds.put(flow, round);
      backend.getScheduler().startTask(() -> runRound(round));
    }
  }

  private synchronized void releaseFlow(Round round) {
    if (runningRounds.remove(round.flow, round)) {
      startNextRound(round.flow);
    }
  }

  private void runRound(Round round) {
    TaskScheduler scheduler = backend.getScheduler();
    long startNanos = scheduler.getNanos();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    var _ =
        result.whenComplete((isReadable, _) -> sendResult(round, Boolean.TRUE.equals(isReadable)));
    backend.failOnOutage(result);
    Future<?> lateness =
        scheduler.scheduleAction(() -> releaseFlow(round), PublishedTable.PENDING_DELAY_NANOS);
    try {
      boolean isReadable = checkParts(round);
      if (!isReadable && copies.findCopy(round.flow.table) instanceof TableCopy copy) {
        copy.resetCopy(DropCause.DENIED_PART);
      }
      result.complete(isReadable);
    } catch (RuntimeException | Error failure) {
      LOGGER.debug("Could not check the rights of {}", round.flow.table, failure);
      result.complete(false);
    } finally {
      lateness.cancel(false);
      scheduler.pauseTask(Math.max(0, startNanos + SHORTEST_INTERVAL_NANOS - scheduler.getNanos()));
      releaseFlow(round);
    }
  }

  private boolean checkParts(Round round) {
    long startNanos = System.nanoTime();
    return backend.runBarrier(
        round.flow.sizeClass,
        startNanos + BarrierQueue.TIMEOUT_NANOS,
        () ->
            ((PartRights) backend.getCopySource())
                .canReadParts(
                    round.parts, startNanos, startNanos + TIMEOUT_NANOS, round.cancellation));
  }

  private void sendResult(Round round, boolean isReadable) {
    List<Requester> requesters;
    synchronized (this) {
      requesters = List.copyOf(round.requesters);
      requesters.forEach(roundsByRequester::remove);
    }
    for (Requester requester : requesters) {
      requester.replica.accept(new PublisherMessage.RightsResult(requester.requestId, isReadable));
    }
  }
}
