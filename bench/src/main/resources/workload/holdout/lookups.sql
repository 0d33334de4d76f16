-- Applications: handheld scanners, notifications, claims, collections and the partners' API. 60% of the traffic.
-- A model wrote this mix from the schema alone. It is reserved for final figures: tune nothing to it.

-- name: scan_label
-- weight: 7
SELECT s.shipment_id, s.weight_kg, o.priority, o.notes, h.code AS final_hub, c.name AS shipper
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
LEFT JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
LEFT JOIN sales.customers c ON c.customer_id = o.customer_id
WHERE s.shipment_id = {shipment.id};

-- name: last_known_position
-- weight: 6
SELECT e.event_type, e.occurred_at, e.location_city, e.location_country, k.name AS reported_by
FROM events.carrier_events e
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.shipment_id = {shipment.id}
ORDER BY e.occurred_at DESC, e.event_id DESC
LIMIT 1;

-- name: order_model
-- weight: 5
SELECT "orders"."order_id", "orders"."customer_id", "orders"."status", "orders"."priority", "orders"."ordered_at",
    "orders"."promised_date", "orders"."total_amount", "orders"."notes"
FROM sales."orders" WHERE "orders"."order_id" = {order.id} LIMIT 21;

-- name: packing_list
-- weight: 4.5
SELECT l.line_number, l.commodity, l.quantity, l.weight_kg, sum(l.weight_kg) OVER (ORDER BY l.line_number) AS running_weight_kg,
    a.code AS from_code, b.code AS to_code
FROM sales.order_lines l
JOIN sales.orders o USING (order_id)
LEFT JOIN routes.hubs a ON a.hub_id = o.origin_hub_id
LEFT JOIN routes.hubs b ON b.hub_id = o.destination_hub_id
WHERE l.order_id = {order.id}
ORDER BY l.line_number;

-- name: order_progress_bar
-- weight: 4
SELECT s.shipment_id, count(e.event_id) AS scan_count, coalesce(bool_or(e.event_type = 'delivered'), false) AS is_delivered,
    max(e.delay_minutes) AS worst_delay
FROM warehouse.shipments s
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE s.order_id = {order.id} AND s.ship_date BETWEEN {order.date} AND {order.date+14}
GROUP BY s.shipment_id ORDER BY s.shipment_id;

-- name: next_stop
-- weight: 4
SELECT p.stop_number, p.planned_at, h.city, h.country, lead(h.city) OVER (ORDER BY p.stop_number) AS following_city
FROM routes.shipment_stops p
LEFT JOIN routes.hubs h USING (hub_id)
WHERE p.shipment_id = {shipment.id}
ORDER BY p.stop_number
LIMIT 3;

-- name: notification_batch
-- weight: 2.5
SELECT s.shipment_id, s.is_late, c.name, c.country, c.account_owner, l.transit_hours
FROM warehouse.shipments s
JOIN sales.customers c ON c.customer_id = s.customer_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.shipment_id IN ({shipment.id}, {shipment2.id}, {shipment3.id}, {shipment4.id}, {shipment5.id}, {shipment6.id}, {shipment7.id}, {shipment8.id})
ORDER BY s.shipment_id;

-- name: freight_audit
-- weight: 3.5
SELECT ch.charged_on, ch.charge_type, ch.amount, k.name AS carrier, s.cost
FROM warehouse.shipment_charges ch
JOIN warehouse.shipments s ON s.shipment_id = ch.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE ch.shipment_id = {archived_shipment.id}
ORDER BY ch.charged_on, ch.charge_type, ch.amount;

-- name: claim_evidence
-- weight: 1.5
SELECT 'scan' AS source, e.occurred_at AS recorded_at, e.event_type AS detail
FROM events.carrier_events e WHERE e.shipment_id = {archived_shipment.id}
UNION ALL
SELECT 'sensor', r.read_at, CASE WHEN r.shock_g > 2 THEN 'severe shock' ELSE 'shock' END
FROM lake.sensor_readings r
WHERE r.shipment_id = {archived_shipment.id} AND r.reading_month IN ({archived_shipment.month}, {archived_shipment.last_month}) AND r.shock_g > 0.8
ORDER BY 2, 1, 3;

