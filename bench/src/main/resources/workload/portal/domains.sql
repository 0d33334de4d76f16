-- Domains of the portal mix. The any_* domains cover the whole key range with little skew;
-- the mix uses them alongside the default domains, which favor hot keys.

-- name: any_order
-- zipf_exponent: 0.2
SELECT order_id AS id, customer_id, ordered_at::DATE AS date FROM sales.orders ORDER BY shuffle(order_id);

-- name: any_shipment
-- zipf_exponent: 0.2
SELECT shipment_id AS id FROM warehouse.shipments ORDER BY shuffle(shipment_id);

-- name: any_invoice
-- zipf_exponent: 0.2
SELECT invoice_id AS id FROM lake.invoices ORDER BY shuffle(invoice_id);

-- name: any_customer
-- zipf_exponent: 0.3
SELECT customer_id AS id FROM sales.customers ORDER BY shuffle(customer_id);

-- name: any_carrier
-- zipf_exponent: 0.2
SELECT carrier_id AS id FROM sales.carriers ORDER BY shuffle(carrier_id);

-- name: any_lane
-- zipf_exponent: 0.2
SELECT lane_id AS id FROM routes.lanes ORDER BY shuffle(lane_id);

-- name: any_hub
-- zipf_exponent: 0.2
SELECT hub_id AS id, code, left(city, 3) || '%' AS city_pattern FROM routes.hubs ORDER BY shuffle(hub_id);

-- A customer's six newest orders: the keys in an ORM's prefetch query.
-- name: order_page
-- zipf_exponent: 0.4
SELECT ids[1] AS id_a, ids[2] AS id_b, ids[3] AS id_c, ids[4] AS id_d, ids[5] AS id_e, ids[6] AS id_f
FROM (SELECT customer_id, list(order_id ORDER BY order_id DESC) AS ids
      FROM sales.orders GROUP BY customer_id HAVING count(*) >= 6)
ORDER BY shuffle(customer_id);

-- The lower bound of a live dashboard's time window, with a resolution of one minute.
-- name: live
-- zipf_exponent: 0.7
SELECT start, start::DATE AS date, strftime(start, '%Y-%m') AS month
FROM (SELECT last_order_day()::TIMESTAMP - to_minutes(range) AS start FROM range(240)) ORDER BY start DESC;

-- name: page
-- zipf_exponent: 2.5
SELECT (range * 10)::INTEGER AS row_offset FROM range(5) ORDER BY 1;
