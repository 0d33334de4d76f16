package dev.shunter.scheduler.queue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.core.error.SqlException;
import dev.shunter.scheduler.admission.AdmissionQueue;
import dev.shunter.scheduler.admission.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The admission queue and the queue of a backend whose cores are shared equally, in steps of one
 * millisecond.
 */
final class SimulatedSite {
  static final int CORE_COUNT = 8;

  /** A query with one statement. */
  static final class Query {
    SlotRequest request;
    int arrivalMillis;
    double latencyMillis = Double.POSITIVE_INFINITY;
    boolean isRefused;

    /** The time until which the statement waits for a lock. */
    int lockEndMillis;

    private Ticket ticket;
    private int sendMillis;
    private int admissionMillis;
    private int queuedMillis;
    private double workMillis;
    private double remainingMillis;
    private CompletableFuture<Boolean> grant;
    private Slot slot;
  }

  final List<Query> queries = new ArrayList<>();
  final UserShares shares = new UserShares();

  /** The {@code queue_timeout} of later queries; 0 for none. */
  int timeoutMillis;

  /** 1 for a warm backend, 0 for a paused one. */
  double speed = 1;

  /** The queries that wait in the client for a connection. */
  private final Queue<Query> unsent = new ArrayDeque<>();

  /** The users of the open connections that run no query. */
  private final Multiset<String> idleConnections = HashMultiset.create();

  private int idleConnectionCount = Integer.MAX_VALUE;
  private final List<Query> waiting = new ArrayList<>();
  private final List<Query> running = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int nowMillis;
  private final SimulatedTimer timer = new SimulatedTimer();
  private final AdmissionQueue admission =
      new AdmissionQueue(shares, timer::getNanoTime, timer::scheduleAction);
  final SiteQueue queue =
      timer.createQueue(new QueueLimits(64, Math.ceilDiv(4 * CORE_COUNT, 3), true));

  SimulatedSite() {
    queue.setUserShares(shares);
  }

  /** Sends all later queries through one pool of the user "pool". */
  void openPool(int connectionCount) {
    idleConnectionCount = connectionCount;
    for (int index = 0; index < connectionCount; index++) {
      admission.addConnection("pool");
      idleConnections.add("pool");
    }
  }

  /** Adds one millisecond of Poisson arrivals. */
  void addArrivals(String user, int flow, double ratePerSecond, double workMillis) {
    for (double sum = random.nextExponential();
        sum < ratePerSecond / 1000;
        sum += random.nextExponential()) {
      addQuery(user, flow, workMillis);
    }
  }

  /** Adds a query that is expected to take 10 ms. */
  Query addQuery(String user, int flow, double workMillis) {
    return addQuery(new SlotRequest(user, flow, 10_000_000, false), workMillis);
  }

  Query addQuery(SlotRequest request, double workMillis) {
    Query query = new Query();
    query.request = request;
    query.arrivalMillis = nowMillis;
    query.workMillis = workMillis;
    queries.add(query);
    unsent.add(query);
    sendQueries();
    return query;
  }

  private void sendQueries() {
    while (idleConnectionCount > 0 && unsent.poll() instanceof Query query) {
      sendQuery(query);
    }
  }

  private void sendQuery(Query query) {
    idleConnectionCount--;
    String user = query.request.user();
    if (!idleConnections.remove(user)) {
      admission.addConnection(user);
    }
    query.sendMillis = nowMillis;
    query.ticket = admission.enqueue(user, query.request.flowKey(), false);
    if (!tryStart(query)) {
      waiting.add(query);
    }
  }

  private void finishQuery(Query query) {
    admission.release(
        query.ticket,
        !query.isRefused,
        new AdmissionQueue.Delay(query.queuedMillis * 1_000_000L, 0));
    idleConnections.add(query.request.user());
    idleConnectionCount++;
  }

  void runSeconds(int seconds, Runnable arrivals) {
    for (int step = 0; step < 1000 * seconds; step++) {
      arrivals.run();
      sendQueries();
      waiting.removeIf(this::tryStart);
      nowMillis++;
      timer.advanceTime(1_000_000);
      double progress = speed * Math.min(1, (double) CORE_COUNT / running.size());
      running.removeIf(query -> tryFinish(query, progress));
    }
  }

  /** Returns the p99, in which an unfinished or refused query counts as infinite. */
  double getP99Millis(Predicate<Query> filter) {
    double[] latencies =
        queries.stream()
            .filter(filter)
            .mapToDouble(query -> query.latencyMillis)
            .sorted()
            .toArray();
    return latencies[(int) (0.99 * latencies.length)];
  }

  /** Returns whether the query has started or was refused. */
  private boolean tryStart(Query query) {
    CompletableFuture<Boolean> admissionGrant = query.ticket.getGrant();
    if (query.slot == null
        && admissionGrant.isDone()
        && !(admissionGrant.join() && tryEnqueue(query))) {
      return refuseQuery(query);
    }
    if (query.slot != null && query.grant.isDone()) {
      running.add(query);
      queue.startStatement(query.slot);
      return true;
    }
    query.queuedMillis = query.slot == null ? 0 : nowMillis - query.admissionMillis;
    return timeoutMillis > 0 && nowMillis - query.sendMillis >= timeoutMillis && refuseQuery(query);
  }

  private boolean tryEnqueue(Query query) {
    try {
      queue.admitQuery(query.request, timeoutMillis * 1_000_000L);
    } catch (SqlException _) {
      return false;
    }
    query.admissionMillis = nowMillis;
    query.remainingMillis = query.workMillis;
    query.grant = new CompletableFuture<>();
    query.slot = queue.enqueue(query.request, query.grant);
    return true;
  }

  private boolean refuseQuery(Query query) {
    if (query.slot != null) {
      queue.release(query.slot);
    }
    query.isRefused = true;
    finishQuery(query);
    return true;
  }

  private boolean tryFinish(Query query, double progressMillis) {
    query.remainingMillis -= nowMillis < query.lockEndMillis ? 0 : progressMillis;
    if (query.remainingMillis > 0) {
      return false;
    }
    query.latencyMillis = nowMillis - query.arrivalMillis;
    queue.finishStatement(query.slot, true);
    queue.release(query.slot);
    finishQuery(query);
    return true;
  }
}
