-- Non-recurring shapes from search forms and pivot tables with user-selected columns and filters: 10% of the traffic.

-- name: order_search
-- weight: 2.5
SELECT o.order_id {{ , o.status ;; }} {{ , o.priority ;; }} {{ , o.ordered_at ;; , o.ordered_at::date AS order_date ;; }}
    {{ , o.promised_date ;; }} {{ , o.total_amount ;; , round(o.total_amount) AS rounded_amount ;; }}
    {{ , o.notes ;; , left(o.notes, 20) AS notes_prefix ;; }} {{ , c.name ;; , upper(c.name) AS customer_name ;; }}
    {{ , c.segment ;; , c.account_owner ;; , c.credit_limit ;; }}, {{ h.code ;; h.city ;; h.city, h.country ;; h.region }}
FROM sales.orders o
JOIN sales.customers c ON c.customer_id = o.customer_id
{{ JOIN ;; LEFT JOIN }} routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE o.customer_id = {account.id}
    {{ AND o.status <> 'cancelled' ;; AND o.status IN ('booked', 'in_transit', 'delivered') ;; }}
    {{ AND o.total_amount > 100 ;; AND o.priority <= 4 ;; AND o.ordered_at >= {day.start-8760} ;; }}
ORDER BY {{ o.ordered_at DESC, ;; o.total_amount DESC, ;; o.promised_date NULLS LAST, ;; }} o.order_id
LIMIT {{ 20 ;; 50 }};

-- name: shipment_pivot
-- weight: 2
SELECT {{ k.mode ;; k.country ;; k.name ;; k.is_active }} AS row_key,
    {{ s.ship_date ;; s.is_late ;; l.mode ;; CASE WHEN l.transit_hours > 48 THEN 'long' ELSE 'short' END }} AS column_key,
    count(*) AS shipment_count {{ , sum(s.revenue) AS revenue ;; , max(s.revenue) AS max_revenue ;; }}
    {{ , sum(s.cost) AS total_cost ;; , round(avg(s.cost), 2) AS average_cost ;; }} {{ , sum(s.revenue - s.cost) AS margin ;; }}
    {{ , sum(s.weight_kg) AS weight_kg ;; , max(s.weight_kg) AS max_weight_kg ;; }}
    {{ , count(DISTINCT s.customer_id) AS customer_count ;; , count(DISTINCT s.order_id) AS order_count ;; }}
    {{ , max(l.transit_hours) AS max_transit_hours ;; , max(s.distance_km) AS max_distance_km ;; }}
    {{ , count(s.delivered_at) AS delivered_count ;; }}
FROM warehouse.shipments s
{{ JOIN ;; LEFT JOIN }} sales.carriers k ON k.carrier_id = s.carrier_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
WHERE {{ s.ship_date = {day.date} ;; s.customer_id = {account.id} AND s.ship_date >= {account.last_invoice_date-90}
    ;; s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {day.date-3} AND {day.date} }}
    {{ AND s.weight_kg > 50 ;; AND s.revenue > s.cost ;; AND s.distance_km > 100 ;; }} {{ AND k.is_active ;; AND l.mode <> 'air' ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 ;; 3 DESC, 1, 2 }} LIMIT 100;

-- name: event_search
-- weight: 2.5
SELECT e.event_id, e.event_type {{ , e.occurred_at ;; , date_trunc('minute', e.occurred_at) AS event_minute ;; }}
    {{ , e.delay_minutes ;; , coalesce(e.delay_minutes, 0) AS delay ;; }} {{ , e.location_city ;; }} {{ , e.location_country ;; }}
    {{ , s.order_id ;; }} {{ , s.ship_date ;; , s.delivered_at ;; }} {{ , s.is_late ;; }} {{ , s.weight_kg ;; , s.revenue ;; }}
    {{ , h.code ;; , h.code, h.kind ;; , h.city ;; , h.region }}
