package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostLearningTest {
  private static final int SHAPE_COUNT = 40;
  private static final int JOIN = WorkFeature.JOINED_ROW.ordinal();
  private static final int SCAN = WorkFeature.SCANNED_ROW.ordinal();

  private final ModelFixture fixture = new ModelFixture();
  private final SplittableRandom noise = new SplittableRandom(1);
  private double addedNanos;

  /** Runs every shape once per round; a third of the shapes have a join. */
  private SiteCosts trainRounds(int roundCount, double joinNanos, double load) {
    return trainRounds(roundCount, joinNanos, load, SHAPE_COUNT);
  }

  private SiteCosts trainRounds(int roundCount, double joinNanos, double load, int shapeCount) {
    for (int round = 0; round < roundCount; round++) {
      List<WorkSample> samples = new ArrayList<>();
      for (int shape = 0; shape < shapeCount; shape++) {
        SplittableRandom sizes = new SplittableRandom(shape);
        float[] features = new float[WorkFeature.COUNT];
        features[WorkFeature.STATEMENT.ordinal()] = 1;
        features[SCAN] = (float) Math.pow(10, sizes.nextDouble(3, 7));
        features[JOIN] = shape % 3 == 0 ? (float) Math.pow(10, sizes.nextDouble(4, 6)) : 0;
        double nanos = addedNanos + load * (3e6 + 4 * features[SCAN] + joinNanos * features[JOIN]);
        long measured = (long) (nanos * Math.exp(0.2 * noise.nextGaussian()));
        samples.add(
            new WorkSample("warehouse", Hashes.combine(shape, 0), -1, features, measured, false));
      }
      fixture.trainWork(samples);
    }
    return fixture.getModel().sites().find(Hashes.hashText("warehouse"));
  }

  private static double getLoadedNanos(SiteCosts site, int feature) {
    return site.unitNanos()[feature] * Math.exp(site.logLoad());
  }

  @Test
  void learnsUnitCostsTenTimesFromThePrior() {
    SiteCosts site = trainRounds(20, 1000, 1);
    assertThat(getLoadedNanos(site, SCAN)).isBetween(3.0, 5.0);
    assertThat(getLoadedNanos(site, JOIN)).isBetween(750.0, 1250.0);
  }

  @Test
  void unmeasuredOperatorsOfASlowSiteAreSlowToo() {
    SiteCosts site = trainRounds(20, 100, 100);
    assertThat(getLoadedNanos(site, WorkFeature.SORTED_ROW.ordinal()))
        .isGreaterThan(4 * WorkFeature.SORTED_ROW.getPriorNanos());
  }

  @Test
  void fixedCostsDoNotReplaceARowCostThatIsFarAboveItsPrior() {
    List<WorkSample> samples = new ArrayList<>();
    for (int rowCount : new int[] {2, 16, 17, 18, 128, 510, 511, 512, 513, 2000}) {
      float[] features = new float[WorkFeature.COUNT];
      features[WorkFeature.STATEMENT.ordinal()] = 1;
      features[SCAN] = rowCount;
      samples.add(
          new WorkSample(
              "warehouse", rowCount, -1, features, 4_000_000 + 100_000L * rowCount, false));
    }
    fixture.trainWork(samples);
    assertThat(getLoadedNanos(trainRounds(0, 0, 1), SCAN)).isBetween(50_000.0, 150_000.0);
  }

  @Test
  void attributesASlowOperatorToThatOperator() {
    trainRounds(20, 1000, 1);
    SiteCosts site = trainRounds(10, 20_000, 1);
    assertThat(getLoadedNanos(site, JOIN)).isBetween(14_000.0, 26_000.0);
    assertThat(getLoadedNanos(site, SCAN)).isBetween(2.5, 6.0);
    assertThat(site.driftTime()).isPositive();
  }

  @Test
  void carriesASlowOperatorOverToTheShapesThatHaveNotRun() {
    trainRounds(20, 1000, 1);
    int idleJoinShape = 39;
    int idleScanShape = 38;
    double joinBefore = getSummaryNanos(idleJoinShape);
    double scanBefore = getSummaryNanos(idleScanShape);
    trainRounds(10, 10_000, 1, SHAPE_COUNT / 2);
    assertThat(getSummaryNanos(idleJoinShape) / joinBefore).isBetween(4.0, 15.0);
    assertThat(getSummaryNanos(idleScanShape)).isEqualTo(scanBefore);
  }

  /** WEB21. */
  @Test
  void driftOfOneScanKeepsTheCostOfAJoinThatHasNotRunSince() {
    fixture.trainWork(
        List.of(createSample(1, JOIN, 6e4f, 9_000_000), createSample(1, JOIN, 6e4f, 9_000_000)));
    for (int round = 0; round < 10; round++) {
      fixture.trainWork(listScanSamples(1));
    }
    SiteCosts before = trainRounds(0, 0, 1);
    for (int round = 0; round < 10; round++) {
      fixture.trainWork(listScanSamples(5));
    }
    SiteCosts after = trainRounds(0, 0, 1);

    assertThat(after.driftTime()).isPositive();
    assertThat(after.unitNanos()[JOIN] / before.unitNanos()[JOIN]).isBetween(0.85f, 1.15f);
    assertThat(after.logDeviations()[JOIN]).isLessThan(0.7f * SiteCosts.UNMEASURED_LOG_DEVIATION);
  }

  private static List<WorkSample> listScanSamples(int lastSlowdown) {
    return LongStream.rangeClosed(2, 9)
        .mapToObj(
            shape ->
                createSample(
                    shape,
                    SCAN,
                    1L << (2 * shape + 4),
                    (3_000_000 + (4L << (2 * shape + 4))) * (shape == 9 ? lastSlowdown : 1)))
        .toList();
  }

  private static WorkSample createSample(long shape, int feature, float rowCount, long nanos) {
    float[] features = new float[WorkFeature.COUNT];
    features[WorkFeature.STATEMENT.ordinal()] = 1;
    features[feature] = rowCount;
    return new WorkSample("warehouse", shape, -1, features, nanos, false);
  }

  @ParameterizedTest
  @CsvSource({
    "1e18, 1",
    "1e12, 1000",
    "1, 9000000000000000000",
    "1e6, 600000000000",
    "NaN, 1000",
    "Infinity, 1000"
  })
  void fewExtremeSamplesChangeNoUnitCostMuch(float rowCount, long nanos) {
    SiteCosts before = trainRounds(20, 1000, 1);
    for (int feature : new int[] {SCAN, JOIN, WorkFeature.SORTED_ROW.ordinal()}) {
      float[] features = new float[WorkFeature.COUNT];
      features[WorkFeature.STATEMENT.ordinal()] = 1;
      features[feature] = rowCount;
      fixture.trainWork(List.of(new WorkSample("warehouse", feature, -2, features, nanos, false)));
    }
    SiteCosts after = trainRounds(5, 1000, 1);
    for (int feature = 0; feature < WorkFeature.COUNT; feature++) {
      assertThat(after.unitNanos()[feature] / before.unitNanos()[feature]).isBetween(0.7f, 1.4f);
    }
  }

  @Test
  void manySmallShapesDoNotEvictTheLargeOnes() {
    trainRounds(20, 50_000, 1);
    float[] features = new float[WorkFeature.COUNT];
    features[WorkFeature.STATEMENT.ordinal()] = 1;
    for (long round = 0; round < 20; round++) {
      fixture.trainWork(
          LongStream.range(round * 3000, (round + 1) * 3000)
              .mapToObj(
                  shape ->
                      new WorkSample(
                          "warehouse", Hashes.combine(shape, 1), -2, features, 3_000_000, false))
              .toList());
    }
    assertThat(getLoadedNanos(trainRounds(0, 0, 1), JOIN)).isBetween(35_000.0, 70_000.0);
  }

  private double getSummaryNanos(int shape) {
    return Math.exp(fixture.getModel().summaries().find(Hashes.combine(shape, 0)).logNanos());
  }

  @Test
  void loadReturnsAfterRepeatedUnevenSaturation() {
    trainRounds(20, 1000, 1);
    for (int cycle = 0; cycle < 12; cycle++) {
      // Queueing adds the same delay to every statement, which slows the shortest ones most.
      for (double queueNanos = 2e6; queueNanos < 1e9; queueNanos *= 1.5) {
        addedNanos = queueNanos;
        trainRounds(1, 1000, 1);
      }
      addedNanos = 0;
      trainRounds(12, 1000, 1);
    }
    SiteCosts site = trainRounds(20, 1000, 1);
    assertThat(Math.exp(site.logLoad())).isBetween(0.45, 2.0);
    assertThat(getLoadedNanos(site, SCAN)).isBetween(2.5, 6.0);
  }

  @Test
  void attributesASpikeToTheLoadAndRecovers() {
    SiteCosts before = trainRounds(20, 1000, 1);
    SiteCosts during = trainRounds(6, 1000, 8);
    assertThat(Math.exp(during.logLoad() - before.logLoad())).isBetween(5.0, 10.0);
    assertThat(during.unitNanos()[JOIN] / before.unitNanos()[JOIN]).isBetween(0.75f, 1.35f);
    assertThat(getLoadedNanos(trainRounds(12, 1000, 1), JOIN)).isBetween(750.0, 1350.0);
  }
}
