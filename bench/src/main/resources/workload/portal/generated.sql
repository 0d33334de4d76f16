-- Query builders and search forms, whose shapes do not recur: 10% of the traffic.
-- Each template has more than a million structural combinations.

-- name: builder_shipment_pivot
-- weight: 3
SELECT {{ k.mode ;; k.country ;; k.name ;; k.is_active ;; c.segment ;; c.country ;; coalesce(c.account_owner, 'unassigned') }} AS "row",
    {{ s.ship_date ;; s.is_late ;; l.mode ;; CAST(DATE_TRUNC('week', s.ship_date) AS DATE)
    ;; CAST(EXTRACT(DOW FROM s.ship_date) AS INTEGER) ;; CASE WHEN l.transit_hours > 48 THEN 'long' ELSE 'short' END }} AS "column",
    {{ COUNT(*) ;; SUM(s.revenue) ;; SUM(s.cost) ;; SUM(s.revenue - s.cost) ;; SUM(s.weight_kg) ;; COUNT(DISTINCT s.order_id) }} AS "measure"
    {{ , {{ MIN ;; MAX ;; AVG }}({{ s.revenue ;; s.cost ;; s.weight_kg ;; l.transit_hours }}) AS "comparison" ;; }}
    {{ , SUM(CASE WHEN s.is_late THEN 1 ELSE 0 END) AS "late" ;; , COUNT(s.delivered_at) AS "delivered" ;; , MAX(s.distance_km) AS "distance" ;; }}
FROM warehouse.shipments s {{ INNER ;; LEFT }} JOIN sales.carriers k ON s.carrier_id = k.carrier_id
{{ INNER ;; LEFT }} JOIN sales.customers c ON s.customer_id = c.customer_id LEFT JOIN routes.lanes l ON s.lane_id = l.lane_id
WHERE {{ s.customer_id = {any_customer.id} ;; s.customer_id IN ({any_customer.id}, {any_customer2.id}, {any_customer3.id})
    ;; s.customer_id = {customer.id} AND s.ship_date BETWEEN {day.date-14} AND {day.date}
    ;; s.carrier_id = {any_carrier.id} AND s.ship_date >= {live.date-14}
    ;; s.lane_id = {any_lane.id} AND s.ship_date >= {day.date-365} ;; s.ship_date = {day.date} }}
    {{ AND s.delivered_at IS NOT NULL ;; AND s.revenue > s.cost ;; AND s.weight_kg >= 100 ;; AND s.distance_km > 500 ;; }}
    {{ AND k.is_active ;; AND k.mode IN ({mode.name}, {mode2.name}) ;; AND c.segment <> {segment.name} ;; }}
GROUP BY 1, 2 {{ HAVING COUNT(*) > 1 ;; }} ORDER BY {{ 1, 2 ;; 2, 1 ;; 3 DESC, 1, 2 }} LIMIT 1000;

-- name: builder_order_search
-- weight: 3
SELECT o.order_id, o.ordered_at {{ , o.status ;; }} {{ , o.total_amount ;; }} {{ , o.promised_date ;; , o.priority ;; , o.notes ;; }},
    {{ h.code ;; h.city ;; h.city, h.country ;; h.city || ', ' || h.country AS location }}
    {{ , (SELECT count(*) FROM sales.order_lines u WHERE u.order_id = o.order_id) AS line_count
    ;; , (SELECT max(u.delivered_at) FROM warehouse.shipments u WHERE u.order_id = o.order_id) AS delivered_at ;; }}
FROM sales.orders o {{ INNER ;; LEFT OUTER }} JOIN routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE {{ o.customer_id = {any_customer.id} ;; o.customer_id IN ({any_customer.id}, {any_customer2.id}) AND o.ordered_at >= {day.date-365}
    ;; o.customer_id = {customer.id} AND o.ordered_at BETWEEN {day.start-168} AND {day.start}
    ;; o.order_id IN ({order_page.id_a}, {order_page.id_b}, {order_page.id_c}, {order_page.id_d}) }}
    {{ AND o.status <> 'cancelled' ;; AND o.status IN ('in_transit', 'delivered') ;; AND o.status = 'delivered' ;; }}
    {{ AND o.priority <= 3 ;; AND o.total_amount > 500 ;; AND h.region = {region.name} ;; AND (o.notes IS NULL OR o.notes NOT ILIKE '%fragile%') ;; }}
    {{ AND EXISTS (SELECT 1 FROM warehouse.shipments s WHERE s.order_id = o.order_id {{ AND s.is_late ;; AND s.delivered_at IS NOT NULL ;; }})
    ;; AND {{ NOT ;; }} EXISTS (SELECT 1 FROM lake.invoices i WHERE i.order_id = o.order_id {{ AND i.paid_on IS NULL ;; }})
    ;; AND o.order_id IN (SELECT l.order_id FROM sales.order_lines l WHERE {{ l.commodity = {commodity.name} ;; l.quantity > 5 }}) ;; }}