FROM events.carrier_events e
{{ JOIN ;; LEFT JOIN }} warehouse.shipments s ON s.shipment_id = e.shipment_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE {{ e.shipment_id = {escalation.id} ;; e.shipment_id IN ({shipment.id}, {shipment2.id}, {shipment3.id}) ;; s.order_id = {order.id}
    ;; e.shipment_id BETWEEN {shipment.id} AND {shipment.id+20} }}
    {{ AND e.event_type <> 'picked_up' ;; AND e.event_type NOT IN ('arrived', 'departed') ;; }}
    {{ AND e.hub_id IS NOT NULL ;; AND e.location_country IS NOT NULL ;; }}
ORDER BY {{ e.occurred_at, ;; e.occurred_at DESC, ;; e.event_type, ;; e.shipment_id, ;; }} e.event_id {{ LIMIT 50 ;; }};

-- name: invoice_search
-- weight: 2
SELECT i.invoice_id, i.amount {{ , i.currency ;; }} {{ , i.issued_on ;; , i.invoice_month ;; , i.issued_on + 30 AS due_date ;; }}
    {{ , i.paid_on ;; , i.paid_on IS NOT NULL AS is_paid ;; , i.paid_on - i.issued_on AS days_to_pay ;; }}
    {{ , c.name ;; }} {{ , c.country ;; , c.segment ;; }} {{ , c.account_owner ;; , c.credit_limit ;; }}
    {{ , o.status ;; }} {{ , o.total_amount ;; , i.amount - o.total_amount AS difference ;; }} {{ , o.ordered_at ;; , o.promised_date ;; }}
FROM lake.invoices i
JOIN sales.customers c ON c.customer_id = i.customer_id
{{ JOIN ;; LEFT JOIN }} sales.orders o ON o.order_id = i.order_id
WHERE {{ i.customer_id = {account.id} AND i.issued_on >= {account.last_invoice_date-180} ;; i.invoice_id IN ({invoice.id}, {invoice2.id})
    ;; i.invoice_month = {any_invoice.month} AND i.invoice_id BETWEEN {any_invoice.id} AND {any_invoice.id+30} }}
    {{ AND i.amount >= 100 ;; AND i.currency IN ('EUR', 'USD', 'GBP') ;; AND c.segment <> 'government' ;; }}
ORDER BY {{ i.issued_on DESC, ;; i.amount DESC, ;; i.paid_on NULLS FIRST, ;; }} i.invoice_id LIMIT 50;

-- name: stop_search
-- weight: 1
SELECT st.shipment_id, st.stop_number {{ , st.planned_at ;; , st.planned_at::date AS planned_date ;; }}
    {{ , h.code ;; }} {{ , h.city ;; , h.city || ', ' || h.country AS location ;; }} {{ , h.kind ;; , h.region ;; }}
    {{ , s.order_id ;; }} {{ , s.customer_id ;; }} {{ , s.weight_kg ;; , s.distance_km ;; }} {{ , s.ship_date ;; , s.delivered_at ;; }}
    {{ , k.name ;; , k.mode ;; , k.name, k.mode }}
FROM routes.shipment_stops st
JOIN routes.hubs h ON h.hub_id = st.hub_id
JOIN warehouse.shipments s ON s.shipment_id = st.shipment_id
{{ JOIN ;; LEFT JOIN }} sales.carriers k ON k.carrier_id = s.carrier_id
WHERE {{ st.shipment_id = {routed_shipment.id} ;; st.shipment_id IN ({routed_shipment.id}, {routed_shipment2.id})
    ;; st.hub_id = {hub.id} AND st.planned_at BETWEEN {hour.start-48} AND {hour.start} }}
    {{ AND st.stop_number > 1 ;; AND k.is_active ;; AND s.weight_kg > 50 ;; }}
ORDER BY {{ st.planned_at, ;; st.planned_at DESC, ;; h.code, ;; }} st.shipment_id, st.stop_number LIMIT 40;
