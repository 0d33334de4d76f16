-- Dashboard tiles of the validation mix. Do not tune to these templates.

-- name: damaged_goods_by_commodity
-- weight: 2
SELECT n.commodity, count(DISTINCT e.shipment_id) AS shipments, sum(n.amount) AS amount
FROM sales.order_lines n
JOIN warehouse.shipments s ON s.order_id = n.order_id
JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE e.event_type = 'damaged' AND e.occurred_at >= {hour.start-11} AND e.occurred_at < {hour.start+1}
GROUP BY n.commodity
ORDER BY amount DESC, n.commodity
LIMIT 10;

-- name: held_shipments_with_unpaid_invoices
-- weight: 1
SELECT h.region, c.segment, count(*) AS holds, sum(i.amount) AS unpaid
FROM events.carrier_events e
JOIN routes.hubs h ON h.hub_id = e.hub_id
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN lake.invoices i ON i.order_id = s.order_id
JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE e.event_type = 'customs_hold' AND e.occurred_at >= {day.start} AND e.occurred_at < {day.start+12}
  AND i.invoice_month BETWEEN {day.previous_month} AND {day.month} AND i.paid_on IS NULL
GROUP BY h.region, c.segment
ORDER BY h.region, c.segment;

-- name: hourly_orders_by_lane_mode
-- weight: 2
SELECT l.mode, o.priority, count(*) AS shipments, sum(s.cost) AS cost
FROM sales.orders o
JOIN warehouse.shipments s ON s.order_id = o.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE o.ordered_at >= {day.start-110} AND o.ordered_at < {day.start-108}
  AND s.ship_date BETWEEN {day.date-5} AND {day.date}
GROUP BY l.mode, o.priority
ORDER BY l.mode, o.priority;

-- name: hub_arrival_board
-- weight: 0.5
SELECT p.planned_at, p.shipment_id, k.name AS carrier, c.name AS customer
FROM routes.hubs h
JOIN routes.shipment_stops p ON p.hub_id = h.hub_id
JOIN warehouse.shipments s ON s.shipment_id = p.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE h.code = {hub.code} AND p.planned_at BETWEEN {hour.start-4} AND {hour.start}
ORDER BY p.planned_at, p.shipment_id
LIMIT 20;

-- name: carrier_delays_by_account_owner
-- weight: 2
SELECT c.account_owner, count(*) AS delays, sum(e.delay_minutes) AS delay_minutes
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE e.carrier_id = {carrier.id} AND e.delay_minutes > 60
  AND e.occurred_at >= {day.start-24} AND e.occurred_at < {day.start+24}
GROUP BY c.account_owner
ORDER BY delay_minutes DESC, c.account_owner
LIMIT 10;

-- name: customer_destination_countries
-- weight: 2
SELECT h.country, k.mode, count(*) AS shipments, sum(s.weight_kg) AS weight_kg
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.to_hub_id
WHERE s.customer_id = {customer.id} AND s.ship_date BETWEEN {day.date-9} AND {day.date}
GROUP BY h.country, k.mode
ORDER BY shipments DESC, h.country, k.mode
LIMIT 12;

-- name: customer_payment_delay
-- weight: 1.5
SELECT o.priority, count(*) AS invoices, max(i.paid_on) AS last_paid_on, sum(i.amount) AS amount
FROM lake.invoices i
JOIN sales.orders o ON o.order_id = i.order_id
WHERE i.customer_id = {customer.id} AND i.invoice_month = {month.name} AND i.paid_on > o.promised_date
GROUP BY o.priority
ORDER BY o.priority;

-- name: lane_cost_and_fuel_trend
-- weight: 2
SELECT s.ship_date, f.price_per_litre, count(*) AS shipments, round(avg(s.cost), 2) AS mean_cost
FROM routes.lanes l
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
JOIN warehouse.shipments s ON s.lane_id = l.lane_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE l.lane_id = {lane.id} AND s.ship_date BETWEEN {day.date-13} AND {day.date}
GROUP BY s.ship_date, f.price_per_litre
ORDER BY s.ship_date;

-- name: hub_outbound_carriers
-- weight: 2
SELECT k.name, count(*) AS shipments, sum(s.revenue - s.cost) AS margin
FROM sales.carriers k
JOIN warehouse.shipments s ON s.carrier_id = k.carrier_id
WHERE s.lane_id IN (SELECT lane_id FROM routes.lanes WHERE from_hub_id = {hub.id})
  AND s.ship_date BETWEEN {day.date-6} AND {day.date}
GROUP BY k.name
ORDER BY shipments DESC, k.name
LIMIT 5;

