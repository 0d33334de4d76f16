package dev.shunter.connector.clickhouse;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PreparedFragment;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A read of a table's size or of a sample, whose cost does not grow with the table.
 *
 * @param sampledScan null for the row count
 */
record ProbeFragment(String rowCountQuery, @Nullable Scan sampledScan, int sampleRowCount)
    implements PreparedFragment {
  /** Each run costs ClickHouse a whole granule. */
  private static final int RUN_COUNT = 32;

  static @Nullable ProbeFragment prepareRowEstimate(Table table) {
    SqlTable sqlTable = ClickHouseTable.getSqlTable(table);
    if (sqlTable.kind().equals("Distributed")) {
      return new ProbeFragment(
          "SELECT toInt64(count()) FROM " + sqlTable.sqlName() + " SETTINGS final = 0", null, 0);
    }
    return sqlTable.kind().matches(".*MergeTree|Memory")
        ? new ProbeFragment(formatRowCountQuery(table), null, 0)
        : null;
  }

  static @Nullable ProbeFragment prepareSample(Scan scan, int rowCount) {
    ClickHouseTable table = ClickHouseTable.getHandle(scan.table());
    return table.sqlTable().kind().endsWith("MergeTree") && !table.isFinal()
        ? new ProbeFragment(formatRowCountQuery(scan.table()), scan, rowCount)
        : null;
  }

  @Override
  public String getNativeText() {
    return sampledScan == null ? rowCountQuery : "a sample of " + sampledScan.table();
  }

  /** Selects runs of rows that are spread evenly over {@code tableRowCount} rows. */
  String formatSampleCondition(long tableRowCount) {
    int runLength = Math.ceilDiv(sampleRowCount, RUN_COUNT);
    return LongStream.range(0, RUN_COUNT)
        .map(run -> run * Math.max(0, tableRowCount - runLength) / (RUN_COUNT - 1))
        .mapToObj(
            start ->
                "_part_starting_offset + _part_offset BETWEEN "
                    + start
                    + " AND "
                    + (start + runLength - 1))
        .collect(joining(" OR ", "(", ")"));
  }

  private static String formatRowCountQuery(Table table) {
    TableName name = ClickHouseTable.getHandle(table).sources().getFirst().source().name();
    return "SELECT toInt64(ifNull(max(total_rows), 0)) FROM system.tables WHERE database = %s AND name = %s"
        .formatted(quoteText(name.database()), quoteText(name.table()));
  }
}
