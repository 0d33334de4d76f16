-- Look-ups of the validation mix. Do not tune to these templates. A weight is a percentage of all
-- traffic. Each template is bounded by a key or a period of the dataset, so writers keep its answer.

-- name: order_to_delivery_chain
-- weight: 5
SELECT s.shipment_id, k.name AS carrier, e.event_type, e.occurred_at, h.code
FROM sales.orders o
JOIN warehouse.shipments s ON s.order_id = o.order_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE o.order_id = {order.id} AND s.ship_date BETWEEN {order.date} AND {order.date+14}
ORDER BY s.shipment_id, e.event_id;

-- name: invoice_to_lane_chain
-- weight: 0.5
SELECT i.amount, i.currency, s.shipment_id, s.revenue, l.mode, h.city AS destination
FROM lake.invoices i
JOIN warehouse.shipments s ON s.order_id = i.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.to_hub_id
WHERE i.invoice_id = {invoice.id}
ORDER BY s.shipment_id;

-- name: shipment_in_all_backends
-- weight: 3
SELECT s.ship_date, o.status, l.transit_hours,
       (SELECT max(e.occurred_at) FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id) AS last_event_at,
       (SELECT sum(i.amount) FROM lake.invoices i
        WHERE i.order_id = o.order_id AND i.invoice_month IN ({shipment.month}, {shipment.next_month})) AS invoiced
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.shipment_id = {shipment.id};

-- name: shipments_of_order_number
-- weight: 1
SELECT shipment_id, ship_date, carrier_id, weight_kg, is_late
FROM warehouse.shipments
WHERE order_id = {order.id}
ORDER BY shipment_id;

-- name: invoices_of_order_number
-- weight: 0.5
SELECT invoice_id, invoice_month, amount, paid_on IS NOT NULL AS is_paid
FROM lake.invoices
WHERE order_id = {order.id}
ORDER BY invoice_id;

-- name: order_reconciliation
-- weight: 4
WITH shipped AS (
    SELECT order_id, count(*) AS shipments, sum(revenue) AS revenue
    FROM warehouse.shipments
    WHERE ship_date >= {order.date} AND ship_date < {order.date+12}
    GROUP BY order_id),
billed AS (
    SELECT order_id, sum(amount) AS amount, max(paid_on) AS paid_on
    FROM lake.invoices
    WHERE invoice_month BETWEEN {order.month} AND {order.next_month}
    GROUP BY order_id)
SELECT o.total_amount, coalesce(shipped.shipments, 0) AS shipments, shipped.revenue, billed.amount, billed.paid_on
FROM sales.orders o
LEFT JOIN shipped USING (order_id)
LEFT JOIN billed USING (order_id)
WHERE o.order_id = {order.id};

-- name: order_packing_list
-- weight: 6
SELECT n.line_number, upper(n.commodity) AS commodity, n.quantity, n.weight_kg, h.code || ' ' || h.city AS destination
FROM sales.order_lines n
JOIN sales.orders o USING (order_id)
JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE n.order_id = {order.id}
ORDER BY n.line_number;

-- name: order_fuel_clause
-- weight: 4
SELECT c.segment, h.region, f.price_per_litre, round(o.total_amount * f.price_per_litre / 100, 2) AS surcharge
FROM sales.orders o
JOIN sales.customers c ON c.customer_id = o.customer_id
JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = CAST(o.ordered_at AS date)
WHERE o.order_id = {order.id};

-- name: order_itinerary
-- weight: 3
SELECT s.shipment_id, p.stop_number, h.city, p.planned_at, CAST(p.planned_at AS date) > o.promised_date AS is_after_promise
FROM routes.hubs h
JOIN routes.shipment_stops p ON p.hub_id = h.hub_id
JOIN warehouse.shipments s ON s.shipment_id = p.shipment_id
JOIN sales.orders o ON o.order_id = s.order_id
WHERE o.order_id = {order.id} AND s.ship_date BETWEEN {order.date} AND {order.date+9}
ORDER BY s.shipment_id, p.stop_number;

-- name: order_charge_breakdown
-- weight: 2
SELECT c.name, x.charge_type, sum(x.amount) AS amount
FROM sales.customers c
JOIN sales.orders o ON o.customer_id = c.customer_id
JOIN warehouse.shipments s ON s.order_id = o.order_id
JOIN warehouse.shipment_charges x ON x.shipment_id = s.shipment_id
WHERE o.order_id = {order.id} AND s.ship_date BETWEEN {order.date} AND {order.date+14}
GROUP BY c.name, x.charge_type
ORDER BY x.charge_type;

-- name: shipment_customs_declaration
-- weight: 3.5
SELECT origin.country AS export_country, destination.country AS import_country, n.commodity, n.amount
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
JOIN sales.order_lines n ON n.order_id = s.order_id
WHERE s.shipment_id = {shipment.id}
ORDER BY n.line_number;

-- name: shipment_unplanned_hubs
-- weight: 5
SELECT e.event_id, k.name AS carrier, h.code, e.event_type
FROM events.carrier_events e
JOIN routes.hubs h ON h.hub_id = e.hub_id
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.shipment_id = {shipment.id}
  AND NOT EXISTS (SELECT 1 FROM routes.shipment_stops p WHERE p.shipment_id = e.shipment_id AND p.hub_id = e.hub_id)
ORDER BY e.event_id;

-- name: shipment_event_sequence
-- weight: 5
SELECT e.event_type, lag(e.event_type) OVER (ORDER BY e.occurred_at, e.event_id) AS previous_type, k.mode,
       e.location_country = k.country AS is_domestic
FROM events.carrier_events e
LEFT JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.shipment_id = {shipment.id}
ORDER BY e.occurred_at, e.event_id;