-- name: warm_cargo_by_commodity
-- weight: 0.5
SELECT n.commodity, count(DISTINCT s.shipment_id) AS shipments, max(r.temperature_c) AS highest
FROM lake.sensor_readings r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.order_lines n ON n.order_id = s.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE r.reading_month = {day.month} AND r.read_at >= {day.start} AND r.read_at < {day.start+24}
  AND r.temperature_c > 26 AND l.transit_hours > 12
GROUP BY n.commodity
ORDER BY shipments DESC, n.commodity
LIMIT 10;

-- name: largest_payments_of_day
-- weight: 1.5
SELECT i.invoice_id, i.amount, c.name, h.region
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
JOIN sales.orders o ON o.order_id = i.order_id
JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE i.paid_on = {day.date} AND i.amount > 7000 AND i.invoice_month BETWEEN {day.previous_month} AND {day.month}
ORDER BY i.amount DESC, i.invoice_id
LIMIT 10;

-- name: silent_heavy_shipments
-- weight: 1.5
SELECT s.shipment_id, k.name AS carrier, s.revenue
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.ship_date = {day.date-2} AND s.weight_kg > 7000
  AND NOT EXISTS (SELECT 1 FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id AND e.event_type = 'picked_up')
ORDER BY s.revenue DESC, s.shipment_id
LIMIT 20;

-- name: deliveries_against_promise
-- weight: 2
SELECT h.region, count(*) AS deliveries, count(*) FILTER (WHERE CAST(e.occurred_at AS date) <= o.promised_date) AS on_time
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.orders o ON o.order_id = s.order_id
JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE e.event_type = 'delivered' AND e.occurred_at >= {hour.start} AND e.occurred_at < {hour.start+1}
GROUP BY h.region
ORDER BY h.region;

-- name: activity_by_hub_kind_and_mode
-- weight: 2.5
SELECT h.kind, k.mode, count(*) AS events, count(DISTINCT e.carrier_id) AS carriers
FROM routes.hubs h
JOIN events.carrier_events e ON e.hub_id = h.hub_id
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.occurred_at >= {hour.start-1} AND e.occurred_at < {hour.start+1} AND h.country = {country.code}
GROUP BY h.kind, k.mode
ORDER BY h.kind, k.mode;

-- name: largest_order_per_region
-- weight: 2
SELECT region, order_id, name, total_amount
FROM (SELECT h.region, o.order_id, c.name, o.total_amount,
             row_number() OVER (PARTITION BY h.region ORDER BY o.total_amount DESC, o.order_id) AS amount_rank
      FROM sales.orders o
      JOIN sales.customers c ON c.customer_id = o.customer_id
      JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
      WHERE o.ordered_at >= {hour.start-3} AND o.ordered_at < {hour.start+1} AND c.country <> h.country) ranked
WHERE amount_rank <= 3
ORDER BY region, amount_rank;

-- name: daily_totals_of_all_stages
-- weight: 1
SELECT 'ordered' AS stage, count(*) AS total FROM sales.orders WHERE ordered_at >= {day.start} AND ordered_at < {day.start+24}
UNION ALL
SELECT 'shipped', count(*) FROM warehouse.shipments WHERE ship_date = {day.date}
UNION ALL
SELECT 'delivered', count(*) FROM events.carrier_events
WHERE event_type = 'delivered' AND occurred_at >= {day.start} AND occurred_at < {day.start+24}
UNION ALL
SELECT 'invoiced', count(*) FROM lake.invoices WHERE invoice_month = {day.month} AND issued_on = {day.date}
ORDER BY stage;

-- name: detention_by_origin_hub
-- weight: 1
SELECT h.code, count(*) AS charges, sum(x.amount) AS amount
FROM warehouse.shipment_charges x
JOIN warehouse.shipments s ON s.shipment_id = x.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
WHERE x.charge_type = 'detention' AND s.ship_date = {day.date} AND c.segment = {segment.name}
GROUP BY h.code
ORDER BY amount DESC, h.code
LIMIT 10;

-- name: loss_making_orders
-- weight: 0.5
SELECT o.order_id, o.status, t.loss, i.invoice_id, i.currency
FROM (SELECT order_id, sum(cost - revenue) AS loss FROM warehouse.shipments
      WHERE ship_date = {day.date} GROUP BY order_id HAVING sum(cost - revenue) > 100) t
JOIN sales.orders o ON o.order_id = t.order_id
LEFT JOIN lake.invoices i ON i.order_id = t.order_id AND i.invoice_month = {day.month}
ORDER BY t.loss DESC, o.order_id, i.invoice_id
LIMIT 15;
