package dev.shunter.connector.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class RangeLimiterTest {
  @Test
  void limitsRangesOnlyAfterTheyOverlappedASmallRead() {
    AtomicLong nowNanos = new AtomicLong();
    RangeLimiter limiter = new RangeLimiter(nowNanos::get);
    List<Integer> rangeCounts = new ArrayList<>();

    limiter.runRead(1, rangeCounts::add);
    limiter.runRead(8, rangeCounts::add);
    limiter.runRead(8, _ -> limiter.runRead(1, _ -> {}));
    limiter.runRead(8, rangeCounts::add);
    limiter.runRead(8, _ -> limiter.runRead(8, rangeCounts::add));
    nowNanos.set(Duration.ofSeconds(10).toNanos());
    limiter.runRead(8, rangeCounts::add);

    assertThat(rangeCounts).containsExactly(1, 8, 2, 1, 8);
  }
}
