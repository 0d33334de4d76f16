package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PendingRangesTest {
  private static final List<KeyRange> FIRST =
      List.of(new KeyRange(0, 10, 19), new KeyRange(1, 100, 199), new KeyRange(2, 5, 5));
  private static final List<KeyRange> SECOND =
      List.of(new KeyRange(0, 30, 39), new KeyRange(1, 300, 399));

  @Test
  void excludesAReadByAnyColumnThatAllPartsBound() {
    List<Region> regions = PendingRanges.combineParts(List.of(FIRST, SECOND));

    assertThat(PendingRanges.mayOverlap(regions, List.of(selectKey(0, 25)))).isFalse();
    assertThat(PendingRanges.mayOverlap(regions, List.of(selectKey(0, 39), selectKey(1, 0))))
        .isFalse();
    assertThat(PendingRanges.mayOverlap(regions, List.of(selectKey(0, 39), selectKey(1, 300))))
        .isTrue();
    assertThat(PendingRanges.mayOverlap(regions, List.of(selectKey(2, 6)))).isTrue();
    assertThat(PendingRanges.mayOverlap(regions, List.of())).isTrue();
  }

  @Test
  void excludesNoReadIfAPartHasNoBounds() {
    List<Region> regions = PendingRanges.combineParts(List.of(FIRST, List.of()));

    assertThat(PendingRanges.mayOverlap(regions, List.of(selectKey(0, 25)))).isTrue();
  }

  @Test
  void excludesEveryReadIfNoPartChanges() {
    assertThat(PendingRanges.mayOverlap(PendingRanges.combineParts(List.of()), List.of()))
        .isFalse();
  }

  private static Constraint selectKey(int columnIndex, long key) {
    return new Constraint(columnIndex, KeyRanges.createRange(key, key));
  }
}
