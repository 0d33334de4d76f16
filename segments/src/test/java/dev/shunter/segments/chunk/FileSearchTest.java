package dev.shunter.segments.chunk;

import static dev.shunter.segments.chunk.TestFiles.CUSTOMER;
import static dev.shunter.segments.chunk.TestFiles.ID;
import static dev.shunter.segments.chunk.TestFiles.NAME;
import static dev.shunter.segments.chunk.TestFiles.WIDE_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.segments.file.FileStorage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares searches, with and without indexes, with the rows that the files were built from. */
final class FileSearchTest {
  private static final int ROW_COUNT = 150_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 40 << 20, 1 << 30})
  void returnsExactlyTheMatchingRows(long diskByteCount) {
    RandomGenerator random = new SplittableRandom(diskByteCount);
    List<Object[]> rows = LongStream.range(0, ROW_COUNT).mapToObj(TestFiles::createRow).toList();
    try (FileStorage storage = TestFiles.createStorage(directory, diskByteCount)) {
      List<VisibleRows> visible = new ArrayList<>(TestFiles.writeRows(storage, 0, ROW_COUNT, null));
      BitSet deletedIds = new BitSet();
      for (int row = 0; row < Chunk.MAXIMUM_ROW_COUNT; row += 1 + random.nextInt(50)) {
        visible.set(0, visible.getFirst().deleteRow(row));
        deletedIds.set(row);
      }
      visible.remove(2);
      deletedIds.set(2 * Chunk.MAXIMUM_ROW_COUNT, 3 * Chunk.MAXIMUM_ROW_COUNT);
      ChunkList chunks = ChunkList.copyOf(visible);

      for (int count = 0; count < 400; count++) {
        List<Constraint> constraints = new ArrayList<>();
        for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
          drawConstraint(random, rows).addTo(constraints);
        }
        assertThat(TestFiles.findIds(chunks, constraints.toArray(Constraint[]::new)))
            .isEqualTo(
                IntStream.range(0, ROW_COUNT)
                    .filter(id -> !deletedIds.get(id) && isMatch(rows.get(id), constraints))
                    .asLongStream()
                    .toArray());
      }

      BitSet indexedColumns = new BitSet();
      chunks.getFirst().chunk().getFile().getIndexes().collectColumns(indexedColumns);
      assertThat(indexedColumns.stream()).containsExactly(CUSTOMER, WIDE_KEY, NAME);
      assertThat(chunks.getDiskByteCount() > 0).isEqualTo(diskByteCount > 0);
    }
  }

  @Test
  void selectsOnlyTheChunkOfAnUnclusteredKey() {
    try (FileStorage storage = TestFiles.createStorage(directory, 0)) {
      ChunkList chunks = TestFiles.writeRows(storage, 0, ROW_COUNT, null);
      List<Constraint> constraints =
          List.of(TestFiles.selectValue(WIDE_KEY, TestFiles.createRow(70_007)[WIDE_KEY]));
      assertThat(chunks.selectRows(constraints)).hasSize(chunks.size());

      TestFiles.requestIndex(chunks, WIDE_KEY);

      assertThat(chunks.selectRows(constraints))
          .extracting(RowSelection::getIndex)
          .containsExactly(2);
    }
  }

  @Test
  void buildsNoIndexBeyondTheBudget() {
    try (FileStorage storage = TestFiles.createStorage(directory, 0)) {
      ChunkList chunks = TestFiles.writeRows(storage, 0, ROW_COUNT, null);
      long byteCount = chunks.getByteCount();
      storage.setIndexByteBudget(ROW_COUNT);
      TestFiles.requestIndex(chunks, CUSTOMER);
      assertThat(chunks.getByteCount()).isEqualTo(byteCount);

      storage.setIndexByteBudget(4 * ROW_COUNT);
      TestFiles.requestIndex(chunks, CUSTOMER);
      assertThat(chunks.getByteCount() - byteCount).isBetween(1L * ROW_COUNT, 4L * ROW_COUNT);
    }
  }

  @Test
  void estimatesTheRowsOfARange() {
    try (FileStorage storage = TestFiles.createStorage(directory, 0)) {
      List<FileSearch> searches =
          TestFiles.writeRows(storage, 0, ROW_COUNT, null)
              .planSearches(List.of(new Constraint(ID, KeyRanges.createRange(32_000, 131_999))));

      assertThat(searches.stream().mapToDouble(FileSearch::getEstimatedRowCount).sum())
          .isBetween(99_900.0, 100_100.0);
    }
  }

  private static boolean isMatch(Object[] row, List<Constraint> constraints) {
    for (Constraint constraint : constraints) {
      if (!(row[constraint.columnIndex()] instanceof Object value
          && constraint.keys().containsKey(SearchKeys.computeKey(value)))) {
        return false;
      }
    }
    return true;
  }

  private static Constraint drawConstraint(RandomGenerator random, List<Object[]> rows) {
    int column = random.nextInt(4);
    long[] keys = new long[1 + random.nextInt(1 << random.nextInt(8))];
    Arrays.setAll(
        keys,
        _ ->
            SearchKeys.computeKey(
                    Objects.requireNonNullElse(rows.get(random.nextInt(rows.size()))[column], 0L))
                + (random.nextInt(4) == 0 ? 1 : 0));
    return new Constraint(
        column,
        switch (random.nextInt(8)) {
          case 0 -> KeyRanges.createRange(keys[0], keys[0] + (1L << random.nextInt(58)));
          case 1 -> KeyRanges.createRange(Long.MIN_VALUE, Long.MIN_VALUE + random.nextInt(2));
          case 2 ->
              KeyRanges.createRange(
                  random.nextBoolean() ? keys[0] : Long.MAX_VALUE, Long.MAX_VALUE);
          default -> KeyRanges.createFromKeys(keys, keys.length);
        });
  }
}
