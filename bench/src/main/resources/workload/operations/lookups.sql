-- Look-ups of the operations mix (model-written): customer service, exception handling and route planning.

-- name: shipment_header
-- weight: 9
SELECT s.shipment_id, s.order_id, s.ship_date, s.delivered_at, s.is_late, s.weight_kg,
    ca.name AS carrier, ca.mode, cu.name AS customer, cu.account_owner
FROM warehouse.shipments s
JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id
JOIN sales.customers cu ON cu.customer_id = s.customer_id
WHERE s.shipment_id = {shipment.id};

-- name: tracking_timeline
-- weight: 10
SELECT e.occurred_at, e.event_type, e.delay_minutes, h.code AS hub_code,
    coalesce(e.location_city, h.city) AS city, coalesce(e.location_country, h.country) AS country
FROM events.carrier_events e
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.shipment_id = {tracked_shipment.id}
ORDER BY e.occurred_at, e.event_id;

-- name: orm_latest_event
-- weight: 6
SELECT "carrier_events"."event_id", "carrier_events"."shipment_id", "carrier_events"."carrier_id",
    "carrier_events"."event_type", "carrier_events"."occurred_at", "carrier_events"."hub_id",
    "carrier_events"."delay_minutes"
FROM "events"."carrier_events"
WHERE "carrier_events"."shipment_id" = {tracked_shipment.id}
ORDER BY "carrier_events"."occurred_at" DESC, "carrier_events"."event_id" DESC LIMIT 1;

-- name: orm_order_with_lines
-- weight: 5
select o1_0.order_id,o1_0.customer_id,l1_0.line_number,l1_0.commodity,l1_0.quantity,l1_0.weight_kg,
    o1_0.ordered_at,o1_0.priority,o1_0.promised_date,o1_0.status,o1_0.notes
from sales.orders o1_0 left join sales.order_lines l1_0 on o1_0.order_id=l1_0.order_id
where o1_0.order_id={order.id} order by l1_0.line_number;

-- name: orm_shipment_batch
-- weight: 3
SELECT shipments.shipment_id AS shipments_shipment_id, shipments.carrier_id AS shipments_carrier_id,
    shipments.lane_id AS shipments_lane_id, shipments.ship_date AS shipments_ship_date,
    shipments.delivered_at AS shipments_delivered_at, shipments.is_late AS shipments_is_late
FROM warehouse.shipments
WHERE shipments.shipment_id IN ({shipment.id}, {shipment2.id}, {shipment3.id}, {shipment4.id},
    {shipment5.id}, {shipment6.id}, {shipment7.id}, {shipment8.id})
ORDER BY shipments.shipment_id;

-- name: orm_carrier
-- weight: 2
select c1_0.carrier_id,c1_0.country,c1_0.is_active,c1_0.mode,c1_0.name
from sales.carriers c1_0 where c1_0.carrier_id={carrier.id};

-- name: order_tracking_status
-- weight: 5
SELECT o.order_id, o.status, o.promised_date, s.shipment_id, s.ship_date, s.delivered_at,
    (SELECT max(e.occurred_at) FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id) AS last_event_at
FROM sales.orders o
LEFT JOIN warehouse.shipments s ON s.order_id = o.order_id
WHERE o.order_id = {order.id}
ORDER BY s.shipment_id;

-- name: planned_and_actual_stops
-- weight: 5
SELECT st.stop_number, h.code, h.city, h.kind, st.planned_at, min(e.occurred_at) AS first_event_at
FROM routes.shipment_stops st
JOIN routes.hubs h ON h.hub_id = st.hub_id
LEFT JOIN events.carrier_events e ON e.shipment_id = st.shipment_id AND e.hub_id = st.hub_id
WHERE st.shipment_id = {routed_shipment.id}
GROUP BY st.stop_number, h.code, h.city, h.kind, st.planned_at
ORDER BY st.stop_number;

-- name: customer_recent_orders
-- weight: 3.5
SELECT o.order_id, o.status, o.priority, o.ordered_at, o.promised_date,
    origin.code AS origin, destination.code AS destination
