package dev.shunter.bench.answer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The states that one query may have seen, and the commits that its answer is known to depend on.
 * States that have the same such commits are equivalent. Not thread-safe.
 */
final class StateSpace {
  /** {@code position} is the stream's index within each state of its backend. */
  private record Stream(
      String label,
      int backendIndex,
      int position,
      IntSummaryStatistics counts,
      NavigableSet<Integer> relevantCommits) {}

  private final List<List<List<Integer>>> possibleStates;
  private final List<Stream> streams = new ArrayList<>();
  private boolean areAllCommitsRelevant;

  /** {@code possibleStates} has each backend's states, whose counts follow {@code streamLabels}. */
  StateSpace(List<String> streamLabels, List<List<List<Integer>>> possibleStates) {
    this.possibleStates = possibleStates;
    for (int backendIndex = 0; backendIndex < possibleStates.size(); backendIndex++) {
      List<List<Integer>> states = possibleStates.get(backendIndex);
      for (int position : IntStream.range(0, states.getFirst().size()).toArray()) {
        streams.add(
            new Stream(
                streamLabels.get(streams.size()),
                backendIndex,
                position,
                states.stream().mapToInt(state -> state.get(position)).summaryStatistics(),
                new TreeSet<>(Set.of(0))));
      }
    }
  }

  /** Returns the script that selects the state at one of {@code indexes} in each backend. */
  String formatSelection(ReferenceEngine engine, List<Integer> indexes) {
    StringBuilder script = new StringBuilder();
    for (Stream stream : streams) {
      List<Integer> state =
          possibleStates.get(stream.backendIndex()).get(indexes.get(stream.backendIndex()));
      script.append(
          engine.formatSetState(
              stream.label(),
              state.get(stream.position()),
              stream.counts().getMin(),
              stream.counts().getMax()));
    }
    return script.toString();
  }

  /** Takes notices of the form "LABEL NUMBER", or null if any commit can be relevant. */
  void addRelevantCommits(@Nullable Set<String> notices) {
    if (notices == null) {
      areAllCommitsRelevant = true;
      return;
    }
    for (Stream stream : streams) {
      String prefix = stream.label() + " ";
      notices.stream()
          .filter(notice -> notice.startsWith(prefix))
          .map(notice -> Integer.valueOf(notice.substring(prefix.length())))
          .forEach(stream.relevantCommits()::add);
    }
  }

  /** Returns the index of the earliest of each set of equivalent states, per backend. */
  List<List<Integer>> listDistinctStates() {
    return IntStream.range(0, possibleStates.size()).mapToObj(this::listDistinctStates).toList();
  }

  private List<Integer> listDistinctStates(int backendIndex) {
    List<List<Integer>> states = possibleStates.get(backendIndex);
    Set<List<Integer>> seenCommits = new HashSet<>();
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < states.size(); index++) {
      List<Integer> state = states.get(index);
      List<Integer> lastRelevantCommits =
          streams.stream()
              .filter(stream -> stream.backendIndex() == backendIndex)
              .map(stream -> stream.relevantCommits().floor(state.get(stream.position())))
              .toList();
      if (areAllCommitsRelevant || seenCommits.add(lastRelevantCommits)) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}
