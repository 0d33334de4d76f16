-- Generated queries of the operations mix (model-written): grids with selectable columns and filters, and BI pivots.
-- Each template has more than a million shapes.

-- name: shipment_grid
-- weight: 2.5
SELECT s.shipment_id, s.ship_date {{ , s.order_id ;; }} {{ , s.delivered_at ;; }} {{ , s.weight_kg ;; }}
    {{ , s.distance_km ;; }} {{ , s.cost ;; , s.revenue ;; , s.revenue - s.cost AS margin ;; }}
    {{ , s.is_late ;; , CASE WHEN s.delivered_at IS NULL THEN 'in transit' WHEN s.is_late THEN 'late' ELSE 'on time' END AS delivery_status ;; }}
    {{ , ca.name AS carrier ;; , ca.name AS carrier, ca.country ;; }} {{ , ca.mode ;; }}
    {{ , l.transit_hours ;; }} {{ , l.from_hub_id, l.to_hub_id ;; }} {{ , s.customer_id ;; }}
FROM warehouse.shipments s
{{ JOIN ;; LEFT JOIN }} sales.carriers ca ON ca.carrier_id = s.carrier_id
{{ JOIN ;; LEFT JOIN }} routes.lanes l ON l.lane_id = s.lane_id
WHERE {{ s.carrier_id = {carrier.id} ;; s.carrier_id IN ({carrier.id}, {carrier2.id}) ;; s.customer_id = {customer.id} ;; l.from_hub_id = {stop_hub.id} }}
    AND {{ s.ship_date >= {shift.date-21} ;; s.ship_date BETWEEN {day.date-21} AND {day.date} }}
    {{ AND s.delivered_at IS NULL ;; AND s.is_late IS NOT TRUE ;; AND s.delivered_at IS NOT NULL ;; ;; }}
    {{ AND s.weight_kg >= 100 ;; AND s.distance_km > 300 ;; ;; }} {{ AND ca.is_active ;; }}
ORDER BY {{ s.ship_date DESC, ;; s.weight_kg DESC, ;; s.cost DESC, ;; ca.name, ;; }} s.shipment_id
LIMIT {{ 25 ;; 50 ;; 100 }};

-- name: event_grid
-- weight: 2.5
SELECT t0.event_id, t0.occurred_at {{ , t0.shipment_id ;; }} {{ , t0.event_type ;; , upper(t0.event_type) AS event_type ;; }}
    {{ , t0.delay_minutes ;; , coalesce(t0.delay_minutes, 0) AS delay_minutes ;; }} {{ , t0.location_city ;; }}
    {{ , t0.location_country ;; }} {{ , t1.code ;; , t1.code || ' ' || t1.city AS hub ;; }} {{ , t1.region ;; }}
    {{ , t1.kind ;; }} {{ , t2.name ;; }} {{ , t2.mode ;; }} {{ , t0.carrier_id ;; }}
FROM events.carrier_events AS t0
{{ INNER JOIN ;; LEFT OUTER JOIN }} routes.hubs AS t1 ON t0.hub_id = t1.hub_id
INNER JOIN sales.carriers AS t2 ON t0.carrier_id = t2.carrier_id
WHERE {{ t0.carrier_id = {carrier.id} AND t0.occurred_at >= {shift.start-72}
    ;; t1.region = {region.name} AND t0.occurred_at >= {hour.start-6} AND t0.occurred_at < {hour.start}
    ;; t2.mode = {mode.name} AND t0.occurred_at BETWEEN {shift.start} AND {shift.start+8}
    ;; t0.shipment_id IN ({tracked_shipment.id}, {tracked_shipment2.id}, {tracked_shipment3.id}) }}
    {{ AND t0.event_type IN ('delayed', 'damaged', 'customs_hold') ;; AND t0.event_type <> 'delivered' ;; AND t0.event_type IN ('arrived', 'departed') ;; }}
    {{ AND t0.location_country IS NOT NULL ;; }} {{ AND t2.is_active = TRUE ;; }}
ORDER BY {{ t0.occurred_at DESC, ;; t0.occurred_at, ;; t0.delay_minutes DESC NULLS LAST, ;; t0.shipment_id, }} t0.event_id
LIMIT {{ 20 ;; 50 ;; 200 }};

