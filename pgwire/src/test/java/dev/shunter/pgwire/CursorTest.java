package dev.shunter.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.BatchWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("n", Type.BIGINT));

  private final Cursor cursor =
      new Cursor(
          COLUMNS,
          new ScriptedSession(new ScriptedSession.Probe())
              .createSource(
                  COLUMNS, LongStream.rangeClosed(1, 9000).mapToObj(List::<Object>of).toList()),
          false);

  @Test
  void fetchesAcrossBatchesInBothDirections() {
    cursor.setPosition(4094);
    assertThat(readValues(cursor.fetchForward(4))).containsExactly(4095L, 4096L, 4097L, 4098L);
    assertThat(readValues(cursor.fetchBackward(3))).containsExactly(4097L, 4096L, 4095L);
    assertThat(readValues(cursor.fetchForward(1))).containsExactly(4096L);
  }

  @Test
  void stopsBeyondEitherEnd() {
    assertThat(readValues(cursor.fetchBackward(1))).isEmpty();
    assertThat(readValues(cursor.fetchForward(Long.MAX_VALUE))).hasSize(9000).isSorted();
    assertThat(readValues(cursor.fetchForward(1))).isEmpty();
    assertThat(readValues(cursor.fetchBackward(1))).containsExactly(9000L);
    assertThat(readValues(cursor.fetchBackward(Long.MAX_VALUE))).hasSize(8999).endsWith(2L, 1L);
    assertThat(cursor.getPosition()).isZero();
  }

  /** STR9. */
  @Test
  void readsEachBatchOnceForABackwardFetch() {
    List<Batch> batches = new ArrayList<>();
    BatchWriter writer = new BatchWriter(List.of(Type.BIGINT), batches::add);
    int rowCount = 20 * Batch.TARGET_ROW_COUNT;
    for (long value = 0; value < rowCount; value++) {
      writer.getColumn(0).appendValue(value);
      writer.endRow();
    }
    writer.finish();
    List<Batch> readBatches = new ArrayList<>();
    BatchSource source =
        new BatchSource() {
          @Override
          public long getRowCount() {
            return rowCount;
          }

          @Override
          public Iterator<Batch> readBatches() {
            return readBatchesFrom(0).batches();
          }

          @Override
          public Pass readBatchesFrom(long row) {
            long index = row / Batch.TARGET_ROW_COUNT;
            return new Pass(
                index * Batch.TARGET_ROW_COUNT,
                batches.stream().skip(index).peek(readBatches::add).iterator());
          }

          @Override
          public void close() {}
        };
    Cursor longCursor = new Cursor(COLUMNS, source, false);
    longCursor.setPosition(Long.MAX_VALUE);
    assertThat(readValues(longCursor.fetchBackward(rowCount)).reversed())
        .hasSize(rowCount)
        .isSorted();
    assertThat(readBatches.size()).isEqualTo(20);
  }

  private static List<Long> readValues(BatchSource rows) {
    List<Long> values = new ArrayList<>();
    rows.readBatches()
        .forEachRemaining(
            batch ->
                IntStream.range(0, batch.rowCount())
                    .forEach(row -> values.add((Long) batch.getColumn(0).getValue(row))));
    return values;
  }
}
