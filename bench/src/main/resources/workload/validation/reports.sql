-- Reports of the validation mix. Do not tune to these templates.

-- name: monthly_damage_exposure
-- weight: 0.25
SELECT l.mode, i.currency, count(*) AS incidents, sum(i.amount) AS invoiced
FROM events.carrier_events e
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN lake.invoices i ON i.order_id = s.order_id
WHERE e.event_type = 'damaged' AND e.occurred_at >= {month.start} AND e.occurred_at < {month.end_time}
  AND k.country = {country.code} AND i.invoice_month = {month.name}
GROUP BY l.mode, i.currency
ORDER BY l.mode, i.currency;

-- name: monthly_commodity_freight_cost
-- weight: 0.25
SELECT l.mode, count(*) AS shipments, sum(s.cost) AS cost, sum(n.weight_kg) AS weight_kg
FROM sales.orders o
JOIN sales.order_lines n ON n.order_id = o.order_id
JOIN warehouse.shipments s ON s.order_id = o.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE n.commodity = {commodity.name} AND o.priority = 1 AND o.ordered_at >= {month.start} AND o.ordered_at < {month.end_time}
  AND s.ship_date >= {month.first_day} AND s.ship_date < {month.end_day}
GROUP BY l.mode
ORDER BY l.mode;

-- name: monthly_billing_gap
-- weight: 0.25
SELECT c.name, shipped.revenue, coalesce(billed.amount, 0) AS invoiced
FROM sales.customers c
JOIN (SELECT customer_id, sum(revenue) AS revenue FROM warehouse.shipments
      WHERE ship_date >= {month.first_day} AND ship_date < {month.end_day} GROUP BY customer_id) shipped
  ON shipped.customer_id = c.customer_id
LEFT JOIN (SELECT customer_id, sum(amount) AS amount FROM lake.invoices
           WHERE invoice_month = {month.name} GROUP BY customer_id) billed
  ON billed.customer_id = c.customer_id
WHERE c.segment = {segment.name}
ORDER BY shipped.revenue - coalesce(billed.amount, 0) DESC, c.customer_id
LIMIT 20;

-- name: monthly_mode_mismatch
-- weight: 0.25
SELECT k.mode AS carrier_mode, l.mode AS lane_mode, count(*) AS shipments, avg(s.cost) AS mean_cost
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
JOIN routes.lanes l ON l.lane_id = s.lane_id AND l.mode <> k.mode
WHERE s.ship_date >= {month.first_day} AND s.ship_date < {month.end_day} AND s.is_late
GROUP BY k.mode, l.mode
ORDER BY 1, 2;

-- name: quarterly_customer_incidents
-- weight: 0.25
SELECT h.country, count(*) AS incidents, max(e.delay_minutes) AS longest_delay
FROM warehouse.shipments s
JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE s.customer_id = {customer.id} AND s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day}
  AND e.event_type IN ('damaged', 'customs_hold')
GROUP BY h.country
ORDER BY incidents DESC, h.country;

-- name: monthly_invoices_of_cancelled_orders
-- weight: 0.25
SELECT h.region, i.currency, count(*) AS invoices, sum(i.amount) AS amount
FROM lake.invoices i
JOIN sales.orders o ON o.order_id = i.order_id
JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
WHERE i.invoice_month = {month.name} AND o.status = 'cancelled' AND o.ordered_at >= {month.start-192} AND o.ordered_at < {month.end_time}
GROUP BY h.region, i.currency
ORDER BY h.region, i.currency;
