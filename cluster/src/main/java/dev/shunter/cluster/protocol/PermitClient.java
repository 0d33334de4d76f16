package dev.shunter.cluster.protocol;

import dev.shunter.cluster.BudgetStatus;
import dev.shunter.cluster.protocol.Message.PermitRelease;
import dev.shunter.cluster.protocol.Message.PermitRequest;
import dev.shunter.cluster.protocol.Message.PermitResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Requests this node's permits from the leader. */
public final class PermitClient {
  private static final int RESPONSE_TIMEOUT_TICKS = Ticks.convertMillis(1000);

  private final Peers peers;
  private final Environment environment;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private volatile BudgetStatus budgetStatus = BudgetStatus.EMPTY;
  private boolean isStopped;

  /**
   * A granted permit.
   *
   * @param deadlineNanos measured from before the request, so it precedes the grantor's expiry
   */
  public record Grant(String grantor, long permitId, long deadlineNanos) {}

  private record PendingRequest(
      long requestNanos, long deadlineTick, Consumer<Optional<Grant>> callback) {}

  PermitClient(Peers peers, Environment environment) {
    this.peers = peers;
    this.environment = environment;
  }

  /** Calls {@code callback} exactly once. */
  public void requestPermit(
      Set<String> backends, Duration timeout, boolean isProbe, Consumer<Optional<Grant>> callback) {
    String leader = peers.findLeader();
    if (leader == null || isStopped) {
      callback.accept(Optional.empty());
      return;
    }
    long permitId = environment.nextRandomLong();
    long deadlineTick = peers.getTickCount() + RESPONSE_TIMEOUT_TICKS;
    pendingRequests.put(
        permitId, new PendingRequest(environment.getNanoTime(), deadlineTick, callback));
    peers.sendTo(leader, new PermitRequest(permitId, backends, timeout, isProbe));
  }

  public void releasePermit(Grant grant, Map<String, Duration> busyTime) {
    peers.sendTo(grant.grantor(), new PermitRelease(grant.permitId(), busyTime));
  }

  /** Thread-safe. */
  public BudgetStatus getBudgetStatus() {
    return budgetStatus;
  }

  void setBudgetStatus(BudgetStatus status) {
    budgetStatus = status;
  }

  void handleResponse(String sender, PermitResponse response) {
    PendingRequest request = pendingRequests.remove(response.permitId());
    if (request == null) {
      return;
    }
    long deadlineNanos = request.requestNanos() + response.timeout().toNanos();
    var grant = new Grant(sender, response.permitId(), deadlineNanos);
    boolean isUsable = deadlineNanos - environment.getNanoTime() > 0;
    if (!isUsable && response.timeout().isPositive()) {
      releasePermit(grant, Map.of());
    }
    request.callback().accept(isUsable ? Optional.of(grant) : Optional.empty());
  }

  void handleTick() {
    denyRequestsDueBy(peers.getTickCount());
  }

  void stop() {
    isStopped = true;
    denyRequestsDueBy(Long.MAX_VALUE);
  }

  private void denyRequestsDueBy(long tick) {
    for (var iterator = pendingRequests.values().iterator(); iterator.hasNext(); ) {
      PendingRequest request = iterator.next();
      if (request.deadlineTick() <= tick) {
        iterator.remove();
        request.callback().accept(Optional.empty());
      }
    }
  }
}
