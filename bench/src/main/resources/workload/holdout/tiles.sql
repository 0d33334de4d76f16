-- Six dashboards over windows that move with the clock. 27% of the traffic.

-- name: customs_holds_by_country
-- dashboard: customs
-- weight: 1.25
SELECT location_country, count(*) AS hold_count, max(delay_minutes) AS longest_hold
FROM events.carrier_events
WHERE event_type = 'customs_hold' AND occurred_at > {now.time-12} AND occurred_at <= {now.time}
GROUP BY location_country ORDER BY hold_count DESC, location_country
LIMIT 12;

-- name: customs_held_value
-- dashboard: customs
-- weight: 1.25
SELECT o.priority, count(*) AS shipment_count, sum(o.total_amount) AS goods_value
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
WHERE s.shipment_id IN (SELECT shipment_id FROM events.carrier_events
    WHERE event_type = 'customs_hold' AND location_country = {country.code} AND occurred_at > {now.time-8} AND occurred_at <= {now.time})
GROUP BY o.priority ORDER BY o.priority;

-- name: customs_border_crossings
-- dashboard: customs
-- weight: 1.25
SELECT a.country AS from_country, count(*) AS shipment_count, max(s.weight_kg) AS heaviest_kg
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs a ON a.hub_id = l.from_hub_id
JOIN routes.hubs b ON b.hub_id = l.to_hub_id
WHERE s.ship_date = {now.date} AND b.country = {country.code} AND a.country <> b.country
GROUP BY 1 ORDER BY 2 DESC, 1;

-- name: customs_fees
-- dashboard: customs
-- weight: 1.25
SELECT charged_on, count(*) AS fee_count, sum(amount) AS amount
FROM warehouse.shipment_charges
WHERE charge_type = 'customs' AND shipment_id IN (SELECT shipment_id FROM warehouse.shipments WHERE ship_date = {now.date-2} AND weight_kg > 4000)
GROUP BY charged_on ORDER BY charged_on;

-- name: owner_bookings
-- dashboard: account_owner
-- weight: 1
SELECT c.name, count(*) AS order_count, sum(o.total_amount) AS booked
FROM sales.customers c
JOIN sales.orders o ON o.customer_id = c.customer_id
WHERE c.account_owner = {owner.name} AND o.ordered_at > {now.time-24} AND o.ordered_at <= {now.time}
GROUP BY c.name ORDER BY booked DESC, c.name
LIMIT 10;

-- name: owner_late_revenue
-- dashboard: account_owner
-- weight: 1
SELECT s.ship_date, sum(s.revenue) FILTER (WHERE s.is_late) AS late_revenue, sum(s.revenue) AS revenue
FROM warehouse.shipments s
WHERE s.ship_date BETWEEN {now.date-1} AND {now.date}
    AND EXISTS (SELECT 1 FROM sales.customers c WHERE c.customer_id = s.customer_id AND c.account_owner = {owner.name})
GROUP BY s.ship_date ORDER BY s.ship_date;

-- name: owner_damage_list
-- dashboard: account_owner
-- weight: 1
SELECT e.occurred_at, e.shipment_id, c.name, e.location_city
FROM events.carrier_events e
JOIN warehouse.shipments s USING (shipment_id)
JOIN sales.customers c USING (customer_id)
WHERE e.event_type = 'damaged' AND e.occurred_at > {now.time-12} AND e.occurred_at <= {now.time} AND c.account_owner = {owner.name}
ORDER BY e.occurred_at DESC, e.event_id;

-- name: owner_new_invoices
-- dashboard: account_owner
-- weight: 1
SELECT i.currency, sum(i.amount) AS amount, count(DISTINCT i.customer_id) AS customer_count
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.invoice_month = {now.month} AND i.issued_on = {now.date} AND c.account_owner = {owner.name}
GROUP BY i.currency ORDER BY i.currency;

-- name: mode_today_against_last_week
-- dashboard: transport_mode
-- weight: 1
SELECT count(*) FILTER (WHERE s.ship_date = {now.date}) AS today, count(*) FILTER (WHERE s.ship_date = {now.date-7}) AS last_week,
    sum(s.distance_km) AS distance_km
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.ship_date IN ({now.date}, {now.date-7}) AND k.mode = {mode.name};

-- name: mode_delay_histogram
-- dashboard: transport_mode
-- weight: 1
SELECT least(e.delay_minutes / 120, 10) AS two_hour_bucket, count(*) AS event_count
FROM events.carrier_events e
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE k.mode = {mode.name} AND e.delay_minutes > 0 AND e.occurred_at > {now.time-4} AND e.occurred_at <= {now.time}
GROUP BY 1 ORDER BY 1;

-- name: mode_silent_carriers
-- dashboard: transport_mode
-- weight: 1
SELECT k.country, count(*) AS carrier_count
FROM sales.carriers k
WHERE k.mode = {mode.name} AND k.is_active AND NOT EXISTS (SELECT 1 FROM events.carrier_events e
    WHERE e.carrier_id = k.carrier_id AND e.occurred_at > {now.time-3} AND e.occurred_at <= {now.time})
GROUP BY k.country ORDER BY k.country;

-- name: mode_fuel_exposure
-- dashboard: transport_mode
-- weight: 1
SELECT h.region, f.price_per_litre, sum(s.cost) AS cost
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.to_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE s.ship_date = {now.date-1} AND l.mode = {mode.name}
GROUP BY 1, 2 ORDER BY 1;

