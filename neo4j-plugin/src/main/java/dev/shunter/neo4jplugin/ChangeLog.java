package dev.shunter.neo4jplugin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest transactions of one database, in bounded memory. Thread-safe.
 *
 * <p>A transaction is appended before Neo4j applies it, while it holds its locks. So whoever reads
 * an element and then consults the log finds every change that the read may have seen. A
 * <i>sequence number</i> names the state after the transactions up to that number.
 */
final class ChangeLog {
  private static final int BYTE_COUNT_PER_TRANSACTION = 100;
  private static final long CANCELLATION_POLL_MILLIS = 100;

  private record Entry(long sequence, List<ElementChange> changes, long byteCount) {}

  private final long byteLimit;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final NavigableSet<Long> pendingSequences = new TreeSet<>();
  private final Map<Long, ElementChange> latestNodeChanges = new ConcurrentHashMap<>();
  private final Map<Long, ElementChange> latestRelationshipChanges = new ConcurrentHashMap<>();
  private long byteCount;
  private long lastAppendedSequence;
  private long highestFinishedSequence;

  /** The earliest state after which the log holds all changes. */
  private long oldestSequence;

  ChangeLog(long byteLimit) {
    this.byteLimit = byteLimit;
  }

  /** Returns the sequence number of the transaction, which needs {@link #finishTransaction}. */
  synchronized long appendTransaction(List<ElementChange> changes, long changeByteCount) {
    long sequence = ++lastAppendedSequence;
    entries.add(new Entry(sequence, changes, changeByteCount + BYTE_COUNT_PER_TRANSACTION));
    byteCount += entries.getLast().byteCount;
    for (ElementChange change : changes) {
      Map<Long, ElementChange> latestChanges = getLatestChanges(change.topology == null);
      ElementChange previous = latestChanges.get(change.id);
      change.sequence = sequence;
      change.previous = previous;
      if (previous != null) {
        previous.next = change;
      }
      latestChanges.put(change.id, change);
    }
    while (byteCount > byteLimit) {
      evictEntry(entries.removeFirst());
    }
    pendingSequences.add(sequence);
    return sequence;
  }

  /** Notes that the log lacks changes of the transaction {@code sequence}. */
  synchronized void markIncomplete(long sequence) {
    oldestSequence = Math.max(oldestSequence, sequence);
  }

  /** Notes that the transaction {@code sequence} has been applied or rolled back. */
  synchronized void finishTransaction(long sequence) {
    pendingSequences.remove(sequence);
    highestFinishedSequence = Math.max(highestFinishedSequence, sequence);
    notifyAll();
  }

  /** Returns a covered, fully applied state that includes every acknowledged transaction. */
  synchronized long waitForCurrentState(Runnable cancellationCheck) {
    return waitForState(Math.max(highestFinishedSequence, oldestSequence), cancellationCheck);
  }

  /** Returns a fully applied state that includes every transaction that a read may have seen. */
  synchronized long waitForPendingTransactions(Runnable cancellationCheck) {
    return waitForState(lastAppendedSequence, cancellationCheck);
  }

  synchronized boolean isLatest(long sequence) {
    return sequence == lastAppendedSequence;
  }

  /** Tests whether all changes after {@code sequence} are in the log, and have been so far. */
  synchronized boolean covers(long sequence) {
    return sequence >= oldestSequence;
  }

  /** Returns the changes after {@code sequence}, including those of pending transactions. */
  List<ElementChange> listChangesAfter(long sequence) {
    List<Entry> laterEntries = new ArrayList<>();
    synchronized (this) {
      for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
        Entry entry = iterator.next();
        if (entry.sequence <= sequence) {
          break;
        }
        laterEntries.add(entry);
      }
    }
    return laterEntries.stream().flatMap(entry -> entry.changes.stream()).toList();
  }

  @Nullable ElementChange findLatestChange(boolean isNode, long id) {
    return getLatestChanges(isNode).get(id);
  }

  private Map<Long, ElementChange> getLatestChanges(boolean isNode) {
    return isNode ? latestNodeChanges : latestRelationshipChanges;
  }

  private void evictEntry(Entry entry) {
    markIncomplete(entry.sequence);
    byteCount -= entry.byteCount;
    for (ElementChange change : entry.changes) {
      if (change.next == null) {
        getLatestChanges(change.topology == null).remove(change.id);
      } else {
        change.next.previous = null;
        // A reader that still holds the evicted change must not retain all later ones.
        change.next = null;
      }
    }
  }

  private synchronized long waitForState(long sequence, Runnable cancellationCheck) {
    while (pendingSequences.floor(sequence) != null) {
      cancellationCheck.run();
      try {
        wait(CANCELLATION_POLL_MILLIS);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while waiting for a commit", exception);
      }
    }
    return sequence;
  }
}
