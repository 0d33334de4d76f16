-- Analysts: each query has a new shape. 1% of the traffic.

-- name: analyst_margin_study
-- weight: 0.2
WITH charges AS (
    SELECT s.shipment_id, s.customer_id, s.lane_id, s.revenue, s.cost,
        sum(ch.amount) {{ FILTER (WHERE ch.charge_type <> 'linehaul') ;; FILTER (WHERE ch.charge_type IN ('fuel', 'toll')) ;; FILTER (WHERE ch.amount > 0) ;; }} AS charged
    FROM warehouse.shipments s
    JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
    WHERE {{ s.ship_date BETWEEN {day.date-2} AND {day.date} ;; s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {day.date-60} AND {day.date}
        ;; s.customer_id = {customer.id} AND s.ship_date BETWEEN {day.date-365} AND {day.date} }}
        {{ AND s.is_late ;; AND s.weight_kg > 1000 ;; AND s.revenue < s.cost ;; }}
    GROUP BY 1, 2, 3, 4, 5)
SELECT {{ c.segment ;; c.country ;; c.account_owner }} AS customer_group, {{ l.mode ;; l.transit_hours > 72 ;; l.distance_km > 1500 }} AS lane_group,
    count(*) AS n, {{ sum(x.revenue - x.cost) ;; round(avg(x.revenue), 2) ;; min(x.revenue - x.cost) }} AS result,
    {{ sum(x.charged) ;; max(x.charged) ;; round(sum(x.charged) / sum(x.revenue), 4) }} AS charges
FROM charges x
JOIN sales.customers c USING (customer_id)
JOIN routes.lanes l USING (lane_id)
GROUP BY 1, 2 {{ HAVING count(*) >= 3 ;; }}
ORDER BY {{ 1, 2 ;; n DESC, 1, 2 ;; result, 1, 2 }};

-- name: analyst_lead_times
-- weight: 0.2
SELECT {{ o.priority ;; h.region ;; h.kind ;; h.country }} AS cohort, {{ k.mode ;; s.is_late ;; o.status ;; o.total_amount > 5000 }} AS split,
    count(*) AS n,
    {{ percentile_cont(0.5) ;; percentile_cont(0.9) ;; percentile_disc(0.95) }} WITHIN GROUP (ORDER BY
        {{ s.ship_date ;; s.delivered_at::date }} - o.ordered_at::date) AS days
    {{ , count(*) FILTER (WHERE s.delivered_at::date > o.promised_date) AS missed ;; , sum(s.revenue) AS revenue ;; }}
FROM sales.orders o
JOIN warehouse.shipments s ON s.order_id = o.order_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
{{ JOIN ;; LEFT JOIN }} routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE {{ o.ordered_at >= {day.start-48} AND o.ordered_at < {day.start+24}
    ;; o.origin_hub_id = {hub.id} AND o.ordered_at >= {month.start} AND o.ordered_at < {month.end_time}
    ;; o.customer_id = {customer.id} AND o.ordered_at >= {day.start-4320} AND o.ordered_at < {day.start} }}
    {{ AND o.status <> 'cancelled' ;; AND o.promised_date IS NOT NULL ;; AND k.is_active ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 3 DESC, 1, 2 }};

-- name: analyst_scan_gaps
-- weight: 0.15
WITH gaps AS (
    SELECT e.shipment_id, e.hub_id, e.event_type,
        extract(epoch FROM e.occurred_at - {{ lag(e.occurred_at) ;; first_value(e.occurred_at) }}
            OVER (PARTITION BY e.shipment_id ORDER BY e.occurred_at, e.event_id)) AS gap_seconds
    FROM events.carrier_events e
    WHERE {{ e.carrier_id = {carrier.id} AND e.occurred_at >= {day.start-504} ;; e.occurred_at >= {day.start-24} }} AND e.occurred_at < {day.start+24}
        {{ AND e.event_type <> 'delayed' ;; AND e.location_country IS NOT NULL ;; }})
SELECT {{ h.code ;; h.city ;; h.country ;; h.kind }} AS location, {{ g.event_type ;; s.is_late ;; s.weight_kg > 500 }} AS split, count(*) AS n,
    round({{ avg ;; max ;; sum }}(g.gap_seconds) / 3600, 1) AS hours {{ , sum(s.revenue) AS revenue ;; , count(DISTINCT s.customer_id) AS customers ;; }}
FROM gaps g
JOIN routes.hubs h ON h.hub_id = g.hub_id
JOIN warehouse.shipments s ON s.shipment_id = g.shipment_id
WHERE g.gap_seconds > {{ 0 ;; 3600 ;; 43200 }}
GROUP BY 1, 2 ORDER BY {{ hours ;; n }} DESC, 1, 2
LIMIT {{ 20 ;; 100 }};

-- name: analyst_billing_audit
-- weight: 0.15
SELECT {{ c.segment ;; c.country ;; c.account_owner ;; o.priority }} AS customer_group, {{ o.status ;; o.ordered_at::date ;; o.promised_date IS NULL }} AS split,
    count(*) AS n, {{ sum ;; max ;; min }}(o.total_amount) AS amount {{ , min(o.order_id) AS example ;; , count(DISTINCT o.customer_id) AS customers ;; }}
