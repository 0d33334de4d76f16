-- Six dashboards over windows that move with the clock. 27% of the traffic.

-- name: tower_events_by_type
-- dashboard: control_tower
-- weight: 1.2
SELECT e.event_type, count(*) AS event_count, round(avg(e.delay_minutes), 1) AS mean_delay
FROM events.carrier_events e
JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.occurred_at >= {now.time-6} AND e.occurred_at < {now.time} AND h.region = {region.name}
GROUP BY 1 ORDER BY 1;

-- name: tower_incident_series
-- dashboard: control_tower
-- weight: 1.2
SELECT floor(extract(epoch FROM occurred_at) / 1800) * 1800 AS "time", count(*) AS "incidents"
FROM events.carrier_events
WHERE occurred_at BETWEEN {now.time-6} AND {now.time} AND event_type IN ('delayed', 'customs_hold', 'damaged')
GROUP BY 1 ORDER BY 1;

-- name: tower_worst_delays
-- dashboard: control_tower
-- weight: 1.2
SELECT e.shipment_id, e.delay_minutes, e.event_type, k.name AS carrier, c.name AS customer, s.revenue
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.occurred_at >= {now.time-2} AND e.occurred_at < {now.time} AND e.delay_minutes > 240
ORDER BY e.delay_minutes DESC, e.event_id
LIMIT 10;

-- name: tower_departures_by_mode
-- dashboard: control_tower
-- weight: 1.2
SELECT l.mode, count(*) AS shipment_count, sum(s.weight_kg) AS weight_kg
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
WHERE s.ship_date = {now.date} AND h.region = {region.name}
GROUP BY l.mode ORDER BY l.mode;

-- name: tower_expected_arrivals
-- dashboard: control_tower
-- weight: 1.2
SELECT h.country, count(*) AS stop_count
FROM routes.shipment_stops p
JOIN routes.hubs h ON h.hub_id = p.hub_id
WHERE p.planned_at >= {now.time} AND p.planned_at < {now.time+2} AND h.region = {region.name}
GROUP BY h.country ORDER BY stop_count DESC, h.country;

-- name: desk_intake
-- dashboard: order_desk
-- weight: 1
SELECT count(*) AS order_count, sum(total_amount) AS order_value, count(*) FILTER (WHERE status = 'cancelled') AS cancelled_count
FROM sales.orders
WHERE ordered_at >= {now.time-24} AND ordered_at < {now.time};

-- name: desk_hourly_value
-- dashboard: order_desk
-- weight: 1
SELECT date_trunc('hour', o.ordered_at) AS "time", sum(o.total_amount) AS "value"
FROM sales.orders o
JOIN sales.customers c ON c.customer_id = o.customer_id
WHERE o.ordered_at BETWEEN {now.time-12} AND {now.time} AND c.segment = {segment.name}
GROUP BY 1 ORDER BY 1;

-- name: desk_top_commodities
-- dashboard: order_desk
-- weight: 1
SELECT l.commodity, sum(l.amount) AS amount, sum(l.quantity) AS quantity
FROM sales.orders o
JOIN sales.order_lines l ON l.order_id = o.order_id
WHERE o.ordered_at >= {now.time-3} AND o.ordered_at < {now.time} AND o.status <> 'cancelled'
GROUP BY l.commodity ORDER BY amount DESC, l.commodity
LIMIT 8;

-- name: desk_urgent_unshipped
-- dashboard: order_desk
-- weight: 1
SELECT o.order_id, o.ordered_at, o.total_amount, h.code AS origin
FROM sales.orders o
JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
WHERE o.ordered_at >= {now.time-12} AND o.ordered_at < {now.time} AND o.priority = 1 AND o.status <> 'cancelled'
    AND NOT EXISTS (SELECT 1 FROM warehouse.shipments s WHERE s.order_id = o.order_id AND s.ship_date BETWEEN {now.date-1} AND {now.date+2})
ORDER BY o.ordered_at, o.order_id
LIMIT 15;

