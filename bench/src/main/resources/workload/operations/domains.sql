-- Additional parameter domains of the operations mix (model-written).

-- name: routed_shipment
-- zipf_exponent: 0.5
SELECT shipment_id AS id FROM routes.shipment_stops
GROUP BY shipment_id ORDER BY shuffle(shipment_id) LIMIT 200000;

-- name: tracked_shipment
-- zipf_exponent: 0.5
SELECT shipment_id AS id, order_id FROM warehouse.shipments
WHERE shipment_id IN (SELECT shipment_id FROM events.carrier_events)
    AND (ship_date >= last_order_day() - 120 OR hash(shipment_id) % 20 = 0)
ORDER BY shuffle(shipment_id) LIMIT 200000;

-- name: hub_pair
-- zipf_exponent: 0.5
SELECT origin_id, destination_id
FROM (SELECT DISTINCT a.from_hub_id AS origin_id, b.to_hub_id AS destination_id
    FROM routes.lanes a JOIN routes.lanes b ON b.from_hub_id = a.to_hub_id
    WHERE a.from_hub_id <> b.to_hub_id)
ORDER BY shuffle(origin_id::BIGINT * 10000 + destination_id) LIMIT 50000;

-- name: stop_hub
-- zipf_exponent: 0.8
SELECT hub_id AS id FROM routes.shipment_stops GROUP BY hub_id ORDER BY count(*) DESC, hub_id;

-- The start of an eight-hour shift in the last week.
-- name: shift
-- zipf_exponent: 1.5
SELECT start, start::DATE AS date, strftime(start, '%Y-%m') AS month
FROM (SELECT last_order_day()::TIMESTAMP - to_hours(10 + 8 * range) AS start FROM range(21))
ORDER BY start DESC;
