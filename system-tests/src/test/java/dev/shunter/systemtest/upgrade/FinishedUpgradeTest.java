package dev.shunter.systemtest.upgrade;

import static dev.shunter.systemtest.upgrade.Release.CURRENT;
import static dev.shunter.systemtest.upgrade.Release.PREVIOUS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.PLANNERS;
import static dev.shunter.systemtest.upgrade.UpgradeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A rolling upgrade up to its last restart. */
class FinishedUpgradeTest extends UpgradeFixture {
  @Test
  void finishesARollingUpgradeAndThenRefusesThePreviousRelease() throws Exception {
    for (int planner : PLANNERS) {
      cluster.restart(planner, CURRENT);
    }
    verifyNewStatements();

    cluster.stop(2);
    cluster.launch(2, PREVIOUS);
    assertThat(cluster.getProcess(2).waitUntilEnded(TIMEOUT)).isTrue();
    assertThat(cluster.getProcess(2).getLogFile())
        .content()
        .contains("but this release reads up to");
    cluster.restart(2, CURRENT);
    verifyPlanners();
  }
}
