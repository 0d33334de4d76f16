package dev.shunter.access.team;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the limits of teams among the planners. Each report replaces its sender's earlier one, so
 * a lost reply or a new coordinator needs no recovery. Thread-safe.
 */
final class TeamCoordinator {
  /** A planner that stays silent for this long loses its slots. */
  static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

  /**
   * One planner's queries of a team.
   *
   * @param waitNanos how long each waiting query has waited, longest first
   */
  record Demand(int limit, int runningCount, List<Long> waitNanos) {}

  record Report(String sender, Map<String, Demand> demandsByRole) {}

  /** How many of the sender's waiting queries may start. */
  record Reply(Map<String, Integer> slotCountsByRole) {}

  private record Usage(long reportNanos, int heldCount, List<Long> arrivalNanos) {}

  private final Table<String, String, Usage> usagesByRoleAndMember = HashBasedTable.create();

  /** Gives the free slots of each team to its earliest waiting queries. */
  synchronized Reply applyReport(Report report, long nowNanos) {
    usagesByRoleAndMember.column(report.sender()).clear();
    usagesByRoleAndMember
        .values()
        .removeIf(usage -> nowNanos - usage.reportNanos() > REPORT_LIFETIME.toNanos());
    Map<String, Integer> slotCounts = new HashMap<>();
    report
        .demandsByRole()
        .forEach(
            (role, demand) -> {
              List<Long> arrivals =
                  demand.waitNanos().stream().map(wait -> nowNanos - wait).toList();
              int slotCount =
                  countSlots(demand, arrivals, usagesByRoleAndMember.row(role).values());
              slotCounts.put(role, slotCount);
              usagesByRoleAndMember.put(
                  role,
                  report.sender(),
                  new Usage(
                      nowNanos,
                      demand.runningCount() + slotCount,
                      arrivals.subList(slotCount, arrivals.size())));
            });
    return new Reply(slotCounts);
  }

  private static int countSlots(Demand demand, List<Long> arrivals, Collection<Usage> others) {
    long freeCount =
        (long) demand.limit()
            - demand.runningCount()
            - others.stream().mapToInt(Usage::heldCount).sum();
    int slotCount = 0;
    for (long arrival : arrivals) {
      long earlierCount =
          others.stream()
              .flatMap(usage -> usage.arrivalNanos().stream())
              .filter(other -> other - arrival < 0)
              .count();
      if (slotCount + earlierCount >= freeCount) {
        break;
      }
      slotCount++;
    }
    return slotCount;
  }
}
