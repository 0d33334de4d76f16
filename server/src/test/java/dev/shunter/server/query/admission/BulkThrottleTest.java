package dev.shunter.server.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.query.execution.SessionProfile;
import org.junit.jupiter.api.Test;

class BulkThrottleTest {
  private static final long MILLISECOND = 1_000_000;

  private final BulkThrottle throttle = new BulkThrottle();
  private final SessionProfile analyst = new SessionProfile();
  private final SessionProfile dashboard = new SessionProfile();
  private long nowNanos;

  @Test
  void throttlesOnlyWhileInteractiveQueriesAreSlowerThanBefore() {
    runInteractiveQueries(1000, 10);
    assertThat(tryStart(analyst, 0)).isTrue();
    runInteractiveQueries(1000, 14);
    assertThat(throttle.isThrottling(analyst, nowNanos)).isFalse();

    runInteractiveQueries(2, 50);
    finishBulkQuery(100);
    assertThat(throttle.isThrottling(analyst, nowNanos)).isTrue();
    assertThat(tryStart(analyst, 0)).isTrue();

    runInteractiveQueries(50, 50);
    finishBulkQuery(100);
    runInteractiveQueries(80, 10);
    assertThat(tryStart(analyst, 400)).isFalse();
    runInteractiveQueries(21, 10);
    assertThat(tryStart(analyst, 505)).isTrue();

    runInteractiveQueries(3000, 10);
    assertThat(throttle.isThrottling(analyst, nowNanos)).isFalse();
  }

  @Test
  void runsBulkQueriesOneAtATimeUnderPressureButBoundsTheirWait() {
    runInteractiveQueries(1000, 10);
    assertThat(tryStart(analyst, 0)).isTrue();
    runInteractiveQueries(50, 50);
    assertThat(tryStart(new SessionProfile(), 3900)).isFalse();
    assertThat(tryStart(new SessionProfile(), 4000)).isTrue();
  }

  @Test
  void doesNotThrottleWithoutAnotherActiveSession() {
    runInteractiveQueries(1000, 10);
    tryStart(analyst, 0);
    runInteractiveQueries(50, 50);
    assertThat(throttle.isThrottling(dashboard, nowNanos)).isFalse();
    assertThat(throttle.isThrottling(analyst, nowNanos + 2000 * MILLISECOND)).isFalse();
  }

  @Test
  void tellsAnalystsFromPooledConnectionsThatRunAReport() {
    assertThat(addQueries(analyst, 20)).isTrue();
    assertThat(addQueries(analyst, 20, 2)).isTrue();
    assertThat(addQueries(analyst, 0.5)).isFalse();
    assertThat(addQueries(dashboard, 1, 0.5, 2, 1, 3, 200)).isFalse();
  }

  @Test
  void doesNotTakeASessionThatWasDelayedForAnAnalyst() {
    addQueries(dashboard, 1);
    dashboard.recordCompletion(5000 * MILLISECOND, nowNanos);
    assertThat(addQueries(dashboard, 2)).isFalse();
  }

  /** Returns whether the last query is a bulk query. */
  private static boolean addQueries(SessionProfile session, double... relativeCosts) {
    boolean isBulk = false;
    for (double cost : relativeCosts) {
      isBulk = session.addQuery(Math.log(cost));
    }
    return isBulk;
  }

  private boolean tryStart(SessionProfile session, int waitedMillis) {
    return throttle.tryStartBulkQuery(session, waitedMillis * MILLISECOND, nowNanos);
  }

  private void finishBulkQuery(int elapsedMillis) {
    throttle.finishBulkQuery(elapsedMillis * MILLISECOND, nowNanos);
  }

  private void runInteractiveQueries(int count, int elapsedMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += 5 * MILLISECOND;
      throttle.addInteractiveQuery(dashboard, elapsedMillis * MILLISECOND, nowNanos);
    }
  }
}