-- name: shipment_siblings
-- weight: 1.5
SELECT other.shipment_id, k.name AS carrier, count(e.event_id) AS events
FROM warehouse.shipments s
JOIN warehouse.shipments other ON other.order_id = s.order_id
JOIN sales.carriers k ON k.carrier_id = other.carrier_id
LEFT JOIN events.carrier_events e ON e.shipment_id = other.shipment_id
WHERE s.shipment_id = {shipment.id} AND other.ship_date BETWEEN {shipment.date-5} AND {shipment.date+5}
GROUP BY other.shipment_id, k.name
ORDER BY other.shipment_id;

-- name: sensor_claim_evidence
-- weight: 2
SELECT r.read_at, r.shock_g, c.name AS customer, l.mode
FROM lake.sensor_readings r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE r.shipment_id = {sensor_shipment.id} AND r.reading_month = {sensor_shipment.month} AND r.shock_g > 0.5
ORDER BY r.shock_g DESC, r.read_at
LIMIT 5;

-- name: invoice_print_view
-- weight: 4
SELECT i.issued_on, i.currency, c.name, n.line_number, n.commodity, n.amount, h.country AS tax_country
FROM lake.invoices i
JOIN sales.orders o ON o.order_id = i.order_id
JOIN sales.customers c ON c.customer_id = o.customer_id
JOIN sales.order_lines n ON n.order_id = o.order_id
LEFT JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE i.invoice_id = {invoice.id}
ORDER BY n.line_number;

-- name: customer_latest_invoices
-- weight: 2.5
SELECT i.invoice_id, i.amount, o.status, h.city AS origin
FROM (SELECT invoice_id, order_id, amount FROM lake.invoices
      WHERE customer_id = {customer.id} AND invoice_month IN ({day.previous_month}, {day.month})
      ORDER BY invoice_id DESC LIMIT 10) i
LEFT JOIN sales.orders o ON o.order_id = i.order_id
LEFT JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
ORDER BY i.invoice_id DESC;

-- name: customer_late_shipments
-- weight: 2.5
SELECT s.shipment_id, s.delivered_at, o.promised_date, l.mode
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.customer_id = {customer.id} AND s.is_late AND s.ship_date BETWEEN {day.date-20} AND {day.date}
ORDER BY s.shipment_id DESC
LIMIT 15;

-- name: lane_latest_shipments
-- weight: 2
WITH latest AS (
    SELECT shipment_id, carrier_id, cost FROM warehouse.shipments
    WHERE lane_id = {lane.id} AND ship_date BETWEEN {day.date-30} AND {day.date}
    ORDER BY shipment_id DESC LIMIT 8)
SELECT t.shipment_id, k.name AS carrier, t.cost, max(e.delay_minutes) AS longest_delay
FROM latest t
JOIN sales.carriers k ON k.carrier_id = t.carrier_id
LEFT JOIN events.carrier_events e ON e.shipment_id = t.shipment_id
GROUP BY t.shipment_id, k.name, t.cost
ORDER BY t.shipment_id DESC;

-- name: carrier_heaviest_loads
-- weight: 2
SELECT s.shipment_id, s.weight_kg, c.name AS customer, h.code AS origin
FROM sales.customers c, warehouse.shipments s, routes.lanes l, routes.hubs h
WHERE c.customer_id = s.customer_id AND l.lane_id = s.lane_id AND h.hub_id = l.from_hub_id
  AND s.carrier_id = {carrier.id} AND s.ship_date = {day.date} AND s.weight_kg > 2000
ORDER BY s.weight_kg DESC, s.shipment_id
LIMIT 10;

-- name: order_batch_progress
-- weight: 0.25
SELECT o.order_id, o.status, count(DISTINCT s.shipment_id) AS shipments, max(e.occurred_at) AS last_event_at
FROM sales.orders o
LEFT JOIN warehouse.shipments s ON s.order_id = o.order_id
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE o.order_id IN ({order1.id}, {order2.id}, {order3.id}, {order4.id})
GROUP BY o.order_id, o.status
ORDER BY o.order_id;

-- name: hub_code_inbound_lanes
-- weight: 3
SELECT l.lane_id, origin.code, l.transit_hours, f.price_per_litre
FROM routes.hubs destination
JOIN routes.lanes l ON l.to_hub_id = destination.hub_id
JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
LEFT JOIN lake.fuel_prices f ON f.region = origin.region AND f.price_date = {day.date}
WHERE destination.code = {hub.code}
ORDER BY l.lane_id;

-- name: order_credit_check
-- weight: 3.5
SELECT c.name, c.credit_limit - o.total_amount AS remaining_credit,
       (SELECT count(*) FROM sales.order_lines n WHERE n.order_id = o.order_id) AS line_count
FROM sales.orders o
JOIN sales.customers c USING (customer_id)
WHERE o.order_id = {order.id};

-- name: customer_lifetime_volume
-- weight: 0.25
SELECT c.name, min(s.ship_date) AS first_shipped_on, count(*) AS shipments, sum(s.revenue) AS revenue
FROM sales.customers c
JOIN warehouse.shipments s ON s.customer_id = c.customer_id
WHERE c.customer_id = {customer.id} AND s.ship_date < {month.end_day}
GROUP BY c.name;

-- name: shipment_remaining_stops
-- weight: 3
SELECT p.stop_number, h.code, h.kind, p.planned_at
FROM routes.shipment_stops p
LEFT JOIN routes.hubs h ON h.hub_id = p.hub_id
WHERE p.shipment_id = {shipment.id}
  AND p.planned_at > (SELECT min(occurred_at) FROM events.carrier_events WHERE shipment_id = {shipment.id})
ORDER BY p.stop_number;
