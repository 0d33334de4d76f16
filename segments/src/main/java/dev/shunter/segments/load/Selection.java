package dev.shunter.segments.load;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An approximate solution of the knapsack problem over all held segments and candidates. It is
 * greedy by benefit per byte, and then tries each large item that this has omitted in first place.
 */
final class Selection {
  /** An item is large if it takes more than this share of the budget. */
  private static final double LARGE_SHARE = 0.03;

  private static final int MAXIMUM_TRIAL_COUNT = 16;

  /** The part of the budget that one backend may use. */
  record Quota(Object backend, long byteLimit) {}

  /**
   * The items of one table.
   *
   * @param missedNanos the most that all its candidate ranges can save together, since one miss
   *     counts for a range of each searched column
   */
  record Group(Object table, Quota quota, double missedNanos) {}

  /** A whole table excludes all other items of its group. */
  record Item(
      Object key,
      Group group,
      boolean isWholeTable,
      boolean isHeld,
      long byteCount,
      double benefitNanos) {}

  /** What is selected of one group. */
  private static final class GroupState {
    final List<Item> items = new ArrayList<>();
    long byteCount;
    double benefitNanos;
    double candidateNanos;
  }

  private final Map<Object, GroupState> states = new HashMap<>();
  private final Object2LongOpenHashMap<Object> backendByteCounts = new Object2LongOpenHashMap<>();
  private final long byteLimit;
  private long byteCount;
  private double benefitNanos;

  private Selection(List<Item> firstItems, List<Item> sortedItems, long byteLimit) {
    this.byteLimit = byteLimit;
    firstItems.forEach(item -> addItem(item, true));
    for (Item item : sortedItems) {
      if (!isLarge(item, byteLimit) || !firstItems.contains(item)) {
        addItem(item, !isLarge(item, byteLimit));
      }
    }
  }

  /** Returns the keys of the items that {@code byteLimit} is best spent on. */
  static Set<Object> selectItems(List<Item> items, long byteLimit) {
    List<Item> sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparingDouble(item -> -item.benefitNanos / item.byteCount));
    List<Item> firstItems = List.of();
    Selection best = new Selection(firstItems, sorted, byteLimit);
    for (Item large :
        sorted.stream()
            .filter(item -> isLarge(item, byteLimit))
            .limit(MAXIMUM_TRIAL_COUNT)
            .toList()) {
      if (!best.getState(large).items.contains(large)) {
        List<Item> extended = new ArrayList<>(firstItems);
        // It displaces the earlier trials that it does not fit beside.
        extended.addFirst(large);
        Selection trial = new Selection(extended, sorted, byteLimit);
        if (trial.benefitNanos > best.benefitNanos) {
          best = trial;
          firstItems = extended;
        }
      }
    }
    Set<Object> keys = new HashSet<>();
    best.states.values().forEach(state -> state.items.forEach(item -> keys.add(item.key)));
    return keys;
  }

  private static boolean isLarge(Item item, long byteLimit) {
    return item.byteCount > LARGE_SHARE * byteLimit;
  }

  private GroupState getState(Item item) {
    return states.computeIfAbsent(item.group.table, _ -> new GroupState());
  }

  /** With {@code mayReplace}, a whole table replaces the items of its group if it saves more. */
  private void addItem(Item item, boolean mayReplace) {
    GroupState state = getState(item);
    boolean isReplacement = !state.items.isEmpty() && item.isWholeTable;
    if (isReplacement
        ? !mayReplace
        : !state.items.isEmpty() && state.items.getFirst().isWholeTable) {
      return;
    }
    long addedByteCount = item.byteCount - (isReplacement ? state.byteCount : 0);
    double addedNanos =
        item.isWholeTable
            ? item.benefitNanos - state.benefitNanos
            : item.isHeld
                ? item.benefitNanos
                : Math.min(item.benefitNanos, item.group.missedNanos - state.candidateNanos);
    Quota quota = item.group.quota;
    if (addedNanos <= 0
        || byteCount + addedByteCount > byteLimit
        || backendByteCounts.getLong(quota.backend) + addedByteCount > quota.byteLimit) {
      return;
    }
    if (isReplacement) {
      state.items.clear();
    }
    state.items.add(item);
    state.byteCount += addedByteCount;
    state.benefitNanos += addedNanos;
    state.candidateNanos += item.isHeld ? 0 : addedNanos;
    backendByteCounts.addTo(quota.backend, addedByteCount);
    byteCount += addedByteCount;
    benefitNanos += addedNanos;
  }
}