-- name: invoice_document
-- weight: 3.5
SELECT i.invoice_id, i.issued_on, i.issued_on + 30 AS due_on, i.currency, l.line_number, l.commodity, l.amount
FROM lake.invoices i
JOIN sales.order_lines l ON l.order_id = i.order_id
WHERE i.invoice_month = {invoice.month} AND i.invoice_id = {invoice.id}
ORDER BY l.line_number;

-- name: archived_order_trail
-- weight: 2
SELECT o.order_id, o.status, c.name, x.shipment_count, x.last_delivery, y.first_invoice
FROM sales.orders o
LEFT JOIN sales.customers c ON c.customer_id = o.customer_id
CROSS JOIN LATERAL (SELECT count(*) AS shipment_count, max(s.delivered_at) AS last_delivery FROM warehouse.shipments s WHERE s.order_id = o.order_id) x
CROSS JOIN LATERAL (SELECT min(i.invoice_id) AS first_invoice FROM lake.invoices i WHERE i.order_id = o.order_id) y
WHERE o.order_id = {archived_order.id};

-- name: credit_decision
-- weight: 2
SELECT c.credit_limit, c.credit_limit - (SELECT coalesce(sum(i.amount), 0) FROM lake.invoices i
        WHERE i.customer_id = c.customer_id AND i.invoice_month = {now.month} AND i.issued_on BETWEEN {now.date-6} AND {now.date}
            AND i.paid_on IS NULL) AS headroom
FROM sales.customers c WHERE c.customer_id = {customer.id};

-- name: customer_session
-- weight: 3
SELECT c.name, c.segment, c.created_at, EXISTS (SELECT 1 FROM sales.orders o
        WHERE o.customer_id = c.customer_id AND o.ordered_at >= {now.time-720} AND o.ordered_at < {now.time}) AS is_active
FROM sales.customers c WHERE c.customer_id = {customer.id};

-- name: customer_deliveries_page
-- weight: 2.5
SELECT s.shipment_id, s.ship_date, s.delivered_at, k.name AS carrier
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.customer_id = {customer.id} AND s.ship_date BETWEEN {now.date-45} AND {now.date}
ORDER BY s.shipment_id DESC
LIMIT 25;

-- name: inbound_lanes
-- weight: 2
SELECT a.code, a.country, l.mode, l.distance_km
FROM routes.lanes l
JOIN routes.hubs a ON a.hub_id = l.from_hub_id
WHERE l.to_hub_id = {hub.id} AND l.transit_hours <= 120
ORDER BY l.lane_id;

-- name: carrier_badge
-- weight: 2
SELECT k.name, k.mode, k.is_active, (SELECT max(e.occurred_at) FROM events.carrier_events e
        WHERE e.carrier_id = k.carrier_id AND e.occurred_at >= {now.time-4} AND e.occurred_at < {now.time}) AS last_contact
FROM sales.carriers k WHERE k.carrier_id = {carrier.id};

-- name: released_partner_event_api
-- weight: 2.5
-- lifetime: 35
SELECT e.event_id, {{ e.event_type ;; upper(e.event_type) AS event_type }}, {{ e.occurred_at ;; date_trunc('second', e.occurred_at) AS occurred_at }}
    {{ , e.delay_minutes ;; }} {{ , h.code ;; , h.code, h.kind ;; , h.country }} {{ , s.order_id ;; , s.order_id, s.ship_date ;; , s.carrier_id }}
FROM warehouse.shipments s
JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE s.shipment_id = {shipment.id} {{ AND e.event_type <> 'delayed' ;; }}
ORDER BY e.event_id {{ DESC ;; }} {{ LIMIT 10 ;; }};

-- name: released_reminder_service
-- weight: 2.5
-- lifetime: 35
SELECT i.invoice_id, {{ i.amount ;; round(i.amount * 1.02, 2) AS amount }}, {{ i.paid_on ;; i.paid_on IS NULL AS is_open }} {{ , i.currency ;; }}
    {{ , c.name ;; , c.name, c.account_owner ;; , c.country }} {{ , o.promised_date ;; , o.status ;; , o.total_amount }}
FROM lake.invoices i
{{ JOIN ;; LEFT JOIN }} sales.orders o ON o.order_id = i.order_id
JOIN sales.customers c ON c.customer_id = {{ i.customer_id ;; o.customer_id }}
WHERE i.invoice_id = {invoice.id};
