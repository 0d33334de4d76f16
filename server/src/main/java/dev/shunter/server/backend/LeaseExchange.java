package dev.shunter.server.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.executor.Backend;
import dev.shunter.executor.queue.BackendShare;
import dev.shunter.executor.queue.LeaseAllocation.Report;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.peer.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Exchanges each backend's demand with the peers, and drives the timers of its queue. */
public final class LeaseExchange implements AutoCloseable {
  private record Message(String sender, Map<String, Report> reportsByBackend) {}

  private static final Duration TICK = SiteQueue.QUANTUM.dividedBy(8);

  /** Unchanged reports are repeated once per period, since messages can be lost. */
  private static final long PERIOD_TICK_COUNT = Duration.ofSeconds(1).dividedBy(TICK);

  /** Bounds a node's message rate in a cluster of any size. */
  private static final int MESSAGES_PER_TICK = 8;

  private final Topic<Message> topic;
  private final String nodeName;
  private final ClusterNode<?> cluster;
  private final BackendRegistry registry;
  private final PeriodicTask ticker = new PeriodicTask("backend-leases");
  private final Map<String, Map<String, Report>> reportsByPeer = new ConcurrentHashMap<>();
  private final Map<Backend, BackendShare> shares = new HashMap<>();
  private Map<String, Report> sentReports = Map.of();
  private volatile int memberCount = 1;
  private long tickCount;
  private long nextSendTick;

  public LeaseExchange(String nodeName, ClusterNode<?> cluster, BackendRegistry registry) {
    this.nodeName = nodeName;
    this.cluster = cluster;
    this.registry = registry;
    cluster.addMemberCountListener(count -> memberCount = Math.max(1, count));
    topic = new Topic<>(cluster, "backends.leases.1", Message.class);
    topic.registerHandler(
        message -> reportsByPeer.put(message.sender(), message.reportsByBackend()));
    ticker.start(TICK, this::runTick);
  }

  @Override
  public void close() {
    ticker.close();
  }

  private void runTick() {
    boolean isNewPeriod = ++tickCount % PERIOD_TICK_COUNT == 0;
    List<String> peers = cluster.listReachablePeers();
    reportsByPeer.keySet().retainAll(peers);
    Map<Backend, Integer> connectionLimits = registry.getConnectionLimits();
    shares.keySet().retainAll(connectionLimits.keySet());
    Map<String, Report> reports = new HashMap<>();
    connectionLimits.forEach(
        (backend, limit) -> {
          BackendShare share =
              shares.computeIfAbsent(backend, _ -> new BackendShare(nodeName, backend.getQueue()));
          List<Report> peerReports =
              peers.stream().map(peer -> getReport(peer, backend, limit)).toList();
          backend.getQueue().enforceQuantum();
          reports.put(
              backend.getName(), share.updateLimits(peerReports, memberCount, limit, isNewPeriod));
          backend
              .getConnector()
              .closeIdleConnections(
                  Math.max(0, backend.getConnectionLimit() - backend.getActiveCount()));
        });
    if (isNewPeriod || (!reports.equals(sentReports) && tickCount >= nextSendTick)) {
      topic.sendMessage(peers, new Message(nodeName, reports));
      sentReports = reports;
      nextSendTick = tickCount + peers.size() / MESSAGES_PER_TICK;
    }
  }

  private Report getReport(String peer, Backend backend, int connectionLimit) {
    Report report = reportsByPeer.getOrDefault(peer, Map.of()).get(backend.getName());
    return report != null ? report : BackendShare.assumeReport(peer, memberCount, connectionLimit);
  }
}
