package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.answer.StateSearch.Outcome;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateSearchTest {
  private static final List<Integer> MANY_STATES = IntStream.range(0, 10_000).boxed().toList();
  private static final List<Integer> FEW_STATES = List.of(0, 1, 2, 3, 4);

  @Test
  void findsAMatchAmongManyStatesWithFewEvaluations() {
    List<List<Integer>> states = List.of(MANY_STATES, MANY_STATES);
    assertThat(findMatch(states, pair -> pair.get(0) / 3000 * 10 + pair.get(1) / 4000, 21, 200))
        .isEqualTo(Outcome.MATCH);
    assertThat(findMatch(states, List::getFirst, 7777, 64)).isEqualTo(Outcome.MATCH);
  }

  @Test
  void findsAnAnswerThatALaterCommitReverses() {
    assertThat(
            findMatch(
                List.of(FEW_STATES, FEW_STATES), pair -> pair.equals(List.of(1, 3)) ? 1 : 0, 1, 25))
        .isEqualTo(Outcome.MATCH);
    assertThat(
            findMatch(
                List.of(MANY_STATES, FEW_STATES),
                pair -> pair.getFirst() / 100 == 33 ? 1 : 0,
                1,
                4096))
        .isEqualTo(Outcome.MATCH);
  }

  @Test
  void reportsAMismatchOnlyAfterEveryCombination() {
    assertThat(findMatch(List.of(FEW_STATES, FEW_STATES), _ -> 0, 1, 25))
        .isEqualTo(Outcome.MISMATCH);
    assertThat(findMatch(List.of(FEW_STATES, FEW_STATES), _ -> 0, 1, 24))
        .isEqualTo(Outcome.UNDECIDED);
  }

  @Test
  void evaluatesOnceWithoutWriters() {
    assertThat(findMatch(List.of(), _ -> 0, 0, 1)).isEqualTo(Outcome.MATCH);
    assertThat(findMatch(List.of(), _ -> 0, 1, 1)).isEqualTo(Outcome.MISMATCH);
  }

  private static Outcome findMatch(
      List<List<Integer>> states,
      Function<List<Integer>, Integer> reference,
      int recordedAnswer,
      int evaluationLimit) {
    return new StateSearch<>(
            states,
            reference,
            answer -> Math.abs(answer - recordedAnswer),
            evaluationLimit,
            Instant.MAX)
        .findMatch();
  }
}
