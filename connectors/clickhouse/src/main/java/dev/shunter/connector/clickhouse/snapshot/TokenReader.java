package dev.shunter.connector.clickhouse.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.type.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads change tokens, with one statement for all the sessions that wait at a time. Thread-safe.
 */
public final class TokenReader {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration RELOAD_TIME_RESOLUTION = Duration.ofSeconds(1);
  private static final long RELOAD_POLL_MILLIS = 20;
  private static final int MAXIMUM_LISTING_COUNT = 10;

  /** The older analyzer plans a query of system tables in a fifth less time. */
  private static final Map<String, String> SYSTEM_TABLE_SETTINGS = Map.of("enable_analyzer", "0");

  private record Reading(ChangeToken token, long startNanos, boolean equalsPrevious) {}

  /** The branches of a UNION ALL that read {@code sources}, which have one batch key. */
  private record TokenQuery(List<Tracked> sources, List<String> branches, boolean isEarly) {}

  /** The sources that wait for the next statement. One waiting thread runs it for all. */
  private static final class ReadQueue {
    final Set<Tracked> sources = ConcurrentHashMap.newKeySet();

    final AtomicReference<@Nullable CompletableFuture<Boolean>> runningRound =
        new AtomicReference<>();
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
    return readTokensSince(sources, System.nanoTime(), runner);
  }

  /** Returns tokens that were read after {@code earliestNanos}. */
  public Map<Tracked, ChangeToken> readTokensSince(
      Collection<Tracked> sources, long earliestNanos, QueryRunner runner) {
    sources.stream()
        .filter(source -> !isReadSince(source, earliestNanos))
        .collect(
            Collectors.<Tracked, Object>groupingBy(
                source -> source instanceof Source.Listed ? Source.Listed.class : source))
        .forEach(
            (key, batch) ->
                awaitReading(queues.get(key, _ -> new ReadQueue()), batch, earliestNanos, runner));
    return getLatestTokens(sources);
  }

  /**
   * Lists the parts of {@code sources} twice in one statement, so that no round trip separates the
   * two readings. Returns the earlier and the later one.
   */
  List<Map<Tracked, ChangeToken>> readPartsTwice(Collection<Tracked> sources, QueryRunner runner) {
    List<TokenQuery> laterQueries = createQueries(sources);
    List<TokenQuery> queries = new ArrayList<>(laterQueries);
    for (TokenQuery query : laterQueries) {
      Source.ListedParts first = (Source.ListedParts) query.sources.getFirst();
      queries.add(
          new TokenQuery(
              query.sources,
              List.of(first.formatEarlyTokenQuery(query.sources.stream().map(Tracked::getRowKey))),
              true));
    }
    Map<Tracked, ChangeToken> earlier = new HashMap<>();
    Map<Tracked, ChangeToken> later = new HashMap<>();
    runConfirmedQueries(queries, runner)
        .forEach((query, tokens) -> (query.isEarly ? earlier : later).putAll(tokens));
    return List.of(earlier, later);
  }

  private void awaitReading(
      ReadQueue queue, List<Tracked> sources, long earliestNanos, QueryRunner runner) {

    while (!sources.stream().allMatch(source -> isReadSince(source, earliestNanos))) {
      // A revoked grant fails its statement, which must not be another session's.
      sources.stream()
          .filter(source -> !(source instanceof Source.Grant))
          .forEach(queue.sources::add);
      CompletableFuture<Boolean> round = new CompletableFuture<>();
      if (queue.runningRound.compareAndExchange(null, round)
          instanceof CompletableFuture<Boolean> running) {
        runner.waitFor(running);
        continue;
      }
      try {
        if (!sources.stream().allMatch(source -> isReadSince(source, earliestNanos))) {
          runRound(queue, sources, runner);
        }
      } finally {
        queue.runningRound.set(null);
        round.complete(true);
      }
    }
  }

  private void runRound(ReadQueue queue, List<Tracked> ownSources, QueryRunner runner) {

    Set<Tracked> sources = new HashSet<>(ownSources);
    sources.addAll(queue.sources);
    queue.sources.removeAll(sources);
    long firstStartNanos = System.nanoTime();
    while (true) {
      long startNanos = System.nanoTime();
      Map<Tracked, ChangeToken> tokens = new HashMap<>();
      runConfirmedQueries(createQueries(sources), runner).values().forEach(tokens::putAll);
      // A dictionary's token becomes comparable once the second of its reload has ended.
      if (startNanos - firstStartNanos > RELOAD_TIME_RESOLUTION.toNanos()
          || !(ownSources.getFirst() instanceof Source.LoadedDictionary dictionary)
          || !Source.LoadedDictionary.isUnique(requireNonNull(tokens.get(dictionary)))) {
        tokens.forEach((source, token) -> recordReading(source, token, startNanos));
        return;
      }
      runner.waitFor(
          new CompletableFuture<>().completeOnTimeout(true, RELOAD_POLL_MILLIS, MILLISECONDS));
    }
  }

  /** Equal tokens share an instance, which makes later comparisons fast. */
  private void recordReading(Tracked source, ChangeToken token, long startNanos) {
    readings.put(
        source,
        readings.getIfPresent(source) instanceof Reading previous && previous.token.equals(token)
            ? new Reading(previous.token, startNanos, true)
            : new Reading(token, startNanos, false));
  }

  private boolean isReadSince(Tracked source, long earliestNanos) {
    return readings.getIfPresent(source) instanceof Reading reading
        && reading.startNanos - earliestNanos > 0;
  }

