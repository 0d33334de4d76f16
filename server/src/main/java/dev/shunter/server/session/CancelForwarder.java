package dev.shunter.server.session;

import dev.shunter.peers.Topic;
import dev.shunter.pgcatalog.node.NodeServices;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a cancel request to the planner of its session. A client sends its next statement once
 * the request's socket is closed, so the owner names the request in progress while that socket is
 * open, and only that one is cancelled, however late a message arrives.
 */
final class CancelForwarder {
  /** A peer of an earlier release sends no {@code id} or {@code sender}, and ignores both. */
  private record Request(
      int processId, int secretKey, @Nullable UUID id, @Nullable String sender) {}

  /** {@code requestNumber} is null if {@code node} has nothing to cancel. */
  private record Target(UUID id, String node, int processId, @Nullable Long requestNumber) {}

  private record PendingRequest(AtomicInteger peerCount, CompletableFuture<Boolean> completion) {}

  private static final int TIMEOUT_SECONDS = 5;

  private final NodeServices services;
  private final Map<Integer, ClientSession> localSessions;
  private final Topic<Request> requestTopic;
  private final Topic<Target> targetTopic;
  private final Topic<Target> confirmationTopic;
  private final Map<UUID, PendingRequest> pendingRequests = new ConcurrentHashMap<>();

  CancelForwarder(NodeServices services, Map<Integer, ClientSession> localSessions) {
    this.services = services;
    this.localSessions = localSessions;
    requestTopic = new Topic<>(services.cluster(), "sessions.cancel.1", Request.class);
    targetTopic = new Topic<>(services.cluster(), "sessions.cancel-target.1", Target.class);
    confirmationTopic =
        new Topic<>(services.cluster(), "sessions.cancel-confirmation.1", Target.class);
    targetTopic.registerHandler(this::confirmTarget);
    confirmationTopic.registerHandler(this::cancelTarget);
  }

  /** {@code handler} cancels for a peer that asks for no confirmation. */
  void receiveRequests(BiConsumer<Integer, Integer> handler) {
    requestTopic.registerHandler(
        request -> {
          if (request.id() == null || request.sender() == null) {
            handler.accept(request.processId(), request.secretKey());
          } else {
            targetTopic.sendMessage(List.of(request.sender()), findTarget(request.id(), request));
          }
        });
  }

  /** Returns once the request can no longer affect a statement that begins later. */
  void forwardRequest(int processId, int secretKey) {
    List<String> peers = services.cluster().listReachablePeers();
    if (peers.isEmpty()) {
      return;
    }
    UUID id = UUID.randomUUID();
    PendingRequest pending =
        new PendingRequest(new AtomicInteger(peers.size()), new CompletableFuture<>());
    pendingRequests.put(id, pending);
    try {
      requestTopic.sendMessage(peers, new Request(processId, secretKey, id, services.nodeName()));
      pending.completion().completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } finally {
      pendingRequests.remove(id);
    }
  }

  private Target findTarget(UUID id, Request request) {
    ClientSession session = localSessions.get(request.processId());
    OptionalLong number =
        session == null
            ? OptionalLong.empty()
            : session.connection.findRequestNumber(request.secretKey());
    return new Target(
        id,
        services.nodeName(),
        request.processId(),
        number.isPresent() ? number.getAsLong() : null);
  }

  private void confirmTarget(Target target) {
    PendingRequest pending = pendingRequests.get(target.id());
    if (pending == null) {
      return;
    }
    if (target.requestNumber() != null) {
      confirmationTopic.sendMessage(List.of(target.node()), target);
    }
    if (target.requestNumber() != null || pending.peerCount().decrementAndGet() == 0) {
      pending.completion().complete(true);
    }
  }

  private void cancelTarget(Target target) {
    ClientSession session = localSessions.get(target.processId());
    if (session != null && target.requestNumber() != null) {
      session.connection.cancelRequest(target.requestNumber());
    }
  }
}
