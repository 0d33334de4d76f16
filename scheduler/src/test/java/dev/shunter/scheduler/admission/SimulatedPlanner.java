package dev.shunter.scheduler.admission;

import dev.shunter.scheduler.admission.AdmissionQueue.Delay;
import dev.shunter.scheduler.queue.CpuQueue;
import dev.shunter.scheduler.queue.SimulatedTimer;
import dev.shunter.scheduler.queue.UserShares;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Clients' pools before an admission queue, in steps of one millisecond. A query waits for its
 * backend, and then computes. Queries in their first time slice, and those with a slice of the
 * CPU's queue, share 8 cores equally.
 */
final class SimulatedPlanner {
  static final int CORE_COUNT = 8;

  private static final int SLICE_MILLIS = 2;

  static final class Query {
    final String user;
    final long fingerprint;
    final double workMillis;
    int arrivalMillis;
    int admissionWaitMillis;
    double latencyMillis = Double.POSITIVE_INFINITY;
    boolean isRefused;

    /** Runs when the client has the answer or the refusal. */
    Runnable endListener = () -> {};

    private int remainingDelayMillis;
    private double remainingWorkMillis;
    private int queuedMillis;
    private double schedulingMillis;
    private double sliceEndMillis = SLICE_MILLIS;
    private CpuQueue.Slice slice;
    private CompletableFuture<Boolean> sliceGrant = CompletableFuture.completedFuture(true);
    private Ticket ticket;

    Query(String user, long fingerprint, int delayMillis, double workMillis) {
      this.user = user;
      this.fingerprint = fingerprint;
      this.workMillis = workMillis;
      remainingDelayMillis = delayMillis;
      remainingWorkMillis = workMillis;
    }
  }

  private static final class Pool {
    final Queue<Query> unsent = new ArrayDeque<>();
    int idleCount;
  }

  final List<Query> queries = new ArrayList<>();
  final UserShares shares = new UserShares();
  final SplittableRandom random;
  boolean prefersWaiting;
  int nowMillis;

  /** 1 for a warm planner. */
  double speed = 1;

  private final SimulatedTimer timer = new SimulatedTimer();
  private final AdmissionQueue queue =
      new AdmissionQueue(shares, timer::getNanoTime, timer::scheduleAction);
  private final CpuQueue cpu = new CpuQueue(CORE_COUNT, shares, timer::getNanoTime);
  private final Map<String, Pool> pools = new HashMap<>();
  private final List<Query> waiting = new ArrayList<>();
  private final List<Query> running = new ArrayList<>();

  SimulatedPlanner(long seed) {
    random = new SplittableRandom(seed);
  }

  /** {@code unusedCount} further connections of the user belong to another pool. */
  void openPool(String user, int connectionCount, int unusedCount) {
    pools.computeIfAbsent(user, _ -> new Pool()).idleCount += connectionCount;
    for (int index = 0; index < connectionCount + unusedCount; index++) {
      queue.addConnection(user);
    }
  }

  void closeUnusedConnections(String user, int count) {
    for (int index = 0; index < count; index++) {
      queue.removeConnection(user);
    }
  }

  /** Adds one millisecond of Poisson arrivals. */
  void addArrivals(double ratePerSecond, Supplier<Query> source) {
    for (double sum = random.nextExponential();
        sum < ratePerSecond / 1000;
        sum += random.nextExponential()) {
      addQuery(source.get());
    }
  }

  Query addQuery(Query query) {
    query.arrivalMillis = nowMillis;
    queries.add(query);
    pools.get(query.user).unsent.add(query);
    return query;
  }

  /** Starts a client that sends its next query when the previous one has ended. */
  void startClosedLoop(Supplier<Query> source) {
    addQuery(source.get()).endListener = () -> startClosedLoop(source);
  }

  void runSeconds(int seconds, Runnable arrivals) {
    for (int step = 0; step < 1000 * seconds; step++) {
      arrivals.run();
      pools.values().forEach(this::sendQueries);
      waiting.removeIf(this::tryEndWait);
      nowMillis++;
      timer.advanceTime(1_000_000);
      shareCores();
      running.removeIf(this::tryFinish);
    }
  }

  /** Returns the p99, in which an unfinished or refused query counts as infinite. */
  double computeP99Millis(Predicate<Query> filter) {
    double[] latencies =
        queries.stream()
            .filter(filter)
            .mapToDouble(query -> query.latencyMillis)
            .sorted()
            .toArray();
    return latencies[(int) (0.99 * latencies.length)];
  }

  long countQueries(Predicate<Query> filter) {
    return queries.stream().filter(filter).count();
  }

  private void sendQueries(Pool pool) {
    while (pool.idleCount > 0 && pool.unsent.poll() instanceof Query query) {
      pool.idleCount--;
      query.ticket = queue.enqueue(query.user, query.fingerprint, prefersWaiting);
      waiting.add(query);
    }
  }

  private boolean tryEndWait(Query query) {
    if (!query.ticket.getGrant().isDone()) {
      query.admissionWaitMillis++;
      return false;
    }
    query.isRefused = !query.ticket.getGrant().join();
    if (query.isRefused) {
      endQuery(query);
    } else {
      running.add(query);
    }
    return true;
  }

  /** What one query does not need of its part goes to the others. */
  private void shareCores() {
    List<Query> computing = new ArrayList<>();
    for (Query query : running) {
      if (!query.sliceGrant.isDone()) {
        query.queuedMillis++;
      } else if (query.remainingDelayMillis-- <= 0) {
        computing.add(query);
      }
    }
    computing.sort(Comparator.comparingDouble(query -> query.remainingWorkMillis));
    double freeMillis = speed * CORE_COUNT;
    for (int index = 0; index < computing.size(); index++) {
      Query query = computing.get(index);
      double usedMillis =
          Math.min(query.remainingWorkMillis, Math.min(1, freeMillis / (computing.size() - index)));
      query.remainingWorkMillis -= usedMillis;
      freeMillis -= usedMillis;
      if (query.remainingWorkMillis > 0) {
        query.schedulingMillis += query.slice == null ? 1 - usedMillis : 0;
        renewSlice(query);
      }
    }
  }

  private void renewSlice(Query query) {
    double usedMillis = query.workMillis - query.remainingWorkMillis;
    if (usedMillis >= query.sliceEndMillis) {
      query.sliceEndMillis = usedMillis + SLICE_MILLIS;
      query.sliceGrant = new CompletableFuture<>();
      query.slice =
          cpu.requestSlice(
              query.user,
              query.arrivalMillis,
              (long) (usedMillis * 1e6),
              query.slice,
              query.sliceGrant);
    }
  }

  private boolean tryFinish(Query query) {
    if (query.remainingWorkMillis > 0) {
      return false;
    }
    query.latencyMillis = nowMillis - query.arrivalMillis;
    endQuery(query);
    return true;
  }

  private void endQuery(Query query) {
    if (query.slice != null) {
      cpu.release(query.slice);
    }
    queue.release(
        query.ticket,
        true,
        new Delay(query.queuedMillis * 1_000_000L, (long) (query.schedulingMillis * 1e6)));
    pools.get(query.user).idleCount++;
    query.endListener.run();
  }
}
