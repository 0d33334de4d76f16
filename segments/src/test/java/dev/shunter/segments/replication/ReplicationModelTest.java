package dev.shunter.segments.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.segments.replication.ModelBackend.Tracking;
import dev.shunter.segments.replication.ModelQuery.Outcome;
import dev.shunter.segments.replication.SimulatedLink.Defect;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each answer of copies equals the model's in one state that existed while its query ran. The
 * property {@code shunter.seeds} sets the number of scenarios for each kind of tracking.
 */
@Timeout(1800)
final class ReplicationModelTest {
  private static final int SEED_COUNT = Integer.getInteger("shunter.seeds", 10);
  private static final int MAXIMUM_DETECTION_SEED_COUNT = 100;

  @ParameterizedTest
  @EnumSource
  void answersFromOneCurrentState(Tracking tracking) {
    Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomScenario scenario = new RandomScenario(seed, tracking, Defect.NONE);
      outcomes.addAll(assertDoesNotThrow(scenario::runQueries, "seed " + seed));
    }
    assertThat(outcomes.elementSet()).containsExactly(Outcome.values());
    assertThat(outcomes.count(Outcome.HIT)).isGreaterThan(outcomes.size() / 10);
  }

  @ParameterizedTest
  @CsvSource({
    "JOINED_STARTED_ROUND, ROWS",
    "JOINED_STARTED_ROUND, PARTS",
    "ACCEPTED_OLD_REPLY, ROWS",
    "ACCEPTED_OLD_REPLY, VERSION",
    "IGNORED_PENDING_RANGE, ROWS",
    "IGNORED_PENDING_RANGE, FILES",
    "SKIPPED_DELTA, ROWS",
    "CROSSED_FEED_GAP, ROWS",
    "MIXED_INSTANTS, ROWS",
    "LOST_ROW_IMAGES, ROWS",
    "LOST_ROW_IMAGES, NET_ROWS",
    "IGNORED_DENIAL, FILES"
  })
  void findsAWrongAnswerOfEachDefect(Defect defect, Tracking tracking) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < MAXIMUM_DETECTION_SEED_COUNT; seed++) {
                new RandomScenario(seed, tracking, defect).runQueries();
              }
            })
        .hasMessageStartingWith(ModelQuery.WRONG_ANSWER);
  }
}
