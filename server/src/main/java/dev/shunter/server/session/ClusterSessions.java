package dev.shunter.server.session;

import dev.shunter.access.User;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.ClusterCall;
import dev.shunter.peers.Topic;
import dev.shunter.pgcatalog.ActivityDirectory;
import dev.shunter.pgcatalog.ActivityDirectory.Action;
import dev.shunter.pgcatalog.SessionActivity;
import dev.shunter.pgcatalog.node.NodeServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of all nodes. Behind a load balancer, a query of pg_stat_activity or a call of
 * pg_cancel_backend arrives at any node, so each is broadcast. The topics carry the format version.
 */
final class ClusterSessions implements ActivityDirectory {

  private record Request(
      UUID id,
      String sender,
      String user,
      @Nullable String accountId,
      boolean isAdministrator,
      Action action,
      int processId) {}

  /** A part of one node's response; a large response is split to bound the message size. */
  private record Response(UUID id, List<SessionActivity> sessions, int partCount, String sender) {}

  private static final int SESSIONS_PER_RESPONSE = 100;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

  private final NodeServices services;

  private final Topic<Request> requestTopic;
  private final Topic<Response> responseTopic;
  private final Map<Integer, ClientSession> localSessions;
  private final Map<UUID, BlockingQueue<Response>> pendingRequests = new ConcurrentHashMap<>();

  ClusterSessions(NodeServices services, Map<Integer, ClientSession> localSessions) {
    this.services = services;
    this.localSessions = localSessions;

    requestTopic = new Topic<>(services.cluster(), "sessions.request.1", Request.class);
    responseTopic = new Topic<>(services.cluster(), "sessions.response.1", Response.class);
    requestTopic.registerHandler(this::answerRequest);
    responseTopic.registerHandler(this::acceptResponse);
  }

  @Override
  public List<SessionActivity> applyToSessions(
      User user, Action action, int processId, Consumer<String> warningListener) {
    Request request =
        new Request(
            UUID.randomUUID(),
            services.nodeName(),
            user.name(),
            user.accountId(),
            user.isAdministrator(),
            action,
            processId);
    List<SessionActivity> sessions = new ArrayList<>(applyLocally(request));
    if (action == Action.LIST || sessions.isEmpty()) {
      List<String> warnings = new ArrayList<>();
      sessions.addAll(applyOnPeers(request, warnings::add));
      if (action == Action.LIST || sessions.isEmpty()) {
        warnings.forEach(warningListener);
      }
    }
    return sessions;
  }

  private List<SessionActivity> applyOnPeers(Request request, Consumer<String> warningListener) {
    List<String> peers = listPeers();
    ClusterCall.warnOfUnreachablePeers(services.cluster(), peers, warningListener);
    Set<String> pendingPeers = new TreeSet<>(peers);
    BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
    pendingRequests.put(request.id(), responses);
    List<SessionActivity> sessions = new ArrayList<>();
    try {
      requestTopic.sendMessage(peers, request);
      Map<String, Integer> receivedPartCounts = new HashMap<>();
      long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
      while (!pendingPeers.isEmpty()) {
        Response response = responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (response == null) {
          break;
        }
        sessions.addAll(response.sessions());
        if (receivedPartCounts.merge(response.sender(), 1, Integer::sum) == response.partCount()) {
          pendingPeers.remove(response.sender());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      pendingRequests.remove(request.id());
    }
    pendingPeers.forEach(
        peer -> warningListener.accept(ClusterCall.describeTimeout(peer, RESPONSE_TIMEOUT)));
    return sessions;
  }

  private List<SessionActivity> applyLocally(Request request) {
    Stream<ClientSession> candidates =
        request.action() == Action.LIST
            ? localSessions.values().stream()
            : Stream.ofNullable(localSessions.get(request.processId()));
    List<SessionActivity> activities = new ArrayList<>();
    for (ClientSession session : candidates.toList()) {
      String owner = session.user.getSessionUser().name();
      if (request.isAdministrator()
          || (request.user().equals(owner)
              && session.user.getSessionUser().matchesAccountId(request.accountId()))) {
        activities.add(session.activity.describeActivity(owner));
        switch (request.action()) {
          case LIST -> {}
          case CANCEL -> session.connection.cancelStatement();
          case TERMINATE ->
              session.connection.terminate(
                  new SqlException(
                      SqlState.ADMIN_SHUTDOWN,
                      "terminating connection due to administrator command"));
        }
      }
    }
    return activities;
  }

  private void answerRequest(Request request) {
    List<SessionActivity> sessions = applyLocally(request);
    int partCount = sessions.size() / SESSIONS_PER_RESPONSE + 1;
    for (int part = 0; part < partCount; part++) {
      int start = part * SESSIONS_PER_RESPONSE;
      int end = Math.min(sessions.size(), start + SESSIONS_PER_RESPONSE);
      responseTopic.sendMessage(
          List.of(request.sender()),
          new Response(request.id(), sessions.subList(start, end), partCount, services.nodeName()));
    }
  }

  private void acceptResponse(Response response) {
    BlockingQueue<Response> responses = pendingRequests.get(response.id());
    if (responses != null) {
      responses.add(response);
    }
  }

  private List<String> listPeers() {
    return services.cluster().listReachablePeers();
  }
}
