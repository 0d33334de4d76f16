package dev.shunter.connector.clickhouse.snapshot;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The readings of server counters at the start of an interval. Not thread-safe. */
final class CounterBaseline {
  private final ClickHouseClient client;
  private final TokenReader tokenReader;
  private final Map<Tracked, ChangeToken> tokens = new HashMap<>();

  CounterBaseline(ClickHouseClient client, TokenReader tokenReader) {
    this.client = client;
    this.tokenReader = tokenReader;
  }

  /** Starts the interval at the latest readings of the counters of {@code guards}, of any age. */
  void resetToLatest(List<ReversalGuard> guards, QueryRunner runner) {
    tokens.putAll(tokenReader.getLatestTokens(listCounters(guards)));
    addMissingCounters(guards, System.nanoTime(), runner);
  }

  /** Adds readings after {@code earliestNanos} for those {@code guards} that have none. */
  void addMissingCounters(List<ReversalGuard> guards, long earliestNanos, QueryRunner runner) {
    List<ReversalGuard> missingGuards =
        guards.stream().filter(guard -> !tokens.containsKey(guard.counters())).toList();
    tokens.putAll(readCounters(missingGuards, earliestNanos, runner));
  }

  /** Tests whether all {@code guards} exclude a reversal between the baseline and this call. */
  boolean excludesReversals(List<ReversalGuard> guards, QueryRunner runner) {
    Map<Tracked, ChangeToken> current = readCounters(guards, System.nanoTime(), runner);
    return guards.stream()
        .allMatch(
            guard ->
                guard.excludesReversal(
                    requireNonNull(tokens.get(guard.counters())),
                    requireNonNull(current.get(guard.counters()))));
  }

  private Map<Tracked, ChangeToken> readCounters(
      List<ReversalGuard> guards, long earliestNanos, QueryRunner runner) {
    if (guards.isEmpty()) {
      return Map.of();
    }
    try {
      return tokenReader.readTokensSince(listCounters(guards), earliestNanos, runner);
    } catch (SqlException exception) {
      if (exception.getState() != SqlState.INSUFFICIENT_PRIVILEGE
          || !String.valueOf(exception.getMessage()).contains(" ON system.")) {
        throw exception;
      }
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "one snapshot of backend \"%s\" cannot be proved without its statement counters; run in ClickHouse: %s"
                  .formatted(client.getBackendName(), client.getUser().formatSystemGrant()))
          .withHint("The user of each shard needs the same grants.");
    }
  }

  private static List<Tracked> listCounters(List<ReversalGuard> guards) {
    return guards.stream().<Tracked>map(ReversalGuard::counters).distinct().toList();
  }
}
