package dev.shunter.segments.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares packed chunks with the rows that they were built from. */
final class ChunkTest {
  private static final List<Type> TYPES =
      List.of(
          Type.BIGINT, Type.BIGINT, Type.TEXT, Type.DOUBLE, Type.NUMERIC, Type.BOOLEAN, Type.BYTEA);
  private static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          TYPES.stream().map(type -> new TableColumn("c", type, true)).toList(),
          List.of(),
          List.of(),
          null);

  static IntStream listSeeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsExactlyTheMatchingRows(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Object[]> rows = drawRows(random);
    Chunk chunk = packRows(rows);
    int[] allRows = IntStream.range(0, rows.size()).toArray();
    for (int column = 0; column < TYPES.size(); column++) {
      int columnIndex = column;
      Vector vector = chunk.gatherColumn(column, allRows, allRows.length);
      assertThat(Arrays.stream(allRows).mapToObj(vector::getValue).toArray())
          .isEqualTo(rows.stream().map(row -> row[columnIndex]).toArray());
    }
    for (int count = 0; count < 40; count++) {
      List<Constraint> drawn =
          Stream.generate(() -> drawConstraint(random, rows)).limit(random.nextInt(4)).toList();
      List<Constraint> combined = new ArrayList<>();
      drawn.forEach(constraint -> constraint.addTo(combined));
      int[] expected =
          Arrays.stream(allRows)
              .filter(
                  row ->
                      drawn.stream()
                          .allMatch(
                              each ->
                                  rows.get(row)[each.columnIndex()] instanceof Object value
                                      && each.keys().containsKey(SearchKeys.computeKey(value))))
              .toArray();
      assertThat(chunk.findRows(combined).intStream().sorted().toArray()).isEqualTo(expected);
      assertThat(chunk.mayMatch(combined) || expected.length == 0).isTrue();
    }
  }

  @Test
  void packsOrdinaryValuesIntoAFewBytes() {
    List<Object[]> rows =
        LongStream.range(0, 8192)
            .mapToObj(
                row ->
                    new Object[] {
                      1_000_000 + row,
                      row * 1000,
                      "status " + row % 4,
                      row / 10.0,
                      BigDecimal.valueOf(row, 2),
                      row % 2 == 0,
                      null
                    })
            .toList();
    assertThat(packRows(rows).getByteCount()).isLessThan(8L * rows.size());
  }

  private static Chunk packRows(List<Object[]> rows) {
    BitSet columns = new BitSet();
    columns.set(0, TYPES.size());
    List<Chunk> chunks = new ArrayList<>();
    ChunkBuilder builder = new ChunkBuilder(TABLE, List.of(), columns, chunks::add);
    rows.forEach(builder::appendRow);
    builder.flushRows();
    return Iterables.getOnlyElement(chunks);
  }

  private static List<Object[]> drawRows(RandomGenerator random) {
    int shift = random.nextInt(Long.SIZE);
    long step = random.nextBoolean() ? 1 : 1000;
    double nullShare = List.of(0.0, 0.0, 0.1, 1.0).get(random.nextInt(4));
    boolean hasOutliers = random.nextBoolean();
    List<Double> specialDoubles =
        List.of(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1e300, Math.PI);
    List<Object[]> rows = new ArrayList<>();
    for (int count = 1 + random.nextInt(1 << random.nextInt(13)); count > 0; count--) {
      boolean isOutlier = hasOutliers && random.nextInt(20) == 0;
      long number = random.nextLong() >> shift;
      Object[] row = {
        rows.size() / 3 * step + (hasOutliers ? random.nextInt(9) : 0),
        isOutlier ? (random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE) : number * step,
        // These two prefixes have equal hash codes.
        (random.nextBoolean() ? "Aa" : "BB") + "é😀" + number % 500,
        isOutlier
            ? specialDoubles.get(random.nextInt(specialDoubles.size()))
            : (number % 100_000) / 100.0,
        BigDecimal.valueOf(number, isOutlier ? 5 : 2),
        random.nextBoolean(),
        new byte[] {(byte) number}
      };
      Arrays.setAll(row, column -> random.nextDouble() < nullShare ? null : row[column]);
      rows.add(row);
    }
    return rows;
  }

  private static Constraint drawConstraint(RandomGenerator random, List<Object[]> rows) {
    int column = random.nextInt(3);
    long[] keys = new long[2 + random.nextInt(20)];
    Arrays.setAll(
        keys,
        _ ->
            SearchKeys.computeKey(
                    Objects.requireNonNullElse(rows.get(random.nextInt(rows.size()))[column], 0L))
                + random.nextInt(-1, 2));
    return new Constraint(
        column,
        switch (random.nextInt(4)) {
          case 0 -> KeyRanges.createRange(keys[0], keys[1]);
          case 1 -> KeyRanges.createRange(Long.MIN_VALUE, keys[0]);
          case 2 -> KeyRanges.createRange(keys[0], Long.MAX_VALUE);
          default -> KeyRanges.createFromKeys(keys, keys.length);
        });
  }
}
