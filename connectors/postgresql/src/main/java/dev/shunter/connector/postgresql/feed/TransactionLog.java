package dev.shunter.connector.postgresql.feed;

import dev.shunter.core.connector.FeedBudget;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.TableChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest transactions of a stream, by id. Transactions do not become visible in the order of
 * their commit records, so changes are selected by snapshots and not by positions in the WAL.
 * Thread-safe.
 */
public final class TransactionLog {
  /** An insert position can lie behind a page header, which is shorter than any commit record. */
  private static final int PAGE_HEADER_BYTE_COUNT = 24;

  private final SequencedMap<Long, Transaction> transactionsByXid = new LinkedHashMap<>();

  /** The highest id of an evicted transaction that changed a relation, by the relation's OID. */
  private final Map<Long, Long> evictedXidsByRelation = new HashMap<>();

  private final FeedBudget budget;
  private long byteCount;
  private long receivedLsn;
  private boolean isClosed;

  /** Each transaction that it sees was received, or will never be. */
  private @Nullable Snapshot completeSnapshot;

  TransactionLog(FeedBudget budget) {
    this.budget = budget;
  }

  /** Returns the position up to which all commit records were received. */
  public synchronized long getReceivedLsn() {
    return receivedLsn;
  }

  /**
   * Tests whether the stream has delivered all that {@code snapshot} sees. It does not deliver an
   * aborted or unpublished transaction, so after one it must pass the snapshot's position.
   */
  public synchronized boolean hasReached(Snapshot snapshot) {
    Snapshot known = completeSnapshot;
    if (known != null && known.countFinishedXids() >= snapshot.countFinishedXids()) {
      return true;
    }
    if (receivedLsn + PAGE_HEADER_BYTE_COUNT >= snapshot.insertLsn()
        || (known != null
            && snapshot.streamXidsSince(known).allMatch(transactionsByXid::containsKey))) {
      completeSnapshot = snapshot;
      return true;
    }
    return false;
  }

  /**
   * As {@link dev.shunter.core.connector.CopySource#readChanges}.
   *
   * @param relationOids the relations that store the rows of the table of {@code decoder}
   * @param from sees each transaction that the stream or the publication began too late for
   */
  public TableChanges readChanges(
      RowDecoder decoder, Set<Long> relationOids, Snapshot from, Snapshot to, long timeoutNanos) {
    List<Transaction> transactions;
    synchronized (this) {
      if (!waitUntilReached(to, timeoutNanos)) {
        return isClosed ? TableChanges.Gap.RESET : TableChanges.Gap.LATE;
      }
      if (mayLackTransactions(relationOids, from, to)) {
        return TableChanges.Gap.RESET;
      }
      transactions = listTransactions(from, to);
    }
    List<RowChange> changes = new ArrayList<>();
    for (Transaction transaction : transactions) {
      if (!Collections.disjoint(relationOids, transaction.incompleteRelationOids)) {
        return TableChanges.Gap.RESET;
      }
      for (Transaction.Change change : transaction.changes) {
        if (relationOids.contains(change.relationOid())) {
          if (!(decoder.decodeChange(change.message()) instanceof RowChange decoded)) {
            return TableChanges.Gap.RESET;
          }
          decoded.addTo(changes);
        }
      }
    }
    return new TableChanges.Rows(changes);
  }

  /** One transaction leaves most of the log's least size to the others. */
  long getTransactionByteLimit() {
    return budget.getByteLimit() - FeedBudget.MINIMUM_BYTE_COUNT * 3 / 4;
  }

  synchronized void addTransaction(Transaction transaction) {
    transactionsByXid.put(transaction.xid, transaction);
    byteCount += transaction.byteCount;
    advanceLsn(transaction.commitLsn);
  }

  private void evictTransactions() {
    while (transactionsByXid.firstEntry() instanceof Map.Entry<Long, Transaction> oldest
        && budget.requiresEviction(byteCount, System.nanoTime() - oldest.getValue().commitNanos)) {
      Transaction evicted = Objects.requireNonNull(transactionsByXid.pollFirstEntry()).getValue();
      byteCount -= evicted.byteCount;
      Stream.concat(
              evicted.incompleteRelationOids.stream(),
              evicted.changes.stream().map(Transaction.Change::relationOid))
          .forEach(oid -> evictedXidsByRelation.merge(oid, evicted.xid, Math::max));
    }
  }

  synchronized void advanceLsn(long lsn) {
    evictTransactions();
    receivedLsn = Math.max(receivedLsn, lsn);
    notifyAll();
  }

  public synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void closeLog() {
    isClosed = true;
    completeSnapshot = null;
    transactionsByXid.clear();
    byteCount = 0;
    notifyAll();
  }

  private boolean waitUntilReached(Snapshot snapshot, long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      while (!isClosed && !hasReached(snapshot)) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
      return !isClosed;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean mayLackTransactions(Set<Long> relationOids, Snapshot from, Snapshot to) {
    long evictedXid =
        relationOids.stream()
            .mapToLong(oid -> evictedXidsByRelation.getOrDefault(oid, 0L))
            .max()
            .orElse(0);
    return !to.streamXidsSince(from)
        .takeWhile(xid -> xid <= evictedXid)
        .allMatch(transactionsByXid::containsKey);
  }

  /** The writers of a row wait for each other, so commit records order the changes of a key. */
  private List<Transaction> listTransactions(Snapshot from, Snapshot to) {
    Stream<Transaction> transactions =
        to.countFinishedXids() - from.countFinishedXids() > transactionsByXid.size()
            ? transactionsByXid.values().stream()
                .filter(one -> to.hasFinished(one.xid) && !from.hasFinished(one.xid))
            : to.streamXidsSince(from).mapToObj(transactionsByXid::get).filter(Objects::nonNull);
    return transactions.sorted(Comparator.comparingLong(one -> one.commitLsn)).toList();
  }
}