-- The dashboard's owner keeps editing this tile.
-- name: desk_edited_breakdown
-- dashboard: order_desk
-- weight: 1
-- lifetime: 45
SELECT {{ h.region ;; h.country ;; h.kind }} AS series, {{ o.status ;; o.priority ;; o.priority <= 2 }} AS category,
    {{ count(*) ;; count(o.promised_date) }} AS order_count {{ , sum(o.total_amount) AS total ;; , max(o.total_amount) AS largest ;; }}
FROM sales.orders o
JOIN routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE o.ordered_at >= {now.time-8} AND o.ordered_at < {now.time} {{ AND o.total_amount > 50 ;; AND o.status <> 'cancelled' ;; }}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: carrier_daily_volume
-- dashboard: carrier_performance
-- weight: 1
SELECT ship_date, count(*) AS shipment_count, count(*) FILTER (WHERE is_late) AS late_count, sum(revenue - cost) AS margin
FROM warehouse.shipments
WHERE carrier_id = {carrier.id} AND ship_date BETWEEN {now.date-6} AND {now.date}
GROUP BY ship_date ORDER BY ship_date;

-- name: carrier_scan_quality
-- dashboard: carrier_performance
-- weight: 1
SELECT k.name, count(e.event_id) AS scan_count, count(e.hub_id) AS located_count, max(e.occurred_at) AS last_scan
FROM sales.carriers k
LEFT JOIN events.carrier_events e ON e.carrier_id = k.carrier_id AND e.occurred_at >= {now.time-24} AND e.occurred_at < {now.time}
WHERE k.carrier_id = {carrier.id}
GROUP BY k.name;

-- name: carrier_busiest_lanes
-- dashboard: carrier_performance
-- weight: 1
SELECT origin.code || ' - ' || destination.code AS lane, count(*) AS shipment_count, sum(s.cost) AS cost
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
WHERE s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {now.date-2} AND {now.date}
GROUP BY 1 ORDER BY 2 DESC, 1
LIMIT 10;

-- name: carrier_surcharges
-- dashboard: carrier_performance
-- weight: 1
SELECT c.charge_type, sum(c.amount) AS amount
FROM warehouse.shipments s
JOIN warehouse.shipment_charges c ON c.shipment_id = s.shipment_id
WHERE s.carrier_id = {carrier.id} AND s.ship_date = {now.date-1} AND c.charge_type <> 'linehaul'
GROUP BY c.charge_type ORDER BY c.charge_type;

-- name: finance_invoiced
-- dashboard: finance
-- weight: 0.75
SELECT currency, count(*) AS invoice_count, sum(amount) AS amount
FROM lake.invoices
WHERE invoice_month BETWEEN {now.previous_month} AND {now.month} AND issued_on BETWEEN {now.date-1} AND {now.date}
GROUP BY currency ORDER BY currency;

-- name: finance_margin_by_segment
-- dashboard: finance
-- weight: 0.75
SELECT c.segment, sum(s.revenue) AS revenue, round(100 * sum(s.revenue - s.cost) / sum(s.revenue), 2) AS margin_percent
FROM warehouse.shipments s
JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE s.ship_date = {now.date} AND c.country = {country.code}
GROUP BY c.segment ORDER BY c.segment;

-- name: finance_newly_overdue
-- dashboard: finance
-- weight: 0.75
SELECT c.name, c.account_owner, sum(i.amount) AS overdue_amount
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.issued_on = {now.date-30} AND (i.paid_on IS NULL OR i.paid_on > {now.date}) AND c.country = {country.code}
GROUP BY c.customer_id, c.name, c.account_owner ORDER BY overdue_amount DESC, c.customer_id
LIMIT 10;

-- name: finance_fuel_trend
-- dashboard: finance
-- weight: 0.75
SELECT price_date, region, price_per_litre, price_per_litre - lag(price_per_litre) OVER (PARTITION BY region ORDER BY price_date) AS change
FROM lake.fuel_prices
WHERE price_date BETWEEN {now.date-13} AND {now.date}
ORDER BY price_date, region;

