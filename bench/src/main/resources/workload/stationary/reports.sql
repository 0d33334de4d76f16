-- BI tools: filter lists, slices of published workbooks, drill-downs, and workbooks that are being edited. 12% of the traffic.

-- name: bi_carrier_filter_values
-- weight: 1.2
SELECT "carriers"."name" AS "name" FROM sales."carriers" "carriers"
WHERE "carriers"."mode" = {mode.name} AND "carriers"."is_active" GROUP BY 1 ORDER BY 1 ASC NULLS FIRST;

-- name: bi_city_filter_values
-- weight: 0.8
SELECT DISTINCT "hubs"."country", "hubs"."city" FROM routes."hubs" "hubs" WHERE "hubs"."region" = {region.name} ORDER BY 1, 2 LIMIT 1000;

-- name: bi_account_trend
-- weight: 1.6
SELECT CAST(DATE_TRUNC('week', CAST("shipments"."ship_date" AS TIMESTAMP)) AS DATE) AS "twk:ship_date:ok", "carriers"."mode" AS "mode",
    SUM("shipments"."revenue") AS "sum:revenue:ok", SUM(CASE WHEN "shipments"."is_late" THEN 1 ELSE 0 END) AS "sum:late:ok"
FROM warehouse."shipments" "shipments"
  INNER JOIN sales."carriers" "carriers" ON ("shipments"."carrier_id" = "carriers"."carrier_id")
WHERE (("shipments"."customer_id" = {customer.id}) AND ("shipments"."ship_date" >= {day.date-91}) AND ("shipments"."ship_date" <= {day.date}))
GROUP BY 1, 2;

-- name: bi_receivables_aging
-- weight: 1.1
select "_"."bucket", "_"."currency", sum("_"."amount") as "a0", count(1) as "a1"
from (select "i"."amount", "i"."currency",
        case when "i"."issued_on" > {day.date-30} then '0-30' when "i"."issued_on" > {day.date-60} then '31-60' else '61+' end as "bucket"
    from lake."invoices" "i" inner join sales."customers" "c" on "c"."customer_id" = "i"."customer_id"
    where "c"."customer_id" = {customer.id} and "i"."issued_on" between {day.date-120} and {day.date}
        and ("i"."paid_on" is null or "i"."paid_on" > {day.date})) "_"
group by "_"."bucket", "_"."currency";

-- name: bi_lane_benchmark
-- weight: 1.1
SELECT carriers.name AS "carriers.name", COUNT(*) AS "shipments.count", COALESCE(SUM(shipments.cost), 0) AS "shipments.total_cost",
    AVG(shipments.cost / NULLIF(lanes.distance_km, 0)) AS "shipments.cost_per_km"
FROM warehouse.shipments AS shipments
LEFT JOIN sales.carriers AS carriers ON shipments.carrier_id = carriers.carrier_id
LEFT JOIN routes.lanes AS lanes ON shipments.lane_id = lanes.lane_id
WHERE shipments.lane_id = {lane.id} AND shipments.ship_date >= {month.first_day} AND shipments.ship_date < {month.end_day}
GROUP BY 1 ORDER BY 2 DESC, 1
FETCH NEXT 25 ROWS ONLY;

-- name: bi_week_by_country
-- weight: 0.7
SELECT "Customers"."country" AS "country", "Customers"."segment" AS "segment", COUNT(*) AS "count", SUM("orders"."total_amount") AS "sum"
FROM sales."orders"
LEFT JOIN sales."customers" AS "Customers" ON "orders"."customer_id" = "Customers"."customer_id"
WHERE "orders"."ordered_at" >= {day.start-144} AND "orders"."ordered_at" < {day.start+24} AND "orders"."status" <> 'cancelled'
GROUP BY "Customers"."country", "Customers"."segment"
ORDER BY "Customers"."country" ASC, "Customers"."segment" ASC;

-- name: bi_monthly_carrier_ranking
-- weight: 0.4
SELECT k.name, t.shipment_count, t.revenue, round(100.0 * t.late_count / t.shipment_count, 1) AS late_percent,
    rank() OVER (ORDER BY t.revenue DESC) AS revenue_rank
FROM (SELECT carrier_id, count(*) AS shipment_count, sum(revenue) AS revenue, count(*) FILTER (WHERE is_late) AS late_count
      FROM warehouse.shipments WHERE ship_date >= {month.first_day} AND ship_date < {month.end_day} GROUP BY carrier_id) t
JOIN sales.carriers k ON k.carrier_id = t.carrier_id
WHERE k.mode = {mode.name}
ORDER BY revenue_rank, k.name
LIMIT 20;

