-- The customer portal and internal applications, through ORMs: 66% of the traffic.

-- name: django_order_detail
-- weight: 6
SELECT "orders"."order_id", "orders"."status", "orders"."priority", "orders"."ordered_at", "orders"."promised_date",
    "orders"."total_amount", "orders"."notes", "customers"."name", "hubs"."code", "hubs"."city", T4."code", T4."city"
FROM "sales"."orders"
INNER JOIN "sales"."customers" ON ("orders"."customer_id" = "customers"."customer_id")
INNER JOIN "routes"."hubs" ON ("orders"."origin_hub_id" = "hubs"."hub_id")
INNER JOIN "routes"."hubs" T4 ON ("orders"."destination_hub_id" = T4."hub_id")
WHERE ("orders"."customer_id" = {any_order.customer_id} AND "orders"."order_id" = {any_order.id})
ORDER BY "orders"."order_id" ASC LIMIT 1;

-- name: django_order_page
-- weight: 4
SELECT "orders"."order_id", "orders"."status", "orders"."ordered_at", "orders"."total_amount",
    EXISTS(SELECT 1 AS "a" FROM "warehouse"."shipments" U0
           WHERE (U0."is_late" AND U0."order_id" = ("orders"."order_id")) LIMIT 1) AS "has_late_shipment"
FROM "sales"."orders" WHERE "orders"."customer_id" = {any_customer.id}
ORDER BY "orders"."ordered_at" DESC, "orders"."order_id" DESC LIMIT 10 OFFSET {page.row_offset};

-- name: django_order_count
-- weight: 3
SELECT COUNT(*) AS "__count" FROM "sales"."orders"
WHERE ("orders"."customer_id" = {customer.id} AND "orders"."ordered_at" >= {live.start-720}
    AND NOT ("orders"."status" = 'cancelled'));

-- name: django_shipment_status
-- weight: 4
SELECT "shipments"."shipment_id", "shipments"."ship_date", "shipments"."delivered_at",
    (SELECT U0."event_type" FROM "events"."carrier_events" U0 WHERE U0."shipment_id" = ("shipments"."shipment_id")
     ORDER BY U0."occurred_at" DESC, U0."event_id" DESC LIMIT 1) AS "last_event", "carriers"."name"
FROM "warehouse"."shipments" INNER JOIN "sales"."carriers" ON ("shipments"."carrier_id" = "carriers"."carrier_id")
WHERE "shipments"."order_id" = {order.id} ORDER BY "shipments"."shipment_id" ASC;

-- name: django_hub_autocomplete
-- weight: 1.5
SELECT "hubs"."hub_id", "hubs"."code", "hubs"."city", "hubs"."country" FROM "routes"."hubs"
WHERE UPPER("hubs"."city"::text) LIKE UPPER({any_hub.city_pattern})
ORDER BY "hubs"."city" ASC, "hubs"."hub_id" ASC LIMIT 10;

-- name: hibernate_tracking_history
-- weight: 8
select ce1_0.event_id,ce1_0.event_type,ce1_0.occurred_at,ce1_0.delay_minutes,ce1_0.location_city,c1_0.name,h1_0.code
from events.carrier_events ce1_0 join sales.carriers c1_0 on c1_0.carrier_id=ce1_0.carrier_id
left join routes.hubs h1_0 on h1_0.hub_id=ce1_0.hub_id
where ce1_0.shipment_id={shipment.id} order by ce1_0.occurred_at desc,ce1_0.event_id desc fetch first 50 rows only;

-- name: hibernate_shipment_detail
-- weight: 5
select s1_0.shipment_id,s1_0.ship_date,s1_0.delivered_at,s1_0.weight_kg,s1_0.is_late,c1_0.name,c1_0.mode,
    l1_0.mode,l1_0.distance_km,l1_0.transit_hours,o1_0.order_id,o1_0.status,o1_0.promised_date
from warehouse.shipments s1_0 left join sales.carriers c1_0 on c1_0.carrier_id=s1_0.carrier_id
left join routes.lanes l1_0 on l1_0.lane_id=s1_0.lane_id left join sales.orders o1_0 on o1_0.order_id=s1_0.order_id
where s1_0.shipment_id={any_shipment.id};

-- name: hibernate_carrier_event_page
-- weight: 2.5
select ce1_0.event_id,ce1_0.shipment_id,ce1_0.event_type,ce1_0.occurred_at,h1_0.code,h1_0.city
from events.carrier_events ce1_0 left join routes.hubs h1_0 on h1_0.hub_id=ce1_0.hub_id
where ce1_0.carrier_id={any_carrier.id} and ce1_0.occurred_at between {hour.start-48} and {hour.start}
order by ce1_0.occurred_at desc,ce1_0.event_id desc offset {page.row_offset} rows fetch first 10 rows only;

