package dev.shunter.connector.sql.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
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

  private final AtomicReference<@Nullable String> uncommittedAddress = new AtomicReference<>();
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
    configurationId =
        UUID.nameUUIDFromBytes(configuredHost.toString().getBytes(UTF_8)).getMostSignificantBits();
  }

  void setStore(PrimaryStore newStore) {
    store = newStore;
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
        uncommittedAddress.set(null);
      } else if (!recorded.isEmpty() && appliedRecord == null) {
        obsoleteRecord = recorded;
      }
      // Any other change of this planner is later than the record.
      if (isApplicable && !recorded.equals(appliedRecord) && uncommittedAddress.get() == null) {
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
    uncommittedAddress.set(address);
  }

  /**
   * Discards the proposal {@code address}, because a peer reads {@code peerAddress}. A record takes
   * precedence over that, since it can be later than the peer's response.
   */
  synchronized void withdrawAddress(String address, String peerAddress) {
    if (uncommittedAddress.compareAndSet(address, null)) {
      List<Primary> recorded =
          store instanceof PrimaryStore current ? current.getPrimaries() : List.of();
      unreachedAddress = isApplicable(recorded) ? recorded.getFirst().host() : peerAddress;
    }
  }

  void setUnreachedAddress(String address) {
    unreachedAddress = address;
  }

  @Nullable String findUnreachedAddress() {
    return unreachedAddress;
  }

  /** Runs {@code move}, unless a proposal or a new record has made {@code address} obsolete. */
  synchronized void applyUnreachedAddress(String address, Runnable move) {
    if (address.equals(unreachedAddress) && uncommittedAddress.get() == null) {
      unreachedAddress = null;
      move.run();
    }
  }

  boolean hasUncommittedChange() {
    return uncommittedAddress.get() != null || obsoleteRecord != null;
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
      while (store instanceof PrimaryStore current
          && current.isWritable()
          && appliedRecord != null
          && uncommittedAddress.get() instanceof String address) {
        List<Primary> recorded = current.getPrimaries();
        List<Primary> updated = List.of(new Primary(address, configurationId, 0, 0));
        if (recorded.equals(updated) || current.replacePrimaries(recorded, updated)) {
          uncommittedAddress.compareAndSet(address, null);
        }
      }
    }
  }
}
