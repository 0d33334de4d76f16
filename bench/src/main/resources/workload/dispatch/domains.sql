-- Additional parameter domains of the dispatch mix. A zipf_exponent of 0 draws keys uniformly.

-- name: any_order
-- zipf_exponent: 0
SELECT order_id AS id FROM sales.orders ORDER BY shuffle(order_id) LIMIT 500000;

-- name: any_shipment
-- zipf_exponent: 0
SELECT shipment_id AS id FROM warehouse.shipments ORDER BY shuffle(shipment_id) LIMIT 500000;

-- name: any_invoice
-- zipf_exponent: 0
SELECT invoice_id AS id, invoice_month AS month FROM lake.invoices ORDER BY shuffle(invoice_id) LIMIT 500000;

-- name: account
-- zipf_exponent: 0.3
SELECT customer_id AS id, max(issued_on) AS last_invoice_date
FROM lake.invoices GROUP BY customer_id ORDER BY shuffle(customer_id) LIMIT 200000;

-- Hot keys: shipments with a recent exception event.
-- name: escalation
-- zipf_exponent: 1.1
SELECT shipment_id AS id FROM events.carrier_events
WHERE event_type IN ('delayed', 'damaged', 'customs_hold') AND occurred_at >= last_order_day() - 7
GROUP BY shipment_id ORDER BY shuffle(shipment_id) LIMIT 2000;

-- name: routed_shipment
-- zipf_exponent: 0.7
SELECT shipment_id AS id FROM routes.shipment_stops WHERE planned_at >= last_order_day() - 21
GROUP BY shipment_id ORDER BY shuffle(shipment_id) LIMIT 200000;

-- The date of a dashboard refresh: one of the dataset's last three days.
-- name: refresh
-- zipf_exponent: 2.0
SELECT date, date::TIMESTAMP AS start, strftime(date - 6, '%Y-%m') AS week_start_month
FROM (SELECT last_order_day() - range::INTEGER AS date FROM range(3)) ORDER BY date DESC;

-- The start of a sliding time range: any second from 24 to 12 hours before the dataset's last date.
-- name: time_range
-- zipf_exponent: 0
SELECT last_order_day()::TIMESTAMP - to_seconds(43200 + range) AS start FROM range(43200) ORDER BY start DESC;