FROM sales.orders o
JOIN routes.hubs origin ON origin.hub_id = o.origin_hub_id
JOIN routes.hubs destination ON destination.hub_id = o.destination_hub_id
WHERE o.customer_id = {customer.id} AND o.ordered_at >= {shift.date-45}
ORDER BY o.ordered_at DESC, o.order_id DESC LIMIT 20;

-- name: sensor_trace
-- weight: 3
SELECT read_at, temperature_c, shock_g FROM lake.sensor_readings
WHERE shipment_id = {sensor_shipment.id} AND reading_month >= {sensor_shipment.month}
ORDER BY read_at, temperature_c, shock_g;

-- name: sensor_alarm_context
-- weight: 2
SELECT s.shipment_id, ca.name AS carrier, o.priority, o.promised_date,
    r.reading_count, r.min_temperature_c, r.max_temperature_c, r.max_shock_g
FROM (SELECT shipment_id, count(*) AS reading_count, min(temperature_c) AS min_temperature_c,
        max(temperature_c) AS max_temperature_c, max(shock_g) AS max_shock_g
    FROM lake.sensor_readings
    WHERE shipment_id = {sensor_shipment.id} AND reading_month >= {sensor_shipment.month}
    GROUP BY shipment_id) r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.orders o ON o.order_id = s.order_id
JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id;

-- name: shipment_charge_summary
-- weight: 2.5
SELECT charge_type, count(*) AS charge_count, sum(amount) AS amount, max(charged_on) AS last_charged_on
FROM warehouse.shipment_charges WHERE shipment_id = {shipment.id}
GROUP BY charge_type ORDER BY charge_type;

-- name: invoice_delivery_status
-- weight: 1.5
SELECT i.invoice_id, i.amount, i.currency, i.paid_on, s.shipment_id, s.delivered_at, s.is_late
FROM lake.invoices i LEFT JOIN warehouse.shipments s ON s.order_id = i.order_id
WHERE i.invoice_id = {invoice.id} ORDER BY s.shipment_id;

-- name: hub_outbound_lanes
-- weight: 2.5
SELECT l.lane_id, l.mode, destination.code, destination.city, l.distance_km, l.transit_hours
FROM routes.hubs origin
JOIN routes.lanes l ON l.from_hub_id = origin.hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
WHERE origin.code = {hub.code} ORDER BY l.transit_hours, l.lane_id LIMIT 50;

-- name: route_options
-- weight: 3
SELECT l.lane_id AS first_lane_id, CAST(NULL AS integer) AS second_lane_id, CAST(NULL AS text) AS via, l.transit_hours
FROM routes.lanes l
WHERE l.from_hub_id = {hub_pair.origin_id} AND l.to_hub_id = {hub_pair.destination_id}
UNION ALL
SELECT a.lane_id, b.lane_id, h.code, a.transit_hours + b.transit_hours + 4
FROM routes.lanes a
JOIN routes.lanes b ON b.from_hub_id = a.to_hub_id
JOIN routes.hubs h ON h.hub_id = a.to_hub_id
WHERE a.from_hub_id = {hub_pair.origin_id} AND b.to_hub_id = {hub_pair.destination_id}
ORDER BY 4, 1, 2 LIMIT 5;

-- name: lane_carrier_options
-- weight: 2
SELECT ca.carrier_id, ca.name, count(*) AS shipment_count, round(avg(s.cost), 2) AS average_cost,
    count(*) FILTER (WHERE s.is_late) AS late_count
FROM warehouse.shipments s JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id
WHERE s.lane_id = {lane.id} AND s.ship_date >= {shift.date-180} AND ca.is_active
GROUP BY ca.carrier_id, ca.name ORDER BY shipment_count DESC, ca.carrier_id LIMIT 10;

-- name: carrier_event_page
-- weight: 2.5
SELECT e.event_id, e.shipment_id, e.event_type, e.occurred_at, e.location_city, e.delay_minutes
FROM events.carrier_events e
WHERE e.carrier_id = {carrier.id} AND e.occurred_at < {hour.start}
ORDER BY e.occurred_at DESC, e.event_id DESC LIMIT 25;
