package dev.shunter.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FeedBudgetTest {
  private static final Table TABLE =
      new Table("b", "s", "t", List.of(), List.of(), List.of(), null);

  @Test
  void exceedsTheLeastSizeOnlyForRecentChangesOfAHeldCopy() {
    FeedBudget budget = new FeedBudget();
    long byteCount = FeedBudget.MINIMUM_BYTE_COUNT + 100;
    budget.setCopiedByteCount(TABLE, 100);
    assertThat(budget.requiresEviction(byteCount, 0)).isFalse();
    assertThat(budget.requiresEviction(byteCount + 1, 0)).isTrue();
    assertThat(budget.requiresEviction(byteCount, Duration.ofHours(1).toNanos())).isTrue();

    budget.setCopiedByteCount(TABLE, 1L << 50);
    assertThat(budget.getByteLimit()).isEqualTo(Runtime.getRuntime().maxMemory() / 32);
    budget.setCopiedByteCount(TABLE, 0);
    assertThat(budget.requiresEviction(byteCount, 0)).isTrue();
  }
}
