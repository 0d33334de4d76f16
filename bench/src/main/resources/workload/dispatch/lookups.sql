-- Look-ups of the dispatch, customer-support and finance applications: 68% of the traffic.

-- Entity Framework: the customer-support application.
-- name: ef_order_with_shipments
-- weight: 6
SELECT t.order_id, t.status, t.promised_date, t.total_amount, t.name, s.shipment_id, s.ship_date, s.delivered_at, s.is_late
FROM (
    SELECT o.order_id, o.status, o.promised_date, o.total_amount, c.name, c.customer_id AS customer_id0
    FROM sales.orders AS o
    INNER JOIN sales.customers AS c ON o.customer_id = c.customer_id
    WHERE o.order_id = {order.id}
    LIMIT 2
) AS t
LEFT JOIN warehouse.shipments AS s ON t.order_id = s.order_id
ORDER BY t.order_id, t.customer_id0, s.shipment_id;

-- name: ef_customer_order_page
-- weight: 4
SELECT o.order_id AS "Id", o.ordered_at AS "OrderedAt", o.status AS "Status", o.total_amount AS "Total", (
    SELECT count(*)::int FROM warehouse.shipments AS s WHERE o.order_id = s.order_id) AS "ShipmentCount"
FROM sales.orders AS o
WHERE o.customer_id = {customer.id} AND o.status <> 'cancelled'
ORDER BY o.ordered_at DESC, o.order_id DESC
LIMIT 20 OFFSET 0;

-- name: ef_refund_eligibility
-- weight: 3
SELECT o.order_id AS "OrderId", COALESCE(o.notes, '') AS "Notes", EXISTS (
    SELECT 1 FROM warehouse.shipments AS s WHERE o.order_id = s.order_id AND s.is_late = TRUE) AS "HasLateShipment", (
    SELECT COALESCE(sum(i.amount), 0.0) FROM lake.invoices AS i
    WHERE o.order_id = i.order_id AND i.paid_on IS NOT NULL) AS "PaidAmount"
FROM sales.orders AS o
WHERE o.order_id = {any_order.id}
LIMIT 1;

-- name: ef_order_lines
-- weight: 4
SELECT o.order_id, o.line_number, o.amount, o.commodity, o.quantity, o.weight_kg
FROM sales.order_lines AS o
WHERE o.order_id = {any_order.id}
ORDER BY o.line_number;

-- jOOQ: the finance application.
-- name: jooq_invoice_header
-- weight: 4
select "lake"."invoices"."invoice_id", "lake"."invoices"."issued_on", "lake"."invoices"."paid_on", "lake"."invoices"."amount",
    "lake"."invoices"."currency", "sales"."customers"."name", "sales"."customers"."country", "sales"."orders"."status"
from "lake"."invoices"
join "sales"."customers" on "sales"."customers"."customer_id" = "lake"."invoices"."customer_id"
left outer join "sales"."orders" on "sales"."orders"."order_id" = "lake"."invoices"."order_id"
where "lake"."invoices"."invoice_id" = {invoice.id};

-- name: jooq_account_statement
-- weight: 3
select "i"."invoice_id", "i"."issued_on", "i"."amount", "i"."currency", ("i"."paid_on" - "i"."issued_on") as "days_to_pay", "c"."name"
from "lake"."invoices" as "i" join "sales"."customers" as "c" on "c"."customer_id" = "i"."customer_id"
where ("i"."customer_id" = {account.id} and "i"."issued_on" between {account.last_invoice_date-90} and {account.last_invoice_date})
order by "i"."issued_on" desc, "i"."invoice_id" desc
fetch next 25 rows only;

-- name: jooq_charge_breakdown
-- weight: 3
select "k"."name", "s"."cost", "x"."charge_type", sum("x"."amount") as "charged_amount", count(*) as "charge_count"
from "warehouse"."shipments" as "s"
join "warehouse"."shipment_charges" as "x" on "x"."shipment_id" = "s"."shipment_id"
join "sales"."carriers" as "k" on "k"."carrier_id" = "s"."carrier_id"
where "s"."shipment_id" = {any_shipment.id}
group by "k"."name", "s"."cost", "x"."charge_type"
order by "x"."charge_type";

