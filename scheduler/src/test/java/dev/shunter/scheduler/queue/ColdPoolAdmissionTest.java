package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunter.scheduler.queue.TemplateAdmission.Connection;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** HIST31: the first load of a planner fills its pool. All times are simulated. */
class ColdPoolAdmissionTest {
  private static final long FAST_TEMPLATE = 1;
  private static final long QUEUED_TEMPLATE = 2;

  private final SimulatedTimer timer = new SimulatedTimer();
  private final SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(4));
  private final TemplateAdmission admission = new TemplateAdmission(timer::getNanoTime);

  @Test
  @KnownBug(id = "HIST31", symptom = "its slow executions occupy")
  void refusesNothingInTheFirstSecondsOfLoadOnAPlannerThatWasIdle() {
    timer.advanceTime(Duration.ofSeconds(35).toNanos());
    List<Connection> pool =
        Stream.generate(() -> admission.openConnection("pool")).limit(218).toList();
    Connection first = pool.getFirst();
    for (int index = 0; index < 30; index++) {
      startQuery(first, FAST_TEMPLATE);
      timer.advanceTime(Duration.ofMillis(100).toNanos());
      first.finishQuery();
    }
    pool.subList(1, 110).forEach(connection -> startQuery(connection, QUEUED_TEMPLATE));
    pool.subList(110, 218).forEach(connection -> startQuery(connection, FAST_TEMPLATE));
    timer.advanceTime(Duration.ofSeconds(2).toNanos());
    assertThatCode(() -> startQuery(first, QUEUED_TEMPLATE)).doesNotThrowAnyException();
  }

  private void startQuery(Connection connection, long templateId) {
    connection.startQuery(templateId, () -> List.of(queue));
  }
}
