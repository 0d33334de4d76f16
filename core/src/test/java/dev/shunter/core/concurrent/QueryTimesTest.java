package dev.shunter.core.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.QueryTimes.Activity;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryTimesTest {
  private long nowNanos = 5;
  private final QueryTimes times = new QueryTimes(() -> nowNanos, 0);

  @Test
  void phasesStartAtTheArrivalAndMayRecur() {
    times.startPhase(Activity.MAJORITY);
    nowNanos += 20;
    times.startPhase(Activity.PLANNING);
    nowNanos += 2;

    assertThat(formatParts(times.listParts())).containsExactly("planning=7", "majority=20");
  }

  @Test
  void concurrentWaitsShareTheirTimeWithoutARemainder() {
    times.startPhase(Activity.EXECUTION);
    QueryTimes.Wait index = times.startWait(Activity.READ_INDEX, "sales");
    QueryTimes.Wait statement = times.startWait(Activity.STATEMENT, "lake");
    nowNanos += 11;
    index.close();
    nowNanos += 100;
    assertThat(formatParts(times.listOpenWaits())).containsExactly("statement:lake=106");
    statement.setActivity(null);
    nowNanos += 3;

    assertThat(formatParts(times.listParts()))
        .containsExactly("planning=5", "read_index:sales=5", "statement:lake=106", "execution=3");
  }

  @Test
  void queueCountsOnlyWhileNoOtherWaitIsOpen() {
    times.startWait(Activity.BACKEND_QUEUE, "sales");
    try (var _ = times.startWait(Activity.STATEMENT, "lake")) {
      nowNanos += 10;
    }
    nowNanos += 30;

    assertThat(formatParts(times.listParts()))
        .containsExactly("planning=5", "backend_queue:sales=30", "statement:lake=10");
  }

  @Test
  void connectingInterruptsTheThreadsOwnStatement() {
    Runnable connect =
        () -> {
          try (var _ = QueryTimes.startConnecting()) {
            nowNanos += 7;
          }
          nowNanos += 2;
        };
    connect.run();
    times.startWait(Activity.STATEMENT, "sales").runAsCurrent(connect);

    assertThat(formatParts(times.listParts()))
        .containsExactly("planning=14", "connection:sales=7", "statement:sales=2");
  }

  /** A shared statement can start after a member has left it. */
  @Test
  void closedWaitStaysClosed() {
    QueryTimes.Wait wait = times.startWait(Activity.BACKEND_QUEUE, "sales");
    wait.close();
    wait.setActivity(Activity.STATEMENT);

    assertThat(times.listOpenWaits()).isEmpty();
  }

  @Test
  void cpuDelayIsPartOfTheExecution() {
    times.startPhase(Activity.EXECUTION);
    nowNanos += 10;
    times.addCpuDelay(4);
    assertThat(times.getNanos(Activity.EXECUTION)).isEqualTo(6);
    times.addCpuDelay(100);

    assertThat(formatParts(times.listParts())).containsExactly("planning=5", "cpu_queue=10");
  }

  private static List<String> formatParts(List<QueryTimes.Part> parts) {
    return parts.stream().map(part -> part.getLabel() + "=" + part.nanos()).toList();
  }
}
