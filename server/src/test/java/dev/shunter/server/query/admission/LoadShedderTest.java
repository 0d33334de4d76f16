package dev.shunter.server.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Simulates one of three nodes, which completes at most one query per millisecond. */
class LoadShedderTest {
  private static final long NANOS_PER_MILLISECOND = 1_000_000;

  private final LoadShedder shedder = new LoadShedder();
  private final ArrayDeque<Integer> startTimes = new ArrayDeque<>();
  private int now;
  private int refusedCount;
  private int timelyCount;
  private boolean isStalled;
  private boolean isPoolExhausted = true;

  @BeforeEach
  void joinCluster() {
    shedder.setMemberCount(3);
  }

  @Test
  void answersAtCapacityWithinASecondAtTwiceTheCapacity() {
    simulate(10_000, time -> time % 2);
    simulate(20_000, _ -> 2);
    assertThat(timelyCount).isGreaterThan(19_900);
    assertThat(startTimes).hasSizeLessThan(250);
    simulate(1000, time -> time % 2);
    simulate(5000, time -> time % 2);
    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsTheBacklogOfAColdNode() {
    simulate(2500, _ -> 2);
    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsShortBurstsAndTheQueueOfASmallPool() {
    simulate(10_000, time -> time % 2);
    simulate(10_000, time -> time % 2000 == 0 ? 600 : 0);
    assertThat(refusedCount).isZero();
    simulate(20_000, _ -> 140 - startTimes.size());
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesTheExcessThatWaitsBehindALargePool() {
    simulate(10_000, time -> time % 2);
    simulate(2500, _ -> Math.min(2, 213 - startTimes.size()));
    assertThat(refusedCount).isZero();
    simulate(2500, _ -> Math.min(2, 213 - startTimes.size()));
    assertThat(refusedCount).isGreaterThan(1000);
    assertThat(startTimes).hasSizeLessThan(100);
  }

  @Test
  void admitsAStandingQueueWhileConnectionsAreIdle() {
    isPoolExhausted = false;
    simulate(10_000, time -> time % 2);
    simulate(20_000, _ -> 320 - startTimes.size());
    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsThePoolThatAStallFills() {
    simulate(10_000, time -> time % 2);
    isStalled = true;
    simulate(5000, time -> Math.min(time % 2, 320 - startTimes.size()));
    assertThat(refusedCount).isZero();
    isStalled = false;
    simulate(5000, time -> time % 2);
    assertThat(refusedCount).isZero();
  }

  private void simulate(int milliseconds, IntUnaryOperator arrivalCounts) {
    refusedCount = 0;
    timelyCount = 0;
    for (int end = now + milliseconds; now < end; now++) {
      for (int count = arrivalCounts.applyAsInt(now); count > 0; count--) {
        if (startTimes.size()
            >= shedder.computeLimit(
                now * NANOS_PER_MILLISECOND, startTimes.size(), 5e6, isPoolExhausted)) {
          shedder.recordRefusal();
          refusedCount++;
        } else {

          startTimes.add(now);
        }
      }
      if (!isStalled && !startTimes.isEmpty()) {
        timelyCount += now - startTimes.remove() <= 1000 ? 1 : 0;
        shedder.recordCompletion();
      }
    }
  }
}
