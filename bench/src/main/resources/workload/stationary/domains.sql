-- The keys of the stationary mix. Of the look-ups by one, about a third ask for the 500 keys that the writers change,
-- which lie in the tiles' windows; a third for other keys of the last quarter; and a third for keys of any age.

-- name: order
-- zipf_exponent: 0.9
SELECT id, date FROM (
    SELECT id, date, min(tier) AS tier FROM (
        (SELECT order_id AS id, ordered_at::DATE AS date, 1 AS tier FROM sales.orders
         WHERE ordered_at::DATE BETWEEN last_order_day() - 15 AND last_order_day() - 14 ORDER BY shuffle(id) LIMIT 500)
        UNION ALL (SELECT order_id AS id, ordered_at::DATE, 2 FROM sales.orders
         WHERE ordered_at >= last_order_day() - 90 ORDER BY shuffle(id) LIMIT 20000)
        UNION ALL (SELECT order_id AS id, ordered_at::DATE, 3 FROM sales.orders ORDER BY shuffle(id) LIMIT 400000))
    GROUP BY ALL)
ORDER BY tier, shuffle(id);

-- name: shipment
-- zipf_exponent: 0.9
SELECT id, date, strftime(date, '%Y-%m') AS month, strftime(date + 3, '%Y-%m') AS arrival_month FROM (
    SELECT id, date, min(tier) AS tier FROM (
        (SELECT shipment_id AS id, ship_date AS date, 1 AS tier FROM warehouse.shipments
         WHERE ship_date BETWEEN last_order_day() - 17 AND last_order_day() - 14 ORDER BY shuffle(id) LIMIT 500)
        UNION ALL (SELECT shipment_id AS id, ship_date, 2 FROM warehouse.shipments
         WHERE ship_date >= last_order_day() - 90 ORDER BY shuffle(id) LIMIT 20000)
        UNION ALL (SELECT shipment_id AS id, ship_date, 3 FROM warehouse.shipments ORDER BY shuffle(id) LIMIT 400000))
    GROUP BY ALL)
ORDER BY tier, shuffle(id);

-- name: invoice
-- zipf_exponent: 0.9
SELECT id, month FROM (
    SELECT id, month, min(tier) AS tier FROM (
        (SELECT invoice_id AS id, invoice_month AS month, 1 AS tier FROM lake.invoices
         WHERE issued_on BETWEEN last_order_day() - 20 AND last_order_day() - 14 ORDER BY shuffle(id) LIMIT 500)
        UNION ALL (SELECT invoice_id AS id, invoice_month, 2 FROM lake.invoices
         WHERE issued_on >= last_order_day() - 90 ORDER BY shuffle(id) LIMIT 20000)
        UNION ALL (SELECT invoice_id AS id, invoice_month, 3 FROM lake.invoices ORDER BY shuffle(id) LIMIT 400000))
    GROUP BY ALL)
ORDER BY tier, shuffle(id);

-- All customers with an order; the largest sign in most often.
-- name: customer
-- zipf_exponent: 0.7
SELECT customer_id AS id FROM sales.orders GROUP BY customer_id ORDER BY count(*) DESC, customer_id LIMIT 400000;

-- name: sensor_shipment
-- zipf_exponent: 0.7
SELECT shipment_id AS id, min(reading_month) AS month, max(reading_month) AS last_month
FROM lake.sensor_readings WHERE hash(shipment_id) % 4 = 0 GROUP BY shipment_id ORDER BY shuffle(shipment_id) LIMIT 100000;