-- name: jooq_reconciliation_batch
-- weight: 2
select "i"."invoice_id", "i"."currency", "i"."amount", "o"."total_amount", ("i"."amount" - "o"."total_amount") as "difference"
from "lake"."invoices" as "i" left outer join "sales"."orders" as "o" on "o"."order_id" = "i"."order_id"
where ("i"."invoice_month" = {any_invoice.month} and "i"."invoice_id" between {any_invoice.id} and {any_invoice.id+49})
order by "i"."invoice_id";

-- Sequelize: the tracking application.
-- name: sequelize_shipment_events
-- weight: 6
SELECT "CarrierEvent"."event_id" AS "id", "CarrierEvent"."event_type" AS "eventType", "CarrierEvent"."occurred_at" AS "occurredAt",
    "CarrierEvent"."delay_minutes" AS "delayMinutes", "hub"."code" AS "hub.code", "hub"."city" AS "hub.city", "carrier"."name" AS "carrier.name"
FROM "events"."carrier_events" AS "CarrierEvent"
LEFT OUTER JOIN "routes"."hubs" AS "hub" ON "CarrierEvent"."hub_id" = "hub"."hub_id"
LEFT OUTER JOIN "sales"."carriers" AS "carrier" ON "CarrierEvent"."carrier_id" = "carrier"."carrier_id"
WHERE "CarrierEvent"."shipment_id" = {escalation.id}
ORDER BY "CarrierEvent"."occurred_at" DESC, "CarrierEvent"."event_id" DESC;

-- name: sequelize_shipment_with_lane
-- weight: 4
SELECT "Shipment"."shipment_id" AS "id", "Shipment"."ship_date" AS "shipDate", "Shipment"."weight_kg" AS "weightKg",
    "lane"."mode" AS "lane.mode", "lane"."transit_hours" AS "lane.transitHours",
    "lane->origin"."city" AS "lane.origin.city", "lane->destination"."city" AS "lane.destination.city"
FROM "warehouse"."shipments" AS "Shipment"
LEFT OUTER JOIN ("routes"."lanes" AS "lane"
    INNER JOIN "routes"."hubs" AS "lane->origin" ON "lane"."from_hub_id" = "lane->origin"."hub_id"
    INNER JOIN "routes"."hubs" AS "lane->destination" ON "lane"."to_hub_id" = "lane->destination"."hub_id"
) ON "Shipment"."lane_id" = "lane"."lane_id"
WHERE "Shipment"."shipment_id" = {shipment.id};

-- name: sequelize_carrier_exceptions
-- weight: 2
SELECT "CarrierEvent"."event_id" AS "id", "CarrierEvent"."event_type" AS "eventType", "CarrierEvent"."location_city" AS "locationCity",
    "shipment"."shipment_id" AS "shipment.id", "shipment"."order_id" AS "shipment.orderId"
FROM "events"."carrier_events" AS "CarrierEvent"
LEFT OUTER JOIN "warehouse"."shipments" AS "shipment" ON "CarrierEvent"."shipment_id" = "shipment"."shipment_id"
WHERE "CarrierEvent"."carrier_id" = {carrier.id} AND "CarrierEvent"."event_type" IN ('delayed', 'damaged', 'customs_hold')
    AND "CarrierEvent"."occurred_at" >= {hour.start-168}
ORDER BY "CarrierEvent"."occurred_at" DESC, "CarrierEvent"."event_id" DESC LIMIT 15 OFFSET 0;

-- GORM: the dispatch application.
-- name: gorm_customer
-- weight: 4
SELECT * FROM "sales"."customers" WHERE "customers"."customer_id" = {customer.id} ORDER BY "customers"."customer_id" LIMIT 1;

-- name: gorm_preload_stops
-- weight: 3
SELECT * FROM "routes"."shipment_stops"
WHERE "shipment_stops"."shipment_id" IN ({routed_shipment.id},{routed_shipment2.id},{routed_shipment3.id},{routed_shipment4.id})
ORDER BY shipment_id, stop_number;

-- name: gorm_order_with_hubs
-- weight: 4
SELECT "orders"."order_id","orders"."status","orders"."priority","orders"."promised_date",
    "Origin"."code" AS "Origin__code","Origin"."city" AS "Origin__city",
    "Destination"."code" AS "Destination__code","Destination"."city" AS "Destination__city"
