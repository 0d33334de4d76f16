-- BI tools: searches in filters, published reports, exports of rows, and reports that are being edited. 12% of the traffic.

-- name: bi_owner_accounts
-- weight: 1
SELECT customers.name AS "customers.name" FROM sales.customers AS customers
WHERE customers.account_owner = {owner.name} AND customers.country = {country.code} AND UPPER(customers.name) LIKE '%FOODS%'
GROUP BY 1 ORDER BY 1 FETCH NEXT 100 ROWS ONLY;

-- name: bi_lane_mode_domain
-- weight: 0.9
select "l"."mode", min("l"."transit_hours") as "a0", max("l"."transit_hours") as "a1"
from routes."lanes" "l" inner join routes."hubs" "h" on "h"."hub_id" = "l"."from_hub_id"
where "h"."country" = {country.code} group by "l"."mode";

-- name: bi_account_commodities
-- weight: 1.5
SELECT "order_lines"."commodity" AS "commodity", SUM("order_lines"."amount") AS "sum:amount:ok", COUNT(DISTINCT "orders"."order_id") AS "ctd:order_id:ok"
FROM sales."orders" "orders"
  INNER JOIN sales."order_lines" "order_lines" ON ("orders"."order_id" = "order_lines"."order_id")
WHERE (("orders"."customer_id" = {customer.id}) AND ("orders"."ordered_at" >= {month.start}) AND ("orders"."ordered_at" < {month.end_time}))
GROUP BY 1;

-- name: bi_account_payment_history
-- weight: 1.2
SELECT i.invoice_month AS "month", count(*) AS "count", round(avg(i.paid_on - i.issued_on), 1) AS "avg", sum(i.amount) / max(nullif(c.credit_limit, 0)) AS "use"
FROM lake.invoices i
LEFT JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.customer_id = {customer.id} AND i.issued_on >= {month.quarter_first_day} AND i.issued_on < {month.end_day}
GROUP BY i.invoice_month ORDER BY i.invoice_month ASC;

-- name: bi_carrier_destinations
-- weight: 1.3
SELECT hubs.country AS "hubs.country", COUNT(*) AS "shipments.count", COUNT(CASE WHEN shipments.is_late THEN 1 ELSE NULL END) AS "shipments.late_count",
    AVG(shipments.distance_km) AS "shipments.average_distance"
FROM warehouse.shipments AS shipments
LEFT JOIN routes.lanes AS lanes ON shipments.lane_id = lanes.lane_id
LEFT JOIN routes.hubs AS hubs ON lanes.to_hub_id = hubs.hub_id
WHERE shipments.carrier_id = {carrier.id} AND shipments.ship_date >= {day.date-27} AND shipments.ship_date <= {day.date}
GROUP BY 1 ORDER BY 2 DESC, 1 FETCH NEXT 500 ROWS ONLY;

-- name: bi_lane_charge_mix
-- weight: 1
select "_"."charge_type", "_"."week", sum("_"."amount") as "a0"
from (select "c"."charge_type", "c"."amount", cast(date_trunc('week', cast("s"."ship_date" as timestamp)) as date) as "week"
    from warehouse."shipments" "s" inner join warehouse."shipment_charges" "c" on "c"."shipment_id" = "s"."shipment_id"
    where "s"."lane_id" = {lane.id} and "s"."ship_date" between {day.date-20} and {day.date}) "_"
group by "_"."charge_type", "_"."week";

-- name: bi_segment_concentration
-- weight: 0.5
SELECT name, revenue, round(100 * revenue / sum(revenue) OVER (), 2) AS share_percent
FROM (SELECT c.name, sum(s.revenue) AS revenue FROM warehouse.shipments s JOIN sales.customers c ON c.customer_id = s.customer_id
      WHERE c.segment = {segment.name} AND s.ship_date BETWEEN {day.date-6} AND {day.date} GROUP BY c.name) AS virtual_table
ORDER BY revenue DESC, name
LIMIT 30;

-- name: bi_hub_order_export
-- weight: 1.1
SELECT o.order_id, o.ordered_at, o.status, o.total_amount, c.name, c.segment, h.code AS destination
FROM sales.orders o
LEFT JOIN sales.customers c ON c.customer_id = o.customer_id
LEFT JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE o.origin_hub_id = {hub.id} AND o.ordered_at >= {day.start-72} AND o.ordered_at < {day.start+24}
ORDER BY o.order_id
LIMIT 500;

-- name: bi_scan_heat_map
-- weight: 0.9
SELECT CAST(extract(isodow FROM e.occurred_at) AS integer) AS "weekday", CAST(extract(hour FROM e.occurred_at) AS integer) AS "hour", count(*) AS "count"
FROM events.carrier_events e
JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.carrier_id = {carrier.id} AND h.region = {region.name} AND e.occurred_at >= {day.start-144} AND e.occurred_at < {day.start+24}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: bi_monthly_billing_totals
-- weight: 0.4
SELECT currency, paid_on IS NOT NULL AS is_paid, count(*) AS invoice_count, sum(amount) AS amount
FROM lake.invoices WHERE invoice_month = {month.name}
GROUP BY CUBE (currency, paid_on IS NOT NULL) ORDER BY 1, 2;

-- name: bi_edited_order_report
-- weight: 1.2
-- lifetime: 20
select {{ "h"."country" ;; "h"."kind" ;; "h"."region" }} as "k0", {{ "c"."segment" ;; "o"."priority" ;; "o"."status" ;; "o"."notes" is null }} as "k1",
    {{ sum("o"."total_amount") ;; count(distinct "o"."customer_id") ;; max("o"."promised_date") }} as "a0" {{ , count(1) as "a1" ;; }}
from sales."orders" "o"
{{ inner join ;; left outer join }} routes."hubs" "h" on "h"."hub_id" = {{ "o"."origin_hub_id" ;; "o"."destination_hub_id" }}
inner join sales."customers" "c" on "c"."customer_id" = "o"."customer_id"
where "o"."ordered_at" >= {day.start-24} and "o"."ordered_at" < {day.start+24} and "c"."country" = {country.code}
group by 1, 2;

-- name: bi_edited_service_report
-- weight: 1
-- lifetime: 20
select {{ "k"."mode" ;; "k"."country" ;; "k"."is_active" }} as "k0", {{ "o"."priority" ;; "s"."is_late" ;; "o"."status" }} as "k1",
    {{ count(1) ;; sum("s"."revenue") ;; max("s"."ship_date" - cast("o"."ordered_at" as date)) }} as "a0"
    {{ , count(case when cast("s"."delivered_at" as date) <= "o"."promised_date" then 1 end) as "a1" ;; , sum("s"."weight_kg") as "a1" ;; }}
from warehouse."shipments" "s"
inner join sales."carriers" "k" on "k"."carrier_id" = "s"."carrier_id"
{{ inner join ;; left outer join }} sales."orders" "o" on "o"."order_id" = "s"."order_id"
where "s"."customer_id" = {customer.id} and "s"."ship_date" between {day.date-30} and {day.date}
group by 1, 2;
