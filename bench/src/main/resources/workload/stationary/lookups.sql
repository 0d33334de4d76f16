-- Applications: the tracking site, the customer portal, the support desk and the quoting service. 60% of the traffic.
-- A model wrote this mix from the schema alone. Every date range has an upper bound, so inserted rows add no work.

-- name: track_shipment
-- weight: 7
SELECT s.shipment_id, s.ship_date, s.delivered_at, s.is_late, s.weight_kg, k.name AS carrier, l.mode,
    origin.city AS origin_city, destination.city AS destination_city, s.ship_date + l.transit_hours / 24 + 1 AS estimated_arrival
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN routes.lanes l ON l.lane_id = s.lane_id
LEFT JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
LEFT JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
WHERE s.shipment_id = {shipment.id};

-- name: shipment_timeline
-- weight: 7
SELECT e.event_id, e.occurred_at, e.event_type, e.delay_minutes, coalesce(e.location_city, h.city) AS city, h.code AS hub_code
FROM events.carrier_events e
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.shipment_id = {shipment.id}
ORDER BY e.occurred_at DESC, e.event_id DESC;

-- name: order_entity
-- weight: 6
select o1_0.order_id, c1_0.customer_id, c1_0.account_owner, c1_0.country, c1_0.name, c1_0.segment, o1_0.destination_hub_id,
    o1_0.notes, o1_0.ordered_at, o1_0.origin_hub_id, o1_0.priority, o1_0.promised_date, o1_0.status, o1_0.total_amount
from sales.orders o1_0 left join sales.customers c1_0 on c1_0.customer_id=o1_0.customer_id where o1_0.order_id={order.id};

-- name: order_line_collection
-- weight: 4
select l1_0.order_id, l1_0.line_number, l1_0.amount, l1_0.commodity, l1_0.quantity, l1_0.weight_kg
from sales.order_lines l1_0 where l1_0.order_id={order.id} order by l1_0.line_number;

-- name: order_fulfilment
-- weight: 5
SELECT o.order_id, o.status, o.promised_date, s.shipment_id, s.ship_date, s.delivered_at, k.name AS carrier,
    s.delivered_at::date > o.promised_date AS missed_promise
FROM sales.orders o
LEFT JOIN warehouse.shipments s ON s.order_id = o.order_id
LEFT JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE o.order_id = {order.id}
ORDER BY s.shipment_id;

-- name: watch_list_status
-- weight: 3
SELECT DISTINCT ON (s.shipment_id) s.shipment_id, s.delivered_at, e.event_type, e.occurred_at, e.location_country
FROM warehouse.shipments s
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE s.shipment_id IN ({shipment.id}, {shipment2.id}, {shipment3.id}, {shipment4.id}, {shipment5.id}, {shipment6.id})
ORDER BY s.shipment_id, e.occurred_at DESC NULLS LAST, e.event_id DESC;

-- name: planned_route
-- weight: 3
SELECT p.stop_number, p.planned_at, h.code, h.city, h.kind,
    (SELECT max(e.occurred_at) FROM events.carrier_events e WHERE e.shipment_id = p.shipment_id AND e.hub_id = p.hub_id) AS last_scan
FROM routes.shipment_stops p
JOIN routes.hubs h ON h.hub_id = p.hub_id
WHERE p.shipment_id = {shipment.id}
ORDER BY p.stop_number;

-- name: charge_breakdown
-- weight: 3
SELECT c.charge_type, count(*) AS charge_count, sum(c.amount) AS amount, max(c.charged_on) AS last_charged_on,
    round(100 * sum(c.amount) / nullif(s.revenue, 0), 1) AS percent_of_revenue
FROM warehouse.shipments s
JOIN warehouse.shipment_charges c ON c.shipment_id = s.shipment_id
WHERE s.shipment_id = {shipment.id}
GROUP BY c.charge_type, s.revenue
ORDER BY c.charge_type;

-- name: invoice_page
-- weight: 3
SELECT i.invoice_id, i.issued_on, i.paid_on, i.amount, i.currency, c.name AS customer, c.country, o.ordered_at, o.status
FROM lake.invoices i
LEFT JOIN sales.customers c ON c.customer_id = i.customer_id
LEFT JOIN sales.orders o ON o.order_id = i.order_id
WHERE i.invoice_id = {invoice.id};

-- name: order_payment_state
-- weight: 1.5
SELECT o.order_id, o.total_amount, count(i.invoice_id) AS invoice_count,
    coalesce(sum(i.amount) FILTER (WHERE i.paid_on IS NOT NULL), 0) AS paid_amount
FROM sales.orders o
LEFT JOIN lake.invoices i ON i.order_id = o.order_id AND i.issued_on BETWEEN {order.date} AND {order.date+30}
    AND i.issued_on <= {now.date+16}
WHERE o.order_id = {order.id}
GROUP BY o.order_id, o.total_amount;