-- name: hub_arrival_board
-- dashboard: hub_board
-- weight: 1.25
SELECT p.planned_at, p.shipment_id, k.name AS carrier, s.weight_kg
FROM routes.shipment_stops p
JOIN warehouse.shipments s ON s.shipment_id = p.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE p.hub_id = {hub.id} AND p.planned_at >= {now.time} AND p.planned_at < {now.time+4}
ORDER BY p.planned_at, p.shipment_id, p.stop_number
LIMIT 20;

-- name: hub_hourly_scans
-- dashboard: hub_board
-- weight: 1.25
SELECT date_trunc('hour', occurred_at) AS "time", count(*) AS scan_count, sum(greatest(delay_minutes, 0)) AS delay_minutes
FROM events.carrier_events
WHERE hub_id = {hub.id} AND occurred_at BETWEEN {now.time-8} AND {now.time}
GROUP BY 1 ORDER BY 1;

-- name: hub_pickup_backlog
-- dashboard: hub_board
-- weight: 1.25
SELECT o.priority, count(DISTINCT o.order_id) AS order_count, sum(l.weight_kg) AS weight_kg
FROM sales.orders o
JOIN sales.order_lines l ON l.order_id = o.order_id
WHERE o.origin_hub_id = {hub.id} AND o.ordered_at >= {now.time-24} AND o.ordered_at < {now.time} AND o.status <> 'cancelled'
GROUP BY o.priority ORDER BY o.priority;

-- name: hub_shock_alerts
-- dashboard: hub_board
-- weight: 1.25
SELECT r.shipment_id, max(r.shock_g) AS shock_g
FROM lake.sensor_readings r
WHERE r.reading_month = {now.month} AND r.read_at >= {now.time-12} AND r.read_at < {now.time} AND r.shock_g > 1.5
    AND r.shipment_id IN (SELECT p.shipment_id FROM routes.shipment_stops p
        WHERE p.hub_id = {hub.id} AND p.planned_at BETWEEN {now.time-12} AND {now.time+12})
GROUP BY r.shipment_id ORDER BY shock_g DESC, r.shipment_id
LIMIT 10;

-- These tiles read the rows that the writers are inserting.
-- name: live_orders_by_region
-- dashboard: live_floor
-- weight: 1
SELECT h.region, count(*) AS order_count, sum(o.total_amount) AS order_value
FROM sales.orders o
JOIN routes.hubs h ON h.hub_id = o.origin_hub_id
WHERE o.ordered_at >= {new_orders.start} AND o.ordered_at < {new_orders.end_time}
GROUP BY h.region ORDER BY h.region;

-- name: live_scans_by_mode
-- dashboard: live_floor
-- weight: 1
SELECT k.mode, count(*) AS scan_count, count(*) FILTER (WHERE e.event_type = 'delayed') AS delayed_count, max(e.occurred_at) AS last_scan
FROM events.carrier_events e
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.occurred_at >= {new_events.start} AND e.occurred_at < {new_events.end_time}
GROUP BY k.mode ORDER BY k.mode;

-- name: live_incident_ticker
-- dashboard: live_floor
-- weight: 1
SELECT e.event_id, e.occurred_at, e.event_type, e.location_city, s.revenue
FROM events.carrier_events e
LEFT JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
WHERE e.occurred_at >= {new_events.start} AND e.occurred_at < {new_events.end_time} AND e.event_type IN ('damaged', 'customs_hold')
ORDER BY e.event_id DESC
LIMIT 12;

-- name: live_planned_stops
-- dashboard: live_floor
-- weight: 1
SELECT h.kind, count(*) AS stop_count, count(DISTINCT p.shipment_id) AS shipment_count
FROM routes.shipment_stops p
JOIN routes.hubs h ON h.hub_id = p.hub_id
WHERE p.planned_at >= {new_stops.start} AND p.planned_at < {new_stops.end_time}
GROUP BY h.kind ORDER BY h.kind;