-- name: hibernate_order_with_lines
-- weight: 3
select o1_0.order_id,o1_0.status,o1_0.total_amount,l1_0.order_id,l1_0.line_number,l1_0.commodity,l1_0.quantity,l1_0.amount
from sales.orders o1_0 left join sales.order_lines l1_0 on o1_0.order_id=l1_0.order_id
where o1_0.order_id={order.id} order by l1_0.line_number;

-- name: hibernate_uninvoiced_orders
-- weight: 1.5
select o1_0.order_id,o1_0.ordered_at,o1_0.total_amount from sales.orders o1_0
where o1_0.customer_id={any_customer.id} and o1_0.ordered_at>={day.start-4320}
    and not exists(select 1 from lake.invoices i1_0 where i1_0.order_id=o1_0.order_id)
order by o1_0.order_id desc fetch first 25 rows only;

-- name: sqlalchemy_invoice_detail
-- weight: 3
SELECT lake.invoices.invoice_id AS lake_invoices_invoice_id, lake.invoices.issued_on AS lake_invoices_issued_on,
    lake.invoices.paid_on AS lake_invoices_paid_on, lake.invoices.amount AS lake_invoices_amount,
    lake.invoices.currency AS lake_invoices_currency, customers_1.name AS customers_1_name, orders_1.status AS orders_1_status
FROM lake.invoices
LEFT OUTER JOIN sales.customers AS customers_1 ON customers_1.customer_id = lake.invoices.customer_id
LEFT OUTER JOIN sales.orders AS orders_1 ON orders_1.order_id = lake.invoices.order_id
WHERE lake.invoices.invoice_id = {any_invoice.id};

-- name: sqlalchemy_shipments_with_charges
-- weight: 2
SELECT anon_1.shipment_id AS anon_1_shipment_id, anon_1.ship_date AS anon_1_ship_date, anon_1.name AS anon_1_name,
    charges_1.charge_type AS charges_1_charge_type, charges_1.amount AS charges_1_amount
FROM (SELECT s.shipment_id AS shipment_id, s.ship_date AS ship_date, c.name AS name
      FROM warehouse.shipments AS s JOIN sales.carriers AS c ON c.carrier_id = s.carrier_id
      WHERE s.customer_id = {any_customer.id} AND s.ship_date >= {day.date-365}
      ORDER BY s.ship_date DESC, s.shipment_id DESC LIMIT 10) AS anon_1
LEFT OUTER JOIN warehouse.shipment_charges AS charges_1 ON anon_1.shipment_id = charges_1.shipment_id
ORDER BY anon_1.ship_date DESC, anon_1.shipment_id DESC, charges_1.charge_type, charges_1.amount;

-- name: sqlalchemy_disrupted_shipment_count
-- weight: 1.5
SELECT count(*) AS count_1
FROM (SELECT warehouse.shipments.shipment_id AS warehouse_shipments_shipment_id FROM warehouse.shipments
      WHERE warehouse.shipments.customer_id = {any_customer.id} AND warehouse.shipments.ship_date >= {day.date-180}
          AND (EXISTS (SELECT 1 FROM events.carrier_events
                       WHERE warehouse.shipments.shipment_id = events.carrier_events.shipment_id
                           AND events.carrier_events.event_type IN ('delayed', 'damaged', 'customs_hold')))) AS anon_1;

-- name: sqlalchemy_sensor_log
-- weight: 1.5
SELECT r.read_at AS r_read_at, r.temperature_c AS r_temperature_c, r.shock_g AS r_shock_g, s.delivered_at AS s_delivered_at
FROM lake.sensor_readings AS r JOIN warehouse.shipments AS s ON s.shipment_id = r.shipment_id
WHERE r.shipment_id = {sensor_shipment.id} AND r.reading_month >= {sensor_shipment.month}
ORDER BY r.read_at, r.temperature_c, r.shock_g LIMIT 200;

-- name: prisma_prefetch_shipments
-- weight: 3
SELECT "warehouse"."shipments"."shipment_id", "warehouse"."shipments"."order_id", "warehouse"."shipments"."ship_date",
    "warehouse"."shipments"."delivered_at", "warehouse"."shipments"."is_late"
FROM "warehouse"."shipments"
WHERE "warehouse"."shipments"."order_id" IN
    ({order_page.id_a},{order_page.id_b},{order_page.id_c},{order_page.id_d},{order_page.id_e},{order_page.id_f})
ORDER BY "warehouse"."shipments"."shipment_id" ASC OFFSET 0;

-- name: prisma_invoice_statement
-- weight: 2.5
SELECT "lake"."invoices"."invoice_id", "lake"."invoices"."issued_on", "lake"."invoices"."paid_on",
    "lake"."invoices"."amount", "lake"."invoices"."currency"