  /**
   * A token must count the rows that a scan sees through views and row policies. System tables need
   * no overrides, which ClickHouse would apply to each branch of the statement.
   */
  private static String formatSettingsClause(Tracked source, ServerSettings settings) {
    StringJoiner clause = new StringJoiner(", ", " SETTINGS ", "").setEmptyValue("");
    if (source instanceof Source.Listed || source.equals(Source.Counters.LOCAL)) {
      return settings.formatSettingsClause(SYSTEM_TABLE_SETTINGS);
    }
    if (source instanceof Source.ScannedParts) {
      clause.add("final = 0");
    }
    if (source instanceof Source.ScannedParts || source instanceof Source.Versioned) {
      settings.listTextIndexSettings().forEach(clause::add);
    }
    return clause + settings.getOverrideClause();
  }

  private static List<TokenQuery> createQueries(Collection<Tracked> sources) {
    return sources.stream().collect(Collectors.groupingBy(Tracked::getBatchKey)).values().stream()
        .map(
            batch ->
                new TokenQuery(
                    batch,
                    batch.getFirst().listTokenQueries(batch.stream().map(Tracked::getRowKey)),
                    false))
        .toList();
  }

  /**
   * Accepts a listing without any part only if its statement has also counted no parts, and
   * otherwise replaces it with {@link ChangeToken#UNLISTED}. A table that had parts at the last
   * reading is not counted, so only its becoming empty costs another statement.
   */
  private Map<TokenQuery, Map<Tracked, ChangeToken>> runConfirmedQueries(
      List<TokenQuery> queries, QueryRunner runner) {
    Set<Tracked> countedTables = new HashSet<>();
    for (TokenQuery query : queries) {
      for (Tracked source : query.sources) {
        if (source instanceof Source.ListedParts parts
            && !(readings.getIfPresent(source) instanceof Reading reading
                && !reading.token.parts().isEmpty())) {
          countedTables.add(new Source.PartCount(parts.storage()));
        }
      }
    }
    for (int listingCount = 1; ; listingCount++) {
      List<TokenQuery> countQueries = createQueries(countedTables);
      Map<TokenQuery, Map<Tracked, ChangeToken>> results =
          runQueries(Stream.concat(queries.stream(), countQueries.stream()).toList(), runner);
      Map<Tracked, ChangeToken> counts = new HashMap<>();
      countQueries.forEach(query -> counts.putAll(requireNonNull(results.remove(query))));
      boolean isDecided = true;
      for (Map<Tracked, ChangeToken> tokens : results.values()) {
        for (Map.Entry<Tracked, ChangeToken> entry : tokens.entrySet()) {
          if (entry.getKey() instanceof Source.ListedParts parts
              && entry.getValue().revision().isEmpty()) {
            Tracked table = new Source.PartCount(parts.storage());
            countedTables.add(table);
            String count = counts.get(table) instanceof ChangeToken token ? token.revision() : null;
            if (!"0".equals(count)) {
              entry.setValue(ChangeToken.UNLISTED);
              // A positive count follows an insert during the statement.
              isDecided &= "".equals(count);
            }
          }
        }
      }
      if (isDecided || listingCount == MAXIMUM_LISTING_COUNT) {
        return results;
      }
    }
  }

  private static Map<TokenQuery, Map<Tracked, ChangeToken>> runQueries(
      List<TokenQuery> queries, QueryRunner runner) {
    StringJoiner text =
        new StringJoiner(
            " UNION ALL ",
            "",
            formatSettingsClause(queries.getFirst().sources.getFirst(), runner.getSettings()));
    for (int index = 0; index < queries.size(); index++) {
      for (String branch : queries.get(index).branches) {
        text.add("SELECT toInt64(" + index + "), " + branch);
      }
    }
    Map<List<Object>, List<Row>> rowsByKey =
        runner
            .queryRowsWithRetries(
                text.toString(), Type.BIGINT, Type.TEXT, Type.TEXT, Type.TEXT, Type.BIGINT)
            .stream()
            .collect(Collectors.groupingBy(row -> List.of(row.getLong(0), row.getString(1))));
    Map<TokenQuery, Map<Tracked, ChangeToken>> tokensByQuery = new HashMap<>();
    for (int index = 0; index < queries.size(); index++) {
      Map<Tracked, ChangeToken> tokens = new HashMap<>();
      for (Tracked source : queries.get(index).sources) {
        List<Row> rows =
            rowsByKey.getOrDefault(List.of((long) index, source.getRowKey()), List.of());
        tokens.put(source, createToken(source, rows));
      }
      tokensByQuery.put(queries.get(index), tokens);
    }
    return tokensByQuery;
  }

  private static ChangeToken createToken(Tracked source, List<Row> rows) {
    String revision = rows.isEmpty() ? "" : rows.getFirst().getString(2);
    if (source instanceof Source.Assumption
        || source instanceof Source.Versioned
        || source instanceof Source.Counters
        || source instanceof Source.Replicas) {
      revision = Source.Assumption.createFingerprint(rows.stream().map(row -> row.getString(2)));
    }
    // The directory above a part is named after the UUID of its table, on every disk.
    if (source instanceof Source.ListedParts
        && Path.of(revision).getParent() instanceof Path directory) {
      revision = String.valueOf(directory.getFileName());
    }
    return new ChangeToken(
        revision,
        rows.stream()
            .filter(row -> row.getLong(4) > 0)
            .map(row -> Part.parse(row.getString(3), row.getLong(4)))
            .toList());
  }
}
