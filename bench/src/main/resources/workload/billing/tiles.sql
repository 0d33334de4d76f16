-- Dashboard tiles over the latest hours and days.

-- name: billed_by_day
-- weight: 2.5
SELECT issued_on, currency, count(*) AS invoice_count, sum(amount) AS billed_amount
FROM lake.invoices WHERE invoice_month >= {day.previous_month} AND issued_on BETWEEN {day.date-3} AND {day.date}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: largest_new_invoices
-- weight: 2
SELECT i.invoice_id, c.name, c.account_owner, i.amount
FROM lake.invoices i JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.invoice_month = {day.month} AND i.issued_on = {day.date} AND i.currency = {currency.code}
ORDER BY i.amount DESC, i.invoice_id LIMIT 15;

-- name: bookings_by_segment
-- weight: 2.5
SELECT "customers"."segment" AS "segment", COUNT(DISTINCT "orders"."customer_id") AS "ctd:customer_id:ok",
    SUM("orders"."total_amount") AS "sum:total_amount:ok"
FROM "sales"."orders" "orders"
INNER JOIN "sales"."customers" "customers" ON ("orders"."customer_id" = "customers"."customer_id")
WHERE (("orders"."ordered_at" >= {hour.start-12}) AND ("orders"."ordered_at" < {hour.start+1})
    AND ("orders"."status" <> 'cancelled'))
GROUP BY 1 ORDER BY 1;

-- name: claim_intake_queue
-- weight: 2.5
SELECT e.event_id, e.occurred_at, e.event_type, s.shipment_id, s.revenue, c.name, c.account_owner
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE e.event_type IN ('damaged', 'customs_hold') AND e.occurred_at >= {hour.start-8} AND e.occurred_at < {hour.start+1}
ORDER BY e.occurred_at DESC, e.event_id DESC LIMIT 30;

-- name: delay_notices_by_country
-- weight: 2.5
SELECT coalesce(location_country, 'unknown') AS country, count(*) AS notice_count,
    count(*) FILTER (WHERE delay_minutes > 240) AS severe_count, max(delay_minutes) AS max_delay_minutes
FROM events.carrier_events
WHERE event_type = 'delayed' AND occurred_at >= {hour.start-6} AND occurred_at < {hour.start+1}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 12;

-- name: margin_by_mode
-- weight: 2
SELECT k.mode, count(*) AS shipment_count, sum(s.revenue) AS revenue,
    round(100 * sum(s.revenue - s.cost) / nullif(sum(s.revenue), 0), 1) AS margin_percent
FROM warehouse.shipments s JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.ship_date BETWEEN {day.date-1} AND {day.date}
GROUP BY k.mode ORDER BY k.mode;

-- name: account_aging
-- weight: 2
SELECT currency,
    CASE WHEN issued_on > {day.date-30} THEN 'current' WHEN issued_on > {day.date-60} THEN '30-59'
         WHEN issued_on > {day.date-90} THEN '60-89' ELSE '90+' END AS age_bucket,
    count(*) AS invoice_count, sum(amount) AS open_amount
FROM lake.invoices WHERE customer_id = {debtor.id} AND paid_on IS NULL AND issued_on >= {day.date-180}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: account_service_level
-- weight: 2
select "_"."ship_date", count(1) as "a0", sum("_"."late_count") as "a1", sum("_"."revenue") as "a2"
from (select "$Table"."ship_date", "$Table"."customer_id", "$Table"."revenue",
          case when "$Table"."is_late" then 1 else 0 end as "late_count"
      from "warehouse"."shipments" "$Table") "_"
where "_"."customer_id" = {customer.id} and "_"."ship_date" >= {day.date-30} and "_"."ship_date" <= {day.date+1}
group by "_"."ship_date" order by "_"."ship_date" limit 1000001;

-- name: carrier_accrual
-- weight: 1.5
SELECT ch.charge_type, count(DISTINCT s.shipment_id) AS shipment_count, sum(ch.amount) AS accrued_amount
FROM warehouse.shipments s JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
WHERE s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {day.date-2} AND {day.date}
GROUP BY ch.charge_type ORDER BY ch.charge_type;

-- name: delivered_without_invoice
-- weight: 1
SELECT s.order_id, max(e.occurred_at) AS delivered_at, count(*) AS delivery_count
FROM events.carrier_events e JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
WHERE e.event_type = 'delivered' AND e.occurred_at >= {hour.start-4} AND e.occurred_at < {hour.start+1}
    AND NOT EXISTS (SELECT 1 FROM lake.invoices i WHERE i.order_id = s.order_id AND i.issued_on <= CAST(e.occurred_at AS date))
GROUP BY s.order_id ORDER BY 2, 1 LIMIT 40;

-- name: hub_callback_list
-- weight: 1
SELECT p.planned_at, s.shipment_id, c.name, c.account_owner
FROM routes.shipment_stops p
JOIN warehouse.shipments s ON s.shipment_id = p.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE p.hub_id = {hub.id} AND p.planned_at >= {hour.start-168} AND p.planned_at < {hour.start+72}
ORDER BY p.planned_at DESC, s.shipment_id, p.stop_number LIMIT 25;
