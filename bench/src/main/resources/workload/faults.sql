-- Queries of the fault run, with constructs that the peak mix lacks. Every result has a total order.

-- name: orders_without_events
SELECT o.order_id, o.status FROM sales.orders o
WHERE o.ordered_at >= {day.start} AND o.ordered_at < {day.start+3}
    AND NOT EXISTS (SELECT FROM warehouse.shipments s JOIN events.carrier_events e USING (shipment_id)
                    WHERE s.order_id = o.order_id)
ORDER BY 1;

-- name: hubs_not_in_nullable_set
SELECT l.to_hub_id, l.lane_id FROM routes.lanes l
WHERE l.from_hub_id = {hub.id}
    AND l.to_hub_id NOT IN (SELECT hub_id FROM events.carrier_events WHERE shipment_id = {shipment.id})
ORDER BY 1, 2;

-- name: orders_full_join_invoices
SELECT order_id, o.total_amount, i.invoice_id, i.amount
FROM (SELECT * FROM sales.orders WHERE ordered_at >= {day.start-240} AND ordered_at < {day.start-216}) o
FULL JOIN (SELECT * FROM lake.invoices WHERE issued_on = {day.date}) i USING (order_id)
ORDER BY 1, 3;

-- name: carriers_shipping_but_silent
SELECT carrier_id FROM warehouse.shipments WHERE ship_date = {day.date}
EXCEPT ALL
SELECT carrier_id FROM events.carrier_events WHERE occurred_at >= {day.start} AND occurred_at < {day.start+6}
ORDER BY 1;

-- name: customers_ordering_and_billed
SELECT customer_id FROM sales.orders WHERE ordered_at >= {day.start} AND ordered_at < {day.start+24}
INTERSECT
SELECT customer_id FROM lake.invoices WHERE invoice_month = {day.month}
ORDER BY 1;

-- name: running_revenue_by_mode
SELECT k.mode, s.shipment_id,
    sum(s.revenue) OVER (PARTITION BY k.mode ORDER BY s.shipment_id ROWS 3 PRECEDING) AS recent_revenue,
    lag(s.is_late) OVER (PARTITION BY k.mode ORDER BY s.shipment_id) AS was_late
FROM warehouse.shipments s JOIN sales.carriers k USING (carrier_id)
WHERE s.ship_date = {day.date} ORDER BY 1, 2;

-- name: delay_rollup
SELECT h.region, e.event_type, grouping(h.region, e.event_type) AS level, count(e.delay_minutes) AS delays,
    avg(e.delay_minutes) AS mean_delay
FROM events.carrier_events e LEFT JOIN routes.hubs h USING (hub_id)
WHERE e.occurred_at >= {hour.start-6} AND e.occurred_at < {hour.start}
GROUP BY ROLLUP (h.region, e.event_type) ORDER BY 3, 1, 2;

-- name: latest_event_per_shipment
SELECT DISTINCT ON (s.shipment_id) s.shipment_id, e.event_type, e.occurred_at, e.location_city
FROM warehouse.shipments s LEFT JOIN events.carrier_events e USING (shipment_id)
WHERE s.order_id = {order.id} AND s.ship_date >= {order.date}
ORDER BY s.shipment_id, e.occurred_at DESC, e.event_id;

-- name: lines_against_charges
SELECT o.order_id,
    (SELECT sum(amount) FROM sales.order_lines l WHERE l.order_id = o.order_id) AS line_total,
    (SELECT count(*) FROM warehouse.shipments s WHERE s.order_id = o.order_id) AS shipment_count
FROM sales.orders o WHERE o.ordered_at >= {hour.start-2} AND o.ordered_at < {hour.start} ORDER BY 1;

-- name: shortest_lanes_of_stops
SELECT p.stop_number, n.lane_id, n.transit_hours
FROM routes.shipment_stops p
LEFT JOIN LATERAL (SELECT lane_id, transit_hours FROM routes.lanes l WHERE l.from_hub_id = p.hub_id
                   ORDER BY transit_hours, lane_id LIMIT 2) n ON true
WHERE p.shipment_id = {shipment.id} ORDER BY 1, 2;

-- name: customer_names_of_lane
SELECT c.country, string_agg(DISTINCT upper(c.name), '|' ORDER BY upper(c.name)) AS names, bool_or(s.is_late) AS any_late
FROM warehouse.shipments s JOIN sales.customers c USING (customer_id)
WHERE s.lane_id = {lane.id} AND s.ship_date >= {day.date-7} AND s.ship_date <= {day.date}
GROUP BY 1 ORDER BY 1;

-- name: shipments_of_a_week
SELECT s.shipment_id, s.cost, k.name, l.mode
FROM warehouse.shipments s JOIN sales.carriers k USING (carrier_id) LEFT JOIN routes.lanes l USING (lane_id)
WHERE s.ship_date > {day.date-7} AND s.ship_date <= {day.date} ORDER BY 1 LIMIT 2000 OFFSET 10;

-- name: all_five_backends
SELECT k.name, l.transit_hours,
    (SELECT count(*) FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id) AS event_count,
    (SELECT max(price_per_litre) FROM lake.fuel_prices f WHERE f.price_date = s.ship_date) AS fuel_price
FROM warehouse.shipments s LEFT JOIN sales.carriers k USING (carrier_id) LEFT JOIN routes.lanes l USING (lane_id)
WHERE s.shipment_id = {shipment.id} AND s.ship_date = {shipment.date};

