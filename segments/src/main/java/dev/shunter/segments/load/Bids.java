package dev.shunter.segments.load;

import dev.shunter.segments.load.BudgetClaim.Bid;
import dev.shunter.segments.load.BudgetClaim.TableBids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Converts between the items of a {@link Selection} and the few bids of a claim. */
final class Bids {
  /** Ranges are merged into bids of up to this part of the budget. */
  private static final int BID_SHARE_DIVISOR = 128;

  private Bids() {}

  /**
   * Omits the ranges that those of more benefit per byte leave no room for in {@code byteLimit}.
   */
  static List<TableBids> mergeItems(
      List<Selection.Item> items, long byteLimit, Function<Object, String> tableNames) {
    Map<Selection.Group, List<Bid>> bidsByGroup = new LinkedHashMap<>();
    Map<List<Object>, Integer> openBidIndexes = new LinkedHashMap<>();
    Map<Selection.Group, Double> candidateNanos = new LinkedHashMap<>();
    long rangeByteCount = 0;
    for (Selection.Item item :
        items.stream()
            .filter(item -> item.benefitNanos() > 0 && item.byteCount() <= byteLimit)
            .sorted(Comparator.comparingDouble(item -> -item.benefitNanos() / item.byteCount()))
            .toList()) {
      List<Bid> bids = bidsByGroup.computeIfAbsent(item.group(), _ -> new ArrayList<>());
      Bid bid = new Bid(item.isWholeTable(), item.isHeld(), item.byteCount(), item.benefitNanos());
      if (item.isWholeTable()) {
        bids.add(bid);
      } else if (rangeByteCount < byteLimit
          && (item.isHeld()
              || candidateNanos.getOrDefault(item.group(), 0.0) < item.group().missedNanos())) {
        rangeByteCount += item.byteCount();
        candidateNanos.merge(item.group(), item.isHeld() ? 0 : item.benefitNanos(), Double::sum);
        List<Object> key = List.of(item.group(), item.isHeld());
        if (openBidIndexes.get(key) instanceof Integer index
            && bids.get(index).byteCount() + bid.byteCount() <= byteLimit / BID_SHARE_DIVISOR) {
          bids.set(index, addBids(bids.get(index), bid));
        } else {
          openBidIndexes.put(key, bids.size());
          bids.add(bid);
        }
      }
    }
    List<TableBids> tables = new ArrayList<>();
    bidsByGroup.forEach(
        (group, bids) ->
            tables.add(new TableBids(tableNames.apply(group.table()), group.missedNanos(), bids)));
    return tables;
  }

  /** Returns an item for each bid. Its key is unique, and its quota is the backend's name. */
  static List<Selection.Item> listItems(BudgetClaim claim) {
    var quota = new Selection.Quota(claim.backend(), claim.byteLimit());
    List<Selection.Item> items = new ArrayList<>();
    for (TableBids table : claim.tables()) {
      var group = new Selection.Group(new Object(), quota, table.missedNanos());
      for (Bid bid : table.bids()) {
        items.add(
            new Selection.Item(
                new Object(),
                group,
                bid.isWholeTable(),
                bid.isHeld(),
                bid.byteCount(),
                bid.benefitNanos()));
      }
    }
    return items;
  }

  private static Bid addBids(Bid first, Bid second) {
    return new Bid(
        false,
        first.isHeld(),
        first.byteCount() + second.byteCount(),
        first.benefitNanos() + second.benefitNanos());
  }
}
