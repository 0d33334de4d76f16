-- The screens of the receivables, claims and customer-care applications.

-- name: invoice_entity
-- weight: 6
select i1_0.invoice_id, i1_0.amount, i1_0.currency, i1_0.customer_id, i1_0.invoice_month, i1_0.issued_on,
    i1_0.order_id, i1_0.paid_on
from lake.invoices i1_0 where i1_0.invoice_id = {bill.id};

-- name: account_entity
-- weight: 5
SELECT "customers"."customer_id", "customers"."name", "customers"."segment", "customers"."country",
    "customers"."account_owner", "customers"."credit_limit", "customers"."created_at"
FROM "sales"."customers" WHERE "customers"."customer_id" = {account.id} ORDER BY "customers"."customer_id" ASC LIMIT 1;

-- name: invoice_document
-- weight: 6
SELECT i.invoice_id, i.issued_on, i.issued_on + 30 AS due_on, i.currency, c.name AS bill_to, c.country,
    l.line_number, l.commodity, l.quantity, l.amount
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
JOIN sales.order_lines l ON l.order_id = i.order_id
WHERE i.invoice_id = {bill.id} AND i.invoice_month = {bill.month}
ORDER BY l.line_number;

-- name: account_invoice_page
-- weight: 5
SELECT invoice_id, issued_on, amount, currency, CASE WHEN paid_on IS NULL THEN 'open' ELSE 'paid' END AS payment_status
FROM lake.invoices WHERE customer_id = {account.id}
ORDER BY issued_on DESC, invoice_id DESC LIMIT 25 OFFSET 0;

-- name: order_batch_load
-- weight: 3
select o1_0.order_id, o1_0.status, o1_0.total_amount, o1_0.promised_date, o1_0.notes, c1_0.customer_id, c1_0.name
from sales.orders o1_0 left join sales.customers c1_0 on c1_0.customer_id = o1_0.customer_id
where o1_0.order_id in ({bill.order_id}, {bill2.order_id}, {bill3.order_id}, {bill4.order_id}, {bill5.order_id})
order by o1_0.order_id;

-- name: remittance_match
-- weight: 2.5
SELECT i.invoice_id, c.name, i.amount, i.amount - {bill.amount} AS difference, i.paid_on
FROM lake.invoices i JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.customer_id = {bill.customer_id} AND i.currency = {bill.currency}
    AND i.issued_on BETWEEN {bill.date-10} AND {bill.date+10}
ORDER BY abs(i.amount - {bill.amount}), i.invoice_id LIMIT 5;

-- name: credit_check
-- weight: 3
SELECT c.customer_id, c.credit_limit,
    (SELECT coalesce(sum(i.amount), 0) FROM lake.invoices i
     WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL) AS receivables,
    (SELECT coalesce(sum(o.total_amount), 0) FROM sales.orders o
     WHERE o.customer_id = c.customer_id AND o.status IN ('open', 'booked', 'in_transit')) AS unbilled_amount
FROM sales.customers c WHERE c.customer_id = {account.id};

-- name: dunning_letter
-- weight: 2
SELECT i.invoice_id, i.issued_on, {day.date} - i.issued_on AS age_days, i.amount, i.currency, o.ordered_at, o.status
FROM lake.invoices i JOIN sales.orders o ON o.order_id = i.order_id
WHERE i.customer_id = {debtor.id} AND i.paid_on IS NULL
ORDER BY i.issued_on, i.invoice_id LIMIT 20;

-- name: disputed_invoice_charges
-- weight: 4
SELECT s.shipment_id, s.ship_date, ch.charge_type, count(*) AS charge_count, sum(ch.amount) AS charged_amount
FROM lake.invoices i
LEFT JOIN warehouse.shipments s ON s.order_id = i.order_id
LEFT JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
WHERE i.invoice_id = {bill.id}
GROUP BY s.shipment_id, s.ship_date, ch.charge_type ORDER BY 1, 3;

-- name: three_way_match
-- weight: 2.5
SELECT o.order_id, o.total_amount, billed.amount AS billed_amount, shipped.revenue, shipped.shipment_count
FROM sales.orders o
LEFT JOIN (SELECT order_id, sum(amount) AS amount FROM lake.invoices GROUP BY order_id) billed
    ON billed.order_id = o.order_id
LEFT JOIN (SELECT order_id, sum(revenue) AS revenue, count(*) AS shipment_count
           FROM warehouse.shipments GROUP BY order_id) shipped ON shipped.order_id = o.order_id
WHERE o.order_id = {bill.order_id};

-- name: fuel_surcharge_audit
-- weight: 2
SELECT s.shipment_id, s.distance_km, h.region, f.price_per_litre,
    (SELECT sum(ch.amount) FROM warehouse.shipment_charges ch
     WHERE ch.shipment_id = s.shipment_id AND ch.charge_type = 'fuel') AS fuel_surcharge
