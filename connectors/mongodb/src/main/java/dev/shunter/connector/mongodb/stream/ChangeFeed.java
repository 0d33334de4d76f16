package dev.shunter.connector.mongodb.stream;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.MongoSocketException;
import com.mongodb.client.MongoClient;
import dev.shunter.core.concurrent.UpkeepThreads;
import dev.shunter.core.connector.FeedBudget;
import dev.shunter.core.connector.TableChanges;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the watched collections of a replica set's database with one change stream. It polls when
 * a reading of the clock shows a new write, since a blocking poll would not report the progress
 * over other collections. After a timeout or a lost connection it resumes at the end of its log, if
 * the primary is the same. After any other failure, it starts again at the next reading.
 * Thread-safe.
 */
public final class ChangeFeed implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeFeed.class);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(10);

  /** About the duration of a flush. A poll ends earlier only if the write has an event. */
  private static final int COMMIT_WAIT_MILLIS = 4;

  private static final int MAXIMUM_WAIT_MILLIS = 16;
  private static final BsonTimestamp NO_TIME = new BsonTimestamp();

  /** The feed's state at the start of a poll. */
  private record Poll(
      long generation,
      BsonTimestamp startTime,
      BsonTimestamp targetTime,
      BsonDocument primaryId,
      boolean awaitsCommit) {}

  private final Supplier<MongoClient> client;
  private final String databaseName;
  private final FeedBudget budget = new FeedBudget();
  private final EventLog log = new EventLog(budget);

  /** Grows when the open cursor, and the results of a running poll, must be discarded. */
  private long generation;

  /** The latest reading; null until the first one after a restart. */
  private @Nullable StreamPosition target;

  private BsonDocument primaryId = new BsonDocument();
  private BsonTimestamp logEndTime = NO_TIME;

  /**
   * The log has reached this time, and MongoDB has checked the user's privileges after it. A
   * revoked role is a write without an event.
   */
  private BsonTimestamp verifiedTime = NO_TIME;

  private boolean awaitsCommit;
  private boolean isRunning;
  private boolean isClosed;
  private volatile boolean isAvailable = true;

  public ChangeFeed(Supplier<MongoClient> client, String databaseName) {
    this.client = client;
    this.databaseName = databaseName;
  }

  public FeedBudget getBudget() {
    return budget;
  }

  /** Returns false from a failure to open the stream until the next success. */
  public boolean isAvailable() {
    return isAvailable;
  }

  /** Opens and closes a separate stream, and throws MongoDB's refusal. */
  public void checkAccess(BsonTimestamp startTime) {
    try (ChangeCursor cursor = new ChangeCursor(client.get(), databaseName, startTime)) {
      cursor.openStream(Set.of());
    }
  }

  /** Logs the events of {@code name} from the next reading on, for {@link #WATCH_TIMEOUT}. */
  public synchronized void watchCollection(String name) {
    if (log.watchCollection(name, logEndTime)) {
      generation++;
    }
    if (!isRunning) {
      isRunning = true;
      UpkeepThreads.startTask(new Poller()::runPolls);
    }
  }

  /** As {@link #watchCollection}, but only if {@code name} is watched already. */
  public synchronized void extendWatch(String name) {
    log.extendWatch(name);
  }

  /** Closes the stream, and discards its log. */
  public synchronized void unwatchCollections() {
    log.removeCollections();
    stopStream();
  }

  /** Must receive each reading of the clock, in their order, before its position is used. */
  public synchronized void observeReading(
      StreamPosition position, BsonDocument newPrimaryId, boolean isUncommitted) {
    if (!isRunning || position.equals(target)) {
      return;
    }
    if (target == null || !target.history().equals(position.history())) {
      generation++;
      primaryId = newPrimaryId;
      logEndTime = position.time();
      verifiedTime = NO_TIME;
      log.restartAt(logEndTime);
    }
    target = position;
    awaitsCommit = isUncommitted;
    notifyAll();
  }

  /** As {@link dev.shunter.core.connector.CopySource#readChanges}, for a watched collection. */
  public TableChanges readChanges(
      String name,
      Function<List<RawBsonDocument>, TableChanges> decoder,
      StreamPosition from,
      StreamPosition to,
      long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    List<RawBsonDocument> events;
    synchronized (this) {
      while (canReach(name, from, to) && verifiedTime.compareTo(to.time()) < 0) {
        if (!waitForChange(deadlineNanos)) {
          return TableChanges.Gap.LATE;
        }
      }
      if (!canReach(name, from, to)) {
        return TableChanges.Gap.RESET;
      }
      events = log.listEvents(name, from.time(), to.time());
    }
    return decoder.apply(events);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    stopStream();
  }

  private boolean canReach(String name, StreamPosition from, StreamPosition to) {
    return isAvailable
        && target != null
        && from.history().isSameAs(target.history())
        && to.history().isSameAs(target.history())
        && log.isCompleteAfter(name, from.time());
  }

  /** Returns false after {@code deadlineNanos} or an interrupt. */
  private boolean waitForChange(long deadlineNanos) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    try {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      return remainingNanos > 0;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private synchronized void stopStream() {
    generation++;
    target = null;
    log.restartAt(NO_TIME);
    notifyAll();
  }

  /** Returns null if the poller must end. */
  private synchronized @Nullable Poll waitForPoll() {
    long deadlineNanos = System.nanoTime() + IDLE_POLL_INTERVAL.toNanos();
    for (boolean isDue = false; ; isDue = !waitForChange(deadlineNanos)) {
      if (log.removeUnusedCollections(WATCH_TIMEOUT)) {
        generation++;
      }
      if (isClosed || log.getCollectionNames().isEmpty()) {
        isRunning = false;
        isAvailable = true;
        stopStream();
        return null;
      }
      if (target == null) {
        deadlineNanos = System.nanoTime() + IDLE_POLL_INTERVAL.toNanos();
      } else if (isDue || verifiedTime.compareTo(target.time()) < 0) {
        return new Poll(
            generation,
            logEndTime,
            target.time(),
            primaryId,
            awaitsCommit && logEndTime.compareTo(target.time()) < 0);
      }
    }
  }

  private synchronized Set<String> getCollectionNames() {
    return log.getCollectionNames();
  }

  private synchronized void addEvents(Poll poll, ChangeCursor.Events events) {
    if (poll.generation == generation) {
      log.enforceBudget();
      events.documents().forEach(log::addEvent);
      logEndTime = Comparators.max(logEndTime, events.endTime());
      verifiedTime = Comparators.min(logEndTime, poll.targetTime);
      isAvailable = true;
      notifyAll();
    }
  }

  /** Owns the cursor. */
  private final class Poller {
    private @Nullable ChangeCursor cursor;
    private long cursorGeneration = -1;
    private int waitMillis;
    private boolean hasReadEvents;

    void runPolls() {
      while (waitForPoll() instanceof Poll poll) {
        try {
          waitMillis = Math.max(waitMillis, poll.awaitsCommit ? COMMIT_WAIT_MILLIS : 0);
          ChangeCursor.Events events =
              ensureCursor(poll).readEvents(waitMillis, budget.getByteLimit());
          boolean isCommitted = events.endTime().compareTo(poll.targetTime) >= 0;
          waitMillis = isCommitted ? 0 : Math.min(waitMillis + 1, MAXIMUM_WAIT_MILLIS);
          addEvents(poll, events);
          hasReadEvents = true;
        } catch (RuntimeException exception) {
          if (canResume(exception)) {
            LOGGER.debug("Resuming the change stream of database {}", databaseName, exception);
            closeCursor();
            cursorGeneration = -1;
            continue;
          }
          if (isAvailable) {
            LOGGER.info(
                "The change stream of database {} has stopped: {}",
                databaseName,
                exception.getMessage());
          }
          isAvailable = cursorGeneration == poll.generation;
          closeCursor();
          stopStream();
          if (!isAvailable) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          }
        }
      }
      closeCursor();
    }

    /** A client that has been replaced, as after a silence, throws IllegalStateException. */
    private boolean canResume(RuntimeException failure) {
      return failure instanceof MongoOperationTimeoutException
          || (hasReadEvents
              && (failure instanceof MongoSocketException
                  || failure.getCause() instanceof IllegalStateException));
    }

    private ChangeCursor ensureCursor(Poll poll) {
      if (cursor == null || cursorGeneration != poll.generation) {
        closeCursor();
        cursor = new ChangeCursor(client.get(), databaseName, poll.startTime);
        BsonDocument actualPrimaryId = cursor.openStream(getCollectionNames());
        cursorGeneration = poll.generation;
        if (!actualPrimaryId.equals(poll.primaryId)) {
          throw new MongoException("the primary has changed");
        }
      }
      return cursor;
    }

    private void closeCursor() {
      hasReadEvents = false;
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }
  }
}
