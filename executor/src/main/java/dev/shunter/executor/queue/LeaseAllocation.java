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
   * @param longWaitMillis the age of its oldest request for a long slot
   */
  public record Report(
      String member, SlotDemand connections, SlotDemand longSlots, long longWaitMillis) {}

  private LeaseAllocation() {}

  /**
   * Returns the lease of the member that made the report {@code own}.
   *
   * @param reports one for each live member, {@code own} included
   */
  public static SlotLimits computeLimits(
      Report own, List<Report> reports, int memberCount, int connectionLimit) {
    int guaranteedCount = Math.clamp(connectionLimit / memberCount, 1, 2);
    int sharedCount = connectionLimit - guaranteedCount * Math.max(0, memberCount - reports.size());
    List<Report> byName = reports.stream().sorted(Comparator.comparing(Report::member)).toList();
    int slotCount =
        Math.min(
            computeShare(
                own,
                byName,
                report -> Math.max(guaranteedCount, report.connections().desiredCount()),
                sharedCount,
                false),
            sharedCount - sumOtherClaims(own, reports, Report::connections));

    int longLimit = Math.ceilDiv(connectionLimit, CONNECTIONS_PER_LONG_SLOT);
    int otherLongCount = sumOtherClaims(own, reports, Report::longSlots);
    List<Report> byWait =
        byName.stream().sorted(Comparator.comparing(Report::longWaitMillis).reversed()).toList();
    int longCount =
        Math.min(
            computeShare(own, byWait, LeaseAllocation::getDesiredLongCount, longLimit, true),
            longLimit - otherLongCount);
    int ownLongCount = Math.max(1, own.longSlots().claimedCount());
    return new SlotLimits(
        Math.max(guaranteedCount, slotCount),
        longCount,
        RANGES_PER_LONG_SLOT * longLimit * ownLongCount / (ownLongCount + otherLongCount),
        guaranteedCount > 1);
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
  private static int computeShare(
      Report own,
      List<Report> reports,
      ToIntFunction<Report> getDesiredCount,
      int totalCount,
      boolean isOptimistic) {
    boolean hasSurplus = reports.stream().mapToLong(getDesiredCount::applyAsInt).sum() < totalCount;
    IntBinaryOperator applyLevel = hasSurplus ? Math::max : Math::min;
    int level = 0;
    long remainder = totalCount - sumShares(reports, getDesiredCount, applyLevel, 0);
    for (int step = Integer.highestOneBit(totalCount); step > 0; step /= 2) {
      long sum = sumShares(reports, getDesiredCount, applyLevel, level + step);
      if (sum <= totalCount) {
        level += step;
        remainder = totalCount - sum;
      }
    }
    List<Report> earlier = reports.subList(0, reports.indexOf(own));
    remainder -=
        sumShares(earlier, getDesiredCount, applyLevel, level + 1)
            - sumShares(earlier, getDesiredCount, applyLevel, level);
    boolean getsRemainder = remainder > 0 || (hasSurplus && isOptimistic);
    return applyLevel.applyAsInt(
        getDesiredCount.applyAsInt(own), getsRemainder ? level + 1 : level);
  }

  private static long sumShares(
      List<Report> reports,
      ToIntFunction<Report> getDesiredCount,
      IntBinaryOperator applyLevel,
      int level) {
    return reports.stream()
        .mapToLong(report -> applyLevel.applyAsInt(getDesiredCount.applyAsInt(report), level))
        .sum();
  }
}
