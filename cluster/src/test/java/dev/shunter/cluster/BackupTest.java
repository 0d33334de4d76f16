package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.Backups;
import dev.shunter.cluster.protocol.ForcedRecovery;
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KC20: the procedure of docs/cluster.md for a cluster that has lost every disk. */
class BackupTest {
  /** The disks are those of a cluster that was stopped at the time of the backup. */
  @Test
  @KnownBug(id = "KC20", symptom = "version after the restore")
  void keepsTheVersionIfEveryMemberStartsFromABackup(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 1)) {
      cluster.startAndWait(0);
      cluster.stopNode(0);
      cluster.backUpDisk(0);
      cluster.startAndWait(0);
      storeDefinition(cluster.getNode(0), "after", 10);
      long lastVersion = cluster.getNode(0).beginStatement().finish().version();
      cluster.stopNode(0);

      cluster.restoreDisk(0);
      cluster.startAndWait(0);

      assertThat(cluster.getNode(0).beginStatement().finish().version())
          .as("version after the restore")
          .isGreaterThanOrEqualTo(lastVersion);
    }
  }

  /** KC20 */
  @Test
  void restoresABackupFileAboveTheNamedVersion(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("backup");
    try (var cluster = new LocalCluster(directory, 3);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1, 2);
      cluster.commitRecords(0, 5);
      cluster.assertRecordsTrainedOnce();
      storeDefinition(cluster.getNode(0), "before", 10);
      Backups.writeFile(file, admin.readBackup());
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThatThrownBy(() -> Backups.writeFile(file, new byte[1]))
          .hasMessageContaining("already exists");
      storeDefinition(cluster.getNode(0), "after", 10);
      assertThatThrownBy(() -> cluster.restoreBackup(1, file, 0)).hasMessageContaining("in use");
      cluster.close();
      assertThatThrownBy(() -> cluster.restoreBackup(1, file, 0)).hasMessageContaining("not empty");

      long aboveVersion = ForcedRecovery.MAXIMUM_VERSION;
      for (int index = 0; index < 3; index++) {
        cluster.wipeDisk(index);
        cluster.restoreBackup(index, file, aboveVersion);
        cluster.startNode(index);
      }
      cluster.waitForRefusal(0, "the data directories of node1, node2 belong to another cluster");
      for (int index = 1; index < 3; index++) {
        cluster.stopNode(index);
        cluster.wipeDisk(index);
      }
      cluster.startAndWait(1, 2);
      assertThat(readDefinitionKeys(cluster.getNode(2))).containsExactly("before");
      assertThat(cluster.getNode(2).beginStatement().finish().version())
          .isGreaterThan(aboveVersion);
      cluster.commitRecords(1, 5);
      cluster.assertRecordsTrainedOnce();
    }
  }

  @Test
  void refusesAFileThatIsNoBackup(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 1)) {
      Path file = directory.resolve("backup");
      assertThatThrownBy(() -> cluster.restoreBackup(0, file, 0))
          .hasMessageContaining("no readable file");
      Files.writeString(file, "node: {name: node0}");
      assertThatThrownBy(() -> cluster.restoreBackup(0, file, 0))
          .hasMessageContaining("is no backup");
      assertThat(cluster.getDataDirectory(0)).doesNotExist();
    }
  }

  /** CORE50. The third and fourth restores use a backup from just after a forced recovery. */
  @Test
  void restoresOneBackupRepeatedlyWithoutLoweringTheVersion(@TempDir Path directory)
      throws Exception {
    try (var cluster = new LocalCluster(directory, 2);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1);
      long lastVersion = 0;
      for (int index = 0; index < 4; index++) {
        cluster.close();
        if (index % 2 == 0) {
          cluster.backUpDisk(0);
        }
        cluster.wipeDisk(1);
        cluster.restoreDisk(0);
        cluster.startNode(0);
        cluster.waitForRefusal(0, "waits for node1");
        admin.forceRecovery(Set.of("node1"), 0);

        assertThat(cluster.getNode(0).beginStatement().finish().version())
            .isGreaterThan(lastVersion);
        cluster.startNode(1);
        admin.addMember(cluster.getMembers().get(1));
        assertThat(cluster.getNode(0).waitUntilReady(TIMEOUT)).isTrue();
        storeDefinition(cluster.getNode(0), "view" + index, 10);
        lastVersion = cluster.getNode(0).beginStatement().finish().version();
      }
    }
  }

  /** CORE54. */
  @Test
  void keepsARestoreWhenAMemberOfEarlierRecoveriesReturns(@TempDir Path directory)
      throws Exception {
    try (var cluster = new LocalCluster(directory, 2);
        var admin = cluster.connectAdmin()) {
      cluster.startAndWait(0, 1);
      cluster.stopNode(0);
      cluster.backUpDisk(0);
      for (int index = 0; index < 3; index++) {
        if (index > 0) {
          cluster.wipeDisk(0);
          cluster.startNode(0);
          admin.addMember(cluster.getMembers().getFirst());
        }
        cluster.close();
        cluster.startNode(1);
        cluster.waitForRefusal(1, "waits for node0");
        admin.forceRecovery(Set.of("node0"), 0);
      }
      cluster.close();
      cluster.restoreDisk(0);
      cluster.startNode(0);
      cluster.waitForRefusal(0, "waits for node1");
      admin.forceRecovery(Set.of("node1"), 0);
      storeDefinition(cluster.getNode(0), "after", 10);

      cluster.startNode(1);

      cluster.waitForRefusal(1, "is not a member of the cluster of node0");
      assertThat(readDefinitionKeys(cluster.getNode(0))).containsExactly("after");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restoresOneBackupWithoutLoweringTheVersion(int memberCount, @TempDir Path directory)
      throws Exception {
    try (var cluster = new LocalCluster(directory, memberCount);
        var admin = cluster.connectAdmin()) {
      int[] indexes = IntStream.range(0, memberCount).toArray();
      cluster.startAndWait(indexes);
      storeDefinition(cluster.getNode(0), "before", 10);
      cluster.commitRecords(0, 5);
      cluster.assertRecordsTrainedOnce();
      cluster.stopNode(0);
      cluster.backUpDisk(0);
      cluster.startAndWait(0);
      storeDefinition(cluster.getNode(0), "after", 10);
      long lastVersion = cluster.getNode(0).beginStatement().finish().version();
      cluster.close();
      for (int index : indexes) {
        cluster.wipeDisk(index);
      }

      cluster.restoreDisk(0);
      cluster.startNode(0);
      cluster.waitForRefusal(0, "waits for node1");
      List<Member> others = cluster.getMembers().subList(1, memberCount);
      admin.forceRecovery(others.stream().map(Member::name).collect(Collectors.toSet()), 0);
      for (int index = 1; index < memberCount; index++) {
        cluster.startNode(index);
        admin.addMember(cluster.getMembers().get(index));
      }

      for (int index : indexes) {
        assertThat(cluster.getNode(index).waitUntilReady(TIMEOUT)).isTrue();
        assertThat(readDefinitionKeys(cluster.getNode(index))).containsExactly("before");
        assertThat(cluster.getNode(index).beginStatement().finish().version())
            .isGreaterThan(lastVersion);
      }
      cluster.assertRecordsTrainedOnce();
    }
  }
}
