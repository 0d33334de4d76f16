package dev.shunter.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.support.SandboxException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Holds connections for the {@link LoadDriver} of another machine, and times its queries. */
final class LoadWorker {
  private LoadWorker() {}

  /** Serves each driver that knows {@code password}, until {@code listener} is closed. */
  static void serveDrivers(ServerSocket listener, String password) throws IOException {
    while (true) {
      Socket socket = listener.accept();
      Thread.ofPlatform().daemon().start(() -> serveDriver(socket, password));
    }
  }

  private static void serveDriver(Socket socket, String password) {
    try (var channel = new WorkerChannel(socket)) {
      WorkerChannel.Setup setup = channel.receiveMessage(WorkerChannel.Setup.class);
      BlockingQueue<LoadDriver.Arrival> arrivals = new LinkedBlockingQueue<>();
      LocalSessions sessions;
      try {
        sessions = openSessions(setup, password, arrivals);
      } catch (SandboxException exception) {
        channel.sendLastMessage(new WorkerChannel.Readiness(exception.getMessage()));
        return;
      }
      try (sessions;
          ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        // While no server accepts connections, the sessions take no arrival.
        Duration timeout = Duration.ofMillis(setup.timeoutMillis());
        timer.scheduleWithFixedDelay(
            () -> LoadDriver.expireArrivals(arrivals, timeout), 1, 1, TimeUnit.SECONDS);
        channel.sendMessage(new WorkerChannel.Readiness(null));
        while (true) {
          arrivals.add(createArrival(channel, channel.receiveMessage(WorkerChannel.Request.class)));
        }
      }
    } catch (IOException | SandboxException exception) {
      System.out.printf(
          "Stopped serving %s: %s%n", socket.getRemoteSocketAddress(), exception.getMessage());
    }
  }

  private static LocalSessions openSessions(
      WorkerChannel.Setup setup, String password, BlockingQueue<LoadDriver.Arrival> arrivals) {
    if (setup.password() == null
        || !MessageDigest.isEqual(password.getBytes(UTF_8), setup.password().getBytes(UTF_8))) {
      throw new SandboxException("its --secrets differ from those of the sandbox");
    }
    List<Endpoint> endpoints =
        setup.servers().stream()
            .map(
                server ->
                    new Endpoint(server.jdbcUrl(), server.properties(), UnaryOperator.identity()))
            .toList();
    return new LocalSessions(
        endpoints,
        setup.firstIndex(),
        setup.connectionCount(),
        Duration.ofMillis(setup.timeoutMillis()),
        arrivals);
  }

  private static LoadDriver.Arrival createArrival(
      WorkerChannel channel, WorkerChannel.Request request) {
    List<Object> parameters =
        request.parameters().stream().map(WorkerChannel.Parameter::decodeValue).toList();
    return new LoadDriver.Arrival(
        new Query("", QueryClass.AD_HOC, request.text(), parameters),
        System.nanoTime(),
        request.keepsAnswer(),
        LoadDriver.Listener.NONE,
        record ->
            channel.sendMessage(
                new WorkerChannel.Response(
                    request.id(),
                    record.endNanos() - record.scheduledNanos(),
                    record.endpointIndex(),
                    record.modelVersion(),
                    record.answer(),
                    record.error())));
  }
}
