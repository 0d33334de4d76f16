package dev.shunter.bench.load;

import dev.shunter.bench.workload.ArrivalSource;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends open-loop Poisson load over a fixed set of connections. An arrival takes the connection
 * that has been idle longest, and waits in a queue if all are busy; that wait counts as latency.
 */
public final class LoadDriver implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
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
  record Arrival(
      Query query,
      long scheduledNanos,
      boolean keepsAnswer,
      Listener listener,
      Consumer<QueryRecord> recordSink) {}

  /** Connections that take arrivals from a queue until they are closed. */
  interface SessionPool extends AutoCloseable {
    @Override
    void close();
  }

  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final Queue<SessionPool> pools = new ConcurrentLinkedQueue<>();
  private final RandomGenerator random;
  private final RandomGenerator sampleRandom;
  private final double checkShare;
  private final Duration timeout;

  /**
   * Opens the connections, spread evenly over {@code endpoints}. A lost connection is reopened at
   * the first endpoint that accepts it.
   *
   * @param timeout how long a query may wait for a connection, and then for a response
   */
  public LoadDriver(List<Endpoint> endpoints, int connectionCount, Duration timeout, long seed) {
    this(endpoints, connectionCount, timeout, seed, 1, List.of());
  }

  /**
   * @param checkShare the probability that a query's record keeps its answer
   * @param workers the processes that hold the connections in equal shares; if empty, this one does
   */
  public LoadDriver(
      List<Endpoint> endpoints,
      int connectionCount,
      Duration timeout,
      long seed,
      double checkShare,
      List<WorkerAddress> workers) {
    this.timeout = timeout;
    random = new SplittableRandom(seed);
    sampleRandom = new SplittableRandom(~seed);
    this.checkShare = checkShare;
    if (workers.isEmpty()) {
      pools.add(new LocalSessions(endpoints, 0, connectionCount, timeout, arrivals));
      return;
    }
    try {
      Tasks.runConcurrently(
          "connect to the workers",
          IntStream.range(0, workers.size()).boxed().toList(),
          index -> {
            int firstIndex = index * connectionCount / workers.size();
            int count = (index + 1) * connectionCount / workers.size() - firstIndex;
            pools.add(
                new RemoteSessions(
                    workers.get(index), endpoints, firstIndex, count, timeout, arrivals));
          });
    } catch (SandboxException e) {
      close();
      throw e;
    }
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
        arrivals.add(
            new Arrival(
                query,
                scheduledNanos,
                sampleRandom.nextDouble() < checkShare,
                listener,
                records::add));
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
    expireArrivals(arrivals, maximumWait);
  }

  static void expireArrivals(Queue<Arrival> arrivals, Duration maximumWait) {
    long now = System.nanoTime();
    for (Arrival oldest = arrivals.peek();
        oldest != null && now - oldest.scheduledNanos() > maximumWait.toNanos();
        oldest = arrivals.peek()) {
      if (arrivals.remove(oldest)) {
        ClientSession.reportFailure(
            oldest,
            now,
            "HYT00",
            "no connection became free within " + maximumWait.toMillis() + " ms");
      }
    }
  }

  /** Returns the number of arrivals that wait for a connection. */
  public int getQueuedCount() {
    return arrivals.size();
  }

  @Override
  public void close() {
    pools.forEach(SessionPool::close);
  }

  private double drawGap(DoubleUnaryOperator rateAtSecond, double second) {
    return random.nextExponential() / rateAtSecond.applyAsDouble(second);
  }
}
