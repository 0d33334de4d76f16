package dev.shunter.systemtest.upgrade;

import static dev.shunter.systemtest.upgrade.Release.CURRENT;
import static dev.shunter.systemtest.upgrade.Release.PREVIOUS;

import org.junit.jupiter.api.Test;

/** The data directories and the backup that the previous release has written. */
class UpgradedDataTest extends UpgradeFixture {
  @Test
  void opensTheDirectoriesOfKilledPlannersAndRestoresTheirBackup() throws Exception {
    cluster.runCommand(PREVIOUS, 0, "cluster backup " + cluster.getBackupFile());
    cluster.killAll();
    cluster.startAll(CURRENT);
    verifyPlanners();
    verifyNewStatements();

    cluster.killAll();
    cluster.deleteDataDirectories();
    cluster.runCommand(
        CURRENT,
        0,
        "cluster restore %s --above-version=%d"
            .formatted(cluster.getBackupFile(), getHighestVersion()));
    cluster.startAll(CURRENT);
    verifyPlanners();
    assertRefused("42P01", 0, "admin", "TABLE reports.of_role");
    verifyNewStatements();
  }
}
