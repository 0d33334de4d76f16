-- The keys of the holdout mix. Popularity falls with the distance from the clock's first day, times a random factor
-- with a long tail, so the hottest keys lie in the tiles' windows and keys of every age are asked for.

-- name: order
-- zipf_exponent: 0.95
SELECT order_id AS id, ordered_at::DATE AS date FROM sales.orders
ORDER BY (1 + abs(last_order_day() - 14 - date)) * pow(1 + shuffle(id) % 100000, 0.6), id LIMIT 500000;

-- name: shipment
-- zipf_exponent: 0.95
SELECT shipment_id AS id, ship_date AS date FROM warehouse.shipments
ORDER BY (1 + abs(last_order_day() - 15 - date)) * pow(1 + shuffle(id) % 100000, 0.6), id LIMIT 500000;

-- name: invoice
-- zipf_exponent: 0.85
SELECT invoice_id AS id, invoice_month AS month FROM lake.invoices
ORDER BY (1 + abs(last_order_day() - 16 - issued_on)) * pow(1 + shuffle(id) % 100000, 0.6), id LIMIT 500000;

-- Audits and claims ask for any key with equal probability.
-- name: archived_shipment
-- zipf_exponent: 0
SELECT shipment_id AS id, strftime(ship_date, '%Y-%m') AS month, strftime(least(ship_date + 4, last_order_day()), '%Y-%m') AS last_month
FROM warehouse.shipments WHERE ship_date <= last_order_day() ORDER BY shuffle(id + 1) LIMIT 400000;

-- name: archived_order
-- zipf_exponent: 0
SELECT order_id AS id FROM sales.orders ORDER BY shuffle(id + 1) LIMIT 400000;

-- name: customer
-- zipf_exponent: 0.75
SELECT customer_id AS id FROM lake.invoices GROUP BY customer_id ORDER BY sum(amount) DESC, customer_id LIMIT 400000;

-- name: owner
-- zipf_exponent: 0.4
SELECT DISTINCT account_owner AS name FROM sales.customers WHERE account_owner IS NOT NULL ORDER BY shuffle(name);
