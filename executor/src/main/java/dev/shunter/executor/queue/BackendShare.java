package dev.shunter.executor.queue;

import dev.shunter.executor.queue.LeaseAllocation.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one queue's limits in line with its own demand and its peers' reports. Not thread-safe. */
final class BackendShare {
  private record Inputs(Report demand, List<Report> peerReports, int memberCount, int limit) {}

  private final String member;
  private final SiteQueue queue;

  /** The sent reports that a peer may still go by. */
  private final NavigableMap<Long, Report> reportsByVersion = new TreeMap<>();

  private @Nullable Inputs inputs;
  private SlotLimits fairLimits;
  private @Nullable Slot oldestLongWaiter;
  private long longTicket = Report.NO_TICKET;

  BackendShare(String member, SiteQueue queue) {
    this.member = member;
    this.queue = queue;
    fairLimits = queue.getLimits();
    reportsByVersion.put(0L, Report.createIdle(member, 0));
  }

  /**
   * Sets the queue's limits, and returns the report that the peers must get if it has changed.
   *
   * @param isNewPeriod whether the demand for connections may fall; otherwise it is the period's
   *     peak
   */
  Report updateLimits(
      List<Report> peerReports, int memberCount, int connectionLimit, boolean isNewPeriod) {
    int desiredCount =
        Math.max(
            queue.takePeakDemand(),
            isNewPeriod || inputs == null ? 0 : inputs.demand.connections().desiredCount());
    updateLongTicket(peerReports);
    Report demand =
        new Report(member, new SlotDemand(0, desiredCount), getKnownLongDemand(), longTicket);
    Inputs newInputs = new Inputs(demand, peerReports, memberCount, connectionLimit);
    if (!newInputs.equals(inputs)) {
      inputs = newInputs;
      List<Report> reports = new ArrayList<>(peerReports);
      reports.add(demand);
      fairLimits = LeaseAllocation.computeLimits(demand, reports, memberCount, connectionLimit);
    }
    queue.setLimits(
        fairLimits.withSlotCount(
            Math.clamp(
                getLowestReported(report -> report.connections().claimedCount()),
                LeaseAllocation.getGuaranteedCount(memberCount, connectionLimit),
                fairLimits.slotCount())));
    int claimedCount = Math.max(fairLimits.slotCount(), queue.getCommittedCount());
    return new Report(
        member, new SlotDemand(claimedCount, desiredCount), queue.getLongDemand(), longTicket);
  }

  void recordReport(long version, Report report) {
    reportsByVersion.put(version, report);
  }

  /** Records that all peers have {@code version} or a later one. */
  void confirmReports(long version) {
    if (reportsByVersion.floorKey(version) instanceof Long oldestNeeded) {
      reportsByVersion.headMap(oldestNeeded).clear();
    }
  }

  /** Demand that some peer does not know yet must not compete for a scarce long slot. */
  private SlotDemand getKnownLongDemand() {
    SlotDemand demand = queue.getLongDemand();
    int knownCount = getLowestReported(report -> report.longSlots().desiredCount());
    return new SlotDemand(
        demand.claimedCount(),
        Math.clamp(knownCount, demand.claimedCount(), demand.desiredCount()));
  }

  private int getLowestReported(ToIntFunction<Report> getCount) {
    return reportsByVersion.values().stream().mapToInt(getCount).min().orElseThrow();
  }

  /** A member whose oldest waiter has left goes behind all members that it knows to wait. */
  private void updateLongTicket(List<Report> peerReports) {
    Slot waiter = queue.findOldestLongWaiter();
    if (waiter == null) {
      longTicket = Report.NO_TICKET;
    } else if (!Objects.equals(waiter, oldestLongWaiter)) {
      longTicket =
          peerReports.stream()
                  .mapToLong(Report::longTicket)
                  .filter(ticket -> ticket != Report.NO_TICKET)
                  .max()
                  .orElse(0)
              + 1;
    }
    oldestLongWaiter = waiter;
  }
}
