package dev.shunter.sandbox.write;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.ColumnType;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.support.SandboxException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the rows of each commit from a sample of the dataset. A row gets new keys, and times
 * after the dataset's last month, so queries about the dataset's keys and periods keep their
 * answers. Immutable.
 */
final class RowFactory {
  private static final int SAMPLE_ROW_COUNT = 4000;

  /**
   * The columns that refer to rows of another stream. Other references keep their sampled values.
   */
  private static final Map<String, WriteStream> REFERENCES =
      Map.of(
          "orders.customer_id", WriteStream.CUSTOMERS,
          "shipments.order_id", WriteStream.ORDERS,
          "invoices.order_id", WriteStream.ORDERS,
          "carrier_events.shipment_id", WriteStream.SHIPMENTS,
          "lanes.from_hub_id", WriteStream.HUBS,
          "lanes.to_hub_id", WriteStream.HUBS);

  private final Map<String, TableRows> samples = new HashMap<>();
  private final Map<String, Long> largestKeys;
  private final LocalDateTime startTime;
  private final Duration offset;

  /**
   * @param addedDatasets rows that the backends hold besides {@code dataset}
   * @param offset the length of the schedule that earlier writers have used
   */
  RowFactory(Dataset dataset, List<Dataset> addedDatasets, Duration offset) throws SQLException {
    this.offset = offset;
    List<Dataset> datasets = Stream.concat(Stream.of(dataset), addedDatasets.stream()).toList();
    largestKeys = findMaxima(datasets, column -> column.type().isInteger(), "");
    startTime = findStartTime(datasets);
    for (TableDefinition table : dataset.getTables()) {
      samples.put(table.getQualifiedName(), TableRows.readSample(dataset, table, SAMPLE_ROW_COUNT));
    }
  }

  /** Returns the start of the month after the last required date or timestamp. */
  static LocalDateTime findStartTime(List<Dataset> datasets) throws SQLException {
    long lastDay =
        findMaxima(
                datasets,
                column ->
                    !column.isNullable()
                        && (column.type() == ColumnType.DATE
                            || column.type() == ColumnType.TIMESTAMP),
                "::DATE - DATE '1970-01-01'")
            .values()
            .stream()
            .reduce(0L, Math::max);
    return LocalDate.ofEpochDay(lastDay).withDayOfMonth(1).plusMonths(1).atStartOfDay();
  }

  /** Returns the maximum per column name, which the SQL {@code conversion} makes an integer. */
  private static Map<String, Long> findMaxima(
      List<Dataset> datasets, Predicate<ColumnDefinition> isSelected, String conversion)
      throws SQLException {
    Map<String, Long> maxima = new HashMap<>();
    try (Connection connection = DuckDb.openInMemory()) {
      for (Dataset rows : datasets) {
        for (TableDefinition table : rows.getTables()) {
          for (ColumnDefinition column : table.columns().stream().filter(isSelected).toList()) {
            String query =
                "SELECT max(%s)%s FROM (%s)"
                    .formatted(
                        Sql.quoteIdentifier(column.name()), conversion, rows.formatQuery(table));
            maxima.merge(column.name(), Sql.queryLong(connection, query), Math::max);
          }
        }
      }
    }
    return maxima;
  }

  /** Returns the first key of a commit, as a Long or a LocalDate. Commits count from 0. */
  Object getFirstKey(WriteStream stream, long commitIndex) {
    return createKey(stream, stream.getInterval().multipliedBy(commitIndex), 0);
  }

  List<TableRows> createRows(WriteStream stream, long commitIndex) {
    List<TableRows> batches = new ArrayList<>();
    // An update keeps the other values of its row.
    RandomGenerator random =
        new SplittableRandom(stream.getUpdatedColumn() == null ? commitIndex : 0);
    stream
        .getRowsPerKey()
        .forEach(
            (tableName, rowsPerKey) -> {
              TableRows sample = requireNonNull(samples.get(tableName));
              if (sample.rows().isEmpty()) {
                throw new SandboxException(
                    "writers copy existing rows, but " + tableName + " is empty");
              }
              TableDefinition table = sample.table();
              List<@Nullable Object[]> rows = new ArrayList<>();
              for (int rowIndex = 0;
                  rowIndex < stream.getKeysPerCommit() * rowsPerKey;
                  rowIndex++) {
                @Nullable Object[] row =
                    sample.rows().get(random.nextInt(sample.rows().size())).clone();
                var position =
                    new RowPosition(
                        stream, commitIndex, rowIndex / rowsPerKey, 1 + rowIndex % rowsPerKey);
                for (int index = 0; index < row.length; index++) {
                  if (row[index] instanceof Object sampledValue) {
                    row[index] =
                        createValue(position, table, table.columns().get(index), sampledValue);
                  }
                }
                rows.add(row);
              }
              batches.add(new TableRows(table, rows));
            });
    return batches;
  }

  /**
   * Identifies a row: {@code keyIndex} counts within the commit, {@code rowNumber} within the key.
   */
  private record RowPosition(WriteStream stream, long commitIndex, int keyIndex, int rowNumber) {}

  private Object createValue(
      RowPosition position, TableDefinition table, ColumnDefinition column, Object sampledValue) {
    WriteStream stream = position.stream();
    Duration elapsed = stream.getInterval().multipliedBy(position.commitIndex());
    LocalDateTime time = startTime.plus(offset).plus(elapsed);
    String name = column.name();
    if (name.equals(stream.getKeyColumn())) {
      return createKey(stream, elapsed, position.keyIndex());
    } else if (name.equals(stream.getUpdatedColumn())) {
      long commitNumber = position.commitIndex() + 1;
      return switch (column.type()) {
        case TEXT -> Long.toString(commitNumber);
        case NUMERIC -> BigDecimal.valueOf(commitNumber, column.scale());
        default -> commitNumber;
      };
    } else if (REFERENCES.get(table.name() + "." + name) instanceof WriteStream referenced) {
      return createKey(referenced, elapsed, position.keyIndex());
    } else if (table.primaryKey().contains(name) && column.type().isInteger()) {
      return position.rowNumber();
    } else if (name.equals(table.partitionColumn())) {
      return YearMonth.from(time).toString();
    }
    return switch (column.type()) {
      case DATE -> time.toLocalDate();
      case TIMESTAMP -> time;
      default -> sampledValue;
    };
  }

  private Object createKey(WriteStream stream, Duration elapsed, int keyIndex) {
    long usedKeyCount =
        stream.countKeys(stream.getUpdatedColumn() == null ? offset.plus(elapsed) : offset)
            + keyIndex;
    Long largestKey = largestKeys.get(stream.getKeyColumn());
    return largestKey == null
        ? startTime.toLocalDate().plusDays(usedKeyCount)
        : (Object) (largestKey + 1 + usedKeyCount);
  }
}
