package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every confirmed record reaches a model, whatever else the log carries. */
class TrainingProgressTest {
  @TempDir Path directory;

  /** Pads each delta by {@code byteCount} per record, and ignores the padding. */
  private static CountingMachine createPaddingMachine(ToIntFunction<Long> byteCount) {
    return new CountingMachine() {
      @Override
      public byte[] train(SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
        byte[] delta = super.train(current, records, writeFormat);
        int paddingSize =
            records.stream().map(CountingMachine::decodeRecord).mapToInt(byteCount).sum();
        return ByteBuffer.allocate(Integer.BYTES + delta.length + paddingSize)
            .putInt(delta.length)
            .put(delta)
            .array();
      }

      @Override
      public SortedMap<Long, Integer> applyDelta(
          SortedMap<Long, Integer> model, long version, byte[] delta) {
        int end = Integer.BYTES + ByteBuffer.wrap(delta).getInt();
        return super.applyDelta(model, version, Arrays.copyOfRange(delta, Integer.BYTES, end));
      }

      @Override
      public SortedMap<Long, Integer> decodeModel(byte[] encoded) {
        return super.applyDelta(createInitialModel(), 0, encoded);
      }
    };
  }

  private static CountingMachine createFailingMachine(IntPredicate failsOnRecordCount) {
    return new CountingMachine() {
      @Override
      public byte[] train(SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
        if (failsOnRecordCount.test(records.size())) {
          throw new IllegalStateException("training failed on " + records.size() + " records");
        }
        return super.train(current, records, writeFormat);
      }
    };
  }

  private void assertTrainedOnce(CountingMachine machine, int recordCount, int expectedCount)
      throws Exception {
    try (var cluster = new LocalCluster(directory, 1)) {
      cluster.startNode(0, machine);
      cluster.startAndWait();
      var node = cluster.getNode(0);
      // Most of these share one batch.
      IntStream.range(0, recordCount)
          .forEach(record -> node.appendAsync(CountingMachine.encodeRecord(record)));

      waitUntil(
          "the records are trained", () -> node.getCurrentModel().model().size() == expectedCount);
      assertThat(node.getCurrentModel().model().values()).containsOnly(1);
    }
  }

  /** CORE4 */
  @Test
  void splitsARoundWhoseDeltaExceedsARaftEntry() throws Exception {
    assertTrainedOnce(createPaddingMachine(_ -> 1 << 20), 50, 50);
  }

  /** CORE4 */
  @Test
  void continuesAfterARecordWhoseOwnDeltaIsTooLarge() throws Exception {
    assertTrainedOnce(createPaddingMachine(record -> record == 3 ? 17 << 20 : 0), 10, 9);
  }

  /** KC23: no single record is at fault. */
  @Test
  void trainsRecordsThatFailOnlyInCombination() throws Exception {
    assertTrainedOnce(createFailingMachine(recordCount -> recordCount > 4), 30, 30);
  }

  /** KC23 */
  @Test
  void repeatsATrainingThatFailedOnce() throws Exception {
    var isFirstRun = new AtomicBoolean(true);
    assertTrainedOnce(createFailingMachine(_ -> isFirstRun.getAndSet(false)), 1, 1);
  }

  /** CORE5: every round overlaps a change of the definitions. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void publishesWhileTheDefinitionsKeepChanging(int memberCount) throws Exception {
    var changeCount = new AtomicInteger();
    var isDone = new AtomicBoolean();
    var machine =
        new CountingMachine() {
          @Override
          public byte[] train(
              SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
            for (int awaited = changeCount.get() + 2;
                changeCount.get() < awaited && !isDone.get(); ) {
              LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            }
            return super.train(current, records, writeFormat);
          }
        };
    try (var cluster = new LocalCluster(directory, memberCount)) {
      for (int index = 0; index < memberCount; index++) {
        cluster.startNode(index, machine);
      }
      cluster.startAndWait();
      cluster.commitRecords(0, 5);
      try {
        waitUntil(
            "the records are trained",
            () -> {
              storeDefinition(cluster.getNode(0), "view", 10);
              changeCount.incrementAndGet();
              return cluster.countConfirmedRecords(0) == 5;
            });
      } finally {
        isDone.set(true);
      }
      cluster.assertRecordsTrainedOnce();
    }
  }
}
