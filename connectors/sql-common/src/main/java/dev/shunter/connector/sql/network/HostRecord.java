package dev.shunter.connector.sql.network;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The address of the host that a backend's planners read, in the cluster's store. Thread-safe. */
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
      if (!recorded.isEmpty() && appliedRecord == null) {
        // The planner chose that address without the record.
        uncommittedAddress.set(null);
      }
      // Any other change of this planner is later than the record.
      if (!recorded.isEmpty() && !recorded.equals(appliedRecord) && !hasUncommittedAddress()) {
        listener.applyAddress(recorded.getFirst().host(), appliedRecord == null);
      }
      // An empty record of a store that is not writable may not be loaded yet.
      if (!recorded.isEmpty() || current.isWritable()) {
        appliedRecord = recorded;
      }
    }
  }

  /** Sets the address for the next {@link #commitAddress}. */
  void proposeAddress(String address) {
    uncommittedAddress.set(address);
  }

  boolean hasUncommittedAddress() {
    return uncommittedAddress.get() != null;
  }

  /** Commits the proposed address, once the store is writable and its record was applied. */
  void commitAddress() {
    synchronized (commitLock) {
      while (store instanceof PrimaryStore current
          && current.isWritable()
          && appliedRecord != null
          && uncommittedAddress.get() instanceof String address) {
        List<Primary> recorded = current.getPrimaries();
        List<Primary> updated = List.of(new Primary(address, 0, 0, 0));
        if (recorded.equals(updated) || current.replacePrimaries(recorded, updated)) {
          uncommittedAddress.compareAndSet(address, null);
        }
      }
    }
  }
}
