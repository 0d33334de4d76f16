package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ExplorationBudget;
import dev.shunter.cluster.protocol.Message.BudgetReport;
import dev.shunter.cluster.protocol.Message.PermitRelease;
import dev.shunter.cluster.protocol.Message.PermitRequest;
import dev.shunter.cluster.protocol.Message.PermitResponse;
import dev.shunter.cluster.state.Command.PermitLease;
import dev.shunter.cluster.state.ControlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Grants exploration permits under a lease that is committed in the Raft log.
 *
 * <p>The holder measures its lease from before the proposal, and every other node measures the
 * lease's horizon from after the commit. So a successor outwaits both a deposed leader and its
 * permits without comparing clocks. A long permit is sent only once a lease covers it, so the
 * horizon is long only while such a permit is.
 */
public final class PermitGrantor {
  private static final long LEASE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int RENEWAL_TICKS = Ticks.convertMillis(2000);
  private static final int REPORT_TICKS = Ticks.convertMillis(1000);

  /** Covers clocks whose rates differ by 5%. */
  private static final double CLOCK_RATE_MARGIN = 1.05;

  /** A reserved permit that waits for a lease whose horizon reaches {@code endNanos}. */
  private record PendingGrant(String requester, PermitResponse response, long endNanos) {}

  private final Peers peers;
  private final Environment environment;
  private final List<PendingGrant> pendingGrants = new ArrayList<>();
  private ExplorationBudget budget = ExplorationBudget.NONE;
  private PermitLedger ledger;
  private PermitLease lease = ControlState.INITIAL.exploration().lease();
  private long predecessorExpiryNanos;
  private long latestPermitEndNanos;
  private long nextRenewalTick;
  private boolean isPaused;

  PermitGrantor(Peers peers, Environment environment) {
    this.peers = peers;
    this.environment = environment;
    predecessorExpiryNanos = environment.getNanoTime();
    latestPermitEndNanos = predecessorExpiryNanos;
    ledger = new PermitLedger(budget, true, predecessorExpiryNanos);
  }

  public void setBudget(ExplorationBudget newBudget) {
    budget = newBudget;
    ledger.setBudget(newBudget);
  }

  void countStatements(int count) {
    ledger.countStatements(count, environment.getNanoTime());
  }

  void handleAppliedState(ControlState state) {
    isPaused = state.exploration().isPaused();
    if (lease.equals(state.exploration().lease())) {
      return;
    }
    lease = state.exploration().lease();
    if (lease.holder() != peers.getIncarnation()) {
      long nowNanos = environment.getNanoTime();
      long expiryNanos = nowNanos + (long) (lease.horizonNanos() * CLOCK_RATE_MARGIN);
      extendHorizon(expiryNanos);
      predecessorExpiryNanos = latestPermitEndNanos;
      ledger = new PermitLedger(budget, false, predecessorExpiryNanos);
      pendingGrants.clear();
    }
    pendingGrants.removeIf(this::sendIfCovered);
  }

  void handleRequest(String sender, PermitRequest request) {
    long nowNanos = environment.getNanoTime();
    Duration timeout =
        Collections.min(List.of(request.timeout(), budget.maximumExperimentDuration()));
    boolean isGranted =
        isEnabled()
            && !isPaused
            && timeout.isPositive()
            && holdsLease(nowNanos)
            && ledger.reservePermit(
                request.permitId(),
                request.backends(),
                timeout.toNanos(),
                request.isProbe(),
                nowNanos);
    if (!isGranted) {
      ledger.countDenial();
      peers.sendTo(sender, new PermitResponse(request.permitId(), Duration.ZERO));
      return;
    }
    var grant =
        new PendingGrant(
            sender, new PermitResponse(request.permitId(), timeout), nowNanos + timeout.toNanos());
    extendHorizon(grant.endNanos());
    if (!sendIfCovered(grant)) {
      pendingGrants.add(grant);
      renewLease(nowNanos);
    }
  }

  void handleRelease(PermitRelease release) {
    ledger.releasePermit(release.permitId(), release.busyTime(), environment.getNanoTime());
  }

  void handleTick() {
    long nowNanos = environment.getNanoTime();
    ledger.expirePermits(nowNanos);
    if (!peers.isLeader()) {
      return;
    }
    if (isEnabled() && peers.getTickCount() >= nextRenewalTick) {
      renewLease(nowNanos);
    }
    if (peers.getTickCount() % REPORT_TICKS == 0) {
      var report = new BudgetReport(ledger.getStatus(isPaused, nowNanos));
      peers.getView().getMemberNames().forEach(name -> peers.sendTo(name, report));
    }
  }

  private void renewLease(long nowNanos) {
    nextRenewalTick = peers.getTickCount() + RENEWAL_TICKS;
    long horizonNanos =
        Math.max(LEASE_NANOS + ledger.getOrdinaryTimeoutNanos(), latestPermitEndNanos - nowNanos);
    environment.appendCommand(new PermitLease(peers.getIncarnation(), nowNanos, horizonNanos));
  }

  private void extendHorizon(long endNanos) {
    if (endNanos - latestPermitEndNanos > 0) {
      latestPermitEndNanos = endNanos;
    }
  }

  private boolean sendIfCovered(PendingGrant grant) {
    boolean isCovered = grant.endNanos() - lease.requestNanos() <= lease.horizonNanos();
    if (isCovered) {
      peers.sendTo(grant.requester(), grant.response());
    }
    return isCovered;
  }

  private boolean isEnabled() {
    return budget.queryShare() > 0 && budget.busyShare() > 0;
  }

  private boolean holdsLease(long nowNanos) {
    long leaseAgeNanos = nowNanos - lease.requestNanos();
    return lease.holder() == peers.getIncarnation()
        && leaseAgeNanos < LEASE_NANOS
        && nowNanos - predecessorExpiryNanos >= 0;
  }
}
