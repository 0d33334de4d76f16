package dev.shunter.scheduler.queue;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/**
 * Divides a backend's connections and concurrency by the members' latest reports. Each member
 * computes the same max-min fair shares, and takes of its own only what the others have given up.
 */
public final class LeaseAllocation {
  /**
   * One member's use of one backend. Only members of earlier releases read {@code longSlots} and
   * {@code longTicket}, and they require both. They send neither {@code longLoad} nor {@code
   * upkeepCount}, which {@link SiteDemand} defines, and ignore them.
   */
  public record Report(
      String member,
      SlotDemand connections,
      SlotDemand longSlots,
      long longTicket,
      int longLoad,
      int upkeepCount) {
    static Report create(String member, int claimedCount, SiteDemand demand) {
      return new Report(
          member,
          new SlotDemand(claimedCount, demand.connectionCount()),
          new SlotDemand(0, 0),
          Long.MAX_VALUE,
          demand.longLoad(),
          demand.upkeepCount());
    }
  }

  private LeaseAllocation() {}

  /**
   * Returns the lease of the member that made the report {@code own}.
   *
   * @param reports one for each live member, {@code own} included
   */
  static QueueLimits computeLimits(
      Report own, List<Report> reports, int memberCount, int connectionLimit, int concurrency) {
    int guaranteedCount = getGuaranteedCount(memberCount, connectionLimit);
    // The majority divides all but the guarantees of the members that it cannot reach.
    int sharedCount =
        2 * reports.size() > memberCount
            ? connectionLimit - guaranteedCount * Math.max(0, memberCount - reports.size())
            : 0;
    List<Report> byName = reports.stream().sorted(Comparator.comparing(Report::member)).toList();
    int ownIndex = byName.indexOf(own);
    int[] upkeepCounts =
        computeUpkeepShares(
            byName, Math.clamp(sharedCount - guaranteedCount * byName.size(), 0, sharedCount / 4));
    int[] statementDemands = new int[byName.size()];
    Arrays.setAll(
        statementDemands,
        index ->
            Math.max(
                guaranteedCount,
                byName.get(index).connections().desiredCount() - upkeepCounts[index]));
    int statementCount =
        computeShares(statementDemands, sharedCount - IntStream.of(upkeepCounts).sum())[ownIndex];
    int connectionCount =
        Math.min(
            upkeepCounts[ownIndex] + statementCount, sharedCount - sumOtherClaims(own, reports));
    int ownConcurrency =
        computeShares(byName.stream().mapToInt(Report::longLoad).toArray(), concurrency)[ownIndex];
    return new QueueLimits(
        Math.max(guaranteedCount, connectionCount),
        Math.max(Math.ceilDiv(concurrency, memberCount), ownConcurrency),
        guaranteedCount > 1,
        upkeepCounts[ownIndex],
        concurrency);
  }

  /** One member keeps the copies of all, so its upkeep precedes the division of the connections. */
  private static int[] computeUpkeepShares(List<Report> reports, int totalCount) {
    int[] demands = reports.stream().mapToInt(Report::upkeepCount).toArray();
    return IntStream.of(demands).sum() <= totalCount ? demands : computeShares(demands, totalCount);
  }

  /** Returns the connections that a member may use without any message. */
  static int getGuaranteedCount(int memberCount, int connectionLimit) {
    return Math.clamp(connectionLimit / memberCount, 1, 2);
  }

  private static int sumOtherClaims(Report own, List<Report> reports) {
    return reports.stream().mapToInt(report -> report.connections().claimedCount()).sum()
        - own.connections().claimedCount();
  }

  /**
   * Caps the demands at a common level, or raises them to one if there is a surplus.
   *
   * @param demands in the order in which they get the remainder of the division
   */
  private static int[] computeShares(int[] demands, int totalCount) {
    boolean hasSurplus = sumShares(demands, Math::max, 0) < totalCount;
    IntBinaryOperator applyLevel = hasSurplus ? Math::max : Math::min;
    int level = 0;
    for (int step = Integer.highestOneBit(totalCount); step > 0; step /= 2) {
      if (sumShares(demands, applyLevel, level + step) <= totalCount) {
        level += step;
      }
    }
    long remainder = totalCount - sumShares(demands, applyLevel, level);
    int[] shares = new int[demands.length];
    for (int index = 0; index < demands.length; index++) {

      shares[index] = applyLevel.applyAsInt(demands[index], remainder > 0 ? level + 1 : level);
      remainder -= shares[index] - applyLevel.applyAsInt(demands[index], level);
    }
    return shares;
  }

  private static long sumShares(int[] demands, IntBinaryOperator applyLevel, int level) {
    long sum = 0;
    for (int demand : demands) {
      sum += applyLevel.applyAsInt(demand, level);
    }
    return sum;
  }
}
