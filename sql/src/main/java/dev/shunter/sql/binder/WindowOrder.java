package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.List;
import java.util.Set;

/**
 * The ordering and frame of a window call. PostgreSQL passes a sorted subquery's rows to a window
 * in that order, and queries rely on it.
 */
record WindowOrder(List<SortKey> keys, Frame frame) {
  private static final Set<String> FRAMELESS_FUNCTIONS =
      Set.of("row_number", "ntile", "lag", "lead");
  private static final Set<String> VALUE_FUNCTIONS =
      Set.of("first_value", "last_value", "nth_value");

  /**
   * Orders peers by {@code inputKeys}, if {@code functionName} shows their order and its frame has
   * an equivalent in ROWS.
   */
  WindowOrder breakTies(String functionName, List<SortKey> inputKeys) {
    List<Column> keyColumns = Nodes.getKeyColumns(keys);
    List<SortKey> allKeys =
        Nodes.concatenate(
            keys, inputKeys.stream().filter(key -> !keyColumns.contains(key.column())).toList());
    if (allKeys.size() == keys.size()) {
      return this;
    }
    if (FRAMELESS_FUNCTIONS.contains(functionName)) {
      return new WindowOrder(allKeys, createPartitionFrame(Exclusion.NO_OTHERS));
    }
    if (frame.exclusion() == Exclusion.GROUP || frame.exclusion() == Exclusion.TIES) {
      return this;
    }
    if (frame.unit() == Unit.ROWS && !functionName.matches(".*rank|cume_dist")) {
      return new WindowOrder(allKeys, frame);
    }
    boolean showsOrder =
        VALUE_FUNCTIONS.contains(functionName) || PlanProperties.isOrderSensitive(functionName);
    return keys.isEmpty() && showsOrder
        ? new WindowOrder(allKeys, createPartitionFrame(frame.exclusion()))
        : this;
  }

  private static Frame createPartitionFrame(Exclusion exclusion) {
    return new Frame(
        Unit.ROWS,
        new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
        new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
        exclusion);
  }
}
