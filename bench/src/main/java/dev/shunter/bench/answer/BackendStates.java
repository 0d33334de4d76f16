package dev.shunter.bench.answer;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.write.Commit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The states that one backend may have had. A state is the number of visible commits of each
 * stream. A commit becomes visible at an unknown instant between its start and its end, so
 * overlapping commits of different streams can have either order. Immutable.
 */
final class BackendStates {
  /** A state that can have existed from {@code startNanos} to {@code endNanos}. */
  private record State(List<Integer> commitCounts, long startNanos, long endNanos) {}

  private final List<List<Commit>> streams;
  private final List<Set<String>> tableNamesByStream;
  private final List<State> statesByStart = new ArrayList<>();

  /** {@code streams} has the commits of each stream, in order. */
  BackendStates(List<List<Commit>> streams) {
    this.streams = streams;
    tableNamesByStream =
        streams.stream()
            .map(
                commits ->
                    commits.stream()
                        .flatMap(commit -> commit.changes().stream())
                        .map(change -> change.getTable().name())
                        .collect(Collectors.toSet()))
            .toList();
    addStates(List.of(), -1, Long.MIN_VALUE);
    for (int index = 0; index < streams.size(); index++) {
      for (Commit commit : streams.get(index)) {
        addStates(List.of(), index, commit.startNanos());
      }
    }
    statesByStart.sort(Comparator.comparingLong(State::startNanos));
  }

  /**
   * Returns the states that may have existed while {@code record} ran, oldest first. A stream whose
   * tables the query does not name has the count 0 in all of them.
   */
  List<List<Integer>> listPossibleStates(QueryRecord record) {
    String text = record.query().text().toLowerCase(Locale.ROOT);
    List<Boolean> isRead =
        tableNamesByStream.stream().map(names -> names.stream().anyMatch(text::contains)).toList();
    // A state that starts before an acknowledged commit did lacks that commit.
    long earliestNanos = findLatestAcknowledgedStart(record.startNanos());
    return statesByStart
        .subList(
            countPrefix(statesByStart, state -> state.startNanos() < earliestNanos),
            countPrefix(statesByStart, state -> state.startNanos() < record.endNanos()))
        .stream()
        .filter(state -> state.endNanos() >= record.startNanos())
        .map(
            state ->
                IntStream.range(0, streams.size())
                    .mapToObj(index -> isRead.get(index) ? state.commitCounts().get(index) : 0)
                    .toList())
        .distinct()
        .toList();
  }

  private long findLatestAcknowledgedStart(long nanos) {
    long latestNanos = Long.MIN_VALUE;
    for (List<Commit> commits : streams) {
      int count = countPrefix(commits, commit -> commit.endNanos() < nanos);
      if (count > 0) {
        latestNanos = Math.max(latestNanos, commits.get(count - 1).startNanos());
      }
    }
    return latestNanos;
  }

  /**
   * Adds the states that extend {@code counts}, and whose newest commit is the one that {@code
   * newestStream} starts at {@code nanos}.
   */
  private void addStates(List<Integer> counts, int newestStream, long nanos) {
    if (counts.size() == streams.size()) {
      long endNanos =
          IntStream.range(0, counts.size())
              .filter(index -> counts.get(index) < streams.get(index).size())
              .mapToLong(index -> streams.get(index).get(counts.get(index)).endNanos())
              .min()
              .orElse(Long.MAX_VALUE);
      statesByStart.add(new State(counts, nanos, endNanos));
      return;
    }
    List<Commit> commits = streams.get(counts.size());
    int startedCount = countPrefix(commits, commit -> commit.startNanos() <= nanos);
    int lowestCount =
        counts.size() == newestStream
            ? startedCount
            : countPrefix(commits, commit -> commit.endNanos() < nanos);
    for (int count = lowestCount; count <= startedCount; count++) {
      addStates(Stream.concat(counts.stream(), Stream.of(count)).toList(), newestStream, nanos);
    }
  }

  /** Counts the elements that satisfy {@code condition}, all of which precede the others. */
  private static <T> int countPrefix(List<T> elements, Predicate<T> condition) {
    return -1
        - Collections.binarySearch(
            elements, elements.getFirst(), (element, _) -> condition.test(element) ? -1 : 1);
  }
}
