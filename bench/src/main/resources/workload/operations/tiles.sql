-- Dashboard tiles of the operations mix (model-written): control-tower screens, scorecards and alarms.

-- name: events_per_hour
-- weight: 2
SELECT date_trunc('hour', occurred_at) AS event_hour, event_type, count(*) AS event_count
FROM events.carrier_events WHERE occurred_at >= {shift.start} AND occurred_at < {shift.start+8}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: exception_queue
-- weight: 2.5
SELECT e.event_id, e.occurred_at, e.event_type, e.delay_minutes, e.shipment_id, ca.name AS carrier,
    cu.name AS customer, o.priority, o.promised_date
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.orders o ON o.order_id = s.order_id
JOIN sales.customers cu ON cu.customer_id = o.customer_id
JOIN sales.carriers ca ON ca.carrier_id = e.carrier_id
WHERE e.event_type IN ('delayed', 'damaged', 'customs_hold')
    AND e.occurred_at >= {shift.start} AND e.occurred_at < {shift.start+8}
ORDER BY o.priority, e.occurred_at DESC, e.event_id LIMIT 50;

-- name: hub_delay_ranking
-- weight: 2
SELECT h.code, h.city, count(*) AS delay_count, sum(e.delay_minutes) AS delay_minutes
FROM events.carrier_events e JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE h.region = {region.name} AND e.event_type = 'delayed' AND e.occurred_at >= {shift.start-16}
    AND e.occurred_at < {shift.start+8}
GROUP BY h.hub_id, h.code, h.city ORDER BY delay_count DESC, h.hub_id LIMIT 15;

-- name: hub_arrival_board
-- weight: 2.5
SELECT st.planned_at, st.shipment_id, st.stop_number, ca.name AS carrier, s.weight_kg
FROM routes.shipment_stops st
JOIN warehouse.shipments s ON s.shipment_id = st.shipment_id
JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id
WHERE st.hub_id = {stop_hub.id} AND st.planned_at >= {shift.start} AND st.planned_at < {shift.start+72}
ORDER BY st.planned_at, st.shipment_id, st.stop_number LIMIT 40;

-- name: order_backlog
-- weight: 1.5
SELECT status, priority, count(*) AS order_count, min(ordered_at) AS oldest_ordered_at
FROM sales.orders WHERE ordered_at >= {shift.date-5} AND status IN ('open', 'booked')
GROUP BY status, priority ORDER BY status, priority;

-- name: departures_by_mode
-- weight: 1.5
SELECT l.mode, count(*) AS shipment_count, round(sum(s.weight_kg) / 1000, 1) AS tonnes,
    count(DISTINCT s.carrier_id) AS carrier_count
FROM warehouse.shipments s JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE s.ship_date = {shift.date} GROUP BY l.mode ORDER BY l.mode;

-- name: bi_carrier_on_time_trend
-- weight: 2
SELECT CAST(DATE_TRUNC('week', CAST("shipments"."ship_date" AS TIMESTAMP)) AS DATE) AS "twk:ship_date:ok",
    SUM(1) AS "cnt:shipments:ok",
    ROUND(100.0 * SUM(CASE WHEN NOT "shipments"."is_late" THEN 1 ELSE 0 END)
        / NULLIF(COUNT("shipments"."is_late"), 0), 1) AS "usr:On Time:ok"
FROM "warehouse"."shipments" "shipments"
WHERE (("shipments"."carrier_id" = {carrier.id}) AND ("shipments"."ship_date" >= {day.date-28})
    AND ("shipments"."ship_date" <= {day.date}))
GROUP BY 1 ORDER BY 1;

-- name: carrier_exception_kpis
-- weight: 1.5
SELECT count(DISTINCT shipment_id) AS shipment_count,
    count(*) FILTER (WHERE event_type = 'delayed') AS delay_count,
    count(*) FILTER (WHERE event_type = 'damaged') AS damage_count,
    round(avg(delay_minutes), 1) AS average_delay_minutes, max(occurred_at) AS last_event_at
FROM events.carrier_events WHERE carrier_id = {carrier.id} AND occurred_at >= {shift.start-72};

-- name: shipments_without_recent_events
-- weight: 1
SELECT s.shipment_id, s.ship_date, s.lane_id, cu.name AS customer
FROM warehouse.shipments s JOIN sales.customers cu ON cu.customer_id = s.customer_id
WHERE s.carrier_id = {carrier.id} AND s.delivered_at IS NULL
    AND s.ship_date BETWEEN {shift.date-21} AND {shift.date-1}
    AND NOT EXISTS (SELECT 1 FROM events.carrier_events e
        WHERE e.shipment_id = s.shipment_id AND e.occurred_at >= {shift.start-4} AND e.occurred_at < {shift.start+8})
ORDER BY s.ship_date, s.shipment_id LIMIT 50;

-- name: sensor_alarms
-- weight: 1
SELECT r.shipment_id, ca.name AS carrier, count(*) AS alarm_count, max(r.temperature_c) AS max_temperature_c,
    max(r.shock_g) AS max_shock_g, max(r.read_at) AS last_alarm_at
FROM lake.sensor_readings r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.carriers ca ON ca.carrier_id = s.carrier_id
WHERE r.reading_month = {shift.month} AND r.read_at >= {shift.start} AND r.read_at < {shift.start+8}
    AND (r.temperature_c > 8 OR r.shock_g > 3)
GROUP BY r.shipment_id, ca.name ORDER BY last_alarm_at DESC, r.shipment_id LIMIT 30;

-- name: bi_customs_holds_by_country
-- weight: 1.2
SELECT "source"."country" AS "country", COUNT(*) AS "count"
FROM (SELECT COALESCE("events"."carrier_events"."location_country", 'unknown') AS "country",
        "events"."carrier_events"."event_type" AS "event_type",
        "events"."carrier_events"."occurred_at" AS "occurred_at"
    FROM "events"."carrier_events") AS "source"
WHERE ("source"."event_type" = 'customs_hold') AND ("source"."occurred_at" >= {shift.start-24})
    AND ("source"."occurred_at" < {shift.start+8})
GROUP BY "source"."country" ORDER BY "count" DESC, "source"."country" ASC;

-- name: fuel_price_trend
-- weight: 0.8
SELECT price_date, price_per_litre,
    price_per_litre - lag(price_per_litre) OVER (ORDER BY price_date) AS daily_change
FROM lake.fuel_prices WHERE region = {region.name} AND price_date BETWEEN {day.date-30} AND {day.date}
ORDER BY price_date;

-- name: bi_carrier_filter_values
-- weight: 1
SELECT "carriers"."name" AS "name" FROM "sales"."carriers" "carriers"
WHERE ("carriers"."is_active" AND ("carriers"."mode" = {mode.name})) GROUP BY 1 ORDER BY 1 ASC LIMIT 1000;
