package dev.shunter.bench.answer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Searches for one state per backend in which the reference gives a recorded answer. It first
 * follows answers that come closer, and then bisects for the commits that change the answer. That
 * only orders the search: it reports a mismatch after trying every combination.
 */
final class StateSearch<T> {
  enum Outcome {
    MATCH,
    MISMATCH,
    /** The evaluation limit or the deadline ended the search. */
    UNDECIDED
  }

  private static final int EVALUATIONS_PER_RESTART = 128;

  private final List<List<Integer>> possibleStates;
  private final Function<List<Integer>, T> reference;
  private final ToDoubleFunction<T> distance;
  private final int evaluationLimit;
  private final Instant deadline;
  private final Map<List<Integer>, T> answers = new HashMap<>();
  private Outcome outcome = Outcome.MISMATCH;

  /**
   * {@code possibleStates} has the ascending states of each backend. {@code distance} is 0 only for
   * the recorded answer.
   */
  StateSearch(
      List<List<Integer>> possibleStates,
      Function<List<Integer>, T> reference,
      ToDoubleFunction<T> distance,
      int evaluationLimit,
      Instant deadline) {
    this.possibleStates = possibleStates;
    this.reference = reference;
    this.distance = distance;
    this.evaluationLimit = evaluationLimit;
    this.deadline = deadline;
  }

  Outcome findMatch() {
    List<Integer> earliest = possibleStates.stream().map(List::getFirst).toList();
    List<Integer> latest = possibleStates.stream().map(List::getLast).toList();
    descendFrom(earliest);
    descendFrom(latest);
    RandomGenerator random = new SplittableRandom(evaluationLimit);
    for (int index = 0; index < evaluationLimit / EVALUATIONS_PER_RESTART; index++) {
      descendFrom(
          possibleStates.stream()
              .map(states -> states.get(random.nextInt(states.size())))
              .toList());
    }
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

  /** Moves to closer answers, one backend at a time, in steps of halving length. */
  private void descendFrom(List<Integer> start) {
    List<Integer> best = start;
    double bestDistance = measureDistance(best);
    int largestCount = possibleStates.stream().mapToInt(List::size).max().orElse(0);
    for (int divisor = 1; divisor < 2 * largestCount && outcome == Outcome.MISMATCH; divisor *= 2) {
      for (int backendIndex = 0; backendIndex < best.size(); backendIndex++) {
        List<Integer> states = possibleStates.get(backendIndex);
        int position = Collections.binarySearch(states, best.get(backendIndex));
        int step = Math.ceilDiv(states.size(), divisor);
        for (int next : List.of(position + step, position - step)) {
          List<Integer> candidate =
              replaceState(best, backendIndex, states.get(Math.clamp(next, 0, states.size() - 1)));
          double candidateDistance = measureDistance(candidate);
          if (candidateDistance < bestDistance) {
            best = candidate;
            bestDistance = candidateDistance;
          }
        }
      }
    }
  }

  private double measureDistance(List<Integer> states) {
    T answer = evaluateStates(states);
    return answer == null ? Double.POSITIVE_INFINITY : distance.applyAsDouble(answer);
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
      if (answers.size() == evaluationLimit || Instant.now().isAfter(deadline)) {
        outcome = Outcome.UNDECIDED;
      } else if (distance.applyAsDouble(answers.computeIfAbsent(states, reference)) == 0) {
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
