-- Account reviews and the month-end close.

-- name: account_review
-- weight: 0.2
WITH shipped AS (
    SELECT lane_id, count(*) AS shipment_count, sum(revenue) AS revenue, sum(revenue - cost) AS margin,
        count(*) FILTER (WHERE is_late) AS late_count
    FROM warehouse.shipments
    WHERE customer_id = {customer.id} AND ship_date >= {month.quarter_first_day} AND ship_date < {month.end_day}
    GROUP BY lane_id)
SELECT origin.city AS origin_city, destination.city AS destination_city, l.mode, s.shipment_count, s.revenue, s.margin,
    s.late_count, round(100 * s.revenue / nullif(sum(s.revenue) OVER (), 0), 2) AS revenue_percent
FROM shipped s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
ORDER BY s.revenue DESC, s.lane_id LIMIT 30;

-- name: collection_worklist
-- weight: 0.08
SELECT c.customer_id, c.name, c.credit_limit, count(*) AS invoice_count, sum(i.amount) AS overdue_amount,
    min(i.issued_on) AS oldest_issued_on
FROM sales.customers c JOIN lake.invoices i ON i.customer_id = c.customer_id
WHERE c.account_owner = {owner.name} AND i.paid_on IS NULL AND i.issued_on < {day.date-30}
GROUP BY c.customer_id, c.name, c.credit_limit ORDER BY overdue_amount DESC, c.customer_id LIMIT 50;

-- name: days_to_pay
-- weight: 0.05
SELECT c.segment, i.currency, count(i.paid_on) AS paid_count, round(avg(i.paid_on - i.issued_on), 1) AS mean_days,
    sum(i.amount) FILTER (WHERE i.paid_on IS NULL) AS open_amount
FROM lake.invoices i JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.invoice_month = {month.name}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: tax_return_by_destination
-- weight: 0.03
SELECT h.country AS destination_country, i.currency, (h.country = c.country) AS is_domestic,
    count(*) AS invoice_count, sum(i.amount) AS net_amount
FROM lake.invoices i
JOIN sales.orders o ON o.order_id = i.order_id
JOIN sales.customers c ON c.customer_id = i.customer_id
JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE i.invoice_month = {month.name} AND h.region = {region.name}
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- name: revenue_reconciliation
-- weight: 0.02
WITH billed AS (
    SELECT customer_id, sum(amount) AS amount FROM lake.invoices WHERE invoice_month = {month.name} GROUP BY 1),
earned AS (
    SELECT customer_id, sum(revenue) AS amount FROM warehouse.shipments
    WHERE ship_date >= {month.first_day} AND ship_date < {month.end_day} GROUP BY 1)
SELECT coalesce(b.customer_id, e.customer_id) AS customer_id, b.amount AS billed_amount, e.amount AS earned_amount
FROM billed b FULL JOIN earned e ON e.customer_id = b.customer_id
ORDER BY abs(coalesce(b.amount, 0) - coalesce(e.amount, 0)) DESC, 1 LIMIT 200;

-- name: claims_provision
-- weight: 0.04
SELECT k.carrier_id, k.name, count(*) AS damaged_count, sum(s.revenue) AS exposure
FROM warehouse.shipments s JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.shipment_id IN (SELECT shipment_id FROM events.carrier_events
    WHERE event_type = 'damaged' AND occurred_at >= {month.start} AND occurred_at < {month.end_time})
GROUP BY 1, 2 ORDER BY exposure DESC, 1;

-- name: shock_exposure
-- weight: 0.02
SELECT c.segment, count(*) AS shipment_count, sum(s.revenue) AS exposure, max(r.max_shock_g) AS max_shock_g
FROM (SELECT shipment_id, max(shock_g) AS max_shock_g FROM lake.sensor_readings
      WHERE reading_month = {month.name} GROUP BY shipment_id HAVING max(shock_g) > 2) r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
GROUP BY c.segment ORDER BY c.segment;

-- name: journal_export
-- weight: 0.04
SELECT i.invoice_id, i.issued_on, c.name, c.country, i.currency, i.amount, o.total_amount, o.status
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
JOIN sales.orders o ON o.order_id = i.order_id
WHERE i.issued_on BETWEEN {day.date-2} AND {day.date}
ORDER BY i.invoice_id;

-- name: surcharge_close
-- weight: 0.012
SELECT l.mode, ch.charge_type, count(*) AS charge_count, sum(ch.amount) AS charged_amount
FROM warehouse.shipments s
JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.ship_date >= {month.first_day} AND s.ship_date < {month.end_day} AND ch.charge_type <> 'linehaul'
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: aged_trial_balance
-- weight: 0.008
SELECT * FROM (
    SELECT c.country, c.customer_id, c.name, sum(i.amount) AS balance,
        sum(CASE WHEN i.issued_on < {month.quarter_first_day} THEN i.amount ELSE 0 END) AS doubtful_amount,
        row_number() OVER (PARTITION BY c.country ORDER BY sum(i.amount) DESC, c.customer_id) AS balance_rank
    FROM lake.invoices i JOIN sales.customers c ON c.customer_id = i.customer_id
    WHERE i.issued_on < {month.end_day} AND (i.paid_on IS NULL OR i.paid_on >= {month.end_day})
    GROUP BY c.country, c.customer_id, c.name) ranked
WHERE balance_rank <= 10 ORDER BY country, balance_rank;
