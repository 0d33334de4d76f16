package dev.shunter.sandbox.write;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * A sequence of commits that update, move and delete those rows of the dataset that are read most.
 */
enum HotRowStream {
  ORDER_CHANGES(
      "order_id",
      20,
      true,
      describeTable(
          "sales.orders",
          "status priority total_amount",
          "customer_id origin_hub_id",
          "ordered_at"),
      describeTable("sales.order_lines", "quantity amount", "commodity")),
  CUSTOMER_CHANGES(
      "customer_id",
      200,
      false,
      describeTable("sales.customers", "credit_limit account_owner", "segment country")),
  CARRIER_CHANGES("carrier_id", 5000, false, describeTable("sales.carriers", "is_active country")),
  SHIPMENT_CHANGES(
      "shipment_id",
      5000,
      true,
      describeTable("warehouse.shipments", "revenue is_late", "carrier_id lane_id")),
  CHARGE_CHANGES(
      "shipment_id", 10_000, true, describeTable("warehouse.shipment_charges", "amount")),
  EVENT_CHANGES(
      "shipment_id",
      50,
      true,
      describeTable(
          "events.carrier_events",
          "event_type delay_minutes",
          "carrier_id hub_id location_city",
          "occurred_at")),
  STOP_CHANGES(
      "shipment_id", 200, true, describeTable("routes.shipment_stops", "planned_at", "hub_id")),
  HUB_CHANGES("hub_id", 5000, false, describeTable("routes.hubs", "kind region")),
  LANE_CHANGES(
      "lane_id", 2000, true, describeTable("routes.lanes", "transit_hours mode", "to_hub_id")),
  INVOICE_CHANGES(
      "invoice_id", 10_000, true, describeTable("lake.invoices", "paid_on amount", "customer_id"));

  /** Each update of the table sets one of {@code columnGroups}. */
  record ChangedTable(String name, List<List<String>> columnGroups) {}

  final String keyColumn;
  final Duration interval;
  final boolean deletesRows;
  final List<ChangedTable> tables;

  HotRowStream(String keyColumn, int intervalMillis, boolean deletesRows, ChangedTable... tables) {
    this.keyColumn = keyColumn;
    interval = Duration.ofMillis(intervalMillis);
    this.deletesRows = deletesRows;
    this.tables = List.of(tables);
  }

  String getBackend() {
    String tableName = tables.getFirst().name();
    return tableName.substring(0, tableName.indexOf('.'));
  }

  private static ChangedTable describeTable(String name, String... columnGroups) {
    return new ChangedTable(
        name, Stream.of(columnGroups).map(group -> List.of(group.split(" "))).toList());
  }
}
