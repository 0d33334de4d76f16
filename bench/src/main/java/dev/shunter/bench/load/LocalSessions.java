package dev.shunter.bench.load;

import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Connections of this process, each with its own thread. */
final class LocalSessions implements LoadDriver.SessionPool {
  private static final int CONCURRENT_CONNECT_COUNT = 16;

  private final List<ClientSession> sessions = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Connects to {@code endpoints} in rotation, starting at {@code firstIndex}. */
  LocalSessions(
      List<Endpoint> endpoints,
      int firstIndex,
      int connectionCount,
      Duration timeout,
      BlockingQueue<LoadDriver.Arrival> arrivals) {
    for (int index = 0; index < connectionCount; index++) {
      sessions.add(new ClientSession(endpoints, (firstIndex + index) % endpoints.size(), timeout));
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

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    threads.forEach(thread -> Tasks.runStep("stop a client", thread::join));
    sessions.forEach(ClientSession::disconnect);
  }
}