-- name: bi_late_shipment_rows
-- weight: 1.2
select "s"."shipment_id", "s"."ship_date", "s"."delivered_at", "o"."promised_date", "o"."priority", "c"."name", "s"."revenue"
from warehouse."shipments" "s"
left outer join sales."orders" "o" on ("s"."order_id" = "o"."order_id")
left outer join sales."customers" "c" on ("s"."customer_id" = "c"."customer_id")
where "s"."carrier_id" = {carrier.id} and "s"."is_late" and "s"."ship_date" between {day.date-6} and {day.date}
order by "s"."revenue" desc, "s"."shipment_id"
limit 101;

-- name: bi_delay_causes
-- weight: 0.9
SELECT h.country, e.event_type, count(*) AS event_count, sum(e.delay_minutes) AS delay_minutes, sum(s.revenue) AS affected_revenue
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.carrier_id = {carrier.id} AND e.occurred_at >= {day.start-144} AND e.occurred_at < {day.start+24}
    AND e.event_type IN ('delayed', 'customs_hold')
GROUP BY ROLLUP (h.country, e.event_type)
ORDER BY grouping(h.country, e.event_type), h.country, e.event_type;

-- name: bi_commodity_flows
-- weight: 0.6
SELECT origin.region AS "origin_region", destination.region AS "destination_region", SUM(l.weight_kg) AS "SUM(weight_kg)"
FROM sales.order_lines l
JOIN sales.orders o ON o.order_id = l.order_id
JOIN routes.hubs origin ON origin.hub_id = o.origin_hub_id
JOIN routes.hubs destination ON destination.hub_id = o.destination_hub_id
WHERE l.commodity = {commodity.name} AND o.ordered_at >= {day.start} AND o.ordered_at < {day.start+24}
GROUP BY origin.region, destination.region
ORDER BY "SUM(weight_kg)" DESC, 1, 2
LIMIT 10000;

-- name: bi_edited_shipment_sheet
-- weight: 1.2
-- lifetime: 15
SELECT {{ c.segment ;; c.country ;; c.account_owner }} AS "row", {{ l.mode ;; s.is_late ;; s.ship_date ;; l.transit_hours / 24 }} AS "column",
    {{ SUM(s.revenue) ;; SUM(s.revenue - s.cost) ;; ROUND(AVG(s.cost), 2) ;; SUM(s.weight_kg) }} AS "measure"
    {{ , COUNT(1) AS "cnt" ;; , COUNT(DISTINCT s.order_id) AS "ctd" ;; }}
FROM warehouse.shipments s
{{ INNER JOIN ;; LEFT JOIN }} sales.customers c ON (s.customer_id = c.customer_id)
INNER JOIN routes.lanes l ON (s.lane_id = l.lane_id)
WHERE s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {day.date-13} AND {day.date}
    {{ AND s.weight_kg >= 20 ;; AND s.delivered_at IS NOT NULL ;; }}
GROUP BY 1, 2;

-- name: bi_edited_invoice_sheet
-- weight: 0.6
-- lifetime: 15
SELECT {{ c.segment ;; c.account_owner ;; i.issued_on }} AS "row", {{ i.currency ;; i.paid_on IS NULL ;; i.amount >= 1000 }} AS "column",
    {{ SUM(i.amount) ;; MAX(i.amount) ;; ROUND(AVG(i.paid_on - i.issued_on), 1) }} AS "measure" {{ , COUNT(1) AS "cnt" ;; }}
FROM lake.invoices i
INNER JOIN sales.customers c ON (i.customer_id = c.customer_id)
WHERE i.invoice_month BETWEEN {day.previous_month} AND {day.month} AND i.issued_on BETWEEN {day.date-2} AND {day.date}
    AND c.country = {country.code} {{ AND c.credit_limit IS NOT NULL ;; AND c.segment <> 'government' ;; }}
GROUP BY 1, 2;

-- name: bi_edited_event_sheet
-- weight: 0.6
-- lifetime: 15
SELECT {{ k.mode ;; k.country ;; e.location_country }} AS "row", {{ e.event_type ;; h.kind ;; h.region }} AS "column",
    {{ COUNT(1) ;; SUM(e.delay_minutes) ;; MAX(e.delay_minutes) ;; COUNT(DISTINCT e.shipment_id) }} AS "measure"
FROM events.carrier_events e
INNER JOIN sales.carriers k ON (e.carrier_id = k.carrier_id)
{{ INNER JOIN ;; LEFT JOIN }} routes.hubs h ON (e.hub_id = h.hub_id)
WHERE e.occurred_at >= {day.start} AND e.occurred_at < {day.start+24} {{ AND k.is_active ;; AND e.event_type <> 'picked_up' ;; }}
GROUP BY 1, 2;
