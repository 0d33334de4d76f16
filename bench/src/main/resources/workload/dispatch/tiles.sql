-- Dashboard tiles over the latest data: 20% of the traffic.

-- name: looker_revenue_by_mode
-- weight: 2
SELECT (TO_CHAR(shipments.ship_date, 'YYYY-MM-DD')) AS "shipments.ship_date", carriers.mode AS "carriers.mode",
    COALESCE(SUM(shipments.revenue), 0) AS "shipments.total_revenue", COUNT(*) AS "shipments.count"
FROM warehouse.shipments AS shipments
LEFT JOIN sales.carriers AS carriers ON shipments.carrier_id = carriers.carrier_id
WHERE ((shipments.ship_date) >= ({refresh.date-2}) AND (shipments.ship_date) < ({refresh.date+1}))
GROUP BY 1, 2 ORDER BY 1 DESC, 2 FETCH NEXT 500 ROWS ONLY;

-- name: looker_open_orders_by_hub
-- weight: 2
SELECT hubs.code AS "hubs.code", COUNT(*) AS "orders.count",
    COUNT(CASE WHEN (orders.priority <= 2) THEN 1 ELSE NULL END) AS "orders.urgent_count"
FROM sales.orders AS orders
LEFT JOIN routes.hubs AS hubs ON orders.origin_hub_id = hubs.hub_id
WHERE (orders.ordered_at) >= ({refresh.start-48}) AND (orders.status) IN ('open', 'booked') AND (hubs.region) = {region.name}
GROUP BY 1 ORDER BY 2 DESC, 1 FETCH NEXT 20 ROWS ONLY;

-- name: looker_billing_by_segment
-- weight: 1
SELECT customers.segment AS "customers.segment", invoices.currency AS "invoices.currency",
    COALESCE(SUM(invoices.amount), 0) AS "invoices.total_amount", COUNT(DISTINCT customers.customer_id) AS "customers.count"
FROM lake.invoices AS invoices
LEFT JOIN sales.customers AS customers ON invoices.customer_id = customers.customer_id
WHERE ((invoices.issued_on) >= ({refresh.date-1}) AND (invoices.issued_on) < ({refresh.date+1}))
    AND (invoices.invoice_month) >= {refresh.week_start_month}
GROUP BY 1, 2 ORDER BY 1, 2 FETCH NEXT 500 ROWS ONLY;

-- name: powerbi_segment_margin
-- weight: 1.5
select "rows"."country" as "country", sum("rows"."revenue") as "a0", sum("rows"."cost") as "a1"
from (
    select "OTBL"."revenue", "OTBL"."cost", "OTBL"."ship_date", "ITBL"."country", "ITBL"."segment"
    from "warehouse"."shipments" "OTBL"
    left outer join "sales"."customers" "ITBL" on ("OTBL"."customer_id" = "ITBL"."customer_id")
) "rows"
where "rows"."ship_date" = {refresh.date-1} and "rows"."segment" = {segment.name}
group by "country" order by "country" limit 1000001;

-- name: powerbi_invoiced_amount
-- weight: 1.5
select "_"."currency", "_"."a0", "_"."a1"
from (
    select "rows"."currency" as "currency", sum("rows"."amount") as "a0", count(1) as "a1"
    from (select "_"."currency", "_"."amount" from "lake"."invoices" "_"
        where "_"."invoice_month" >= {refresh.week_start_month}
            and "_"."issued_on" >= {refresh.date-6} and "_"."issued_on" <= {refresh.date}) "rows"
    group by "currency"
) "_"
where not "_"."a0" is null order by "_"."currency" limit 1000001;

-- name: powerbi_ordered_commodities
-- weight: 1
select "rows"."commodity" as "commodity", sum("rows"."weight_kg") as "a0"
from (
    select "ITBL"."commodity", "ITBL"."weight_kg"
    from "sales"."orders" "OTBL" inner join "sales"."order_lines" "ITBL" on ("OTBL"."order_id" = "ITBL"."order_id")
    where "OTBL"."ordered_at" >= {refresh.start-12} and "OTBL"."status" <> 'cancelled'
) "rows"
group by "commodity" order by "a0" desc, "commodity" limit 10;

-- name: redash_accounts_with_exceptions
-- weight: 1.5
WITH exceptions AS (
    SELECT shipment_id, max(occurred_at) AS last_event_at FROM events.carrier_events
    WHERE occurred_at >= {refresh.start-24} AND event_type IN ('damaged', 'customs_hold') GROUP BY 1
)
SELECT c.customer_id, c.name, coalesce(c.account_owner, 'unassigned') AS account_owner,
    count(*) AS shipment_count, sum(s.revenue) AS revenue, max(x.last_event_at) AS last_event_at
FROM exceptions x JOIN warehouse.shipments s USING (shipment_id) JOIN sales.customers c USING (customer_id)
GROUP BY 1, 2, 3 ORDER BY 5 DESC, 1 LIMIT 25;

-- name: redash_carrier_lane_load
-- weight: 2
SELECT l.lane_id, a.code || '-' || b.code AS lane, count(*) AS shipment_count, round(sum(s.weight_kg) / 1000, 1) AS tonnes
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs a ON a.hub_id = l.from_hub_id
JOIN routes.hubs b ON b.hub_id = l.to_hub_id
WHERE s.carrier_id = {carrier.id} AND s.ship_date >= {refresh.date-2}
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 15;

-- name: redash_hub_arrivals
-- weight: 2
SELECT st.planned_at::date AS planned_date, count(*) AS stop_count, sum(s.weight_kg) AS weight_kg
FROM routes.shipment_stops st JOIN warehouse.shipments s ON s.shipment_id = st.shipment_id
WHERE st.hub_id = {hub.id} AND st.planned_at >= {refresh.start} - interval '3 days'
GROUP BY 1 ORDER BY 1;

-- name: grafana_carrier_event_rate
-- weight: 2.5
SELECT floor(extract(epoch from occurred_at)/900)*900 AS "time", event_type AS metric, count(*) AS value
FROM events.carrier_events
WHERE occurred_at BETWEEN {time_range.start} AND {time_range.start+24} AND carrier_id IN ({carrier.id},{carrier2.id})
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: grafana_delay_by_mode
-- weight: 1.5
SELECT date_trunc('hour', e.occurred_at) AS "time", k.mode AS metric, round(avg(e.delay_minutes), 1) AS value
FROM events.carrier_events e JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.occurred_at BETWEEN {time_range.start} AND {time_range.start+24} AND e.event_type = 'delayed'
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: grafana_orders_by_region
-- weight: 1.5
SELECT floor(extract(epoch from o.ordered_at)/3600)*3600 AS "time", h.region AS metric, sum(o.total_amount) AS value
FROM sales.orders o JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE o.ordered_at BETWEEN {time_range.start} AND {time_range.start+24}
GROUP BY 1, 2 ORDER BY 1, 2;
