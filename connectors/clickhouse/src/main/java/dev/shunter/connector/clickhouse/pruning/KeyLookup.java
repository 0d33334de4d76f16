package dev.shunter.connector.clickhouse.pruning;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.List;

/**
 * A scan that restricts an integer or temporal column which no key or index leads, and not the sort
 * key. ClickHouse reads that whole column, unless a {@link ZoneMap} narrows it.
 *
 * @param valueRanges disjoint, ascending ranges that contain all selected values
 */
public record KeyLookup(Scan scan, int columnIndex, List<KeyRange> valueRanges) {
  /** Returns a look-up for each column that {@code filtered} restricts in this way. */
  public static List<KeyLookup> findLookups(FilteredScan filtered, EvaluationContext context) {
    Scan scan = filtered.scan();
    Table table = scan.table();
    if (!hasUsableSortKey(table) || filtered.isRestricted(getKeyIndex(table))) {
      return List.of();
    }
    List<KeyLookup> lookups = new ArrayList<>(1);
    for (int position = 0; position < scan.columns().size(); position++) {
      int index = scan.columnIndexes().get(position);
      if (isStoredAsInteger(table, index)
          && table.accessPaths().stream().noneMatch(path -> path.getFirst() == index)
          && filtered.findValueRanges(scan.columns().get(position), context)
              instanceof List<KeyRange> ranges) {
        lookups.add(new KeyLookup(scan, index, ranges));
      }
    }
    return lookups;
  }

  public Source.Tracked getSource() {
    return (Source.Tracked) ClickHouseTable.getHandle(scan.table()).sources().getFirst().source();
  }

  /** Returns the index of the table's leading sort key. */
  public int getKeyIndex() {
    return getKeyIndex(scan.table());
  }

  /** Tests whether the leading sort key is an integer or a time, and never NULL. */
  public static boolean hasUsableSortKey(Table table) {
    ClickHouseTable handle = ClickHouseTable.getHandle(table);
    return !table.accessPaths().isEmpty()
        && handle.findOwnParts() != null
        && isStoredAsInteger(table, getKeyIndex(table))
        && !table.columns().get(getKeyIndex(table)).isNullable();
  }

  private static boolean isStoredAsInteger(Table table, int columnIndex) {
    TableColumn column = table.columns().get(columnIndex);
    ClickHouseTable handle = ClickHouseTable.getHandle(table);
    return !handle.computedColumns().contains(column.name())
        && (Types.isInteger(column.type())
            || NativeType.parse(handle.sqlTable().storageTypes().get(columnIndex))
                    .getUnitMicroseconds()
                > 0);
  }

  public static int getKeyIndex(Table table) {
    return table.accessPaths().getFirst().getFirst();
  }
}
