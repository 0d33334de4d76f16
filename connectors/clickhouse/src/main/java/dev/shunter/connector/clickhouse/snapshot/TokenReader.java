package dev.shunter.connector.clickhouse.snapshot;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.type.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/**
 * Reads change tokens, with one statement for all the sessions that wait at a time. Thread-safe.
 */
public final class TokenReader {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private record Reading(ChangeToken token, long startNanos, boolean equalsPrevious) {}

  /** The sources that wait for the next statement of one batch key. */
  private static final class ReadQueue {
    /** Fair, so that the sessions that a statement has served leave before the next one starts. */
    final ReentrantLock lock = new ReentrantLock(true);

    final Set<Tracked> sources = ConcurrentHashMap.newKeySet();
  }

  private final Cache<Object, ReadQueue> queues =
      Caffeine.newBuilder().expireAfterAccess(IDLE_TIMEOUT).build();
  private final Cache<Tracked, Reading> readings =
      Caffeine.newBuilder().expireAfterAccess(IDLE_TIMEOUT).build();

  /** Returns the last tokens that were read, of those {@code sources} that have one. */
  public Map<Tracked, ChangeToken> getLatestTokens(Collection<Tracked> sources) {
    Map<Tracked, ChangeToken> tokens = new HashMap<>();
    readings.getAllPresent(sources).forEach((source, reading) -> tokens.put(source, reading.token));
    return tokens;
  }

  /**
   * Tests whether the last two readings of {@code source} found the same parts, and at least one.
   */
  boolean hasStableParts(Tracked source) {
    return readings.getIfPresent(source) instanceof Reading reading
        && reading.equalsPrevious
        && !reading.token.parts().isEmpty();
  }

  /** Returns tokens that were read after the start of this call. */
  public Map<Tracked, ChangeToken> readTokens(Collection<Tracked> sources, QueryRunner runner) {
    long startNanos = System.nanoTime();
    sources.stream()
        .collect(Collectors.groupingBy(Tracked::getBatchKey))
        .forEach(
            (key, batch) ->
                readBatch(queues.get(key, _ -> new ReadQueue()), batch, startNanos, runner));
    return getLatestTokens(sources);
  }

  private void readBatch(
      ReadQueue queue, List<Tracked> sources, long earliestNanos, QueryRunner runner) {
    queue.sources.addAll(sources);
    runner.acquireLock(queue.lock);
    try {
      if (!sources.stream().allMatch(source -> isReadSince(source, earliestNanos))) {
        Set<Tracked> batch = new HashSet<>(sources);
        batch.addAll(queue.sources);
        queue.sources.removeAll(batch);
        queryTokens(batch, runner);
      }
    } finally {
      queue.lock.unlock();
    }
  }

  private boolean isReadSince(Tracked source, long earliestNanos) {
    return readings.getIfPresent(source) instanceof Reading reading
        && reading.startNanos - earliestNanos > 0;
  }

  private void queryTokens(Set<Tracked> batch, QueryRunner runner) {
    long startNanos = System.nanoTime();
    String query = batch.iterator().next().formatTokenQuery(batch.stream().map(Tracked::getRowKey));
    Map<String, List<Row>> rowsByKey =
        runner.queryRows(query, Type.TEXT, Type.TEXT, Type.TEXT, Type.BIGINT).stream()
            .collect(Collectors.groupingBy(row -> row.getString(0)));
    for (Tracked source : batch) {
      ChangeToken token =
          createToken(source, rowsByKey.getOrDefault(source.getRowKey(), List.of()));
      readings.put(
          source,
          new Reading(
              token,
              startNanos,
              readings.getIfPresent(source) instanceof Reading previous
                  && previous.token.equals(token)));
    }
  }

  private static ChangeToken createToken(Tracked source, List<Row> rows) {
    String revision = rows.isEmpty() ? "" : rows.getFirst().getString(1);
    // The directory above a part is named after the UUID of its table, on every disk.
    if (source instanceof Source.ListedParts
        && Path.of(revision).getParent() instanceof Path directory) {
      revision = String.valueOf(directory.getFileName());
    }
    return new ChangeToken(
        revision,
        rows.stream()
            .filter(row -> row.getLong(3) > 0)
            .map(row -> Part.parse(row.getString(2), row.getLong(3)))
            .toList());
  }
}
