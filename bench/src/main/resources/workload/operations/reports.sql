-- Analysts' queries of the operations mix (model-written).

-- name: monthly_carrier_scorecard
-- weight: 0.4
WITH volume AS (
    SELECT carrier_id, count(*) AS shipment_count, sum(cost) AS spend,
        round(100.0 * count(*) FILTER (WHERE NOT is_late) / nullif(count(is_late), 0), 2) AS on_time_percent
    FROM warehouse.shipments WHERE ship_date >= {month.first_day} AND ship_date < {month.end_day}
    GROUP BY carrier_id
), incidents AS (
    SELECT carrier_id, count(*) FILTER (WHERE event_type = 'damaged') AS damage_count,
        sum(delay_minutes) AS delay_minutes
    FROM events.carrier_events WHERE occurred_at >= {month.start} AND occurred_at < {month.end_time}
    GROUP BY carrier_id
)
SELECT ca.mode, ca.name, v.shipment_count, v.spend, v.on_time_percent,
    coalesce(i.damage_count, 0) AS damage_count, i.delay_minutes,
    rank() OVER (PARTITION BY ca.mode ORDER BY v.on_time_percent DESC NULLS LAST) AS mode_rank
FROM volume v JOIN sales.carriers ca ON ca.carrier_id = v.carrier_id
LEFT JOIN incidents i ON i.carrier_id = v.carrier_id
ORDER BY ca.mode, mode_rank, ca.carrier_id;

-- name: carrier_accessorial_audit
-- weight: 0.3
SELECT ch.charge_type, l.mode, count(DISTINCT s.shipment_id) AS shipment_count, sum(ch.amount) AS amount
FROM warehouse.shipments s
JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.carrier_id = {carrier.id} AND s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day}
    AND ch.charge_type <> 'linehaul'
GROUP BY ch.charge_type, l.mode ORDER BY ch.charge_type, l.mode;

-- name: lane_reliability
-- weight: 0.3
SELECT l.lane_id, origin.code AS origin, destination.code AS destination, l.transit_hours,
    count(*) AS shipment_count, round(avg(CAST(s.delivered_at AS date) - s.ship_date), 2) AS average_transit_days,
    round(100.0 * sum(CASE WHEN s.is_late THEN 1 ELSE 0 END) / count(*), 1) AS late_percent
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs origin ON origin.hub_id = l.from_hub_id
JOIN routes.hubs destination ON destination.hub_id = l.to_hub_id
WHERE origin.region = {region.name} AND s.delivered_at IS NOT NULL
    AND s.ship_date >= {month.quarter_first_day} AND s.ship_date < {month.end_day}
GROUP BY l.lane_id, origin.code, destination.code, l.transit_hours HAVING count(*) >= 10
ORDER BY late_percent DESC, l.lane_id LIMIT 100;

-- name: temperature_excursions_by_carrier
-- weight: 0.2
WITH monitored AS (
    SELECT shipment_id, max(temperature_c) AS max_temperature_c FROM lake.sensor_readings
    WHERE reading_month = {month.name} GROUP BY shipment_id
)
SELECT ca.name, count(*) AS monitored_count, count(*) FILTER (WHERE m.max_temperature_c > 8) AS excursion_count,
    sum(CASE WHEN m.max_temperature_c > 8 THEN s.revenue ELSE 0 END) AS revenue_at_risk
FROM monitored m JOIN warehouse.shipments s ON s.shipment_id = m.shipment_id
JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id
GROUP BY ca.carrier_id, ca.name ORDER BY excursion_count DESC, ca.carrier_id LIMIT 40;

-- name: damage_by_commodity
-- weight: 0.2
SELECT ol.commodity, count(DISTINCT ol.order_id) AS order_count, sum(ol.amount) AS amount
FROM sales.order_lines ol
WHERE ol.order_id IN (
    SELECT s.order_id FROM warehouse.shipments s JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
    WHERE e.event_type = 'damaged' AND e.occurred_at >= {month.start} AND e.occurred_at < {month.end_time})
GROUP BY ol.commodity ORDER BY amount DESC, ol.commodity;

-- name: hub_closure_impact
-- weight: 0.25
SELECT cu.customer_id, cu.name, cu.account_owner, count(*) AS shipment_count, sum(s.revenue) AS revenue,
    min(o.promised_date) AS earliest_promised_date
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
JOIN sales.customers cu ON cu.customer_id = o.customer_id
WHERE EXISTS (SELECT 1 FROM routes.shipment_stops st WHERE st.shipment_id = s.shipment_id
    AND st.hub_id IN ({stop_hub.id}, {stop_hub2.id}) AND st.planned_at >= {shift.date-14})
GROUP BY cu.customer_id, cu.name, cu.account_owner ORDER BY revenue DESC, cu.customer_id LIMIT 100;

-- name: road_cost_and_fuel_price
-- weight: 0.15
SELECT h.region, to_char(s.ship_date, 'YYYY-MM') AS ship_month, count(*) AS shipment_count,
    round(sum(s.cost) / nullif(sum(round(CAST(s.distance_km AS numeric), 1)), 0), 4) AS cost_per_km,
    round(avg(f.price_per_litre), 3) AS average_fuel_price
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE l.mode = 'road' AND s.ship_date >= {month.first_day-150} AND s.ship_date < {month.end_day}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: unpaid_invoices_of_late_orders
-- weight: 0.1
SELECT cu.segment, i.currency, count(*) AS invoice_count, sum(i.amount) AS unpaid_amount
FROM lake.invoices i JOIN sales.customers cu ON cu.customer_id = i.customer_id
WHERE i.invoice_month = {month.name} AND i.paid_on IS NULL
    AND EXISTS (SELECT 1 FROM warehouse.shipments s WHERE s.order_id = i.order_id AND s.is_late)
GROUP BY cu.segment, i.currency ORDER BY cu.segment, i.currency;

-- name: hub_dwell_times
-- weight: 0.1
WITH ordered_events AS (
    SELECT hub_id, event_type, occurred_at,
        lead(occurred_at) OVER (PARTITION BY shipment_id ORDER BY occurred_at, event_id) AS next_event_at
    FROM events.carrier_events WHERE occurred_at >= {day.date-14} AND occurred_at < {day.date}
)
SELECT h.region, h.kind, count(*) AS arrival_count,
    round(avg(extract(epoch FROM e.next_event_at) - extract(epoch FROM e.occurred_at)) / 3600, 2) AS average_dwell_hours
FROM ordered_events e JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE e.event_type = 'arrived' AND e.next_event_at IS NOT NULL
GROUP BY h.region, h.kind ORDER BY h.region, h.kind;
