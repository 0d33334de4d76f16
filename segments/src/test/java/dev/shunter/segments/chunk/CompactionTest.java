package dev.shunter.segments.chunk;

import static dev.shunter.segments.chunk.TestFiles.CUSTOMER;
import static dev.shunter.segments.chunk.TestFiles.ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.segments.file.FileStorage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rewrites the files of a segment while its rows change. */
final class CompactionTest {
  @TempDir private Path directory;
  private FileStorage storage;
  private ChunkList chunks = ChunkList.EMPTY;
  private int nextId;

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "2, 1000000000, false", "3, 1000000000, true", "4, 3000000, true"})
  void keepsExactlyTheVisibleRows(int seed, long diskByteCount, boolean hasParts)
      throws IOException {
    storage = TestFiles.createStorage(directory, diskByteCount);
    RandomGenerator random = new SplittableRandom(seed);
    int rewriteCount = 0;
    for (int step = 0; step < 120; step++) {
      changeRows(random, hasParts ? step : null);
      if (selectFiles(Duration.ZERO).isEmpty()) {
        continue;
      }
      FileRewrite rewrite = createRewrite(Duration.ZERO);
      for (int count = random.nextInt(3); count > 0; count--) {
        changeRows(random, hasParts ? -step : null);
      }
      long[] expectedIds = TestFiles.findIds(chunks);
      long[] expectedPartIds = findIdsOfPart(step - 1);

      setChunks(rewrite.applyTo(chunks));
      rewrite.deleteUnlistedFiles();

      assertThat(TestFiles.findIds(chunks)).isEqualTo(expectedIds);
      assertThat(findIdsOfPart(step - 1)).isEqualTo(expectedPartIds);
      rewriteCount++;
    }
    assertThat(rewriteCount).isGreaterThan(5);
    assertThat(
            TestFiles.listFiles(directory).stream().mapToLong(path -> path.toFile().length()).sum())
        .isEqualTo(chunks.getDiskByteCount());
  }

  @Test
  void keepsFewFilesAndRewritesEachRowAFewTimes() {
    storage = TestFiles.createStorage(directory, 1 << 30);
    long rewrittenRowCount = 0;
    while (nextId < 600_000) {
      appendRows(FileStorage.IN_MEMORY, 5000, null);
      rewrittenRowCount += compactFiles(Duration.ZERO);
    }

    assertThat(chunks.getFiles()).hasSizeLessThan(12);
    assertThat(chunks.getHeapByteCount()).isLessThan(chunks.getDiskByteCount() / 10);
    assertThat(rewrittenRowCount).isLessThan(3L * nextId);
    assertThat(chunks.getRowCount()).isEqualTo(nextId);
  }

  @Test
  void removesADeletedRowFromDiskWithinADay() throws IOException {
    storage = TestFiles.createStorage(directory, 1 << 30);
    appendRows(storage, 100_000, null);
    TestFiles.requestIndex(chunks, CUSTOMER);
    List<Path> oldPaths = TestFiles.listFiles(directory);
    List<VisibleRows> changed = new ArrayList<>(chunks);
    changed.set(0, changed.getFirst().deleteRow(5));
    setChunks(changed);
    assertThat(compactFiles(Duration.ofMinutes(10))).isZero();

    compactFiles(Duration.ofHours(12));

    assertThat(TestFiles.listFiles(directory)).hasSize(2).doesNotContainAnyElementsOf(oldPaths);
    DataFile file = chunks.getFirst().chunk().getFile();
    assertThat(file.getRowCount()).isEqualTo(99_999);
    assertThat(file.getIndexes().findIndex(CUSTOMER)).isNotNull();
    assertThat(TestFiles.findIds(chunks, TestFiles.selectValue(ID, 5L))).isEmpty();
  }

  @Test
  void rewritesAMuchDeletedFileAtOnce() {
    storage = TestFiles.createStorage(directory, 1 << 30);
    appendRows(storage, 100_000, null);
    long byteCount = chunks.getDiskByteCount();
    setChunks(chunks.subList(1, chunks.size()));

    compactFiles(Duration.ZERO);

    assertThat(chunks.getDiskByteCount()).isBetween(byteCount / 2, byteCount * 3 / 4);
  }

  @Test
  void movesFilesToDiskOnceItHasRoom() {
    storage = TestFiles.createStorage(directory, 1 << 30);
    appendRows(FileStorage.IN_MEMORY, 100_000, null);

    compactFiles(Duration.ZERO);

    assertThat(chunks.getHeapByteCount()).isLessThan(chunks.getDiskByteCount() / 100);
  }

  private void changeRows(RandomGenerator random, Object part) {
    appendRows(storage, 1 + random.nextInt(random.nextInt(8) == 0 ? 50_000 : 6000), part);
    List<VisibleRows> changed = new ArrayList<>(chunks);
    int index = random.nextInt(changed.size());
    if (random.nextInt(4) == 0) {
      changed.remove(index);
    } else {
      VisibleRows rows = changed.get(index);
      BitSet deletedRows = new BitSet();
      deletedRows.set(0, rows.chunk().getRowCount());
      IntArrayList visibleRows = rows.findRows(List.of());
      visibleRows.intStream().filter(_ -> random.nextInt(5) > 0).forEach(deletedRows::clear);
      changed.set(
          index,
          new VisibleRows(rows.chunk(), rows.part(), deletedRows, deletedRows.cardinality()));
    }
    setChunks(changed);
  }

  private void appendRows(FileStorage target, int rowCount, Object part) {
    List<VisibleRows> extended = new ArrayList<>(chunks);
    extended.addAll(TestFiles.writeRows(target, nextId, rowCount, part));
    nextId += rowCount;
    setChunks(extended);
  }

  /** Returns the number of rewritten rows. */
  private long compactFiles(Duration delay) {
    long rowCount = 0;
    while (!selectFiles(delay).isEmpty()) {
      rowCount += selectFiles(delay).stream().mapToLong(ListedFile::getRowCount).sum();
      setChunks(createRewrite(delay).applyTo(chunks));
    }
    return rowCount;
  }

  private FileRewrite createRewrite(Duration delay) {
    return new FileRewrite(
        chunks, selectFiles(delay), TestFiles.TABLE, List.of(), TestFiles.COLUMNS, storage);
  }

  private List<ListedFile> selectFiles(Duration delay) {
    return CompactionPolicy.selectFiles(chunks, storage, System.nanoTime() + delay.toNanos());
  }

  private long[] findIdsOfPart(Object part) {
    return TestFiles.findIds(
        ChunkList.copyOf(chunks.stream().filter(rows -> part.equals(rows.part())).toList()));
  }

  private void setChunks(List<VisibleRows> newChunks) {
    ChunkList oldChunks = chunks;
    chunks = ChunkList.copyOf(newChunks);
    chunks.retainFiles();
    oldChunks.releaseFiles();
  }
}
