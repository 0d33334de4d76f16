package dev.shunter.engine.retry;

import static dev.shunter.engine.retry.RetryPolicy.decideRetry;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.engine.retry.RetryPolicy.Fail;
import dev.shunter.engine.retry.RetryPolicy.Retry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  private final SnapshotChangedException conflict = new SnapshotChangedException("sales");

  @Test
  void repeatsThreeTimesForChangedDefinitions() {
    RetryCause cause = new RetryCause.ChangedDefinition(conflict);
    assertThat(decideRetry(cause, nCopies(2, cause))).isEqualTo(Retry.REANALYZE);
    assertThat(decideRetry(cause, nCopies(3, cause))).isEqualTo(new Fail(conflict));
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "1, 4", "2, 2", "600, 2"})
  void repeatsALongerAttemptLessOftenForLostSnapshots(int attemptSeconds, int retryCount) {
    RetryCause cause =
        new RetryCause.LostSnapshot(conflict, Duration.ofSeconds(attemptSeconds).toNanos());
    assertThat(decideRetry(cause, nCopies(retryCount - 1, cause))).isEqualTo(Retry.RERUN);
    assertThat(decideRetry(cause, nCopies(retryCount, cause))).isEqualTo(new Fail(conflict));
  }

  @Test
  void failsAtOnceIfTheConnectorHasRetried() {
    var error = SnapshotChangedException.createNonRetryable("sales", "no remedy");
    assertThat(decideRetry(new RetryCause.LostSnapshot(error, 0), List.of()))
        .isEqualTo(new Fail(error));
  }

  @Test
  void otherCausesNeitherNeedNorSpendABudget() {
    RetryCause lostSnapshot = new RetryCause.LostSnapshot(conflict, 0);
    RetryCause changedDefinition = new RetryCause.ChangedDefinition(conflict);
    Map<RetryCause, Retry> expectedActions =
        Map.ofEntries(
            Map.entry(new RetryCause.ChangedView(), Retry.REANALYZE),
            Map.entry(new RetryCause.UntriedForm(), Retry.REANALYZE),
            Map.entry(new RetryCause.ProcessPause(), Retry.REANALYZE),
            Map.entry(new RetryCause.NewerModel(), Retry.REANALYZE),
            Map.entry(new RetryCause.AbandonedLocalPlan(true), Retry.REPLAN),
            Map.entry(
                new RetryCause.LostSnapshot(SnapshotChangedException.createPreemption("sales"), 0),
                Retry.RERUN),
            Map.entry(new RetryCause.RejectedPushdown("sales"), Retry.RERUN),
            Map.entry(new RetryCause.FailedOperator(), Retry.RERUN),
            Map.entry(new RetryCause.OutdatedCopy(), Retry.RERUN),
            Map.entry(new RetryCause.WrongEstimate(), Retry.RERUN),
            Map.entry(new RetryCause.ReplacedStep(), Retry.RERUN));
    expectedActions.forEach(
        (cause, expected) -> {
          assertThat(decideRetry(cause, nCopies(20, lostSnapshot))).isEqualTo(expected);
          assertThat(decideRetry(cause, nCopies(20, changedDefinition))).isEqualTo(expected);
          assertThat(decideRetry(lostSnapshot, nCopies(20, cause))).isEqualTo(Retry.RERUN);
          assertThat(decideRetry(changedDefinition, nCopies(20, cause))).isEqualTo(Retry.REANALYZE);
        });
  }
}
