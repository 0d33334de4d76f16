package dev.shunter.connector.clickhouse.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ChunkCacheTest {
  private static final int ROW_COUNT = 2048;
  private static final PartLayout PART =
      new PartLayout(
          new Part("all_1_1_0", "all", 1, 1, 0, 100 * ROW_COUNT, ""), new KeyRange(0, 99), false);
  private static final Batch ROWS =
      new Batch(List.of(new LongVector(new long[ROW_COUNT], null, ROW_COUNT, false)), ROW_COUNT);

  private final ChunkCache cache = new ChunkCache();
  private int loadCount;

  @BeforeEach
  void allowTenChunks() {
    cache.setByteLimit(10 * ROWS.estimateByteCount());
  }

  @Test
  void loadsNothingThatIsReadOnce() {
    IntStream.range(0, 100).forEach(this::readChunk);
    assertThat(loadCount).isZero();
  }

  @Test
  void rarelyLoadsUnderUniformDemand() {
    new Random(1).ints(400_000, 0, 100).forEach(this::readChunk);
    assertThat(loadCount).isBetween(10, 100);
    assertThat(cache.getByteCount()).isEqualTo(10 * ROWS.estimateByteCount());
  }

  @Test
  void followsAShiftOfTheDemand() {
    new Random(1).ints(1000, 0, 10).forEach(this::readChunk);
    new Random(1).ints(5000, 50, 60).forEach(this::readChunk);
    assertThat(IntStream.range(0, 100).filter(key -> cache.findRows(createRead(key)) != null))
        .containsExactlyElementsOf(IntStream.range(50, 60).boxed().toList());
  }

  private void readChunk(int key) {
    ChunkRead read = createRead(key);
    cache.recordDemand(List.of(read));
    if (cache.findRows(read) == null && cache.admitsReads(List.of(read))) {
      cache.putRows(read, ROWS);
      loadCount++;
    }
  }

  private static ChunkRead createRead(int key) {
    return new ChunkRead(PART.getChunk(key), List.of(0));
  }
}
