package dev.shunter.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SharingPacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final SharingPacer pacer = new SharingPacer();
  private final long startNanos = System.nanoTime();

  @Test
  void gathersOnlyWhileStatementsTakeFarLongerThanTheyCan() {
    recordStatements(20, 1, 0);
    recordStatements(50, 2, 0);
    assertThat(pacer.getGatherNanos(startNanos)).isZero();
    recordStatements(50, 6, 0);
    assertThat(pacer.getGatherNanos(startNanos)).isEqualTo(9 * MILLISECOND);
    recordStatements(50, 500, 0);
    assertThat(pacer.getGatherNanos(startNanos)).isEqualTo(SharingPacer.LONGEST_GATHER_NANOS);
    recordStatements(100, 1, 1);
    assertThat(pacer.getGatherNanos(startNanos)).isZero();
  }

  @Test
  void gatheringEndsWithTheLoad() {
    recordStatements(20, 2, 0);
    recordStatements(50, 500, 0);
    assertThat(pacer.getGatherNanos(System.nanoTime() + 1000 * MILLISECOND)).isZero();
    recordStatements(1, 2, 0);
    assertThat(pacer.getGatherNanos(startNanos)).isEqualTo(3 * MILLISECOND);
  }

  @Test
  void takesNeitherOnePauseNorLargerResultsForLoad() {
    recordStatements(20, 1, 0);
    recordStatements(1, 1000, 0);
    assertThat(pacer.getGatherNanos(startNanos)).isZero();
    recordStatements(50, 20, 5);
    assertThat(pacer.getGatherNanos(startNanos)).isZero();
  }

  @Test
  void waitsAfterASharedStatementUnderLoad() {
    recordStatements(20, 1, 0);
    recordStatements(50, 500, 0);
    long lastStartNanos = System.nanoTime();
    pacer.recordStatement(500 * MILLISECOND, 0, 2);
    pacer.waitForTurn();
    assertThat(System.nanoTime() - lastStartNanos)
        .isGreaterThanOrEqualTo(SharingPacer.LONGEST_GATHER_NANOS);
  }

  private void recordStatements(int count, long millis, int sizeIndex) {
    for (int index = 0; index < count; index++) {
      pacer.recordStatement(millis * MILLISECOND, sizeIndex, 1);
    }
  }
}
