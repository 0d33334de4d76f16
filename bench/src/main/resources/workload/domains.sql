-- The values of query parameters, read from the dataset with DuckDB. Each statement lists the rows
-- of one domain from the most to the least popular; rank r is drawn with a probability proportional
-- to r to the power of -zipf_exponent. A template names a column as {domain.column}, and may add
-- days to a date or hours to a timestamp: {day.date-7}.

-- name: order
-- zipf_exponent: 0.8
SELECT order_id AS id, ordered_at::DATE AS date, strftime(ordered_at, '%Y-%m') AS month,
    strftime(ordered_at + INTERVAL 1 MONTH, '%Y-%m') AS next_month
FROM sales.orders
WHERE ordered_at >= last_order_day() - 90 OR hash(order_id) % 50 = 0
ORDER BY shuffle(order_id) LIMIT 200000;

-- name: shipment
-- zipf_exponent: 0.8
SELECT shipment_id AS id, ship_date AS date, strftime(ship_date, '%Y-%m') AS month,
       strftime(ship_date + INTERVAL 1 MONTH, '%Y-%m') AS next_month
FROM warehouse.shipments
WHERE ship_date >= last_order_day() - 60 OR hash(shipment_id) % 50 = 0
ORDER BY shuffle(shipment_id) LIMIT 200000;

-- name: sensor_shipment
-- zipf_exponent: 0.8
SELECT shipment_id AS id, min(reading_month) AS month
FROM lake.sensor_readings
WHERE read_at >= last_order_day() - 120
GROUP BY shipment_id
ORDER BY shuffle(shipment_id) LIMIT 200000;

-- name: invoice
-- zipf_exponent: 0.8
SELECT invoice_id AS id
FROM lake.invoices
WHERE issued_on >= last_order_day() - 120 OR hash(invoice_id) % 50 = 0
ORDER BY shuffle(invoice_id) LIMIT 200000;

-- Large customers, carriers and hubs are also the ones that are asked about most.
-- name: customer
-- zipf_exponent: 0.8
SELECT customer_id AS id FROM sales.orders
GROUP BY customer_id HAVING max(ordered_at) >= last_order_day() - 30
ORDER BY count(*) DESC, customer_id LIMIT 200000;

-- name: carrier
-- zipf_exponent: 0.8
SELECT carrier_id AS id FROM warehouse.shipments GROUP BY carrier_id ORDER BY count(*) DESC, carrier_id;

-- name: hub
-- zipf_exponent: 0.8
SELECT h.hub_id AS id, h.code, h.city
FROM routes.hubs h LEFT JOIN sales.orders o ON o.origin_hub_id = h.hub_id
GROUP BY ALL ORDER BY count(*) DESC, h.hub_id;

-- name: lane
-- zipf_exponent: 0.8
SELECT lane_id AS id FROM warehouse.shipments GROUP BY lane_id ORDER BY count(*) DESC, lane_id;

-- name: day
-- zipf_exponent: 1.2
SELECT date, date::TIMESTAMP AS start, strftime(date, '%Y-%m') AS month,
    strftime(date - INTERVAL 1 MONTH, '%Y-%m') AS previous_month
FROM (SELECT last_order_day() - 1 - range::INTEGER AS date FROM range(365)) ORDER BY date DESC;

-- name: hour
-- zipf_exponent: 1.0
SELECT last_order_day()::TIMESTAMP - to_hours(1 + range) AS start FROM range(720) ORDER BY start DESC;

-- name: month
-- zipf_exponent: 1.0
SELECT strftime(first_day, '%Y-%m') AS name, first_day::DATE AS first_day,
    (first_day + INTERVAL 1 MONTH)::DATE AS end_day, (first_day - INTERVAL 2 MONTH)::DATE AS quarter_first_day,
    first_day::TIMESTAMP AS start, (first_day + INTERVAL 1 MONTH)::TIMESTAMP AS end_time,
    strftime(first_day + INTERVAL 1 MONTH, '%Y-%m') AS next_name
FROM (SELECT date_trunc('month', last_order_day()) - to_months(1 + range::INTEGER) AS first_day FROM range(24))
ORDER BY first_day DESC;

-- name: region
-- zipf_exponent: 0.8
SELECT region AS name FROM routes.hubs GROUP BY region ORDER BY count(*) DESC, region;

-- name: segment
-- zipf_exponent: 0.5
SELECT segment AS name FROM sales.customers GROUP BY segment ORDER BY count(*), segment;

-- name: country
-- zipf_exponent: 0.8
SELECT country AS code FROM sales.customers GROUP BY country ORDER BY count(*) DESC, country;

-- name: mode
-- zipf_exponent: 0.8
SELECT mode AS name FROM sales.carriers GROUP BY mode ORDER BY count(*) DESC, mode;

-- name: commodity
-- zipf_exponent: 0.8
SELECT commodity AS name FROM sales.order_lines GROUP BY commodity ORDER BY count(*) DESC, commodity;

-- A domain with a clock has one row per second, and yields the row of the clock's current second.

-- The present of a simulated week, two weeks before the dataset ends. It advances a minute per second.
-- name: now
-- clock: run
SELECT time, time::DATE AS date, time::DATE::TIMESTAMP AS midnight, strftime(time, '%Y-%m') AS month,
    strftime(time - INTERVAL 1 MONTH, '%Y-%m') AS previous_month
FROM (SELECT (last_order_day() - 14)::TIMESTAMP + to_minutes(540 + range) AS time FROM range(10080)) ORDER BY time;

-- Windows over the rows that a writer has just inserted, which include its next second or two.
-- name: new_orders
-- clock: orders
SELECT first_write_time() + to_seconds(range - 5) AS start, first_write_time() + to_seconds(range + 2) AS end_time
FROM range(86400) ORDER BY start;

-- name: new_events
-- clock: events
SELECT first_write_time() + to_seconds(range - 3) AS start, first_write_time() + to_seconds(range + 2) AS end_time
FROM range(86400) ORDER BY start;

-- name: new_stops
-- clock: stops
SELECT first_write_time() + to_seconds(range - 8) AS start, first_write_time() + to_seconds(range + 2) AS end_time
FROM range(86400) ORDER BY start;
