package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members whose model code hangs, or reads fewer formats than the others'. */
class FaultyMachineTest {
  @TempDir Path directory;

  private static final class OlderMachine extends CountingMachine {
    @Override
    public int getNewestFormat() {
      return 2;
    }
  }

  @Test
  void replacesALeaderWhoseTrainingHangs() throws Exception {
    var isFirstRun = new AtomicBoolean(true);
    var release = new Semaphore(0);
    var machine =
        new CountingMachine() {
          @Override
          public byte[] train(
              SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
            if (isFirstRun.getAndSet(false)) {
              release.acquireUninterruptibly();
            }
            return super.train(current, records, writeFormat);
          }
        };
    try (var cluster = new LocalCluster(directory, 3)) {
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, machine);
      }
      cluster.startAndWait();
      cluster.commitRecords(0, 20);
      cluster.assertRecordsTrainedOnce();
    } finally {
      release.release();
    }
  }

  @Test
  void writesANewFormatOnlyOnceEveryMemberReadsIt() throws Exception {
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.startNode(2, new OlderMachine());
      cluster.startAndWait(0, 1);
      cluster.stopNode(2);
      cluster.commitRecords(0, 20);
      cluster.assertRecordsTrainedOnce();
      assertThat(cluster.getNode(0).getWriteFormat()).isEqualTo(2);

      cluster.startAndWait(2);
      waitUntil("the format is raised", () -> cluster.getNode(2).getWriteFormat() == 3);

      cluster.stopNode(2);
      assertThatThrownBy(() -> cluster.startNode(2, new OlderMachine()))
          .hasMessageContaining("this release reads up to");
      cluster.wipeDisk(2);
      cluster.startNode(2, new OlderMachine());
      cluster.waitForRefusal(2, "has stopped serving");
    }
  }

  @Test
  void rejectsOnlyTheRecordOfAnUnknownFormat() throws Exception {
    var machine =
        new CountingMachine() {
          @Override
          public byte[] train(
              SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
            if (records.stream().anyMatch(record -> record.length == 1)) {
              throw new UnreadableDataException("format 99");
            }
            return super.train(current, records, writeFormat);
          }
        };
    try (var cluster = new LocalCluster(directory, 1)) {
      cluster.startNode(0, machine);
      cluster.startAndWait();
      cluster.getNode(0).beginStatement().commit(new byte[] {99});
      cluster.commitRecords(0, 20);
      cluster.assertRecordsTrainedOnce();
    }
  }

  @Test
  void stopsAtAnUnreadableDelta() throws Exception {
    var machine =
        new CountingMachine() {
          @Override
          public SortedMap<Long, Integer> applyDelta(
              SortedMap<Long, Integer> model, long version, byte[] delta) {
            if (delta.length > 0) {
              throw new UnreadableDataException("format 4");
            }
            return model;
          }
        };
    try (var cluster = new LocalCluster(directory, 3)) {
      cluster.startNode(0, machine);
      cluster.startAndWait(1, 2);
      cluster.commitRecords(1, 20);
      cluster.waitForRefusal(0, "format 4");
      waitUntil("the others have trained", () -> cluster.countConfirmedRecords(1) == 20);

      assertThat(cluster.countConfirmedRecords(0)).isZero();

      cluster.stopNode(0);
      cluster.startAndWait(0);
      cluster.assertRecordsTrainedOnce();
    }
  }
}
