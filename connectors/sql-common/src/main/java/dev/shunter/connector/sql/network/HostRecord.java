package dev.shunter.connector.sql.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector.FailedHost;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The address of the host that a backend's planners read, in the cluster's store. It applies only
 * under the configured {@code host} with which it was recorded. Thread-safe.
 */
final class HostRecord {
  /** Moves the planner to a recorded host. */
  interface AddressListener {
    /**
     * @param isFirst whether this planner has seen no earlier state of the record
     */
    void applyAddress(String address, boolean isFirst);
  }

  /** The state of the record, and {@link System#nanoTime}, when this planner failed over. */
  private record Failover(List<Primary> initialRecord, long startNanos) {}

  /** An address to commit; {@code failover} is null if it needs no check by the peers. */
  private record Proposal(String address, @Nullable Failover failover) {}

  private final AtomicReference<@Nullable Proposal> uncommittedProposal = new AtomicReference<>();
  private final String configuredAddress;
  private volatile Predicate<FailedHost> peerCheck = _ -> false;
  private final Object commitLock = new Object();
  private volatile @Nullable PrimaryStore store;

  /** The last state of the record that this planner has applied; null before the first. */
  private volatile @Nullable List<Primary> appliedRecord;

  /** A record of another configured host, which this planner found at its start and removes. */
  private volatile @Nullable List<Primary> obsoleteRecord;

  /** The host that the cluster reads, while this planner cannot reach it and reads another. */
  private volatile @Nullable String unreachedAddress;

  /** A digest of the configured host, stored as the record's {@code systemId}. */
  private final long configurationId;

  HostRecord(Endpoint configuredHost) {
    configuredAddress = configuredHost.toString();
    configurationId =
        UUID.nameUUIDFromBytes(configuredAddress.getBytes(UTF_8)).getMostSignificantBits();
  }

  void setStore(PrimaryStore newStore) {
    store = newStore;
  }

  void setPeerCheck(Predicate<FailedHost> isHostInUse) {
    peerCheck = isHostInUse;
  }

  /** Calls {@code listener} once per change of the record. Concurrent callers wait for it. */
  void applyNewAddress(AddressListener listener) {
    if (!(store instanceof PrimaryStore current) || current.getPrimaries().equals(appliedRecord)) {
      return;
    }
    synchronized (this) {
      List<Primary> recorded = current.getPrimaries();
      boolean isApplicable = isApplicable(recorded);
      if (isApplicable && appliedRecord == null) {
        // The planner chose that address without the record.
        uncommittedProposal.set(null);
      } else if (!recorded.isEmpty() && appliedRecord == null) {
        obsoleteRecord = recorded;
      }
      // Any other change of this planner is later than the record.
      if (isApplicable && !recorded.equals(appliedRecord) && uncommittedProposal.get() == null) {
        unreachedAddress = null;
        listener.applyAddress(recorded.getFirst().host(), appliedRecord == null);
      }
      // An empty record of a store that is not writable may not be loaded yet.
      if (!recorded.isEmpty() || current.isWritable()) {
        appliedRecord = recorded;
      }
    }
  }

  private boolean isApplicable(List<Primary> recorded) {
    return !recorded.isEmpty() && recorded.getFirst().systemId() == configurationId;
  }

  /** Sets the address for the next {@link #commitAddress}. */
  void proposeAddress(String address) {
    unreachedAddress = null;
    uncommittedProposal.set(new Proposal(address, null));
  }

  /** As {@link #proposeAddress}, but the commit requires that no peer reads the cluster's host. */
  void proposeFailover(String address) {
    unreachedAddress = null;
    uncommittedProposal.set(new Proposal(address, new Failover(getRecord(), System.nanoTime())));
  }

  private List<Primary> getRecord() {
    return store instanceof PrimaryStore current ? current.getPrimaries() : List.of();
  }

  private String getClusterAddress(List<Primary> recorded) {
    return isApplicable(recorded) ? recorded.getFirst().host() : configuredAddress;
  }

  private synchronized void withdrawProposal(Proposal proposal) {
    if (uncommittedProposal.compareAndSet(proposal, null)) {
      unreachedAddress = getClusterAddress(getRecord());
    }
  }

  /**
   * Tests whether {@code proposal} may replace {@code recorded}. Withdraws it if the cluster keeps
   * its host. Without responses from a majority, it remains until the record changes.
   */
  private boolean confirmProposal(Proposal proposal, List<Primary> recorded) {
    String clusterAddress = getClusterAddress(recorded);
    if (!(proposal.failover() instanceof Failover failover)
        || proposal.address().equals(clusterAddress)) {
      return true;
    }
    boolean hasLaterRecord = isApplicable(recorded) && !recorded.equals(failover.initialRecord());
    // A peer that started after the failover may read a host that has since lost its data.
    long outageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - failover.startNanos());
    try {
      if (!peerCheck.test(new FailedHost(clusterAddress, hasLaterRecord ? 0 : outageMillis))) {
        return true;
      }
    } catch (BackendUnavailableException _) {
      if (!hasLaterRecord) {
        return false;
      }
    }
    withdrawProposal(proposal);
    return false;
  }

  void setUnreachedAddress(String address) {
    unreachedAddress = address;
  }

  @Nullable String findUnreachedAddress() {
    return unreachedAddress;
  }

  /** Runs {@code move}, unless a proposal or a new record has made {@code address} obsolete. */
  synchronized void applyUnreachedAddress(String address, Runnable move) {
    if (address.equals(unreachedAddress) && uncommittedProposal.get() == null) {
      unreachedAddress = null;
      move.run();
    }
  }

  boolean hasUncommittedChange() {
    return uncommittedProposal.get() != null || obsoleteRecord != null;
  }

  /**
   * Removes an obsolete record and commits the proposed address, once the store is writable and its
   * record was applied.
   */
  void commitAddress() {
    synchronized (commitLock) {
      if (store instanceof PrimaryStore current
          && current.isWritable()
          && obsoleteRecord instanceof List<Primary> obsolete) {
        var _ = current.replacePrimaries(obsolete, List.of());
        obsoleteRecord = null;
      }
    }
    while (store instanceof PrimaryStore current
        && uncommittedProposal.get() instanceof Proposal proposal) {
      List<Primary> recorded = current.getPrimaries();
      if (!confirmProposal(proposal, recorded) || !current.isWritable() || appliedRecord == null) {
        return;
      }
      List<Primary> updated = List.of(new Primary(proposal.address(), configurationId, 0, 0));
      synchronized (commitLock) {
        if (proposal.equals(uncommittedProposal.get())
            && recorded.equals(current.getPrimaries())
            && (recorded.equals(updated) || current.replacePrimaries(recorded, updated))) {
          uncommittedProposal.compareAndSet(proposal, null);
        }
      }
    }
  }
}
