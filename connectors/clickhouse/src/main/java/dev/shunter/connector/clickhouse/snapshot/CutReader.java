package dev.shunter.connector.clickhouse.snapshot;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds a cut: tokens that were all current at one moment. ClickHouse lists one table after
 * another, so that takes two consecutive readings that agree, or three in which all but one source
 * stay the same. Equal tokens show that a source stayed the same only if no change was reversed
 * meanwhile. journal/clickhouse-snapshot-cuts.md has the argument.
 */
public record CutReader(ClickHouseClient client, TokenReader tokenReader) {
  private static final int MAXIMUM_READING_COUNT = 100;

  /**
   * Returns a cut from a moment during this call.
   *
   * @param catalogCheck runs before the cut, and again whenever the server's counters have changed
   */
  public Map<Tracked, ChangeToken> readCut(
      Set<Tracked> sources, Runnable catalogCheck, QueryRunner runner) {
    return readCut(sources, catalogCheck, () -> tokenReader.readTokens(sources, runner), runner);
  }

  /**
   * As {@link #readCut(Set, Runnable, QueryRunner)}.
   *
   * @param reader returns new tokens of at least {@code sources}. It runs at least once, and only
   *     after {@code catalogCheck}
   */
  public Map<Tracked, ChangeToken> readCut(
      Set<Tracked> sources,
      Runnable catalogCheck,
      Supplier<Map<Tracked, ChangeToken>> reader,
      QueryRunner runner) {
    if (sources.size() <= 1 && sources.stream().allMatch(Source::isAtomic)) {
      catalogCheck.run();
      return reader.get();
    }
    List<ReversalGuard> guards = ReversalGuard.streamGuards(sources.stream()).toList();
    CounterBaseline baseline = new CounterBaseline(client, tokenReader);
    baseline.resetToLatest(guards, runner);
    catalogCheck.run();
    boolean canReadTwice = sources.stream().allMatch(Source.ListedParts.class::isInstance);
    Map<Tracked, ChangeToken> current = tokenReader.getLatestTokens(sources);
    List<Tracked> changed = List.of();
    for (int readingCount = 0; readingCount < MAXIMUM_READING_COUNT; readingCount++) {
      List<Map<Tracked, ChangeToken>> readings =
          canReadTwice && readingCount >= 2
              ? tokenReader.readPartsTwice(sources, runner)
              : List.of(reader.get());
      for (Map<Tracked, ChangeToken> reading : readings) {
        Map<Tracked, ChangeToken> previous = current;
        List<Tracked> previouslyChanged = changed;
        current = reading;
        changed = listChangedSources(sources, previous, current);
        if (changed.isEmpty()
            || (changed.size() == 1
                && changed.getFirst().isAtomic()
                && changed.equals(previouslyChanged))) {
          if (baseline.excludesReversals(guards, runner)) {
            return changed.isEmpty() ? current : previous;
          }
          baseline.resetToLatest(guards, runner);
          catalogCheck.run();
          // The reading of the next cut must follow the new baseline.
          changed = List.of();
          break;
        }
      }
    }
    throw SnapshotChangedException.createNonRetryable(
        client.getBackendName(),
        "the writes to %s, or the server's %s, never pause; %s"
            .formatted(
                sources.stream().map(Source::name).toList(),
                SessionSnapshot.OTHER_STATEMENTS,
                SessionSnapshot.REMEDY));
  }

  private static List<Tracked> listChangedSources(
      Set<Tracked> sources, Map<Tracked, ChangeToken> previous, Map<Tracked, ChangeToken> current) {
    return sources.stream()
        .filter(
            source ->
                !(previous.get(source) instanceof ChangeToken token
                    && requireNonNull(current.get(source)).hasSameRows(token)))
        .toList();
  }
}