-- name: order_grid
-- weight: 1.5
select o1_0.order_id {{ ,o1_0.status ;; }} {{ ,o1_0.priority ;; }} {{ ,o1_0.ordered_at ;; }} {{ ,o1_0.promised_date ;; }}
    {{ ,o1_0.total_amount ;; }} {{ ,o1_0.notes ;; }} {{ ,c1_0.name ;; }} {{ ,c1_0.segment ;; }} {{ ,c1_0.account_owner ;; }}
    {{ ,h1_0.code ;; ,h1_0.city,h1_0.country ;; }}
    {{ ,(select sum(l1_0.weight_kg) from sales.order_lines l1_0 where l1_0.order_id=o1_0.order_id) ;; ;; }}
from sales.orders o1_0 join sales.customers c1_0 on c1_0.customer_id=o1_0.customer_id
{{ join ;; left join }} routes.hubs h1_0 on h1_0.hub_id={{ o1_0.origin_hub_id ;; o1_0.destination_hub_id }}
where {{ o1_0.customer_id={customer.id} and o1_0.ordered_at>={shift.date-30}
    ;; o1_0.origin_hub_id={hub.id} and o1_0.ordered_at>={shift.date-7}
    ;; c1_0.country={country.code} and o1_0.ordered_at between {shift.start-24} and {shift.start} }}
    {{ and o1_0.status in ('open','booked','in_transit') ;; and o1_0.status<>'cancelled' ;; }}
    {{ and o1_0.priority<=3 ;; and o1_0.promised_date is not null ;; }}
    {{ and exists(select 1 from warehouse.shipments s1_0 where s1_0.order_id=o1_0.order_id) ;; ;; ;; }}
order by {{ o1_0.ordered_at desc, ;; o1_0.promised_date, ;; o1_0.priority, ;; o1_0.total_amount desc, }} o1_0.order_id
{{ fetch first 25 rows only ;; offset 0 rows fetch first 50 rows only }};

-- name: bi_shipment_pivot
-- weight: 2
SELECT {{ carriers.mode ;; carriers.name ;; carriers.country ;; hubs.region ;; hubs.country ;; hubs.kind }} AS "row_dimension",
    {{ shipments.ship_date ;; lanes.mode ;; shipments.is_late ;; CASE WHEN shipments.distance_km < 500 THEN 'short' ELSE 'long' END }} AS "column_dimension",
    COUNT(*) AS "shipments.count"
    {{ , COALESCE(SUM(shipments.cost), 0) AS "shipments.total_cost" ;; , ROUND(AVG(shipments.cost), 2) AS "shipments.average_cost" ;; }}
    {{ , COALESCE(SUM(shipments.revenue), 0) AS "shipments.total_revenue" ;; , SUM(shipments.revenue - shipments.cost) AS "shipments.margin" ;; }}
    {{ , SUM(shipments.weight_kg) AS "shipments.total_weight" ;; , MAX(shipments.weight_kg) AS "shipments.max_weight" ;; }}
    {{ , COUNT(CASE WHEN shipments.is_late THEN 1 ELSE NULL END) AS "shipments.late_count" ;; }}
    {{ , COUNT(shipments.delivered_at) AS "shipments.delivered_count" ;; }}
    {{ , COUNT(DISTINCT shipments.customer_id) AS "shipments.customer_count" ;; , COUNT(DISTINCT shipments.lane_id) AS "shipments.lane_count" ;; }}
    {{ , ROUND(AVG(lanes.transit_hours), 1) AS "lanes.average_transit_hours" ;; }}
    {{ , MAX(shipments.distance_km) AS "shipments.max_distance" ;; }}
FROM warehouse.shipments AS shipments
LEFT JOIN sales.carriers AS carriers ON shipments.carrier_id = carriers.carrier_id
LEFT JOIN routes.lanes AS lanes ON shipments.lane_id = lanes.lane_id
LEFT JOIN routes.hubs AS hubs ON {{ lanes.from_hub_id ;; lanes.to_hub_id }} = hubs.hub_id
WHERE {{ (shipments.ship_date = {day.date})
    ;; (shipments.ship_date >= {day.date-2} AND shipments.ship_date <= {day.date})
    ;; (shipments.carrier_id = {carrier.id} AND shipments.ship_date >= {day.date-14} AND shipments.ship_date < {day.date}) }}
    {{ AND (hubs.region = {region.name}) ;; AND (hubs.kind <> 'depot') ;; }}
    {{ AND (carriers.is_active) ;; }} {{ AND (shipments.weight_kg > 50) ;; }}
GROUP BY 1, 2 ORDER BY {{ 3 DESC, 1, 2 ;; 1, 2 ;; 2, 1 }} FETCH NEXT 500 ROWS ONLY;

