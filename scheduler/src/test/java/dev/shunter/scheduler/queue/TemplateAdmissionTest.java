package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.scheduler.queue.TemplateAdmission.Connection;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** REV1. All times are simulated. */
class TemplateAdmissionTest {
  private static final long LOOKUP = 1;
  private static final long REPORT = 2;

  private final SimulatedTimer timer = new SimulatedTimer();
  private final SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(4));
  private final TemplateAdmission admission = new TemplateAdmission(timer::getNanoTime);
  private Connection firstConnection;

  /** The connections of the user "pool" have been mostly idle under a steady load. */
  @BeforeEach
  void usePool() {
    firstConnection = admission.openConnection("pool");
    List<Connection> idle = openConnections(4);
    for (int index = 0; index < 30; index++) {
      runQuery(firstConnection, LOOKUP, 100);
    }
    idle.forEach(Connection::close);
  }

  @ParameterizedTest
  @CsvSource({
    // Reports, look-ups, idle connections, the reports' age, and whether a further one is admitted.
    "16, 0, 1, 1100, false",
    "16, 0, 1, 900, true",
    "15, 0, 1, 30000, true",
    "40, 0, 40, 1100, false",
    "40, 0, 41, 30000, true",
    "40, 26, 14, 1100, false",
    // STR882: the last free connection of a pool of 64, and 24 idle ones of a second pool.
    "63, 0, 25, 1100, false",
    "20, 19, 1, 1100, false",
    "20, 20, 1, 30000, true",
    "55, 162, 1, 30000, true"
  })
  void refusesASlowTemplateOnlyBeyondItsPartOfThePool(
      int reportCount, int lookupCount, int idleCount, int ageMillis, boolean isAdmitted) {
    openConnections(idleCount - 1);
    startQueries(LOOKUP, lookupCount);
    startQueries(REPORT, reportCount);
    advanceMillis(ageMillis);
    assertThat(tryStartReport(firstConnection)).isEqualTo(isAdmitted);
  }

  @Test
  void refusesOnlyAQueryThatTakesAConnectionFromAMuchFasterTemplate() {
    List<Connection> admitted =
        List.of(
            admission.openConnection("pool"),
            openUsedConnection("pool", REPORT, 10),
            openUsedConnection("pool", LOOKUP, 600),
            openUsedConnection("another user", LOOKUP, 10));
    startQueries(REPORT, 20);
    advanceMillis(2000);
    assertThat(admitted).allMatch(this::tryStartReport);
    for (int repetition = 0; repetition < 2; repetition++) {
      assertThatThrownBy(() -> firstConnection.startQuery(REPORT, () -> List.of(queue)))
          .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_RESOURCES)
          .hasMessageContainingAll("\"site\"", "23 of the 24 connections");
    }
    firstConnection.startQuery(LOOKUP, () -> List.of(queue));
  }

  /** STR641: a dashboard's client runs a few look-ups before each report. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void admitsAClientThatAlternatesBetweenShortAndLongQueries(int lookupCount) {
    Connection dashboard = admission.openConnection("pool");
    startQueries(REPORT, 20);
    advanceMillis(2000);
    for (int cycle = 0; cycle < 10; cycle++) {
      for (int index = 0; index < lookupCount; index++) {
        runQuery(dashboard, LOOKUP, 5);
      }
      assertThat(tryStartReport(dashboard)).isTrue();
      advanceMillis(2000);
      dashboard.finishQuery();
    }
    assertThat(tryStartReport(firstConnection)).isFalse();
  }

  /** A full pool of 21 sends the same messages, if the idle connections are a second pool's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 19})
  @KnownBug(id = "STR641", symptom = "the last client is admitted")
  void admitsTheLastOfManyClientsThatRunOneReportAtOnce(int idleCount) {
    openConnections(idleCount);
    startQueries(REPORT, 20);
    advanceMillis(2000);
    assertThat(tryStartReport(firstConnection)).as("the last client is admitted").isTrue();
  }

  /** A pool of 40 is full but for one connection, and a second pool of its user has 41 idle. */
  @Test
  @KnownBug(id = "HIST60", symptom = "the report takes the last connection")
  void refusesASlowTemplateBesideALargerIdlePool() {
    openConnections(41);
    startQueries(REPORT, 39);
    advanceMillis(2000);
    assertThat(tryStartReport(firstConnection))
        .as("the report takes the last connection")
        .isFalse();
  }

  /** STR881: clients with their own connections each run look-ups and then one of six reports. */
  @Test
  void admitsClientsThatRunDifferentReports() {
    for (int index = 0; index < 29; index++) {
      long templateId = REPORT + index % 6;
      startQueries(templateId, 1);
      queue.enqueue(new SlotRequest("pool", templateId, 0, false), new CompletableFuture<>());
    }
    advanceMillis(2000);
    IntStream.range(0, 10).forEach(_ -> queue.recordShortWork());
    assertThat(tryStartReport(firstConnection)).isTrue();
  }

  @Test
  void fewLongExecutionsDoNotMakeAFrequentTemplateSlow() {
    startQueries(REPORT, 7);
    advanceMillis(30_000);
    startQueries(REPORT, 50);
    assertThat(tryStartReport(firstConnection)).isTrue();
  }

  @Test
  void closedConnectionsAreNotIdle() {
    openConnections(100).forEach(Connection::close);
    startQueries(REPORT, 20);
    advanceMillis(2000);
    assertThat(tryStartReport(firstConnection)).isFalse();
  }

  private List<Connection> openConnections(int count) {
    return Stream.generate(() -> admission.openConnection("pool")).limit(count).toList();
  }

  private void startQueries(long templateId, int count) {
    openConnections(count).forEach(connection -> connection.startQuery(templateId, List::of));
  }

  private Connection openUsedConnection(String user, long templateId, int durationMillis) {
    Connection connection = admission.openConnection(user);
    for (int index = 0; index < 8; index++) {
      runQuery(connection, templateId, durationMillis);
    }
    return connection;
  }

  private void runQuery(Connection connection, long templateId, int durationMillis) {
    connection.startQuery(templateId, List::of);
    advanceMillis(durationMillis);
    connection.finishQuery();
  }

  private boolean tryStartReport(Connection connection) {
    try {
      connection.startQuery(REPORT, () -> List.of(queue));
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private void advanceMillis(int millis) {
    timer.advanceTime(Duration.ofMillis(millis).toNanos());
  }
}
