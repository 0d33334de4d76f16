-- Parameter domains of the finance and customer-care departments.

-- Invoices of the last six months, and a sample of the older ones.
-- name: bill
-- zipf_exponent: 0.7
SELECT invoice_id AS id, order_id, customer_id, invoice_month AS month, issued_on AS date, amount, currency
FROM lake.invoices
WHERE issued_on >= last_order_day() - 180 OR hash(invoice_id) % 20 = 0
ORDER BY shuffle(invoice_id) LIMIT 200000;

-- Accounts with a recent invoice. Callers are of every size, so popularity is independent of revenue.
-- name: account
-- zipf_exponent: 0.7
SELECT c.customer_id AS id, c.name
FROM sales.customers c
WHERE c.customer_id IN (SELECT customer_id FROM lake.invoices WHERE issued_on >= last_order_day() - 90)
ORDER BY shuffle(c.customer_id) LIMIT 200000;

-- Accounts with an invoice that is unpaid after 30 days, by descending balance.
-- name: debtor
-- zipf_exponent: 0.6
SELECT customer_id AS id FROM lake.invoices
WHERE paid_on IS NULL AND issued_on BETWEEN last_order_day() - 180 AND last_order_day() - 30
GROUP BY customer_id ORDER BY sum(amount) DESC, customer_id LIMIT 200000;

-- Shipments of the last six months with a damage, delay or customs event.
-- name: claim
-- zipf_exponent: 0.8
SELECT shipment_id AS id, order_id, customer_id, carrier_id, lane_id, ship_date AS date
FROM warehouse.shipments
WHERE ship_date >= last_order_day() - 180 AND shipment_id IN (
    SELECT shipment_id FROM events.carrier_events WHERE event_type IN ('damaged', 'delayed', 'customs_hold'))
ORDER BY shuffle(shipment_id) LIMIT 200000;

-- Recent shipments with a route and at least one carrier event.
-- name: inquiry
-- zipf_exponent: 0.9
SELECT shipment_id AS id, order_id
FROM warehouse.shipments
WHERE ship_date >= last_order_day() - 45
    AND shipment_id IN (SELECT shipment_id FROM routes.shipment_stops)
    AND shipment_id IN (SELECT shipment_id FROM events.carrier_events)
ORDER BY shuffle(shipment_id) LIMIT 200000;

-- name: owner
-- zipf_exponent: 0.5
SELECT account_owner AS name FROM sales.customers WHERE account_owner IS NOT NULL
GROUP BY account_owner ORDER BY count(*) DESC, account_owner;

-- name: currency
-- zipf_exponent: 0.8
SELECT currency AS code FROM lake.invoices GROUP BY currency ORDER BY count(*) DESC, currency;
