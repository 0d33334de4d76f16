package dev.shunter.segments.transfer;

import static dev.shunter.segments.chunk.TestFiles.CUSTOMER;
import static dev.shunter.segments.chunk.TestFiles.ID;
import static dev.shunter.segments.chunk.TestFiles.findIds;
import static dev.shunter.segments.chunk.TestFiles.selectValue;
import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.chunk.FileRewrite;
import dev.shunter.segments.chunk.TestFiles;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.replication.SimulatedScheduler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planners exchange real files over a simulated network, in simulated time. */
@Timeout(300)
final class FileExchangeTest {
  private static final int FILE_ROW_COUNT = 40_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long LARGE_LIMIT = 256 << 20;

  private interface Scenario {
    void run() throws IOException;
  }

  @TempDir private Path root;
  private final Map<String, SimulatedNetwork> members = new TreeMap<>();
  private final List<SimulatedPlanner> replicas = new ArrayList<>();
  private SimulatedScheduler scheduler = new SimulatedScheduler(0);
  private SimulatedPlanner publisher;
  private int rowCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 48})
  void sendsEachFileOncePerZone(int replicaCount) {
    runScenario(
        () -> {
          addReplicas(replicaCount);

          addFile();
          addFile();
          addFile();
          scheduler.pauseTask(SECOND);

          replicas.forEach(this::assertHasAllRows);
          assertThat(replicas.getFirst().listFileNames()).isEqualTo(publisher.listFileNames());
          assertThat((double) publisher.network.sentByteCount / publisher.chunks.getDiskByteCount())
              .isBetween(3.0, 3.1);
        });
  }

  @Test
  void givesANewReplicaTheFilesOfItsZone() {
    runScenario(
        () -> {
          addReplicas(3);
          IntStream.range(0, 4).forEach(_ -> addFile());
          long sentByteCount = publisher.network.sentByteCount;

          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);

          assertThat(replica.exchange.waitForFiles()).isTrue();
          assertHasAllRows(replica);
          assertThat(publisher.network.sentByteCount).isEqualTo(sentByteCount);
        });
  }

  @Test
  void failsOnlyTheSearchesThatNeedAnAbsentFile() {
    runScenario(
        () -> {
          addFile();
          addRows(100);

          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);

          assertThat(findIds(replica.chunks, selectValue(ID, rowCount - 1L)))
              .containsExactly(rowCount - 1);
          assertThatThrownBy(() -> replica.chunks.planSearches(List.of(selectValue(ID, 5L))))
              .isInstanceOf(DamagedFileException.class);
          assertThatThrownBy(() -> replica.chunks.planSearches(List.of()))
              .isInstanceOf(DamagedFileException.class);
          assertThat(replica.chunks.hasDamagedFile()).isFalse();
        });
  }

  @Test
  void keepsEqualFilesDistinct() {
    runScenario(
        () -> {
          addReplicas(1);
          addFile();
          rowCount = 0;
          addFile();
          scheduler.pauseTask(SECOND);

          assertThat(findIds(replicas.getFirst().chunks, selectValue(ID, 7L)))
              .containsExactly(7, 7);
        });
  }

  @Test
  void publishesACompactedFileOnceTheReplicasHaveIndexedIt() {
    runScenario(
        () -> {
          addReplicas(6);
          IntStream.range(0, 4).forEach(_ -> addFile());
          TestFiles.requestIndex(publisher.chunks, CUSTOMER);

          compactFiles();

          replicas.forEach(this::assertHasAllRows);
          scheduler.pauseTask(3 * SECOND);
          assertThat(publisher.listFileNames()).hasSize(2);
          replicas.forEach(
              replica -> assertThat(replica.listFileNames()).isEqualTo(publisher.listFileNames()));
        });
  }

  @Test
  void waitsOnlyOnceForAPausedReplica() {
    runScenario(
        () -> {
          addReplicas(3);
          addFile();
          replicas.getFirst().network.pauseFor(5 * SECOND);

          long firstNanos =
              measureNanos(() -> TestFiles.writeRows(publisher.storage, 1, 40_000, 0));
          long nextNanos = measureNanos(() -> TestFiles.writeRows(publisher.storage, 2, 40_000, 0));

          assertThat(firstNanos).isBetween(250 * MILLISECOND, 400 * MILLISECOND);
          assertThat(nextNanos).isLessThan(200 * MILLISECOND);
        });
  }

  @Test
  void holdsFilesInMemoryWithoutADisk() {
    runScenario(
        () -> {
          publisher.stopPlanner();
          publisher = startPlanner("publisher", "zone0", LARGE_LIMIT, 0);
          SimulatedPlanner inMemory = addReplica(LARGE_LIMIT, 0);
          SimulatedPlanner onDisk = addReplica(LARGE_LIMIT, LARGE_LIMIT);

          addFile();
          addFile();
          scheduler.pauseTask(SECOND);

          replicas.forEach(this::assertHasAllRows);
          assertThat(inMemory.listFileNames()).isEmpty();
          assertThat(onDisk.listFileNames()).hasSize(2);
          assertThat(inMemory.storage.getReplicatedHeapByteCount())
              .isEqualTo(publisher.chunks.getHeapByteCount());
          assertThat(publisher.storage.getReplicatedByteCount()).isZero();
        });
  }

  @Test
  void keepsTheSearchedFilesWithinASmallerBudget() {
    runScenario(
        () -> {
          IntStream.range(0, 4).forEach(_ -> addFile());
          long byteLimit = publisher.chunks.getDiskByteCount() * 3 / 8;
          SimulatedPlanner replica = addReplica(byteLimit, 0);

          for (long id : new long[] {rowCount - 1, FILE_ROW_COUNT}) {
            for (int count = 0; count < 1000 && !canFindRow(replica, id); count++) {
              scheduler.pauseTask(100 * MILLISECOND);
              assertThat(replica.chunks.getByteCount()).isLessThanOrEqualTo(byteLimit);
            }
            assertThat(canFindRow(replica, id)).isTrue();
          }

          assertThat(canFindRow(replica, rowCount - 1)).isFalse();
          assertThat(replica.exchange.waitForFiles()).isTrue();
        });
  }

  @Test
  void continuesInMemoryWhenItsDiskFails() {
    runScenario(
        () -> {
          addReplicas(1);
          Files.createFile(replicas.getFirst().limits.directory());

          addFile();
          scheduler.pauseTask(2 * SECOND);

          assertHasAllRows(replicas.getFirst());
        });
  }

  @Test
  void repairsAPublishersFileThatAPullHasFoundCorrupt() {
    runScenario(
        () -> {
          addReplicas(1);
          addFile();
          corruptFile(publisher, getFirstFile(publisher).getId());

          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);
          for (int count = 0; count < 100; count++) {
            scheduler.pauseTask(20 * MILLISECOND);
            assertThat(publisher.chunks.hasDamagedFile()).isFalse();
          }

          assertHasAllRows(replica);
          assertHasAllRows(publisher);
          getFirstFile(publisher).getBytes().verifyId();
        });
  }

  @Test
  void reportsAFileThatNoPeerHas() {
    runScenario(
        () -> {
          addFile();
          var _ = getFirstFile(publisher).getBytes().reportDamage("a test", null);
          addReplicas(2);

          scheduler.pauseTask(15 * SECOND);

          assertThat(publisher.chunks.hasDamagedFile()).isTrue();
        });
  }

  @Test
  void repairsAFileFromAPeerThatIsBrieflyPaused() {
    runScenario(
        () -> {
          addReplicas(1);
          addFile();
          replicas.getFirst().network.pauseFor(4 * SECOND);

          var _ = getFirstFile(publisher).getBytes().reportDamage("a test", null);

          for (int count = 0; count < 60; count++) {
            scheduler.pauseTask(100 * MILLISECOND);
            assertThat(publisher.chunks.hasDamagedFile()).isFalse();
          }
          assertHasAllRows(publisher);
        });
  }

  @Test
  void deletesListedAndOfferedFilesWithTheirTable() {
    runScenario(
        () -> {
          addReplicas(3);
          addFile();
          ChunkList offered = TestFiles.writeRows(publisher.storage, 1, FILE_ROW_COUNT, null);
          assertThat(replicas.getFirst().listFileNames()).hasSize(2);

          publishChunks(List.of());
          scheduler.pauseTask(250 * MILLISECOND);

          replicas.forEach(replica -> assertThat(replica.listFileNames()).isEmpty());
          assertThat(readFirstBlock(offered.getFirst().chunk().getFile().getId())).isEmpty();
        });
  }

  @Test
  void keepsFilesForTheNextStream() {
    runScenario(
        () -> {
          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);
          addFile();
          long receivedByteCount = replica.network.receivedByteCount;

          replica.exchange.keepFiles(replica.listVersions());
          replica.chunks = ChunkList.EMPTY;
          scheduler.pauseTask(10 * SECOND);
          replica.receiveChunks(publisher);

          assertHasAllRows(replica);
          assertThat(replica.network.receivedByteCount).isEqualTo(receivedByteCount);
          replica.exchange.keepFiles(replica.listVersions());
          replica.chunks = ChunkList.EMPTY;
          scheduler.pauseTask(31 * SECOND);
          assertThat(replica.listFileNames()).isEmpty();
        });
  }

  @Test
  void pullsAgainWhatALateVersionLists() {
    runScenario(
        () -> {
          addFile();
          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);
          ChunkList decoded = replica.chunks;
          replica.chunks = ChunkList.EMPTY;
          scheduler.pauseTask(10 * SECOND);
          assertThat(replica.listFileNames()).isEmpty();

          replica.chunks = decoded;
          scheduler.pauseTask(SECOND);

          assertHasAllRows(replica);
          assertThat(replica.listFileNames()).isEqualTo(publisher.listFileNames());
        });
  }

  @Test
  void endsTheWaitForFilesThatNoPeerSends() {
    runScenario(
        () -> {
          addFile();
          publisher.network.pauseFor(60 * SECOND);
          SimulatedPlanner replica = addReplica(LARGE_LIMIT, LARGE_LIMIT);

          assertThat(measureNanos(replica.exchange::waitForFiles)).isLessThan(2 * SECOND);

          scheduler.pauseTask(61 * SECOND);
          assertHasAllRows(replica);
        });
  }

  @Test
  void servesOnlyTheFilesOfCopies() {
    runScenario(
        () -> {
          addFile();
          HashCode otherId = HashCode.fromBytes(new byte[32]);
          Files.writeString(publisher.limits.directory().resolve(otherId.toString()), "other");

          assertThat(readFirstBlock(getFirstFile(publisher).getId())).isNotEmpty();
          assertThat(readFirstBlock(otherId)).isEmpty();
        });
  }

  @Test
  void pullsOnlyWhatAnOldDiskLacks() {
    runScenario(
        () -> {
          addReplicas(1);
          IntStream.range(0, 4).forEach(_ -> addFile());
          SimulatedPlanner stopped = replicas.removeFirst();
          stopped.stopPlanner();
          publishChunks(publisher.chunks.subList(2, publisher.chunks.size()));
          addFile();
          corruptFile(stopped, getFirstFile(publisher).getId());
          Files.writeString(stopped.limits.directory().resolve("partial/unfinished"), "rows");

          SimulatedPlanner replica = restartReplica(stopped);
          scheduler.pauseTask(61 * SECOND);

          assertThat(findIds(replica.chunks)).isEqualTo(findIds(publisher.chunks));
          assertThat(replica.listFileNames()).isEqualTo(publisher.listFileNames()).hasSize(4);
          assertThat((double) replica.network.receivedByteCount / replica.chunks.getDiskByteCount())
              .isBetween(0.45, 0.55);
        });
  }

  @Test
  void deletesOldFilesWhenTheirSpaceIsNeeded() {
    runScenario(
        () -> {
          addFile();
          long byteLimit = publisher.chunks.getDiskByteCount() * 3 / 2;
          SimulatedPlanner stopped = addReplica(100_000, byteLimit);
          scheduler.pauseTask(SECOND);
          replicas.removeFirst().stopPlanner();
          publishChunks(List.of());
          addFile();

          SimulatedPlanner replica = restartReplica(stopped);
          scheduler.pauseTask(SECOND);

          assertThat(replica.listFileNames()).isEqualTo(publisher.listFileNames()).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void returnsNoWrongRowAndConvergesAfterFaults(long seed) {
    scheduler = new SimulatedScheduler(seed);
    runScenario(
        () -> {
          addReplicas(7);
          addFile();
          for (int step = 0; step < 40; step++) {
            runRandomStep(scheduler.random);
            scheduler.pauseTask(scheduler.drawNanos(20 * MILLISECOND));
            for (SimulatedPlanner replica : replicas) {
              var _ = canFindRow(replica, scheduler.random.nextInt(rowCount));
            }
          }

          scheduler.pauseTask(90 * SECOND);

          replicas.forEach(this::assertHasAllRows);
          replicas.forEach(
              replica -> assertThat(replica.listFileNames()).isEqualTo(publisher.listFileNames()));
        });
  }

  private void runRandomStep(SplittableRandom random) {
    SimulatedPlanner replica = replicas.get(random.nextInt(replicas.size()));
    SimulatedPlanner planner = random.nextInt(4) == 0 ? publisher : replica;
    switch (random.nextInt(8)) {
      case 0 -> publishChunks(appendRows(FILE_ROW_COUNT));
      case 1 -> publishChunks(appendRows(1 + random.nextInt(1000)));
      case 2 -> compactFiles();
      case 3 -> planner.network.pauseFor(random.nextLong(15 * SECOND));
      case 4 -> planner.network.closeStreams();
      case 5 -> planner.network.corruptedBlockCount = 1;
      case 6 -> {
        var _ = getFirstFile(replica).getBytes().reportDamage("a test", null);
      }
      default -> {
        replicas.remove(replica);
        replica.stopPlanner();
        restartReplica(replica);
      }
    }
  }

  private void runScenario(Scenario scenario) {
    scheduler.runUntilIdle(
        () -> {
          publisher = startPlanner("publisher", "zone0", LARGE_LIMIT, LARGE_LIMIT);
          try {
            scenario.run();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          } finally {
            publisher.stopPlanner();
            replicas.forEach(SimulatedPlanner::stopPlanner);
          }
        });
  }

  private SimulatedPlanner startPlanner(
      String name, String zone, long memoryLimit, long diskLimit) {
    return new SimulatedPlanner(
        scheduler,
        new SimulatedNetwork(scheduler, members, name, zone),
        new CopyLimits(memoryLimit, root.resolve(name), diskLimit, true));
  }

  private void addReplicas(int count) {
    IntStream.range(0, count).forEach(_ -> addReplica(LARGE_LIMIT, LARGE_LIMIT));
  }

  private SimulatedPlanner addReplica(long memoryLimit, long diskLimit) {
    int index = replicas.size();
    return connectReplica(
        startPlanner("replica" + index, "zone" + index % 3, memoryLimit, diskLimit));
  }

  private SimulatedPlanner restartReplica(SimulatedPlanner stopped) {
    String name = stopped.network.getLocalName();
    return connectReplica(
        startPlanner(
            name,
            stopped.network.findZone(name),
            stopped.limits.memoryByteCount(),
            stopped.limits.diskByteCount()));
  }

  private SimulatedPlanner connectReplica(SimulatedPlanner replica) {
    replicas.add(replica);
    replica.receiveChunks(publisher);
    return replica;
  }

  private void addFile() {
    addRows(FILE_ROW_COUNT);
  }

  /** Returns when all planners have swept their files. */
  private void addRows(int count) {
    publishChunks(appendRows(count));
    scheduler.pauseTask(SECOND / 2);
  }

  private List<VisibleRows> appendRows(int count) {
    List<VisibleRows> chunks = new ArrayList<>(publisher.chunks);
    chunks.addAll(TestFiles.writeRows(publisher.storage, rowCount, count, null));
    rowCount += count;
    return chunks;
  }

  private void compactFiles() {
    ChunkList chunks = publisher.chunks;
    publishChunks(
        new FileRewrite(
                chunks,
                chunks.getFiles(),
                TestFiles.TABLE,
                List.of(),
                TestFiles.COLUMNS,
                publisher.storage)
            .applyTo(chunks));
  }

  private void publishChunks(List<VisibleRows> chunks) {
    publisher.publishChunks(chunks);
    replicas.forEach(replica -> replica.receiveChunks(publisher));
  }

  private void assertHasAllRows(SimulatedPlanner planner) {
    assertThat(findIds(planner.chunks)).isEqualTo(LongStream.range(0, rowCount).toArray());
  }

  private byte[] readFirstBlock(HashCode id) {
    FileCalls calls = new FileCalls(new SimulatedNetwork(scheduler, members, "reader", "zone0"));
    CompletableFuture<byte[]> response =
        calls.callPeer("publisher", new FileRequest.Read(id, 0, false).encodeRequest());
    scheduler.waitForSignal(response);
    members.remove("reader");
    return response.join();
  }

  private long measureNanos(Runnable action) {
    long startNanos = scheduler.getNanos();
    action.run();
    return scheduler.getNanos() - startNanos;
  }

  /** A write through a link in another directory is as invisible as a fault of the device. */
  private void corruptFile(SimulatedPlanner planner, HashCode id) throws IOException {
    Path link =
        Files.createLink(
            root.resolve(UUID.randomUUID().toString()),
            planner.limits.directory().resolve(id.toString()));
    try (RandomAccessFile file = new RandomAccessFile(link.toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(-1);
    }
  }

  /** Returns false for a miss, and fails for a wrong answer. */
  private static boolean canFindRow(SimulatedPlanner planner, long id) {
    try {
      assertThat(findIds(planner.chunks, selectValue(ID, id))).containsExactly(id);
      return true;
    } catch (DamagedFileException _) {
      return false;
    }
  }

  private static DataFile getFirstFile(SimulatedPlanner planner) {
    return planner.chunks.getFirst().chunk().getFile();
  }
}
