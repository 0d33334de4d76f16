package dev.shunter.sandbox.write;

import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.support.SandboxException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sequence of commits at a fixed mean rate to freight tables of one backend. */
public enum WriteStream {
  ORDERS("sales.orders", "order_id", 5, 1, 1),
  SHIPMENTS("warehouse.shipments", "shipment_id", 1000, 300, 1),
  CHARGES("warehouse.shipment_charges", "shipment_id", 1000, 300, 3),
  EVENTS("events.carrier_events", "event_id", 20, 10, 1),
  STOPS("routes.shipment_stops", "shipment_id", 50, 1, 4),
  INVOICES("lake.invoices", "invoice_id", 10_000, 2000, 1),
  READINGS("lake.sensor_readings", "shipment_id", 10_000, 100, 20),
  CUSTOMERS("sales.customers", "customer_id", "name"),
  CARRIERS("sales.carriers", "carrier_id", "name"),
  HUBS("routes.hubs", "hub_id", "code"),
  LANES("routes.lanes", "lane_id", "transit_hours"),
  FUEL_PRICES("lake.fuel_prices", "price_date", "price_per_litre");

  private static final int UPDATE_INTERVAL_MILLIS = 5000;
  private static final int LINES_PER_ORDER = 3;

  private final String tableName;
  private final String keyColumn;
  private final int intervalMillis;
  private final int keysPerCommit;
  private final int rowsPerKey;
  private final @Nullable String updatedColumn;

  /** A stream whose commits insert rows with consecutive keys. */
  WriteStream(
      String tableName, String keyColumn, int intervalMillis, int keysPerCommit, int rowsPerKey) {
    this(tableName, keyColumn, intervalMillis, keysPerCommit, rowsPerKey, null);
  }

  /** A stream that inserts one row, and then sets {@code updatedColumn} to each commit's number. */
  WriteStream(String tableName, String keyColumn, String updatedColumn) {
    this(tableName, keyColumn, UPDATE_INTERVAL_MILLIS, 1, 1, updatedColumn);
  }

  WriteStream(
      String tableName,
      String keyColumn,
      int intervalMillis,
      int keysPerCommit,
      int rowsPerKey,
      @Nullable String updatedColumn) {
    this.tableName = tableName;
    this.keyColumn = keyColumn;
    this.intervalMillis = intervalMillis;
    this.keysPerCommit = keysPerCommit;
    this.rowsPerKey = rowsPerKey;
    this.updatedColumn = updatedColumn;
  }

  /** Returns the streams of the freight backends in {@code schema}. */
  static List<WriteStream> listStreams(DatasetSchema schema) {
    DatasetSchema freight = DatasetSchema.loadFreight();
    List<WriteStream> streams =
        Stream.of(values())
            .filter(stream -> schema.backends().containsKey(stream.getBackend()))
            .toList();
    if (streams.isEmpty()
        || !streams.stream()
            .allMatch(
                stream ->
                    schema.tables().contains(freight.getTable(stream.tableName))
                        && schema.getKind(stream.getBackend())
                            == freight.getKind(stream.getBackend()))) {
      throw new SandboxException(
          "writers need the freight tables, each in its default kind of backend");
    }
    return streams;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getTableName() {
    return tableName;
  }

  public String getKeyColumn() {
    return keyColumn;
  }

  public int getKeysPerCommit() {
    return keysPerCommit;
  }

  /** Returns null for a stream that only inserts. */
  public @Nullable String getUpdatedColumn() {
    return updatedColumn;
  }

  /** Returns how many rows have each key, for each table that a commit writes. */
  public SortedMap<String, Integer> getRowsPerKey() {
    return new TreeMap<>(
        this == ORDERS
            ? Map.of(tableName, rowsPerKey, "sales.order_lines", LINES_PER_ORDER)
            : Map.of(tableName, rowsPerKey));
  }

  String getBackend() {
    return tableName.substring(0, tableName.indexOf('.'));
  }

  Duration getInterval() {
    return Duration.ofMillis(intervalMillis);
  }

  /** Returns how many keys the stream uses in {@code duration}. */
  long countKeys(Duration duration) {
    return duration.toMillis() * keysPerCommit / intervalMillis;
  }
}
