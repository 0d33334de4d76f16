package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * The memory that all connections together hold in messages, statements, portals and unsent
 * results. A user gets at most three quarters of what the other users leave. Thread-safe.
 */
final class MemoryBudget {
  /**
   * Objects of which a connection has only one are free up to this size, so look-ups take no lock.
   */
  static final int FREE_BYTE_COUNT = 32 * 1024;

  private final Map<String, Account> accounts = new HashMap<>();
  private long availableByteCount;

  MemoryBudget(long byteLimit) {
    availableByteCount = byteLimit;
  }

  /**
   * Returns the charge for an object of {@code byteCount} bytes of which a connection has only one.
   */
  static long waiveIfSmall(long byteCount) {
    return byteCount > FREE_BYTE_COUNT ? byteCount : 0;
  }

  /** Returns the account of {@code user}, which each caller must close once. */
  synchronized Account openAccount(String user) {
    Account account = accounts.computeIfAbsent(user, Account::new);
    account.connectionCount++;
    return account;
  }

  /** The memory of one user's connections. */
  final class Account implements AutoCloseable {
    private final String user;
    private final Map<Object, Integer> referenceCounts = new IdentityHashMap<>();
    private long usedByteCount;
    private int connectionCount;

    private Account(String user) {
      this.user = user;
    }

    /**
     * Reserves {@code byteCount} bytes or throws SQLSTATE 53200; a negative count releases them.
     */
    void reserveBytes(long byteCount) {
      if (byteCount == 0) {
        return;
      }
      synchronized (MemoryBudget.this) {
        long userLimit = (availableByteCount + usedByteCount) / 4 * 3;
        if (byteCount > 0 && usedByteCount + byteCount > userLimit) {
          throw new SqlException(
                  SqlState.OUT_OF_MEMORY,
                  "the messages, prepared statements and cursors of role \"%s\" exceed %d bytes"
                      .formatted(user, userLimit))
              .withHint("Close cursors, deallocate statements or read pending results.");
        }
        usedByteCount += byteCount;
        availableByteCount -= byteCount;
      }
    }

    /** Reserves the memory of a statement, and returns the action that releases it. */
    Runnable reserveStatement(PreparedStatement.Footprint footprint) {
      Object shared = footprint.sharedObject();
      synchronized (MemoryBudget.this) {
        reserveBytes(
            footprint.ownByteCount()
                + (referenceCounts.containsKey(shared) ? 0 : footprint.sharedByteCount()));
        referenceCounts.merge(shared, 1, Integer::sum);
      }
      return () -> {
        synchronized (MemoryBudget.this) {
          boolean isLast =
              referenceCounts.computeIfPresent(shared, (_, count) -> count == 1 ? null : count - 1)
                  == null;
          reserveBytes(-footprint.ownByteCount() - (isLast ? footprint.sharedByteCount() : 0));
        }
      };
    }

    @Override
    public void close() {
      synchronized (MemoryBudget.this) {
        if (--connectionCount == 0) {
          accounts.remove(user);
        }
      }
    }
  }
}
