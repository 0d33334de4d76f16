package dev.shunter.bench.load;

import dev.shunter.bench.workload.ArrivalSource;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends open-loop Poisson load over a fixed set of connections. An arrival takes the connection
 * that has been idle longest, and waits in a queue if all are busy; that wait counts as latency.
 */
public final class LoadDriver implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
  private static final int CONCURRENT_CONNECT_COUNT = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Observes each finished query, on the thread of its connection. */
  @FunctionalInterface
  public interface Listener {
    Listener NONE = (_, _) -> {};

    /**
     * May run further statements on {@code connection}, which is null if the query failed. An
     * exception closes the connection.
     */
    void acceptRecord(QueryRecord record, @Nullable Connection connection) throws SQLException;
  }

  /** A query that waits for a connection. */
  record Arrival(Query query, long scheduledNanos, Listener listener, Queue<QueryRecord> records) {}

  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final List<ClientSession> sessions = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final RandomGenerator random;
  private final Duration timeout;

  /**
   * Opens the connections, spread evenly over {@code endpoints}. A lost connection is reopened at
   * the first endpoint that accepts it.
   *
   * @param timeout how long a query may wait for a connection, and then for a response
   */
  public LoadDriver(List<Endpoint> endpoints, int connectionCount, Duration timeout, long seed) {
    this.timeout = timeout;
    random = new SplittableRandom(seed);
    for (int index = 0; index < connectionCount; index++) {
      sessions.add(new ClientSession(endpoints, index % endpoints.size(), timeout));
    }
    Queue<ClientSession> unconnected = new ConcurrentLinkedQueue<>(sessions);
    try {
      Tasks.runConcurrently(
          "open " + connectionCount + " connections",
          Collections.nCopies(CONCURRENT_CONNECT_COUNT, unconnected),
          queue -> {
            for (ClientSession session = queue.poll(); session != null; session = queue.poll()) {
              session.connectToAnyEndpoint();
            }
          });
    } catch (SandboxException e) {
      close();
      throw e;
    }
    // A virtual thread would add a handoff from the poller to every response.
    sessions.forEach(
        session ->
            threads.add(Thread.ofPlatform().daemon().start(() -> session.serveArrivals(arrivals))));
  }

  public List<QueryRecord> runLoad(Supplier<Query> queries, double rate, Duration duration) {
    return runLoad(queries, _ -> rate, duration, Listener.NONE);
  }

  /**
   * Sends load, waits for the last result, and returns the records in order of arrival.
   *
   * @param queries if it is an {@link ArrivalSource}, its groups of queries are the Poisson events
   * @param rateAtSecond the queries per second at a time since the start; 0 ends the load early
   */
  public List<QueryRecord> runLoad(
      Supplier<Query> queries,
      DoubleUnaryOperator rateAtSecond,
      Duration duration,
      Listener listener) {
    Queue<QueryRecord> records = new ConcurrentLinkedQueue<>();
    long startNanos = System.nanoTime();
    int arrivalCount = 0;
    ArrivalSource source = ArrivalSource.adaptSupplier(queries);
    for (double second = source.getMeanQueryCount() * drawGap(rateAtSecond, 0);
        second * 1e9 < duration.toNanos();
        second += source.getMeanQueryCount() * drawGap(rateAtSecond, second)) {
      List<Query> simultaneousQueries = source.drawArrival();
      long scheduledNanos = startNanos + (long) (second * 1e9);
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      for (Query query : simultaneousQueries) {
        arrivals.add(new Arrival(query, scheduledNanos, listener, records));
      }
      arrivalCount += simultaneousQueries.size();
      expireArrivals(timeout);
    }
    while (records.size() < arrivalCount) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      expireArrivals(timeout);
    }
    return records.stream().sorted(Comparator.comparingLong(QueryRecord::scheduledNanos)).toList();
  }

  /** Fails the queries that have waited for a connection for longer than {@code maximumWait}. */
  public void expireArrivals(Duration maximumWait) {
    long now = System.nanoTime();
    for (Arrival oldest = arrivals.peek();
        oldest != null && now - oldest.scheduledNanos() > maximumWait.toNanos();
        oldest = arrivals.peek()) {
      if (arrivals.remove(oldest)) {
        ClientSession.reportRecord(
            oldest,
            new QueryRecord(
                oldest.query(),
                oldest.scheduledNanos(),
                now,
                now,
                -1,
                -1,
                null,
                new QueryRecord.QueryError(
                    "HYT00", "no connection became free within " + maximumWait.toMillis() + " ms")),
            null);
      }
    }
  }

  /** Returns the number of arrivals that wait for a connection. */
  public int getQueuedCount() {
    return arrivals.size();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    threads.forEach(thread -> Tasks.runStep("stop a client", thread::join));
    sessions.forEach(ClientSession::disconnect);
  }

  private double drawGap(DoubleUnaryOperator rateAtSecond, double second) {
    return random.nextExponential() / rateAtSecond.applyAsDouble(second);
  }
}
