package dev.shunter.executor.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.vector.Batch;
import dev.shunter.executor.hash.TaskRunner;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowIndexTest {
  private static final int ROW_COUNT = 200_000;

  /** QRY302. */
  @Test
  void findsAllRowsOfAnEmptyKeyWhenTheLastTaskRunsFirst() {
    TaskRunner reversedRunner =
        (rowCount, task) -> {
          task.processRows(rowCount / 2, rowCount);
          task.processRows(0, rowCount / 2);
        };
    RowIndex index =
        new RowIndex(new JoinKeys(List.of()), new Batch(List.of(), ROW_COUNT), reversedRunner);
    int keyId = index.findKeys(new Batch(List.of(), 1))[0];
    assertThat(index.getStart(keyId + 1) - index.getStart(keyId)).isEqualTo(ROW_COUNT);
  }
}