ORDER BY {{ o.ordered_at DESC ;; o.total_amount DESC ;; o.promised_date NULLS LAST ;; h.city }}, o.order_id
{{ LIMIT 25 ;; LIMIT 10 OFFSET {page.row_offset} ;; FETCH FIRST 50 ROWS ONLY }};

-- name: builder_event_chart
-- weight: 2
SELECT {{ DATE_TRUNC('hour', occurred_at) ;; CAST(occurred_at AS DATE) ;; EXTRACT(HOUR FROM occurred_at) ;; event_type ;; location_country }} AS x_axis,
    {{ carrier ;; mode ;; region ;; kind ;; coalesce(city, location_city) ;; delay_minutes > 60 }} AS series,
    {{ COUNT(*) ;; COUNT(DISTINCT shipment_id) ;; COUNT(DISTINCT hub_id) ;; COUNT(delay_minutes) ;; SUM(coalesce(delay_minutes, 0)) }} AS metric
    {{ , {{ MIN ;; MAX ;; AVG }}(delay_minutes) AS delay ;; }} {{ , {{ MIN ;; MAX }}(occurred_at) AS event_time ;; }}
    {{ , COUNT(*) FILTER (WHERE event_type = 'delayed') AS delayed_count ;; }}
FROM (SELECT e.*, k.name AS carrier, k.mode, k.is_active, h.region, h.kind, h.city FROM events.carrier_events e
      {{ INNER ;; LEFT }} JOIN sales.carriers k ON k.carrier_id = e.carrier_id
      {{ INNER ;; LEFT }} JOIN routes.hubs h ON h.hub_id = e.hub_id) AS virtual_table
WHERE {{ carrier_id = {any_carrier.id} AND occurred_at >= {live.start-72}
    ;; carrier_id IN ({carrier.id}, {any_carrier.id}) AND occurred_at >= {day.start} AND occurred_at < {day.start+24}
    ;; occurred_at >= {hour.start-2} AND occurred_at < {hour.start} ;; shipment_id IN ({shipment.id}, {shipment2.id}, {any_shipment.id}) }}
    {{ AND event_type IN ('delayed', 'customs_hold') ;; AND event_type NOT IN ('picked_up', 'delivered') ;; AND location_city IS NOT NULL ;; }}
    {{ AND region = {region.name} ;; AND kind <> 'depot' ;; AND is_active ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 ;; metric DESC, 1, 2 }} LIMIT 500;

-- name: builder_invoice_summary
-- weight: 2
SELECT {{ i.invoice_month ;; EXTRACT(YEAR FROM i.issued_on) ;; CAST(DATE_TRUNC('quarter', i.issued_on) AS date) ;; i.currency ;; i.paid_on IS NULL }} AS "group",
    {{ "Orders".status ;; "Orders".priority ;; "Customers".name ;; "Customers".segment ;; "Hubs".region ;; "Hubs".country }} AS "breakout",
    {{ COUNT(*) ;; SUM(i.amount) ;; MAX(i.amount) ;; COUNT(DISTINCT i.order_id) ;; SUM(CASE WHEN i.paid_on IS NULL THEN i.amount ELSE 0.0 END) }} AS "metric"
    {{ , {{ MIN ;; MAX ;; AVG }}({{ i.paid_on - i.issued_on ;; "Orders".total_amount ;; i.issued_on - CAST("Orders".ordered_at AS date) }}) AS "metric_2" ;; }}
    {{ , MAX(i.paid_on) AS "last_payment" ;; , COUNT(i.paid_on) AS "paid_count" ;; }}
FROM lake.invoices i {{ LEFT ;; INNER }} JOIN sales.orders AS "Orders" ON i.order_id = "Orders".order_id
LEFT JOIN sales.customers AS "Customers" ON i.customer_id = "Customers".customer_id
LEFT JOIN routes.hubs AS "Hubs" ON {{ "Orders".origin_hub_id ;; "Orders".destination_hub_id }} = "Hubs".hub_id
WHERE {{ i.customer_id = {any_customer.id} ;; i.customer_id = {customer.id} AND i.invoice_month = {month.name}
    ;; i.customer_id IN ({any_customer.id}, {any_customer2.id}, {any_customer3.id}) AND i.issued_on >= {day.date-365} }}
    {{ AND i.currency IN ('EUR', 'USD') ;; AND i.currency <> 'JPY' ;; AND i.amount BETWEEN 100 AND 50000 ;; }}
    {{ AND i.paid_on IS NOT NULL ;; AND (i.paid_on IS NULL OR i.paid_on > i.issued_on + 30) ;; AND "Orders".status = 'delivered' ;; }}
GROUP BY 1, 2 {{ HAVING SUM(i.amount) > 1000 ;; }} ORDER BY {{ 1 ASC, 2 ASC ;; 3 DESC, 1 ASC, 2 ASC }} LIMIT 2000;
