-- Analysts' queries: 2% of the traffic. The last three templates, a tenth of the weight, read a quarter's data or more.

-- name: weekly_carrier_ranking
-- weight: 0.5
SELECT k.mode, k.carrier_id, k.name, count(*) AS shipment_count,
    round(100.0 * count(*) FILTER (WHERE s.is_late) / nullif(count(s.is_late), 0), 1) AS late_percent,
    rank() OVER (PARTITION BY k.mode ORDER BY sum(s.revenue - s.cost) DESC) AS margin_rank
FROM warehouse.shipments s JOIN sales.carriers k USING (carrier_id)
WHERE s.ship_date BETWEEN {day.date-13} AND {day.date-7}
GROUP BY k.mode, k.carrier_id, k.name HAVING count(*) >= 3
ORDER BY k.mode, margin_rank, k.carrier_id;

-- name: unbilled_deliveries
-- weight: 0.4
SELECT o.order_id, c.name, o.total_amount
FROM sales.orders o JOIN sales.customers c ON c.customer_id = o.customer_id
WHERE o.ordered_at >= {day.start-240} AND o.ordered_at < {day.start-72}
    AND EXISTS (SELECT 1 FROM warehouse.shipments s WHERE s.order_id = o.order_id AND s.delivered_at IS NOT NULL)
    AND NOT EXISTS (SELECT 1 FROM lake.invoices i WHERE i.order_id = o.order_id AND i.issued_on <= {day.date-3})
ORDER BY o.total_amount DESC, o.order_id LIMIT 200;

-- name: fuel_surcharge_audit
-- weight: 0.4
SELECT h.region, s.ship_date, f.price_per_litre, sum(x.amount) AS fuel_amount, count(DISTINCT s.shipment_id) AS shipment_count
FROM warehouse.shipments s
JOIN warehouse.shipment_charges x ON x.shipment_id = s.shipment_id AND x.charge_type = 'fuel'
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE s.ship_date BETWEEN {day.date-4} AND {day.date} AND l.mode = {mode.name}
GROUP BY 1, 2, 3 ORDER BY 1, 2;

-- name: hub_delay_percentiles
-- weight: 0.5
SELECT h.country, h.kind, count(*) AS delay_count,
    percentile_cont(0.5) WITHIN GROUP (ORDER BY e.delay_minutes) AS median_minutes, max(e.delay_minutes) AS max_minutes
FROM events.carrier_events e JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.occurred_at >= {day.start-168} AND e.occurred_at < {day.start} AND e.delay_minutes > 0 AND h.region = {region.name}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: quarterly_margin_by_segment
-- weight: 0.08
SELECT c.segment, l.mode, count(*) AS shipment_count, sum(s.revenue) AS revenue, sum(s.revenue - s.cost) AS margin
FROM warehouse.shipments s
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day}
GROUP BY ROLLUP (c.segment, l.mode) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: quarterly_revenue_reconciliation
-- weight: 0.06
WITH shipped AS (
    SELECT customer_id, sum(revenue) AS revenue FROM warehouse.shipments
    WHERE ship_date >= {month.quarter_first_day} AND ship_date < {month.end_day} GROUP BY 1
), billed AS (
    SELECT customer_id, sum(amount) AS amount FROM lake.invoices
    WHERE issued_on >= {month.quarter_first_day} AND issued_on < {month.end_day} GROUP BY 1
)
SELECT c.customer_id, c.name, s.revenue, coalesce(b.amount, 0) AS billed_amount
FROM shipped s JOIN sales.customers c ON c.customer_id = s.customer_id LEFT JOIN billed b ON b.customer_id = s.customer_id
ORDER BY abs(s.revenue - coalesce(b.amount, 0)) DESC, c.customer_id LIMIT 100;

-- name: annual_receivables_aging
-- weight: 0.06
SELECT c.segment, i.currency,
    CASE WHEN i.issued_on > {day.date-30} THEN '00-29' WHEN i.issued_on > {day.date-90} THEN '30-89' ELSE '90+' END AS age_days,
    count(*) AS invoice_count, sum(i.amount) AS outstanding_amount
FROM lake.invoices i JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.issued_on BETWEEN {day.date-365} AND {day.date} AND (i.paid_on IS NULL OR i.paid_on > {day.date})
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
