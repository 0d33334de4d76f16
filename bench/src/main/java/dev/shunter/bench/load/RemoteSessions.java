package dev.shunter.bench.load;

import dev.shunter.bench.load.LoadDriver.Arrival;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * The connections of one {@link LoadWorker}. An arrival stays in the driver's queue until one of
 * them is free.
 *
 * <p>A record's start and end are taken on this machine, so they enclose the query without
 * synchronized clocks. Its scheduled time is delayed by the time spent between driver and worker,
 * which therefore does not count as latency.
 */
final class RemoteSessions implements LoadDriver.SessionPool {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private record SentArrival(Arrival arrival, long startNanos) {}

  private final WorkerAddress address;
  private final WorkerChannel channel;
  private final Semaphore freeConnections;
  private final Map<Long, SentArrival> sentArrivals = new ConcurrentHashMap<>();
  private final Thread sender;
  private final Thread receiver;

  /** Returns when the worker has opened its connections. */
  RemoteSessions(
      WorkerAddress address,
      List<Endpoint> endpoints,
      int firstIndex,
      int connectionCount,
      Duration timeout,
      BlockingQueue<Arrival> arrivals) {
    this.address = address;
    freeConnections = new Semaphore(connectionCount);
    var setup =
        new WorkerChannel.Setup(
            address.password(),
            endpoints.stream()
                .map(
                    endpoint -> new WorkerChannel.Server(endpoint.jdbcUrl(), endpoint.properties()))
                .toList(),
            firstIndex,
            connectionCount,
            timeout.toMillis());
    channel = Tasks.callStep("connect to worker " + address, () -> openChannel(address, setup));
    sender = Thread.ofPlatform().daemon().start(() -> sendArrivals(arrivals));
    receiver = Thread.ofPlatform().daemon().start(this::receiveResponses);
  }

  @Override
  public void close() {
    channel.close();
    Tasks.runStep("disconnect from worker " + address, receiver::join);
  }

  private static WorkerChannel openChannel(WorkerAddress address, WorkerChannel.Setup setup)
      throws IOException {
    Socket socket = new Socket();
    socket.connect(address.resolveAddress(), (int) CONNECT_TIMEOUT.toMillis());
    var channel = new WorkerChannel(socket);
    channel.sendMessage(setup);
    if (channel.receiveMessage(WorkerChannel.Readiness.class).failure() instanceof String failure) {
      channel.close();
      throw new SandboxException("worker " + address + ": " + failure);
    }
    return channel;
  }

  private void sendArrivals(BlockingQueue<Arrival> arrivals) {
    try {
      for (long id = 0; ; id++) {
        freeConnections.acquire();
        Arrival arrival = arrivals.take();
        sentArrivals.put(id, new SentArrival(arrival, System.nanoTime()));
        channel.sendMessage(
            new WorkerChannel.Request(
                id,
                arrival.query().text(),
                arrival.query().parameters().stream()
                    .map(WorkerChannel.Parameter::encodeValue)
                    .toList(),
                arrival.keepsAnswer()));
      }
    } catch (InterruptedException _) {
      // The channel is closed.
    }
  }

  private void receiveResponses() {
    try {
      while (true) {
        reportResponse(channel.receiveMessage(WorkerChannel.Response.class));
      }
    } catch (IOException exception) {
      channel.close();
      sender.interrupt();
      Tasks.runStep("stop sending to worker " + address, sender::join);
      for (SentArrival sent : sentArrivals.values()) {
        ClientSession.reportFailure(
            sent.arrival(),
            sent.startNanos(),
            "08006",
            "lost worker " + address + ": " + exception);
      }
    }
  }

  private void reportResponse(WorkerChannel.Response response) {
    long endNanos = System.nanoTime();
    SentArrival sent = Objects.requireNonNull(sentArrivals.remove(response.id()));
    freeConnections.release();
    long relayNanos = endNanos - sent.startNanos() - response.elapsedNanos();
    ClientSession.reportRecord(
        sent.arrival(),
        new QueryRecord(
            sent.arrival().query(),
            sent.arrival().scheduledNanos() + relayNanos,
            sent.startNanos(),
            endNanos,
            response.endpointIndex(),
            response.modelVersion(),
            response.answer(),
            response.error()),
        null);
  }
}
