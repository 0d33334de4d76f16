package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real files, and more untrained records than the 128 MB that a node keeps in memory. */
class BatchSpillTest {
  private static final int RECORD_SIZE = 64 << 10;
  private static final int RECORD_COUNT = 3200;

  @TempDir Path directory;

  @Test
  void servesWhileTrainingHangsAndThenTrainsInTheOrderOfTheLog() throws Exception {
    var resumption = new CompletableFuture<Void>();
    List<Long> trainedRecords = new CopyOnWriteArrayList<>();
    var machine =
        new CountingMachine() {
          @Override
          public byte[] train(
              SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
            resumption.join();
            records.forEach(record -> trainedRecords.add(decodeRecord(record)));
            return super.train(current, records, writeFormat);
          }
        };
    try (var cluster = new LocalCluster(directory, 1)) {
      cluster.startNode(0, machine);
      var node = cluster.getNode(0);
      assertThat(node.waitUntilReady(LocalCluster.TIMEOUT)).isTrue();
      List<Long> committedRecords = new ArrayList<>();
      try {
        for (long value = 0; value < RECORD_COUNT + 500; value++) {
          if (value == RECORD_COUNT) {
            resumption.complete(null);
          }
          node.beginStatement()
              .commit(Arrays.copyOf(CountingMachine.encodeRecord(value), RECORD_SIZE));
          committedRecords.add(value);
        }
      } finally {
        resumption.complete(null);
      }

      waitUntil(
          "every record is trained",
          () -> node.getCurrentModel().model().size() == committedRecords.size());
      assertThat(node.getCurrentModel().model().values()).containsOnly(1);
      assertThat(trainedRecords.stream().distinct()).containsExactlyElementsOf(committedRecords);
    }
  }
}
