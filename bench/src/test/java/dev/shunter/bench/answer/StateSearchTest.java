package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.answer.StateSearch.Outcome;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateSearchTest {
  private static final List<Integer> MANY_STATES = IntStream.range(0, 10_000).boxed().toList();
  private static final List<Integer> FEW_STATES = List.of(0, 1, 2, 3, 4);

  @Test
  void findsAMatchAmongManyStatesWithFewEvaluations() {
    Function<List<Integer>, String> reference =
        states -> states.get(0) / 3000 + "," + states.get(1) / 4000;
    assertThat(
            new StateSearch<>(List.of(MANY_STATES, MANY_STATES), reference, "2,1"::equals, 200)
                .findMatch())
        .isEqualTo(Outcome.MATCH);
  }

  @Test
  void findsAnAnswerThatALaterCommitReverses() {
    assertThat(
            new StateSearch<>(
                    List.of(FEW_STATES, FEW_STATES),
                    List.of(1, 3)::equals,
                    Boolean.TRUE::equals,
                    25)
                .findMatch())
        .isEqualTo(Outcome.MATCH);
  }

  @Test
  void reportsAMismatchOnlyAfterEveryCombination() {
    assertThat(
            new StateSearch<>(List.of(FEW_STATES, FEW_STATES), _ -> "a", "b"::equals, 25)
                .findMatch())
        .isEqualTo(Outcome.MISMATCH);
    assertThat(
            new StateSearch<>(List.of(FEW_STATES, FEW_STATES), _ -> "a", "b"::equals, 24)
                .findMatch())
        .isEqualTo(Outcome.UNDECIDED);
  }

  @Test
  void evaluatesOnceWithoutWriters() {
    assertThat(new StateSearch<>(List.of(), _ -> "a", "a"::equals, 1).findMatch())
        .isEqualTo(Outcome.MATCH);
    assertThat(new StateSearch<>(List.of(), _ -> "a", "b"::equals, 1).findMatch())
        .isEqualTo(Outcome.MISMATCH);
  }
}
