package dev.shunter.connector.mongodb;

import dev.shunter.core.connector.SharedCheck;
import java.util.function.Supplier;
import org.bson.BsonTimestamp;

/**
 * The time of the primary's latest write, read once for all sessions that wait for it. MongoDB's
 * own choice of a snapshot, the majority commit point, omits acknowledged writes. Thread-safe.
 */
final class ClusterClock {
  private final SharedCheck sharedRead = new SharedCheck();
  private volatile BsonTimestamp latestTime = new BsonTimestamp();

  /** Returns the result of a {@code reader} that started after {@code startNanos}. */
  BsonTimestamp readTime(
      long startNanos, Runnable cancellationCheck, Supplier<BsonTimestamp> reader) {
    sharedRead.runUnlessCovered(
        new SharedCheck.Reading(null, startNanos),
        cancellationCheck,
        () -> latestTime = reader.get());
    return latestTime;
  }
}
