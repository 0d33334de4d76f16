-- Analysts' queries: 2% of the traffic. The last four are heavy: each reads a quarter or more.

-- name: analyst_receivables_aging
-- weight: 0.5
SELECT c.name, i.currency,
    CASE WHEN {day.date} - i.issued_on <= 30 THEN '0-30' WHEN {day.date} - i.issued_on <= 60 THEN '31-60' ELSE '61+' END AS age,
    count(*) AS invoice_count, sum(i.amount) AS outstanding
FROM lake.invoices i JOIN sales.customers c USING (customer_id)
WHERE i.customer_id = {customer.id} AND i.issued_on BETWEEN {day.date-180} AND {day.date}
    AND (i.paid_on IS NULL OR i.paid_on > {day.date})
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- name: analyst_fuel_surcharge
-- weight: 0.4
SELECT date_trunc('week', s.ship_date)::date AS week, round(avg(f.price_per_litre), 3) AS fuel_price,
    round(100 * sum(x.amount) FILTER (WHERE x.charge_type = 'fuel') / nullif(sum(x.amount), 0), 1) AS fuel_percent
FROM warehouse.shipments s JOIN warehouse.shipment_charges x USING (shipment_id)
JOIN routes.lanes l USING (lane_id) JOIN routes.hubs h ON h.hub_id = l.from_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE s.lane_id = {lane.id} AND s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day}
GROUP BY 1 ORDER BY 1;

-- name: analyst_hub_dwell_time
-- weight: 0.35
WITH steps AS (
    SELECT hub_id, event_type, occurred_at,
        lead(occurred_at) OVER (PARTITION BY shipment_id ORDER BY occurred_at, event_id) AS next_at
    FROM events.carrier_events WHERE carrier_id = {carrier.id} AND occurred_at >= {day.start-336} AND occurred_at < {day.start})
SELECT h.region, h.kind, count(*) AS arrival_count, round(avg(extract(epoch FROM next_at - occurred_at)) / 3600, 1) AS dwell_hours
FROM steps JOIN routes.hubs h USING (hub_id) WHERE event_type = 'arrived' AND next_at IS NOT NULL
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: analyst_damage_claims
-- weight: 0.25
SELECT e.event_id, s.shipment_id, s.revenue, r.maximum_shock,
    (SELECT string_agg(l.commodity, ', ' ORDER BY l.line_number) FROM sales.order_lines l WHERE l.order_id = s.order_id) AS commodities
FROM events.carrier_events e JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
LEFT JOIN LATERAL (SELECT max(shock_g) AS maximum_shock FROM lake.sensor_readings WHERE shipment_id = s.shipment_id) r ON true
WHERE e.event_type = 'damaged' AND e.occurred_at >= {day.start-168} AND e.occurred_at < {day.start}
ORDER BY s.revenue DESC, e.event_id LIMIT 100;

-- name: analyst_shipment_export
-- weight: 0.25
SELECT s.shipment_id, s.ship_date, c.name, o.order_id, o.promised_date, s.delivered_at::date - o.promised_date AS days_late,
    s.revenue - s.cost AS margin
FROM warehouse.shipments s JOIN sales.orders o ON o.order_id = s.order_id JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE s.ship_date BETWEEN {day.date-6} AND {day.date} AND c.country = {country.code}
ORDER BY s.ship_date, s.shipment_id LIMIT 5000;

-- name: analyst_carrier_scorecard
-- weight: 0.09
WITH totals AS (
    SELECT h.region, s.carrier_id, count(*) AS shipment_count, count(*) FILTER (WHERE s.is_late) AS late_count,
        sum(s.revenue - s.cost) AS margin
    FROM warehouse.shipments s JOIN routes.lanes l USING (lane_id) JOIN routes.hubs h ON h.hub_id = l.from_hub_id
    WHERE s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day} GROUP BY 1, 2)
SELECT * FROM (SELECT t.*, c.name, row_number() OVER (PARTITION BY region ORDER BY margin DESC, carrier_id) AS margin_rank
               FROM totals t JOIN sales.carriers c USING (carrier_id)) ranked
WHERE margin_rank <= 10 ORDER BY region, margin_rank;

-- name: analyst_yearly_margin_rollup
-- weight: 0.06
SELECT c.segment, k.mode, count(*) AS shipment_count, sum(s.revenue) AS revenue, sum(s.revenue - s.cost) AS margin
FROM warehouse.shipments s JOIN sales.customers c USING (customer_id) JOIN sales.carriers k USING (carrier_id)
WHERE s.ship_date > {day.date-365} AND s.ship_date <= {day.date}
GROUP BY ROLLUP (c.segment, k.mode) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: analyst_billing_reconciliation
-- weight: 0.05
WITH shipped AS (SELECT order_id, sum(revenue) AS revenue FROM warehouse.shipments
                 WHERE ship_date >= {month.quarter_first_day} AND ship_date < {month.end_day+30} GROUP BY 1),
    billed AS (SELECT order_id, sum(amount) AS amount FROM lake.invoices
               WHERE issued_on >= {month.quarter_first_day} AND issued_on < {month.end_day+60} GROUP BY 1)
SELECT to_char(o.ordered_at, 'YYYY-MM') AS order_month, o.status, count(*) AS order_count,
    count(*) - count(b.order_id) AS unbilled_count, sum(s.revenue) AS shipped, sum(b.amount) AS billed
FROM sales.orders o LEFT JOIN shipped s ON s.order_id = o.order_id LEFT JOIN billed b ON b.order_id = o.order_id
WHERE o.ordered_at >= {month.quarter_first_day} AND o.ordered_at < {month.end_day} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: analyst_churned_accounts
-- weight: 0.05
SELECT c.customer_id, c.name, c.account_owner, sum(s.revenue) AS revenue, max(s.ship_date) AS last_ship_date
FROM sales.customers c JOIN warehouse.shipments s ON s.customer_id = c.customer_id
WHERE c.segment = {segment.name} AND s.ship_date BETWEEN {day.date-455} AND {day.date-90}
    AND NOT EXISTS (SELECT 1 FROM sales.orders o WHERE o.customer_id = c.customer_id AND o.ordered_at > {day.date-90})
GROUP BY 1, 2, 3 HAVING count(*) >= 3 ORDER BY revenue DESC, c.customer_id LIMIT 100;