FROM sales.orders o
JOIN sales.customers c ON c.customer_id = o.customer_id
WHERE o.ordered_at >= {day.start-144} AND o.ordered_at < {day.start+24} {{ AND o.total_amount > 2000 ;; AND o.status = 'delivered' ;; AND o.priority <= 2 ;; }}
    AND {{ NOT EXISTS ;; EXISTS }} (SELECT 1 FROM lake.invoices i WHERE i.order_id = o.order_id AND i.issued_on BETWEEN {day.date-6} AND {day.date+2}
        {{ AND i.paid_on IS NOT NULL ;; AND i.paid_on - i.issued_on > 45 ;; AND i.amount <> o.total_amount ;; }})
    {{ AND o.order_id IN (SELECT order_id FROM warehouse.shipments WHERE ship_date BETWEEN {day.date-6} AND {day.date+2} {{ AND is_late ;; }}) ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; amount DESC, 1, 2 }};

-- name: analyst_sensor_damage
-- weight: 0.1
WITH exposure AS (
    SELECT shipment_id, {{ max(shock_g) > 2.5 ;; max(temperature_c) - min(temperature_c) > 8 ;; count(*) FILTER (WHERE shock_g > 1) >= 4 }} AS is_exposed
    FROM lake.sensor_readings
    WHERE reading_month {{ = {day.month} ;; IN ({day.previous_month}, {day.month}) }} AND read_at >= {day.start-144} AND read_at < {day.start+24}
    GROUP BY shipment_id)
SELECT x.is_exposed, {{ k.mode ;; k.country ;; l.mode ;; l.transit_hours > 48 }} AS split, count(DISTINCT s.shipment_id) AS shipments,
    {{ count(e.event_id) ;; count(DISTINCT e.shipment_id) ;; max(e.delay_minutes) }} AS incidents {{ , max(s.revenue) AS revenue ;; , min(s.ship_date) AS first_day ;; }}
FROM exposure x
JOIN warehouse.shipments s ON s.shipment_id = x.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
JOIN routes.lanes l ON l.lane_id = s.lane_id
LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id AND e.event_type {{ = 'damaged' ;; IN ('damaged', 'delayed') ;; <> 'delivered' }}
{{ WHERE s.weight_kg > 100 ;; WHERE s.delivered_at IS NOT NULL ;; WHERE k.is_active ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 }};

-- name: analyst_seasonal_trend
-- weight: 0.1
WITH periods AS (
    SELECT date_trunc({{ 'week' ;; 'month' }}, s.ship_date::timestamp)::date AS period, {{ k.mode ;; k.is_active ;; s.is_late }} AS split,
        {{ sum(s.revenue) ;; sum(s.cost) ;; sum(s.weight_kg) ;; count(*) }} AS total, {{ max ;; min }}(f.price_per_litre) AS fuel_price
    FROM warehouse.shipments s
    JOIN sales.carriers k ON k.carrier_id = s.carrier_id
    JOIN lake.fuel_prices f ON f.price_date = s.ship_date AND f.region = {region.name}
    WHERE {{ s.ship_date >= {month.quarter_first_day} ;; k.country = {country.code} AND s.ship_date >= {month.end_day-365}
        ;; s.lane_id = {lane.id} AND s.ship_date >= {month.end_day-730} }} AND s.ship_date < {month.end_day}
        {{ AND s.distance_km > 500 ;; AND s.delivered_at IS NOT NULL ;; }}
    GROUP BY 1, 2)
SELECT period, split, total, fuel_price,
    {{ total - lag(total) ;; sum(total) ;; max(total) }} OVER (PARTITION BY split ORDER BY period) AS trend
FROM periods ORDER BY {{ split, period ;; period, split ;; period DESC, split }};

-- name: analyst_connections
-- weight: 0.1
WITH itineraries AS (
    SELECT a.lane_id AS first_lane, b.lane_id AS second_lane, b.to_hub_id, a.transit_hours + b.transit_hours AS hours
    FROM routes.lanes a JOIN routes.lanes b ON b.from_hub_id = a.to_hub_id
    WHERE a.from_hub_id = {hub.id} AND b.to_hub_id <> a.from_hub_id
        {{ AND a.mode = b.mode ;; AND a.mode <> 'air' AND b.mode <> 'air' ;; AND a.transit_hours + b.transit_hours < 96 ;; }}),
usage AS (
    SELECT lane_id, {{ round(avg(cost), 2) ;; min(cost) ;; round(sum(cost) / sum(weight_kg), 4) }} AS price, count(*) AS n
    FROM warehouse.shipments WHERE ship_date BETWEEN {{ {day.date-13} ;; {day.date-30} }} AND {day.date} {{ AND NOT is_late ;; AND weight_kg > 200 ;; }}
    GROUP BY lane_id)
SELECT {{ h.code ;; h.city ;; h.code, h.kind }}, i.first_lane, i.second_lane, i.hours, u.price + v.price AS price {{ , least(u.n, v.n) AS evidence ;; }}
FROM itineraries i
JOIN routes.hubs h ON h.hub_id = i.to_hub_id {{ AND h.region = {region.name} ;; AND h.kind <> 'depot' ;; }}
JOIN usage u ON u.lane_id = i.first_lane
{{ JOIN ;; LEFT JOIN }} usage v ON v.lane_id = i.second_lane
ORDER BY {{ i.hours ;; price }}, i.first_lane, i.second_lane
LIMIT {{ 10 ;; 50 }};
