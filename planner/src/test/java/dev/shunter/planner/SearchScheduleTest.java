package dev.shunter.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.model.WorkFeature;
import dev.shunter.planner.search.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The background searches of a class whose backend reports a drift every second. */
class SearchScheduleTest {
  private static final String QUERY =
      "SELECT b.kind FROM cols.trips a JOIN cols.trips b ON a.parent = b.id WHERE a.id = 1";

  /** From this age on, the class's age alone causes one search per ten minutes. */
  private static final int START_SECOND = 1000;

  private final PlannerFixture fixture = new PlannerFixture();
  private final Planner planner = new Planner(_ -> fixture, Runnable::run);

  @BeforeEach
  void createClass() {
    fixture.addTable("cols", "trips", 10_000_000, 100);
    fixture.setUnitNanos("cols", WorkFeature.JOIN_SCANNED_ROW, 0.001f);
    choosePlan(0);
    choosePlan(START_SECOND);
  }

  @Test
  void intervalDoublesWhileSearchesConfirmTheCheapestPlan() {
    assertThat(listSearchSeconds(1, 400, 0.001f)).containsExactly(15, 45, 105, 225, 345);
  }

  @Test
  void newCheapestPlanRestoresTheShortestInterval() {
    listSearchSeconds(1, 110, 0.001f);
    assertThat(listSearchSeconds(111, 280, 1000)).containsExactly(225, 240, 270);
  }

  private List<Integer> listSearchSeconds(int firstSecond, int lastSecond, float joinNanos) {
    List<Integer> searchSeconds = new ArrayList<>();
    for (int second = firstSecond; second <= lastSecond; second++) {
      fixture.setUnitNanos("cols", WorkFeature.JOIN_SCANNED_ROW, joinNanos, second);
      if (choosePlan(START_SECOND + second).search() != null) {
        searchSeconds.add(second);
      }
    }
    return searchSeconds;
  }

  private Decision choosePlan(int second) {
    return fixture.choosePlan(
        planner, fixture.getModel(), QUERY, Policy.LEARNED, TimeUnit.SECONDS.toNanos(second));
  }
}
