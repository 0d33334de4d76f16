package dev.shunter.access.team;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TeamCoordinatorTest {
  private final TeamCoordinator coordinator = new TeamCoordinator();

  @Test
  void givesAFreeSlotToTheEarliestQuery() {
    assertThat(report("first", 0, 0, 0L, 0L, 0L)).isEqualTo(2);
    assertThat(report("second", 100, 0, 50L)).isZero();
    assertThat(report("first", 200, 0, 200L, 10L)).isEqualTo(1);
    assertThat(report("second", 300, 0, 250L)).isEqualTo(1);
  }

  @Test
  void freesTheSlotsOfASilentPlanner() {
    long lifetimeNanos = TeamCoordinator.REPORT_LIFETIME.toNanos();
    report("first", 0, 2);
    assertThat(report("second", lifetimeNanos, 0, 0L)).isZero();
    assertThat(report("second", lifetimeNanos + 1, 0, 1L)).isEqualTo(1);
  }

  private int report(String sender, long nowNanos, int runningCount, Long... waitNanos) {
    var demand = new TeamCoordinator.Demand(2, runningCount, List.of(waitNanos));
    return coordinator
        .applyReport(new TeamCoordinator.Report(sender, Map.of("team", demand)), nowNanos)
        .slotCountsByRole()
        .get("team");
  }
}