FROM "lake"."invoices" LEFT JOIN "sales"."orders" AS "j1" ON ("j1"."order_id") = ("lake"."invoices"."order_id")
WHERE ("lake"."invoices"."customer_id" = {any_customer.id} AND "lake"."invoices"."issued_on" >= {day.date-365}
    AND "lake"."invoices"."issued_on" <= {day.date} AND ("j1"."status" <> 'cancelled' AND ("j1"."order_id" IS NOT NULL)))
ORDER BY "lake"."invoices"."issued_on" DESC, "lake"."invoices"."invoice_id" DESC LIMIT 25 OFFSET 0;

-- name: prisma_order_cursor
-- weight: 1.5
SELECT "sales"."orders"."order_id", "sales"."orders"."status", "sales"."orders"."ordered_at", "sales"."orders"."total_amount"
FROM "sales"."orders"
WHERE ("sales"."orders"."customer_id" = {any_order.customer_id} AND "sales"."orders"."ordered_at" >= {any_order.date-90}
    AND "sales"."orders"."order_id" <= (SELECT "sales"."orders"."order_id" FROM "sales"."orders"
                                        WHERE ("sales"."orders"."order_id") = ({any_order.id})))
ORDER BY "sales"."orders"."order_id" DESC LIMIT 20 OFFSET 1;

-- name: rails_itinerary
-- weight: 3
SELECT "shipment_stops"."stop_number" AS t0_r0, "shipment_stops"."planned_at" AS t0_r1, "hubs"."code" AS t1_r0,
    "hubs"."city" AS t1_r1, "shipments"."ship_date" AS t2_r0, "shipments"."delivered_at" AS t2_r1
FROM "routes"."shipment_stops" LEFT OUTER JOIN "routes"."hubs" ON "hubs"."hub_id" = "shipment_stops"."hub_id"
INNER JOIN "warehouse"."shipments" ON "shipments"."shipment_id" = "shipment_stops"."shipment_id"
WHERE "shipment_stops"."shipment_id" = {shipment.id} ORDER BY "shipment_stops"."stop_number" ASC;

-- name: rails_account
-- weight: 3
SELECT "customers".* FROM "sales"."customers" WHERE "customers"."customer_id" = {any_customer.id}
ORDER BY "customers"."customer_id" ASC LIMIT 1;

-- name: rails_overdue_invoice_exists
-- weight: 1.5
SELECT 1 AS one FROM "lake"."invoices"
WHERE "invoices"."customer_id" = {any_customer.id} AND "invoices"."paid_on" IS NULL AND (issued_on < {live.date-30}) LIMIT 1;

-- name: rails_watchlist
-- weight: 2
SELECT "shipments"."shipment_id", "shipments"."delivered_at", COUNT(carrier_events.event_id) AS event_count,
    MAX(carrier_events.occurred_at) AS last_event_at
FROM "warehouse"."shipments"
LEFT OUTER JOIN "events"."carrier_events" ON "carrier_events"."shipment_id" = "shipments"."shipment_id"
WHERE "shipments"."shipment_id" IN ({shipment.id}, {shipment2.id}, {shipment3.id}, {shipment4.id}, {shipment5.id},
    {shipment6.id}, {shipment7.id}, {shipment8.id}, {any_shipment.id}, {any_shipment2.id}, {any_shipment3.id}, {any_shipment4.id})
GROUP BY "shipments"."shipment_id", "shipments"."delivered_at" ORDER BY "shipments"."shipment_id" ASC;

-- name: rails_lane_rates
-- weight: 1.5
SELECT "carriers"."carrier_id", "carriers"."name", COUNT(*) AS count_all, AVG("shipments"."revenue") AS average_revenue
FROM "warehouse"."shipments" INNER JOIN "sales"."carriers" ON "carriers"."carrier_id" = "shipments"."carrier_id"
WHERE "shipments"."lane_id" = {any_lane.id} AND "shipments"."ship_date" BETWEEN {day.date-180} AND {day.date}
    AND "carriers"."is_active" = TRUE
GROUP BY "carriers"."carrier_id", "carriers"."name" ORDER BY count_all DESC, "carriers"."carrier_id" ASC LIMIT 5;

-- name: rails_account_orders_of_week
-- weight: 1.5
SELECT "orders".*, hubs.city AS destination_city
FROM "sales"."orders" INNER JOIN "routes"."hubs" ON "hubs"."hub_id" = "orders"."destination_hub_id"
WHERE "orders"."customer_id" = {customer.id} AND "orders"."ordered_at" >= {day.start-168} AND "orders"."ordered_at" < {day.start}
ORDER BY "orders"."ordered_at" DESC, "orders"."order_id" DESC LIMIT 25 OFFSET 0;
