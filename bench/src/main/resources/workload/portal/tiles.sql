-- Live dashboards, through BI tools: 22% of the traffic. No tile has an upper time bound,
-- so each one reads the rows that are being written.

-- name: grafana_carrier_event_rate
-- weight: 3
SELECT floor(extract(epoch from occurred_at)/900)*900 AS "time", event_type AS metric, count(*) AS "value"
FROM events.carrier_events WHERE occurred_at >= {live.start} AND carrier_id IN ({carrier.id})
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: grafana_exception_feed
-- weight: 3
SELECT e.occurred_at AS "time", e.shipment_id, e.event_type, e.delay_minutes, c.name AS carrier,
    coalesce(h.city, e.location_city, 'unknown') AS city
FROM events.carrier_events e JOIN sales.carriers c ON c.carrier_id = e.carrier_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.occurred_at >= {live.start} AND e.event_type IN ('delayed','damaged','customs_hold') AND c.mode IN ({mode.name})
ORDER BY e.occurred_at DESC, e.event_id DESC LIMIT 30;

-- name: grafana_order_intake
-- weight: 2.5
SELECT date_trunc('hour', o.ordered_at) AS "time", h.region AS metric, sum(o.total_amount) AS "value"
FROM sales.orders o JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
WHERE o.ordered_at >= {live.start} AND o.status <> 'cancelled' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: grafana_hub_arrivals
-- weight: 2
SELECT p.planned_at AS "time", p.shipment_id, p.stop_number, s.weight_kg, c.name AS carrier
FROM routes.shipment_stops p JOIN warehouse.shipments s USING (shipment_id) JOIN sales.carriers c USING (carrier_id)
WHERE p.hub_id = {hub.id} AND p.planned_at >= {live.start} ORDER BY 1, 2, 3 LIMIT 25;

-- name: superset_top_carriers
-- weight: 2
SELECT carrier_id AS carrier_id, carrier AS carrier, sum(revenue) AS "SUM(revenue)", COUNT(*) AS count
FROM (SELECT s.*, c.name AS carrier, c.mode FROM warehouse.shipments s
      JOIN sales.carriers c ON c.carrier_id = s.carrier_id) AS virtual_table
WHERE ship_date >= {live.date} AND mode IN ({mode.name})
GROUP BY carrier_id, carrier ORDER BY "SUM(revenue)" DESC, carrier_id ASC LIMIT 10;

-- name: superset_account_commodities
-- weight: 1.5
SELECT commodity AS commodity, sum(weight_kg) AS "SUM(weight_kg)", COUNT(DISTINCT order_id) AS "COUNT_DISTINCT(order_id)"
FROM (SELECT l.*, o.customer_id, o.ordered_at FROM sales.orders o
      JOIN sales.order_lines l ON l.order_id = o.order_id) AS virtual_table
WHERE ordered_at >= {live.start-72} AND customer_id = {customer.id}
GROUP BY commodity ORDER BY "SUM(weight_kg)" DESC, commodity ASC LIMIT 100;

-- name: metabase_billing_by_currency
-- weight: 1
SELECT "lake"."invoices"."currency" AS "currency", COUNT(*) AS "count", SUM("lake"."invoices"."amount") AS "sum"
FROM "lake"."invoices"
LEFT JOIN "sales"."customers" AS "Customers" ON "lake"."invoices"."customer_id" = "Customers"."customer_id"
WHERE ("lake"."invoices"."issued_on" >= {live.date}) AND ("lake"."invoices"."invoice_month" >= {live.month})
    AND ("Customers"."segment" = {segment.name})
GROUP BY "lake"."invoices"."currency" ORDER BY "lake"."invoices"."currency" ASC;

-- name: metabase_urgent_backlog
-- weight: 2
SELECT "source"."status" AS "status", COUNT(*) AS "count"
FROM (SELECT "sales"."orders"."status" AS "status", "sales"."orders"."priority" AS "priority",
          "sales"."orders"."ordered_at" AS "ordered_at", "Hubs - Origin"."country" AS "Hubs - Origin__country"
      FROM "sales"."orders"
      LEFT JOIN "routes"."hubs" AS "Hubs - Origin" ON "sales"."orders"."origin_hub_id" = "Hubs - Origin"."hub_id") AS "source"
WHERE ("source"."ordered_at" >= CAST(({live.start} + INTERVAL '-1 day') AS date)) AND ("source"."priority" <= 2)
    AND (("source"."status" = 'open') OR ("source"."status" = 'booked')) AND ("source"."Hubs - Origin__country" = {country.code})
GROUP BY "source"."status" ORDER BY "source"."status" ASC;

-- name: tableau_account_service_level
-- weight: 2
SELECT CAST("carriers"."mode" AS TEXT) AS "mode", SUM(1) AS "cnt:shipments:ok",
    SUM((CASE WHEN "shipments"."is_late" THEN 1 WHEN NOT "shipments"."is_late" THEN 0 ELSE NULL END)) AS "sum:Late:ok",
    (CASE WHEN SUM("shipments"."weight_kg") = 0 THEN NULL
     ELSE CAST(SUM("shipments"."revenue") AS DOUBLE PRECISION) / SUM("shipments"."weight_kg") END) AS "usr:Yield:ok"
FROM "warehouse"."shipments" "shipments"
INNER JOIN "sales"."carriers" "carriers" ON ("shipments"."carrier_id" = "carriers"."carrier_id")
WHERE (("shipments"."customer_id" = {customer.id}) AND ("shipments"."ship_date" >= {live.date-14}))
GROUP BY 1 ORDER BY 1 ASC NULLS FIRST;

-- name: tableau_delayed_accounts
-- weight: 1
SELECT "customers"."segment" AS "segment", COUNT(DISTINCT "shipments"."shipment_id") AS "ctd:shipment_id:ok",
    MAX("carrier_events"."delay_minutes") AS "max:delay_minutes:ok"
FROM "events"."carrier_events" "carrier_events"
INNER JOIN "warehouse"."shipments" "shipments" ON ("carrier_events"."shipment_id" = "shipments"."shipment_id")
LEFT JOIN "sales"."customers" "customers" ON ("shipments"."customer_id" = "customers"."customer_id")
WHERE (("carrier_events"."carrier_id" = {carrier.id}) AND ("carrier_events"."event_type" IN ('customs_hold', 'delayed'))
    AND ("carrier_events"."occurred_at" >= {live.start-24}))
GROUP BY 1 ORDER BY 1 ASC NULLS FIRST;

-- name: powerbi_carrier_destinations
-- weight: 2
select "_"."country", "_"."a0", "_"."a1"
from (select "rows"."country" as "country", sum("rows"."weight_kg") as "a0", count(1) as "a1"
      from (select "$Outer"."weight_kg", "$Inner"."country"
            from (select "$Outer"."weight_kg", "$Inner"."to_hub_id" from "warehouse"."shipments" "$Outer"
                  left outer join "routes"."lanes" "$Inner" on ("$Outer"."lane_id" = "$Inner"."lane_id")
                  where "$Outer"."carrier_id" = {carrier.id} and "$Outer"."ship_date" >= {live.date-1}) "$Outer"
            left outer join "routes"."hubs" "$Inner" on ("$Outer"."to_hub_id" = "$Inner"."hub_id")) "rows"
      group by "country") "_"
where not "_"."a0" is null or not "_"."a1" is null order by "_"."a0" desc, "_"."country" limit 1001;