-- name: shared_subquery
WITH busy AS (SELECT carrier_id, count(*) AS event_count FROM events.carrier_events
              WHERE occurred_at >= {hour.start-12} AND occurred_at < {hour.start} GROUP BY 1)
SELECT k.carrier_id, k.name, b.event_count FROM busy b JOIN sales.carriers k USING (carrier_id)
WHERE b.event_count > (SELECT avg(event_count) FROM busy) ORDER BY 1;

-- name: fuel_price_before_shipment
SELECT s.shipment_id,
    (SELECT f.price_per_litre FROM lake.fuel_prices f
     WHERE f.region = {region.name} AND f.price_date < s.ship_date ORDER BY f.price_date DESC LIMIT 1) AS price
FROM warehouse.shipments s WHERE s.ship_date = {day.date} AND s.carrier_id = {carrier.id} ORDER BY 1;

-- name: events_by_local_hour
SELECT date_trunc('hour', e.occurred_at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kathmandu') AS local_hour, k.mode,
    count(*) FILTER (WHERE e.delay_minutes > 30) AS late_count, count(DISTINCT e.location_country) AS country_count
FROM events.carrier_events e LEFT JOIN sales.carriers k USING (carrier_id)
WHERE e.occurred_at >= {hour.start-5} AND e.occurred_at < {hour.start} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: charges_per_priority
SELECT o.priority, count(*) AS row_count, count(c.amount) AS charge_count, avg(c.amount) AS mean_charge, sum(o.total_amount) AS total
FROM sales.orders o
LEFT JOIN warehouse.shipments s ON s.order_id = o.order_id AND s.is_late IS NOT TRUE
LEFT JOIN warehouse.shipment_charges c ON c.shipment_id = s.shipment_id AND c.charge_type <> 'fuel'
WHERE o.ordered_at >= {day.start} AND o.ordered_at < {day.start+8} GROUP BY 1 ORDER BY 1;

-- name: cities_within_two_lanes
SELECT h.city, min(a.transit_hours + b.transit_hours) AS hours, count(k.carrier_id) AS carrier_count
FROM routes.lanes a JOIN routes.lanes b ON b.from_hub_id = a.to_hub_id JOIN routes.hubs h ON h.hub_id = b.to_hub_id
LEFT JOIN sales.carriers k ON k.country = h.country AND k.mode = b.mode AND k.carrier_id <= 100
WHERE a.lane_id = {lane.id} AND b.lane_id <= 20000 GROUP BY 1 ORDER BY 2, 1 LIMIT 7;

-- name: invoices_above_every_shipment
SELECT i.invoice_id, i.amount / nullif(i.paid_on - i.issued_on, 0) AS daily_amount,
    i.amount > ALL (SELECT s.revenue FROM warehouse.shipments s WHERE s.order_id = i.order_id) AS is_above_all
FROM lake.invoices i WHERE i.invoice_month = {day.month} AND i.issued_on = {day.date}
ORDER BY 2 DESC NULLS LAST, 1 LIMIT 15;

-- name: shipment_percentiles_of_three_days
SELECT is_late, count(DISTINCT lane_id) AS lane_count, percentile_disc(0.9) WITHIN GROUP (ORDER BY cost) AS high_cost,
    avg(revenue - cost) AS mean_margin, max(delivered_at - ship_date::timestamp) AS longest_transit
FROM warehouse.shipments WHERE ship_date > {day.date-3} AND ship_date <= {day.date} GROUP BY 1 ORDER BY 1;

-- name: lanes_on_two_separate_days
SELECT a.lane_id, count(*) AS pair_count, sum(a.cost - b.cost) AS cost_change
FROM warehouse.shipments a JOIN warehouse.shipments b ON b.lane_id = a.lane_id AND b.carrier_id = a.carrier_id
WHERE a.ship_date = {day.date} AND b.ship_date = {day.date-7} GROUP BY 1 ORDER BY 1;

-- name: shipments_of_either_day
SELECT shipment_id, weight_kg, delivered_at FROM warehouse.shipments
WHERE (ship_date = {day.date} AND is_late) OR (ship_date = {day.date-30} AND NOT cost > 500) ORDER BY 1 DESC LIMIT 40;

-- name: charge_shares
SELECT charge_type, amount, round(100 * amount / nullif(sum(amount) OVER (), 0), 3) AS share
FROM warehouse.shipment_charges WHERE shipment_id = {shipment.id} ORDER BY 1, 2;

-- name: previous_orders_of_late_customers
SELECT s.shipment_id, p.order_id, p.total_amount
FROM warehouse.shipments s JOIN sales.orders o USING (order_id)
LEFT JOIN LATERAL (SELECT order_id, total_amount FROM sales.orders e
                   WHERE e.ordered_at < o.ordered_at AND e.ordered_at >= o.ordered_at - interval '1 day'
                       AND e.customer_id = o.customer_id AND e.ordered_at BETWEEN {day.start-240} AND {day.start+24}
                   ORDER BY e.ordered_at DESC, e.order_id LIMIT 2) p ON true
WHERE s.ship_date = {day.date} AND s.is_late ORDER BY 1, 2;

-- name: route_with_event_counts
SELECT p.stop_number, h.code, p.planned_at - lag(p.planned_at) OVER (ORDER BY p.stop_number) AS leg,
    (SELECT count(*) FROM events.carrier_events e WHERE e.shipment_id = p.shipment_id AND e.hub_id = p.hub_id) AS event_count
FROM routes.shipment_stops p LEFT JOIN routes.hubs h USING (hub_id) WHERE p.shipment_id = {shipment.id} ORDER BY 1;
