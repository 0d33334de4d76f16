package dev.shunter.executor.queue;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.ToIntFunction;

/**
 * Divides a backend's connections and long slots by the members' latest reports. Each member
 * computes the same max-min fair shares, and takes of its own only what the others have given up.
 */
public final class LeaseAllocation {
  private static final int CONNECTIONS_PER_LONG_SLOT = 8;

  /** Beside short statements, parallel ranges use this many connections per long slot. */
  private static final int RANGES_PER_LONG_SLOT = 2;

  /**
   * One member's use of one backend.
   *
   * @param longTicket orders the members that wait for a long slot, lowest first
   */
  public record Report(
      String member, SlotDemand connections, SlotDemand longSlots, long longTicket) {
    static final long NO_TICKET = Long.MAX_VALUE;

    /** Creates the report of a member without long statements. */
    static Report createIdle(String member, int connectionCount) {
      SlotDemand connections = new SlotDemand(connectionCount, connectionCount);
      return new Report(member, connections, new SlotDemand(0, 0), NO_TICKET);
    }
  }

  private LeaseAllocation() {}

  /**
   * Returns the lease of the member that made the report {@code own}.
   *
   * @param reports one for each live member, {@code own} included
   */
  static SlotLimits computeLimits(
      Report own, List<Report> reports, int memberCount, int connectionLimit) {
    int guaranteedCount = getGuaranteedCount(memberCount, connectionLimit);
    // The majority divides all but the guarantees of the members that it cannot reach.
    int sharedCount =
        2 * reports.size() > memberCount
            ? connectionLimit - guaranteedCount * Math.max(0, memberCount - reports.size())
            : 0;
    List<Report> byName = reports.stream().sorted(Comparator.comparing(Report::member)).toList();
    int[] shares =
        computeShares(
            byName,
            report -> Math.max(guaranteedCount, report.connections().desiredCount()),
            sharedCount,
            false);
    int slotCount =
        Math.min(
            shares[byName.indexOf(own)],
            sharedCount - sumOtherClaims(own, reports, Report::connections));

    int longLimit = Math.ceilDiv(connectionLimit, CONNECTIONS_PER_LONG_SLOT);
    int otherLongCount = sumOtherClaims(own, reports, Report::longSlots);
    int ownLongCount = Math.max(1, own.longSlots().claimedCount());
    return new SlotLimits(
        Math.max(guaranteedCount, slotCount),
        computeLongCount(own, byName, longLimit),
        RANGES_PER_LONG_SLOT * longLimit * ownLongCount / (ownLongCount + otherLongCount),
        guaranteedCount > 1);
  }

  /** Free long slots go to the members that wait, in the order of their tickets. */
  private static int computeLongCount(Report own, List<Report> byName, int longLimit) {
    List<Report> byTicket =
        byName.stream().sorted(Comparator.comparingLong(Report::longTicket)).toList();
    int[] shares = computeShares(byTicket, LeaseAllocation::getDesiredLongCount, longLimit, true);
    int ownIndex = byTicket.indexOf(own);
    int availableCount = longLimit - sumOtherClaims(own, byName, Report::longSlots);
    for (int index = 0; index < ownIndex; index++) {
      SlotDemand demand = byTicket.get(index).longSlots();
      availableCount -=
          Math.max(0, Math.min(shares[index], demand.desiredCount()) - demand.claimedCount());
    }
    return Math.min(shares[ownIndex], availableCount);
  }

  /** Returns the connections that a member may use without any message. */
  static int getGuaranteedCount(int memberCount, int connectionLimit) {
    return Math.clamp(connectionLimit / memberCount, 1, 2);
  }

  /** A member that uses long slots leaves one of them free for another user. */
  private static int getDesiredLongCount(Report report) {
    int count = report.longSlots().desiredCount();
    return count == 0 ? 0 : count + 1;
  }

  private static int sumOtherClaims(
      Report own, List<Report> reports, Function<Report, SlotDemand> getDemand) {
    return reports.stream().map(getDemand).mapToInt(SlotDemand::claimedCount).sum()
        - getDemand.apply(own).claimedCount();
  }

  /**
   * Caps the demands at a common level, or raises them to one if there is a surplus.
   *
   * @param reports in the order in which they get the remainder of the division
   * @param isOptimistic whether all get the remainder of a surplus, so that none waits for a
   *     message
   */
  private static int[] computeShares(
      List<Report> reports,
      ToIntFunction<Report> getDesiredCount,
      int totalCount,
      boolean isOptimistic) {
    int[] demands = reports.stream().mapToInt(getDesiredCount).toArray();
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
      boolean getsRemainder = remainder > 0 || (hasSurplus && isOptimistic);
      shares[index] = applyLevel.applyAsInt(demands[index], getsRemainder ? level + 1 : level);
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
