package dev.shunter.bench.answer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches for one state per backend in which the reference gives a recorded answer. Most commits
 * leave an answer unchanged, so it first bisects each backend's states for those that change it.
 * That only orders the search: it reports a mismatch after trying every combination.
 */
final class StateSearch<T> {
  enum Outcome {
    MATCH,
    MISMATCH,
    /** The evaluation limit ended the search. */
    UNDECIDED
  }

  private final List<List<Integer>> possibleStates;
  private final Function<List<Integer>, T> reference;
  private final Predicate<T> isRecordedAnswer;
  private final int evaluationLimit;
  private final Map<List<Integer>, T> answers = new HashMap<>();
  private Outcome outcome = Outcome.MISMATCH;

  /** {@code possibleStates} has the ascending states of each backend. */
  StateSearch(
      List<List<Integer>> possibleStates,
      Function<List<Integer>, T> reference,
      Predicate<T> isRecordedAnswer,
      int evaluationLimit) {
    this.possibleStates = possibleStates;
    this.reference = reference;
    this.isRecordedAnswer = isRecordedAnswer;
    this.evaluationLimit = evaluationLimit;
  }

  Outcome findMatch() {
    List<Integer> earliest = possibleStates.stream().map(List::getFirst).toList();
    List<Integer> latest = possibleStates.stream().map(List::getLast).toList();
    List<TreeSet<Integer>> changingStates =
        earliest.stream().map(state -> new TreeSet<>(Set.of(state))).toList();
    for (List<Integer> base : List.of(earliest, latest)) {
      for (int index = 0; index < base.size(); index++) {
        bisectStates(base, index, possibleStates.get(index), changingStates.get(index));
      }
    }
    evaluateCombinations(earliest, 0, changingStates);
    evaluateCombinations(earliest, 0, possibleStates);
    return outcome;
  }

  /** Adds those of one backend's {@code states} whose answer differs from the previous state's. */
  private void bisectStates(
      List<Integer> base, int backendIndex, List<Integer> states, Set<Integer> changingStates) {
    if (Objects.equals(
        evaluateStates(replaceState(base, backendIndex, states.getFirst())),
        evaluateStates(replaceState(base, backendIndex, states.getLast())))) {
      return;
    }
    if (states.size() <= 2) {
      changingStates.add(states.getLast());
    } else {
      int middle = states.size() / 2;
      bisectStates(base, backendIndex, states.subList(0, middle + 1), changingStates);
      bisectStates(base, backendIndex, states.subList(middle, states.size()), changingStates);
    }
  }

  private void evaluateCombinations(
      List<Integer> base, int backendIndex, List<? extends Collection<Integer>> states) {
    if (backendIndex == base.size()) {
      evaluateStates(base);
    } else if (outcome == Outcome.MISMATCH) {
      for (int state : states.get(backendIndex)) {
        evaluateCombinations(replaceState(base, backendIndex, state), backendIndex + 1, states);
      }
    }
  }

  /** Returns null once the search has ended. */
  private @Nullable T evaluateStates(List<Integer> states) {
    if (outcome == Outcome.MISMATCH && !answers.containsKey(states)) {
      if (answers.size() == evaluationLimit) {
        outcome = Outcome.UNDECIDED;
      } else if (isRecordedAnswer.test(answers.computeIfAbsent(states, reference))) {
        outcome = Outcome.MATCH;
      }
    }
    return outcome == Outcome.MISMATCH ? answers.get(states) : null;
  }

  private static List<Integer> replaceState(List<Integer> states, int backendIndex, int state) {
    List<Integer> result = new ArrayList<>(states);
    result.set(backendIndex, state);
    return result;
  }
}
