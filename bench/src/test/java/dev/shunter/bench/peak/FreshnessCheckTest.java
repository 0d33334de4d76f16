package dev.shunter.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.answer.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.write.Commit;
import dev.shunter.sandbox.write.WriteStream;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Commit N runs from time 10 N to 10 N + 5, and the query from 32 to 38, so it sees 3 or 4 commits.
 */
class FreshnessCheckTest {
  @Test
  void acceptsEveryStateThatExistedDuringTheQuery() {
    assertThat(checkOrders(2, 6)).isNull();
    assertThat(checkOrders(3, 9)).isNull();
    assertThat(checkRows(WriteStream.HUBS, 0, "3")).isNull();
    assertThat(checkRows(WriteStream.FUEL_PRICES, 0, "0.004")).isNull();
  }

  @Test
  void rejectsStaleFutureAndTornStates() {
    assertThat(checkOrders(1, 3)).contains("3 to 4 commits");
    assertThat(checkOrders(4, 12)).isNotNull();
    assertThat(checkOrders(3, 6)).isNotNull();
    assertThat(checkRows(WriteStream.FUEL_PRICES, 0, "0.002")).isNotNull();
    assertThat(checkRows(WriteStream.HUBS, 0)).isNotNull();
    assertThat(checkRows(WriteStream.HUBS, 0, "3", "4")).isNotNull();
  }

  private static @Nullable String checkOrders(int orderCount, int lineCount) {
    return checkRows(
        WriteStream.ORDERS,
        1,
        "sales.orders\u001f" + orderCount,
        "sales.order_lines\u001f" + lineCount);
  }

  private static @Nullable String checkRows(
      WriteStream stream, int firstCommitIndex, String... rows) {
    return FreshnessCheck.findViolation(
        new FreshnessCheck.LedgerRead(stream, firstCommitIndex),
        new QueryRecord(
            FreshnessCheck.createQuery(stream, 1),
            32,
            32,
            38,
            0,
            0,
            new Answer(List.of(), List.of(rows)),
            null),
        LongStream.of(0, 10, 20, 30, 40)
            .mapToObj(time -> new Commit(stream, time, time, time + 5, null))
            .toList());
  }
}
