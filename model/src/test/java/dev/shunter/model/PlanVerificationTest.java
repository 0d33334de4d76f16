package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlanVerificationTest {
  private static final long CLASS_KEY = 5;
  private static final long FIRST = 11;
  private static final long SECOND = 13;
  private static final long THIRD = 17;

  private final ModelFixture fixture = new ModelFixture();

  private void addRuns(long planId, long nanos, int runCount) {
    for (int run = 0; run < runCount; run++) {
      fixture.trainPlans(
          new PlanSample(1, CLASS_KEY, planId, new byte[0], nanos, nanos, 0, false, 0, 0, 0));
    }
  }

  private void addPair(long planId, long nanos, long bestNanos) {
    long bestId = getHistory().getBestPlan().planId();
    fixture.trainPlans(
        new PlanSample(
            1,
            CLASS_KEY,
            planId,
            new byte[0],
            nanos,
            nanos,
            0,
            false,
            bestId,
            bestNanos,
            bestNanos));
  }

  private PlanHistory getHistory() {
    return fixture.getModel().histories().find(CLASS_KEY);
  }

  @BeforeEach
  void establishFirstPlan() {
    addRuns(FIRST, 10_000, 8);
  }

  @Test
  void challengerTakesOverAfterTwoPairsButNotOne() {
    addPair(SECOND, 2_000, 10_000);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
    addPair(SECOND, 2_000, 10_000);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(SECOND);
    assertThat(getHistory().isValidPlan(FIRST)).isFalse();
  }

  @Test
  void coldFirstRunsDoNotHideALaterSlowdown() {
    addRuns(FIRST, 5_000, 100);
    addRuns(FIRST, 20_000, 20);
    assertThat(getHistory().driftCount()).isOne();
  }

  @Test
  void slowdownThatTheLoadExplainsIsNoDrift() {
    addPair(SECOND, 30_000, 10_000);
    for (int run = 0; run < 10; run++) {
      fixture.trainPlans(
          new PlanSample(1, CLASS_KEY, FIRST, new byte[0], 200_000, 200_000, 3, false, 0, 0, 0));
    }
    assertThat(getHistory().driftCount()).isZero();
  }

  @Test
  void slowdownOfMostClassesIsDriftOnlyIfItIsLarge() {
    for (long nanos : new long[] {10_000, 40_000, 10_000, 100_000}) {
      List<PlanSample> samples =
          LongStream.range(0, 10)
              .mapToObj(
                  classKey ->
                      new PlanSample(
                          1, classKey, FIRST, new byte[0], nanos, nanos, 0, false, 0, 0, 0))
              .toList();
      for (int round = 0; round < 100; round++) {
        fixture.trainPlans(samples.toArray(PlanSample[]::new));
      }
      assertThat(getHistory().driftCount()).isEqualTo(nanos == 100_000 ? 1 : 0);
    }
  }

  @Test
  void equalPlansDoNotOscillate() {
    SplittableRandom noise = new SplittableRandom(3);
    for (int run = 0; run < 200; run++) {
      long challenger = getHistory().getBestPlan().planId() == FIRST ? SECOND : FIRST;
      addPair(challenger, (long) (10_000 * Math.exp(0.2 * noise.nextGaussian())), 10_000);
    }
    assertThat(getHistory().changeCount()).isLessThanOrEqualTo(1);
  }

  @Test
  void delayedRunsOfTheIncumbentDoNotPromoteASlowerPlan() {
    addRuns(FIRST, 10_000, 1100);
    for (int index = 0; index < 2; index++) {
      addRuns(FIRST, 200_000, 1);
      addPair(SECOND, 60_000, 200_000);
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
  }

  @Test
  void runThatIsCutOffIsALossOnlyBeyondTheTimeOfItsRival() {
    long second = 1_000_000_000;
    for (long nanos : new long[] {10 * second, 10 * second, 1500 * second}) {
      fixture.trainPlans(
          new PlanSample(
              1,
              CLASS_KEY,
              SECOND,
              new byte[0],
              nanos,
              nanos,
              0,
              true,
              FIRST,
              600 * second,
              600 * second));
      assertThat(getHistory().findPlan(SECOND).comparison().isRejected())
          .isEqualTo(nanos > 600 * second);
    }
    assertThat(getHistory().findPlan(SECOND).comparison().pairCount()).isOne();
  }

  @Test
  void slowFirstRunCountsAsWarmUp() {
    addPair(SECOND, 100_000_000, 10_000);
    assertThat(getHistory().findPlan(SECOND).comparison().pairCount()).isZero();
  }

  @Test
  void driftReopensTheTestOfARejectedPlan() {
    addPair(SECOND, 30_000, 10_000);
    addPair(SECOND, 30_000, 10_000);
    assertThat(getHistory().findPlan(SECOND).comparison().isRejected()).isTrue();
    addRuns(FIRST, 200_000, 3);
    assertThat(getHistory().findPlan(SECOND).isStale()).isTrue();
    addPair(SECOND, 30_000, 200_000);
    addPair(SECOND, 30_000, 200_000);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(SECOND);
  }

  @Test
  void workOutweighsOnlyASmallDifferenceInLatency() {
    for (int pair = 0; pair < 8; pair++) {
      fixture.trainPlans(
          new PlanSample(
              1, CLASS_KEY, SECOND, new byte[0], 1_000, 20_000, 0, false, FIRST, 10_000, 10_000));
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
    for (int pair = 0; pair < 3; pair++) {
      fixture.trainPlans(
          new PlanSample(
              1, CLASS_KEY, THIRD, new byte[0], 15_000, 3_000, 0, false, FIRST, 10_000, 10_000));
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(THIRD);
  }

  @Test
  void frequentClassNeedsFiveConsistentPairs() {
    addRuns(FIRST, 10_000, 1000);
    for (long nanos : new long[] {500, 500, 500, 200_000, 500}) {
      addPair(SECOND, nanos, 10_000);
    }
    for (int pair = 0; pair < 5; pair++) {
      assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
      addPair(THIRD, 3_000, 10_000);
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(THIRD);
  }

  /** The second pair is a loss because its run was delayed. */
  @Test
  void rareClassPromotesAFarFasterPlanByItsFifthRunDespiteOneLoss() {
    for (long nanos : new long[] {1_500, 20_000, 1_500, 1_000, 1_000}) {
      assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
      addRuns(FIRST, 10_000, 3);
      addPair(SECOND, nanos, 10_000);
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(SECOND);
  }

  @Test
  void largeWinConfirmsTheExpiredWinsOfAChallenger() {
    expireOneWin();
    addPair(SECOND, 1_000, 10_000);
    assertThat(getHistory().findPlan(SECOND).comparison().pairCount()).isEqualTo(2);
  }

  @Test
  void smallWinDoesNotConfirmTheExpiredWinsOfAChallenger() {
    expireOneWin();
    addPair(SECOND, 8_000, 10_000);
    assertThat(getHistory().findPlan(SECOND).comparison().pairCount()).isOne();
  }

  private void expireOneWin() {
    addRuns(FIRST, 100_000, 4);
    addPair(SECOND, 10_000, 100_000);
    addRuns(FIRST, 10_000, 5);
    assertThat(getHistory().findPlan(SECOND).isStale()).isTrue();
  }

  @Test
  void fluctuatingCostIsOneDriftAndOnePairConfirmsARejection() {
    addPair(SECOND, 30_000, 10_000);
    addPair(SECOND, 30_000, 10_000);
    for (int cycle = 0; cycle < 10; cycle++) {
      addRuns(FIRST, 30_000, 10);
      addRuns(FIRST, 10_000, 10);
    }
    addPair(SECOND, 30_000, 10_000);
    assertThat(getHistory().driftCount()).isOne();
    assertThat(getHistory().findPlan(SECOND))
        .matches(plan -> !plan.isStale() && plan.comparison().pairCount() == 2);
  }

  @Test
  void rejectionUnderACommonDelayExpiresWithTheDelay() {
    addRuns(FIRST, 500_000, 10);
    addPair(SECOND, 1_000_000, 500_000);
    addPair(SECOND, 1_000_000, 500_000);
    assertThat(getHistory().findPlan(SECOND).isStale()).isFalse();
    addRuns(FIRST, 10_000, 5);
    assertThat(getHistory().findPlan(SECOND).isStale()).isTrue();
  }

  @Test
  void driftKeepsThePairsThatAChallengerHasWon() {
    addRuns(FIRST, 10_000, 1000);
    for (int pair = 0; pair < 4; pair++) {
      addPair(SECOND, 30_000, 200_000);
    }
    addRuns(FIRST, 200_000, 3);
    addPair(SECOND, 30_000, 200_000);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(SECOND);
  }

  private void addTimeout() {
    var timeout =
        new PlanSample(
            1, CLASS_KEY, FIRST, new byte[0], 250_000_000, 250_000_000, 0, true, 0, 0, 0);
    fixture.trainPlans(
        timeout,
        new PlanSample(
            1,
            CLASS_KEY,
            SECOND,
            new byte[0],
            25_000,
            25_000,
            0,
            false,
            FIRST,
            250_000_000,
            250_000_000));
  }

  /** HIST1620. The fallback takes 2.5 times the incumbent's usual time. */
  @Test
  void oneTimeoutChangesNoPlan() {
    addTimeout();
    addRuns(FIRST, 10_000, 100);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
  }

  @Test
  void pairsOfRepeatedTimeoutsReplaceThePlanInTheThirdRound() {
    for (int round = 0; round < 3; round++) {
      assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
      addTimeout();
    }
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(SECOND);
  }

  @Test
  void runsWithoutARivalPromoteNoPlanUnderLoad() {
    addRuns(FIRST, 1_000_000, 10);
    addRuns(SECOND, 100_000, 10);
    assertThat(getHistory().getBestPlan().planId()).isEqualTo(FIRST);
  }

  @Test
  void slowRunsWithoutARivalRejectNoPlan() {
    addRuns(SECOND, 500_000_000, 5);
    assertThat(getHistory().findPlan(SECOND).comparison().pairCount()).isZero();
  }

  @Test
  void promotionInvariantHoldsAfterAnySamples() {
    SplittableRandom random = new SplittableRandom(7);
    int coveredCount = 0;
    for (int round = 0; round < 5000; round++) {
      long planId = random.nextLong(1, 5);
      double queryFactor = Math.exp(random.nextGaussian() + 2 * Math.sin(round / 200.0));
      long nanos = (long) (1e6 * queryFactor * Math.exp(0.4 * random.nextGaussian()));
      fixture.trainPlans(
          new PlanSample(
              1,
              CLASS_KEY,
              planId,
              new byte[0],
              nanos,
              nanos,
              0,
              random.nextInt(10) == 0,
              getHistory().getBestPlan().planId(),
              (long) (1e6 * queryFactor),
              (long) (1e6 * queryFactor)));
      PlanHistory history = getHistory();
      double incumbentCost =
          Math.exp(Math.min(history.getBestPlan().logCost(), history.baseline().logCost()));
      for (PlanRecord plan : history.getChallengers()) {
        if (plan.comparison().pairCount() >= 5 && !plan.isStale()) {
          coveredCount++;
          assertThat(incumbentCost).isLessThanOrEqualTo(1.5001 * Math.exp(plan.logCost()));
        }
      }
    }
    assertThat(coveredCount).isGreaterThan(1000);
  }
}