-- name: customer_account
-- weight: 3
SELECT "customers"."customer_id", "customers"."name", "customers"."segment", "customers"."account_owner", "customers"."credit_limit"
FROM sales."customers" WHERE "customers"."customer_id" = {customer.id} LIMIT 1;

-- name: customer_order_page
-- weight: 3
SELECT o.order_id, o.ordered_at, o.status, o.total_amount, h.city AS destination
FROM sales.orders o
LEFT JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE o.customer_id = {customer.id} AND o.ordered_at >= {now.time-2160} AND o.ordered_at < {now.time}
ORDER BY o.ordered_at DESC, o.order_id DESC
LIMIT 20;

-- name: hub_departures
-- weight: 1.5
SELECT l.lane_id, l.mode, l.transit_hours, l.distance_km, destination.code, destination.city
FROM routes.hubs origin
JOIN routes.lanes l ON l.from_hub_id = origin.hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
WHERE origin.code = {hub.code}
ORDER BY l.transit_hours, l.lane_id
LIMIT 15;

-- name: lane_quote
-- weight: 2
SELECT l.lane_id, l.mode, l.transit_hours, h.region, f.price_per_litre, l.distance_km * 0.31 * f.price_per_litre AS fuel_surcharge
FROM routes.lanes l
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = {now.date}
WHERE l.lane_id = {lane.id};

-- name: cold_chain_certificate
-- weight: 1
SELECT s.shipment_id, s.ship_date, s.delivered_at, count(r.temperature_c) AS reading_count,
    min(r.temperature_c) AS lowest_temperature, max(r.temperature_c) AS highest_temperature, max(r.shock_g) AS highest_shock
FROM warehouse.shipments s
JOIN lake.sensor_readings r ON r.shipment_id = s.shipment_id
WHERE s.shipment_id = {sensor_shipment.id} AND r.reading_month BETWEEN {sensor_shipment.month} AND {sensor_shipment.last_month}
GROUP BY s.shipment_id, s.ship_date, s.delivered_at;

-- name: support_case
-- weight: 1.5
SELECT s.shipment_id, s.is_late, o.status, o.priority, c.name, c.account_owner,
    (SELECT count(*) FROM events.carrier_events e
     WHERE e.shipment_id = s.shipment_id AND e.event_type IN ('delayed', 'damaged', 'customs_hold')) AS incident_count,
    (SELECT max(p.planned_at) FROM routes.shipment_stops p WHERE p.shipment_id = s.shipment_id) AS planned_arrival,
    EXISTS (SELECT 1 FROM lake.invoices i WHERE i.order_id = s.order_id AND i.paid_on IS NULL) AS has_unpaid_invoice
FROM warehouse.shipments s
LEFT JOIN sales.orders o ON o.order_id = s.order_id
LEFT JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE s.shipment_id = {shipment.id};

-- name: carrier_event_page
-- weight: 1.5
SELECT e.event_id, e.shipment_id, e.event_type, e.occurred_at, s.order_id, s.weight_kg
FROM (SELECT * FROM events.carrier_events
      WHERE carrier_id = {carrier.id} AND occurred_at >= {now.time-72} AND occurred_at < {now.time}
      ORDER BY occurred_at DESC, event_id DESC LIMIT 25) e
LEFT JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
ORDER BY e.occurred_at DESC, e.event_id DESC;

-- Each release of a service changes its statement.
-- name: released_shipment_card
-- weight: 2
-- lifetime: 40
SELECT s.shipment_id {{ , s.ship_date ;; }} {{ , s.delivered_at ;; , s.delivered_at IS NOT NULL AS is_delivered }} {{ , s.weight_kg ;; }}
    {{ , s.revenue ;; , s.distance_km ;; }}, {{ c.name ;; c.name, c.country ;; c.segment }}, {{ k.name AS carrier ;; k.mode ;; k.is_active }},
    {{ count(e.event_id) ;; max(e.occurred_at) ;; sum(e.delay_minutes) }} OVER () AS event_summary, e.event_type
FROM warehouse.shipments s
{{ JOIN ;; LEFT JOIN }} sales.customers c ON c.customer_id = s.customer_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE s.shipment_id = {shipment.id}
ORDER BY e.occurred_at {{ DESC ;; }}, e.event_id;

-- name: released_order_api
-- weight: 2
-- lifetime: 40
SELECT o.order_id {{ , o.status ;; , upper(o.status) AS status }} {{ , o.priority ;; }} {{ , o.promised_date ;; , o.ordered_at ;; }}
    {{ , o.notes ;; }}, l.line_number, {{ l.commodity, l.quantity ;; l.commodity, l.amount ;; l.weight_kg }},
    {{ h.code ;; h.city, h.country ;; h.code, h.region }}
FROM sales.orders o
JOIN sales.order_lines l ON l.order_id = o.order_id
{{ JOIN ;; LEFT JOIN }} routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE o.order_id {{ = {order.id} ;; IN ({order.id}, {order2.id}) }}
ORDER BY o.order_id, l.line_number;
