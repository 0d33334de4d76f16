package dev.shunter.catalog.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.executor.Backend;
import dev.shunter.executor.queue.ClientLoad;
import dev.shunter.executor.queue.LeaseProtocol;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.peers.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Exchanges each backend's demand with the peers, and drives the timers of its queue. */
public final class LeaseExchange implements AutoCloseable {
  private static final Duration TICK = SiteQueue.QUANTUM.dividedBy(8);

  /** Unchanged reports are repeated once per period, since messages can be lost. */
  private static final long PERIOD_TICK_COUNT = Duration.ofSeconds(1).dividedBy(TICK);

  private final Topic<LeaseProtocol.Message> topic;
  private final LeaseProtocol protocol;
  private final ClusterNode<?> cluster;
  private final BackendRegistry registry;
  private final ClientLoad clients;
  private final PeriodicTask ticker = new PeriodicTask("backend-leases");
  private volatile int memberCount = 1;
  private long tickCount;

  public LeaseExchange(
      String nodeName, ClusterNode<?> cluster, BackendRegistry registry, ClientLoad clients) {
    this.cluster = cluster;
    this.registry = registry;
    this.clients = clients;
    protocol = new LeaseProtocol(nodeName, ThreadLocalRandom.current().nextLong());
    cluster.addMemberCountListener(count -> memberCount = Math.max(1, count));
    topic = new Topic<>(cluster, "backends.leases.1", LeaseProtocol.Message.class);
    topic.registerHandler(protocol::receiveMessage);
    ticker.start(TICK, this::runTick);
  }

  @Override
  public void close() {
    ticker.close();
  }

  private void runTick() {
    boolean isNewPeriod = ++tickCount % PERIOD_TICK_COUNT == 0;
    Map<Backend, Integer> connectionLimits = registry.getConnectionLimits();
    List<LeaseProtocol.Site> sites = new ArrayList<>();
    connectionLimits.forEach(
        (backend, limit) -> {
          backend.getQueue().setClientLoad(clients);
          backend.getQueue().enforceQuantum();
          sites.add(new LeaseProtocol.Site(backend.getName(), backend.getQueue(), limit));
        });
    List<String> peers = cluster.listReachablePeers();
    LeaseProtocol.Message message = protocol.runTick(sites, peers, memberCount, isNewPeriod);
    for (Backend backend : connectionLimits.keySet()) {
      backend
          .getConnector()
          .closeIdleConnections(
              Math.max(0, backend.getConnectionLimit() - backend.getActiveCount()));
    }
    if (message != null) {
      topic.sendMessage(peers, message);
    }
  }
}