-- name: bi_event_pivot
-- weight: 1
SELECT {{ "c"."name" ;; "c"."mode" ;; "c"."country" ;; "h"."region" ;; "h"."kind" ;; "h"."code" ;; "e"."location_country" }} AS "c0",
    {{ "e"."event_type" ;; DATE_TRUNC('hour', "e"."occurred_at") ;; CAST("e"."occurred_at" AS DATE) ;; EXTRACT(HOUR FROM "e"."occurred_at") }} AS "c1",
    COUNT(1) AS "a0" {{ , COUNT(DISTINCT "e"."shipment_id") AS "a1" ;; , COUNT(DISTINCT "e"."carrier_id") AS "a1" ;; }}
    {{ , SUM("e"."delay_minutes") AS "a2" ;; , ROUND(AVG("e"."delay_minutes"), 1) AS "a2" ;; }}
    {{ , MAX("e"."delay_minutes") AS "a3" ;; }} {{ , MAX("e"."occurred_at") AS "a4" ;; , MIN("e"."occurred_at") AS "a4" ;; }}
    {{ , SUM(CASE WHEN "e"."delay_minutes" > 120 THEN 1 ELSE 0 END) AS "a5" ;; }}
    {{ , SUM(CASE WHEN "e"."event_type" = 'damaged' THEN 1 ELSE 0 END) AS "a6" ;; }} {{ , COUNT("e"."hub_id") AS "a7" ;; }}
FROM "events"."carrier_events" "e"
INNER JOIN "sales"."carriers" "c" ON ("e"."carrier_id" = "c"."carrier_id")
{{ INNER JOIN ;; LEFT OUTER JOIN }} "routes"."hubs" "h" ON ("e"."hub_id" = "h"."hub_id")
WHERE {{ "e"."occurred_at" >= {shift.start} AND "e"."occurred_at" < {shift.start+8}
    ;; "e"."occurred_at" >= {day.start} AND "e"."occurred_at" < {day.start+24}
    ;; "e"."carrier_id" = {carrier.id} AND "e"."occurred_at" >= {day.start-96} AND "e"."occurred_at" < {day.start+24} }}
    {{ AND "e"."event_type" IN ('delayed', 'customs_hold') ;; AND NOT ("e"."event_type" = 'delivered') ;; }}
    {{ AND "h"."region" = {region.name} ;; AND "h"."kind" IN ('port', 'airport') ;; }} {{ AND "c"."is_active" ;; }}
GROUP BY 1, 2 ORDER BY {{ 3 DESC, 1, 2 ;; 1, 2 ;; 2, 1 }} LIMIT 1001;

-- name: sensor_explorer
-- weight: 0.5
SELECT r.shipment_id,
    {{ date_trunc('hour', r.read_at) ;; date_trunc('day', r.read_at) ;; CAST(r.read_at AS date) ;; r.reading_month }} AS time_bucket,
    count(*) AS reading_count {{ , min(r.temperature_c) AS min_temperature_c ;; }} {{ , max(r.temperature_c) AS max_temperature_c ;; }}
    {{ , round(avg(CAST(r.temperature_c AS numeric)), 2) AS average_temperature_c ;; }} {{ , max(r.shock_g) AS max_shock_g ;; }}
    {{ , count(*) FILTER (WHERE r.shock_g > 3) AS shock_count ;; , sum(CASE WHEN r.shock_g > 3 THEN 1 ELSE 0 END) AS shock_count ;; }}
    {{ , count(*) FILTER (WHERE r.temperature_c NOT BETWEEN 2 AND 8) AS excursion_count ;; , count(*) FILTER (WHERE r.temperature_c < 0) AS frost_count ;; }}
    {{ , count(r.temperature_c) AS temperature_count ;; }} {{ , min(r.read_at) AS first_read_at ;; }} {{ , max(r.read_at) AS last_read_at ;; }}
    {{ , max(s.carrier_id) AS carrier_id ;; }} {{ , max(s.ship_date) AS ship_date ;; }} {{ , max(s.delivered_at) AS delivered_at ;; }}
FROM lake.sensor_readings r {{ JOIN ;; LEFT JOIN }} warehouse.shipments s ON s.shipment_id = r.shipment_id
WHERE {{ r.shipment_id = {sensor_shipment.id} ;; r.shipment_id IN ({sensor_shipment.id}, {sensor_shipment2.id}) }}
    AND r.reading_month {{ = ;; >= }} {sensor_shipment.month}
    {{ AND r.temperature_c IS NOT NULL ;; AND r.shock_g IS NOT NULL ;; }} {{ AND r.read_at >= s.ship_date ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 ;; 2 DESC, 1 }};
