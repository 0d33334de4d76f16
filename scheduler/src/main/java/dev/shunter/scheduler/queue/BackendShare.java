package dev.shunter.scheduler.queue;

import dev.shunter.scheduler.queue.LeaseAllocation.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one queue's limits in line with its own demand and its peers' reports. Not thread-safe. */
final class BackendShare {
  private record Inputs(
      SiteDemand demand, List<Report> peerReports, int memberCount, int limit, int concurrency) {}

  private final String member;
  private final SiteQueue queue;

  /** The sent reports that a peer may still go by. */
  private final NavigableMap<Long, Report> reportsByVersion = new TreeMap<>();

  private @Nullable Inputs inputs;
  private QueueLimits fairLimits;

  BackendShare(String member, SiteQueue queue) {
    this.member = member;
    this.queue = queue;
    fairLimits = queue.getLimits();
    reportsByVersion.put(0L, Report.create(member, 0, SiteDemand.NONE));
  }

  /**
   * Sets the queue's limits, and returns the report that the peers must get if it has changed.
   *
   * @param isNewPeriod whether the demand for connections may fall; otherwise it is the period's
   *     peak
   */
  Report updateLimits(
      List<Report> peerReports,
      int memberCount,
      int connectionLimit,
      int concurrency,
      boolean isNewPeriod) {
    SiteDemand demand =
        queue
            .takePeakDemand()
            .retainPeak(isNewPeriod || inputs == null ? SiteDemand.NONE : inputs.demand);
    Inputs newInputs = new Inputs(demand, peerReports, memberCount, connectionLimit, concurrency);
    if (!newInputs.equals(inputs)) {
      inputs = newInputs;
      List<Report> reports = new ArrayList<>(peerReports);
      Report own = Report.create(member, 0, demand);
      reports.add(own);
      fairLimits =
          LeaseAllocation.computeLimits(own, reports, memberCount, connectionLimit, concurrency);
    }
    queue.setLimits(
        new QueueLimits(
            Math.clamp(
                getLowestReported(report -> report.connections().claimedCount()),
                LeaseAllocation.getGuaranteedCount(memberCount, connectionLimit),
                fairLimits.connectionCount()),
            // A start cannot be undone, so demand that some peer does not know yet gains nothing.
            Math.clamp(
                getLowestReported(Report::longLoad),
                Math.ceilDiv(concurrency, memberCount),
                fairLimits.concurrency()),
            fairLimits.hasReserve(),
            fairLimits.upkeepCount(),
            concurrency));
    int claimedCount = Math.max(fairLimits.connectionCount(), queue.getCommittedCount());
    return Report.create(member, claimedCount, demand);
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

  private int getLowestReported(ToIntFunction<Report> getCount) {
    return reportsByVersion.values().stream().mapToInt(getCount).min().orElseThrow();
  }
}
