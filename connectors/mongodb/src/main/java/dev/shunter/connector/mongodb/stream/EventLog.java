package dev.shunter.connector.mongodb.stream;

import com.google.common.collect.Comparators;
import dev.shunter.core.connector.FeedBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** The latest events of each watched collection. Not thread-safe. */
final class EventLog {
  private static final int EVENT_OVERHEAD_BYTE_COUNT = 144;
  private static final Set<String> ROW_OPERATIONS = Set.of("insert", "update", "replace", "delete");

  private static final class CollectionLog {
    final Deque<Event> events = new ArrayDeque<>();

    /** After this time, the log has every event, and all of them change single documents. */
    BsonTimestamp startTime;

    long lastUseNanos;

    CollectionLog(BsonTimestamp startTime) {
      this.startTime = startTime;
    }

    void advanceStart(BsonTimestamp time) {
      startTime = Comparators.max(startTime, time);
    }
  }

  private record Event(
      CollectionLog log, BsonTimestamp time, RawBsonDocument document, long arrivalNanos) {}

  private final Map<String, CollectionLog> logsByName = new HashMap<>();
  private final Deque<Event> allEvents = new ArrayDeque<>();
  private final FeedBudget budget;
  private long byteCount;

  EventLog(FeedBudget budget) {
    this.budget = budget;
  }

  /** Estimates the heap that an event takes in the log. It must not share its array. */
  static int countBytes(RawBsonDocument event) {
    return event.getByteBuffer().remaining() + EVENT_OVERHEAD_BYTE_COUNT;
  }

  Set<String> getCollectionNames() {
    return Set.copyOf(logsByName.keySet());
  }

  /** Returns whether {@code name} is new, in which case its log starts at {@code startTime}. */
  boolean watchCollection(String name, BsonTimestamp startTime) {
    boolean isNew = !logsByName.containsKey(name);
    logsByName.computeIfAbsent(name, _ -> new CollectionLog(startTime));
    extendWatch(name);
    return isNew;
  }

  void extendWatch(String name) {
    if (logsByName.get(name) instanceof CollectionLog log) {
      log.lastUseNanos = System.nanoTime();
    }
  }

  /** Returns whether a collection had no {@link #extendWatch} within {@code timeout}. */
  boolean removeUnusedCollections(Duration timeout) {
    long nowNanos = System.nanoTime();
    return logsByName.values().removeIf(log -> nowNanos - log.lastUseNanos > timeout.toNanos());
  }

  void removeCollections() {
    evictEvents(_ -> true);
    logsByName.clear();
  }

  void restartAt(BsonTimestamp startTime) {
    evictEvents(_ -> true);
    logsByName.values().forEach(log -> log.startTime = startTime);
  }

  void addEvent(RawBsonDocument document) {
    BsonTimestamp time = document.getTimestamp("clusterTime");
    String name = findCollectionName(document, "ns");
    if (!ROW_OPERATIONS.contains(document.getString("operationType").getValue())) {
      String newName = findCollectionName(document, "to");
      logsByName.forEach(
          (logName, log) -> {
            if (name == null || logName.equals(name) || logName.equals(newName)) {
              log.advanceStart(time);
            }
          });
    } else if (logsByName.get(name) instanceof CollectionLog log) {
      Event event = new Event(log, time, document, System.nanoTime());
      log.events.addLast(event);
      allEvents.addLast(event);
      byteCount += countBytes(document);
      enforceBudget();
    }
  }

  void enforceBudget() {
    evictEvents(
        oldest -> budget.requiresEviction(byteCount, System.nanoTime() - oldest.arrivalNanos));
  }

  /** Tests whether no event of {@code name} after {@code time} was missed, or was a DDL command. */
  boolean isCompleteAfter(String name, BsonTimestamp time) {
    return logsByName.get(name) instanceof CollectionLog log && log.startTime.compareTo(time) <= 0;
  }

  /** Lists the events after {@code from}, up to and including {@code to}. */
  List<RawBsonDocument> listEvents(String name, BsonTimestamp from, BsonTimestamp to) {
    List<RawBsonDocument> documents = new ArrayList<>();
    for (Event event : Objects.requireNonNull(logsByName.get(name)).events.reversed()) {
      if (event.time.compareTo(from) <= 0) {
        break;
      }
      if (event.time.compareTo(to) <= 0) {
        documents.add(event.document);
      }
    }
    return documents.reversed();
  }

  private static @Nullable String findCollectionName(BsonDocument event, String key) {
    return event.get(key) instanceof BsonDocument namespace
            && namespace.get("coll") instanceof BsonString name
        ? name.getValue()
        : null;
  }

  private void evictEvents(Predicate<Event> isEvicted) {
    while (!allEvents.isEmpty() && isEvicted.test(allEvents.getFirst())) {
      Event event = allEvents.removeFirst();
      event.log.events.removeFirst();
      event.log.advanceStart(event.time);
      byteCount -= countBytes(event.document);
    }
  }
}