FROM warehouse.shipments s
JOIN routes.lanes l ON l.lane_id = s.lane_id
JOIN routes.hubs h ON h.hub_id = l.from_hub_id
LEFT JOIN lake.fuel_prices f ON f.region = h.region AND f.price_date = s.ship_date
WHERE s.shipment_id = {shipment.id};

-- name: delivery_inquiry
-- weight: 6
SELECT s.shipment_id, k.name AS carrier, s.delivered_at, e.event_type, e.occurred_at, e.location_city
FROM warehouse.shipments s
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
WHERE s.order_id = {inquiry.order_id}
ORDER BY e.occurred_at DESC NULLS LAST, e.event_id DESC, s.shipment_id LIMIT 10;

-- name: planned_and_actual_stops
-- weight: 3.5
SELECT p.stop_number, h.city, h.country, p.planned_at, max(e.occurred_at) AS last_scan_at
FROM routes.shipment_stops p
JOIN routes.hubs h ON h.hub_id = p.hub_id
LEFT JOIN events.carrier_events e ON e.shipment_id = p.shipment_id AND e.hub_id = p.hub_id
WHERE p.shipment_id = {inquiry.id}
GROUP BY p.stop_number, h.city, h.country, p.planned_at ORDER BY p.stop_number;

-- name: claim_events
-- weight: 4
SELECT "carrier_events"."event_id", "carrier_events"."event_type", "carrier_events"."occurred_at",
    "carrier_events"."delay_minutes", "carrier_events"."location_city", "carrier_events"."location_country"
FROM "events"."carrier_events"
WHERE ("carrier_events"."shipment_id" = {claim.id} AND NOT ("carrier_events"."event_type" IN ('departed', 'arrived')))
ORDER BY "carrier_events"."occurred_at" ASC, "carrier_events"."event_id" ASC;

-- name: claim_eligibility
-- weight: 3
SELECT s.shipment_id, c.name, c.segment, o.promised_date, CAST(s.delivered_at AS date) - o.promised_date AS days_late,
    EXISTS (SELECT 1 FROM warehouse.shipment_charges ch
            WHERE ch.shipment_id = s.shipment_id AND ch.charge_type = 'insurance') AS is_insured,
    EXISTS (SELECT 1 FROM events.carrier_events e
            WHERE e.shipment_id = s.shipment_id AND e.event_type = 'damaged') AS is_damaged
FROM warehouse.shipments s
JOIN sales.orders o ON o.order_id = s.order_id
JOIN sales.customers c ON c.customer_id = o.customer_id
WHERE s.shipment_id = {claim.id};

-- name: claim_sensor_evidence
-- weight: 2
SELECT CAST(read_at AS date) AS reading_date, count(*) AS reading_count, min(temperature_c) AS min_temperature_c,
    max(temperature_c) AS max_temperature_c, max(shock_g) AS max_shock_g
FROM lake.sensor_readings
WHERE shipment_id = {sensor_shipment.id} AND reading_month >= {sensor_shipment.month}
GROUP BY 1 ORDER BY 1;

-- name: order_audit_trail
-- weight: 2.5
SELECT 'ordered' AS entry_type, order_id AS reference_id, CAST(ordered_at AS date) AS entry_date, total_amount AS amount
FROM sales.orders WHERE order_id = {bill.order_id}
UNION ALL
SELECT 'shipped', shipment_id, ship_date, revenue FROM warehouse.shipments WHERE order_id = {bill.order_id}
UNION ALL
SELECT 'invoiced', invoice_id, issued_on, amount FROM lake.invoices WHERE order_id = {bill.order_id}
ORDER BY entry_date, entry_type, reference_id;

-- name: caller_recent_orders
-- weight: 4
SELECT t.order_id, t.ordered_at, t.status, origin.city AS origin_city, destination.city AS destination_city,
    i.invoice_id, i.paid_on
FROM (SELECT order_id, ordered_at, status, origin_hub_id, destination_hub_id FROM sales.orders
      WHERE customer_id = {account.id} ORDER BY ordered_at DESC, order_id DESC LIMIT 10) AS t
JOIN routes.hubs origin ON origin.hub_id = t.origin_hub_id
JOIN routes.hubs destination ON destination.hub_id = t.destination_hub_id
LEFT JOIN lake.invoices i ON i.order_id = t.order_id
ORDER BY t.ordered_at DESC, t.order_id DESC, i.invoice_id;

-- name: account_statement
-- weight: 2
SELECT invoice_id, issued_on, currency, amount,
    sum(CASE WHEN paid_on IS NULL THEN amount ELSE 0 END)
        OVER (PARTITION BY currency ORDER BY issued_on, invoice_id) AS running_balance
FROM lake.invoices
WHERE customer_id = {bill.customer_id} AND invoice_month = {bill.month}
ORDER BY issued_on, invoice_id LIMIT 100;