-- name: mode_edited_ranking
-- dashboard: transport_mode
-- weight: 1
-- lifetime: 50
SELECT {{ k.name ;; k.country }} AS label, {{ sum(s.revenue) ;; sum(s.weight_kg) ;; count(*) ;; sum(s.revenue - s.cost) }} AS score
    {{ , count(s.delivered_at) AS delivered ;; , max(s.cost) AS dearest ;; }}
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE s.ship_date = {now.date} AND k.mode = {mode.name} {{ AND k.is_active ;; AND s.weight_kg > 10 ;; }}
GROUP BY 1 ORDER BY 2 DESC, 1
LIMIT {{ 5 ;; 10 }};

-- name: yard_hourly_plan
-- dashboard: yard
-- weight: 1.25
SELECT date_trunc('hour', planned_at) AS "time", count(*) FILTER (WHERE stop_number = 1) AS starting, count(*) FILTER (WHERE stop_number > 1) AS passing
FROM routes.shipment_stops
WHERE hub_id = {hub.id} AND planned_at BETWEEN {now.time-2} AND {now.time+10}
GROUP BY 1 ORDER BY 1;

-- name: yard_missed_stops
-- dashboard: yard
-- weight: 1.25
SELECT p.shipment_id, p.planned_at
FROM routes.shipment_stops p
LEFT JOIN events.carrier_events e ON e.shipment_id = p.shipment_id AND e.hub_id = p.hub_id
WHERE p.hub_id = {hub.id} AND p.planned_at > {now.time-4} AND p.planned_at <= {now.time} AND e.event_id IS NULL
ORDER BY p.planned_at, p.shipment_id
LIMIT 20;

-- name: yard_incoming_goods
-- dashboard: yard
-- weight: 1.25
SELECT l.commodity, sum(l.quantity) AS quantity
FROM sales.orders o
JOIN sales.order_lines l ON l.order_id = o.order_id
WHERE o.destination_hub_id = {hub.id} AND o.ordered_at > {now.time-48} AND o.ordered_at <= {now.time}
GROUP BY l.commodity ORDER BY quantity DESC, l.commodity;

-- name: yard_scans_by_carrier
-- dashboard: yard
-- weight: 1.25
SELECT k.name, count(*) AS scan_count
FROM events.carrier_events e
JOIN sales.carriers k ON k.carrier_id = e.carrier_id
WHERE e.hub_id = {hub.id} AND e.occurred_at > {now.time-5} AND e.occurred_at <= {now.time}
GROUP BY k.name ORDER BY scan_count DESC, k.name
LIMIT 8;

-- name: executive_order_run_rate
-- dashboard: executive
-- weight: 1
SELECT status, count(*) AS order_count, round(avg(total_amount), 2) AS mean_amount
FROM sales.orders WHERE ordered_at > {now.time-24} AND ordered_at <= {now.time}
GROUP BY status ORDER BY status;

-- name: executive_demand_map
-- dashboard: executive
-- weight: 1
SELECT h.city, count(*) AS order_count, count(DISTINCT o.customer_id) AS customer_count
FROM sales.orders o
JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
WHERE h.region = {region.name} AND o.ordered_at > {now.time-10} AND o.ordered_at <= {now.time}
GROUP BY h.city ORDER BY h.city;

-- name: executive_weekly_margin
-- dashboard: executive
-- weight: 1
SELECT ship_date, sum(revenue) AS revenue, sum(cost) AS cost
FROM warehouse.shipments WHERE ship_date BETWEEN {now.date-6} AND {now.date}
GROUP BY ship_date ORDER BY ship_date;

-- name: executive_temperature_breaches
-- dashboard: executive
-- weight: 1
SELECT c.segment, count(DISTINCT r.shipment_id) AS shipment_count
FROM lake.sensor_readings r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.customers c ON c.customer_id = s.customer_id
WHERE r.reading_month = {now.month} AND r.read_at > {now.time-6} AND r.read_at <= {now.time} AND r.temperature_c > 24
GROUP BY c.segment ORDER BY c.segment;

-- These tiles read the rows that the writers are inserting.
-- name: feed_largest_orders
-- dashboard: intake_monitor
-- weight: 1
SELECT o.order_id, o.total_amount, h.city, (SELECT count(*) FROM sales.order_lines l WHERE l.order_id = o.order_id) AS line_count
FROM (SELECT * FROM sales.orders WHERE ordered_at >= {new_orders.start} AND ordered_at < {new_orders.end_time}
      ORDER BY total_amount DESC, order_id DESC LIMIT 10) o
LEFT JOIN routes.hubs h ON h.hub_id = o.destination_hub_id
ORDER BY o.total_amount DESC, o.order_id DESC;

-- name: feed_events_per_second
-- dashboard: intake_monitor
-- weight: 1
SELECT date_trunc('second', occurred_at) AS "time", count(*) AS event_count, count(DISTINCT carrier_id) AS carrier_count
FROM events.carrier_events WHERE occurred_at >= {new_events.start} AND occurred_at < {new_events.end_time}
GROUP BY 1 ORDER BY 1;

-- name: feed_delays_by_region
-- dashboard: intake_monitor
-- weight: 1
SELECT coalesce(h.region, 'unknown') AS region, count(*) AS event_count, sum(e.delay_minutes) AS delay_minutes
FROM events.carrier_events e
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.occurred_at >= {new_events.start} AND e.occurred_at < {new_events.end_time} AND e.delay_minutes > 0
GROUP BY 1 ORDER BY 1;

-- name: feed_new_routes
-- dashboard: intake_monitor
-- weight: 1
SELECT p.shipment_id, string_agg(h.code, ' > ' ORDER BY p.stop_number) AS route
FROM routes.shipment_stops p
JOIN routes.hubs h ON h.hub_id = p.hub_id
WHERE p.planned_at >= {new_stops.start} AND p.planned_at < {new_stops.end_time}
GROUP BY p.shipment_id ORDER BY p.shipment_id DESC
LIMIT 10;
