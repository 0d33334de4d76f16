package dev.shunter.executor.queue;

import dev.shunter.executor.queue.LeaseAllocation.Report;
import java.util.ArrayList;
import java.util.List;

/** Keeps one queue's limits in line with its own demand and its peers' reports. Not thread-safe. */
public final class BackendShare {
  private static final SlotDemand NO_DEMAND = new SlotDemand(0, 0);

  private final SiteQueue queue;
  private Report report;

  public BackendShare(String member, SiteQueue queue) {
    this.queue = queue;
    report = new Report(member, NO_DEMAND, NO_DEMAND, 0);
  }

  /** Returns what is assumed of a live member that sends no reports: it uses an equal share. */
  public static Report assumeReport(String member, int memberCount, int connectionLimit) {
    int count = connectionLimit / memberCount;
    return new Report(member, new SlotDemand(count, count), NO_DEMAND, 0);
  }

  /**
   * Sets the queue's limits, and returns the report that the peers must get if it has changed.
   *
   * @param isNewPeriod whether the demand for connections may fall; otherwise it is the period's
   *     peak
   */
  public Report updateLimits(
      List<Report> peerReports, int memberCount, int connectionLimit, boolean isNewPeriod) {
    int desiredCount =
        Math.max(queue.takePeakDemand(), isNewPeriod ? 0 : report.connections().desiredCount());
    SlotDemand longSlots = queue.getLongDemand();
    long longWaitMillis = queue.getLongWaitNanos() / 1_000_000;
    Report demand =
        new Report(report.member(), new SlotDemand(0, desiredCount), longSlots, longWaitMillis);
    List<Report> reports = new ArrayList<>(peerReports);
    reports.add(demand);
    SlotLimits limits =
        LeaseAllocation.computeLimits(demand, reports, memberCount, connectionLimit);
    queue.setLimits(limits);
    SlotDemand connections =
        new SlotDemand(Math.max(limits.slotCount(), queue.getActiveCount()), desiredCount);
    report =
        new Report(
            report.member(),
            connections,
            queue.getLongDemand(),
            queue.getLongWaitNanos() / 1_000_000);
    return report;
  }
}