FROM "sales"."orders"
LEFT JOIN "routes"."hubs" "Origin" ON "orders"."origin_hub_id" = "Origin"."hub_id"
LEFT JOIN "routes"."hubs" "Destination" ON "orders"."destination_hub_id" = "Destination"."hub_id"
WHERE "orders"."order_id" = {order.id} ORDER BY "orders"."order_id" LIMIT 1;

-- Hasura: the account managers' GraphQL API.
-- name: hasura_shipment_by_key
-- weight: 2
SELECT json_build_object('shipment_id', "_root.base"."shipment_id", 'ship_date', "_root.base"."ship_date",
    'is_late', "_root.base"."is_late", 'carrier', "_root.or.carrier"."carrier") AS "root"
FROM (SELECT * FROM "warehouse"."shipments" WHERE (("warehouse"."shipments"."shipment_id") = (({shipment.id})::bigint))) AS "_root.base"
LEFT OUTER JOIN LATERAL (
    SELECT json_build_object('name', "_root.or.carrier.base"."name", 'mode', "_root.or.carrier.base"."mode") AS "carrier"
    FROM (SELECT * FROM "sales"."carriers" WHERE (("_root.base"."carrier_id") = ("carrier_id")) LIMIT 1) AS "_root.or.carrier.base"
) AS "_root.or.carrier" ON ('true');

-- name: hasura_order_shipments_aggregate
-- weight: 3
SELECT "_root.base"."order_id", "_root.base"."status", "_root.ar.shipments"."count", "_root.ar.shipments"."sum.weight_kg"
FROM (SELECT * FROM "sales"."orders" WHERE (("sales"."orders"."customer_id") = (({account.id})::bigint))
    ORDER BY "order_id" DESC NULLS FIRST LIMIT 10) AS "_root.base"
LEFT OUTER JOIN LATERAL (
    SELECT COUNT(*) AS "count", sum("weight_kg") AS "sum.weight_kg"
    FROM (SELECT * FROM "warehouse"."shipments" WHERE (("_root.base"."order_id") = ("order_id"))) AS "_root.ar.shipments.base"
) AS "_root.ar.shipments" ON ('true')
ORDER BY "_root.base"."order_id" DESC NULLS FIRST;

-- Hand-written services.
-- name: service_latest_shipment_status
-- weight: 4
SELECT DISTINCT ON (s.shipment_id) s.shipment_id, s.delivered_at, e.event_type, e.occurred_at,
    e.location_city || ', ' || e.location_country AS location
FROM warehouse.shipments s LEFT JOIN events.carrier_events e USING (shipment_id)
WHERE s.order_id = {order.id}
ORDER BY s.shipment_id, e.occurred_at DESC, e.event_id DESC;

-- name: service_route_progress
-- weight: 3
SELECT st.stop_number, h.code, st.planned_at, min(e.occurred_at) AS first_event_at, coalesce(sum(e.delay_minutes), 0) AS delay_minutes
FROM routes.shipment_stops st
JOIN routes.hubs h ON h.hub_id = st.hub_id
LEFT JOIN events.carrier_events e ON e.shipment_id = st.shipment_id AND e.hub_id = st.hub_id
WHERE st.shipment_id = {routed_shipment.id}
GROUP BY 1, 2, 3 ORDER BY 1;

-- name: service_claim_sensor_summary
-- weight: 2
SELECT s.shipment_id, c.name, count(*) AS reading_count, min(r.temperature_c) AS min_temperature_c,
    max(r.temperature_c) AS max_temperature_c, count(*) FILTER (WHERE r.shock_g > 2) AS shock_count
FROM warehouse.shipments s
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN lake.sensor_readings r ON r.shipment_id = s.shipment_id
WHERE s.shipment_id = {sensor_shipment.id} AND r.reading_month >= {sensor_shipment.month}
GROUP BY s.shipment_id, c.name;

-- name: service_outbound_lanes
-- weight: 2
SELECT l.lane_id, d.code, d.city, l.mode, l.transit_hours, f.price_per_litre
FROM routes.lanes l
JOIN routes.hubs d ON d.hub_id = l.to_hub_id
LEFT JOIN lake.fuel_prices f ON f.region = d.region AND f.price_date = {day.date}
WHERE l.from_hub_id = {hub.id}
ORDER BY l.transit_hours, l.lane_id LIMIT 10;
