-- Analysts: each query has a new shape. 1% of the traffic.

-- name: analyst_retention
-- weight: 0.15
WITH earlier AS (
    SELECT customer_id, {{ count(*) >= 3 ;; sum(total_amount) > 10000 ;; min(priority) = 1 ;; bool_or(status = 'cancelled') }} AS flag
    FROM sales.orders WHERE ordered_at >= {{ {day.start-504} ;; {day.start-672} }} AND ordered_at < {day.start-336} GROUP BY customer_id)
SELECT {{ c.segment ;; c.country ;; c.account_owner ;; extract(year FROM c.created_at)::integer }} AS cohort, e.flag, count(*) AS customers,
    count(l.customer_id) AS returned {{ , sum(l.total) AS total ;; , max(l.total) AS largest ;; }}
FROM earlier e
JOIN sales.customers c ON c.customer_id = e.customer_id
LEFT JOIN (SELECT customer_id, {{ sum(revenue) ;; sum(weight_kg) ;; count(*) }} AS total FROM warehouse.shipments
    WHERE ship_date BETWEEN {day.date-13} AND {day.date} {{ AND NOT is_late ;; AND revenue > cost ;; }} GROUP BY customer_id) l ON l.customer_id = e.customer_id
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 3 DESC, 1, 2 }};

-- name: analyst_price_outliers
-- weight: 0.2
WITH priced AS (
    SELECT s.shipment_id, s.carrier_id, s.lane_id, s.{{ cost ;; revenue }} AS price,
        row_number() OVER (PARTITION BY {{ s.lane_id ;; s.carrier_id ;; s.ship_date }} ORDER BY {{ s.cost DESC ;; s.revenue - s.cost ;; s.weight_kg DESC }}, s.shipment_id) AS position
    FROM warehouse.shipments s
    WHERE {{ s.ship_date BETWEEN {day.date-4} AND {day.date} ;; s.customer_id = {customer.id} AND s.ship_date BETWEEN {day.date-270} AND {day.date}
        ;; s.carrier_id = {carrier.id} AND s.ship_date BETWEEN {day.date-45} AND {day.date} }} {{ AND s.is_late ;; AND s.distance_km < 3000 ;; }})
SELECT p.shipment_id, p.price, {{ k.name ;; k.name, k.mode ;; k.country }}, {{ h.city ;; h.code ;; l.transit_hours }}
FROM priced p
JOIN sales.carriers k USING (carrier_id)
JOIN routes.lanes l USING (lane_id)
JOIN routes.hubs h ON h.hub_id = {{ l.from_hub_id ;; l.to_hub_id }}
WHERE p.position <= {{ 1 ;; 3 }} {{ AND k.mode <> l.mode ;; AND h.region = {region.name} ;; }}
ORDER BY p.price DESC, p.shipment_id
LIMIT {{ 50 ;; 200 }};

-- name: analyst_commodity_incidents
-- weight: 0.2
SELECT l.commodity, {{ e.event_type ;; e.location_country ;; k.mode ;; l.quantity > 20 }} AS split, count(DISTINCT s.shipment_id) AS shipments,
    {{ sum(l.amount) ;; max(l.weight_kg) ;; round(avg(l.quantity), 2) }} AS goods {{ , max(e.delay_minutes) AS delay ;; , count(DISTINCT s.customer_id) AS customers ;; }}
FROM events.carrier_events e
JOIN warehouse.shipments s ON s.shipment_id = e.shipment_id
JOIN sales.order_lines l ON l.order_id = s.order_id
JOIN sales.carriers k ON k.carrier_id = {{ e.carrier_id ;; s.carrier_id }}
WHERE {{ e.event_type = 'damaged' AND e.occurred_at >= {day.start-312} ;; e.delay_minutes > 2000 AND e.occurred_at >= {day.start-96}
    ;; e.carrier_id = {carrier.id} AND e.event_type = 'delayed' AND e.occurred_at >= {day.start-720} }} AND e.occurred_at < {day.start+24}
    {{ AND s.is_late ;; AND k.is_active ;; AND l.amount > 500 ;; }}
GROUP BY 1, 2 {{ HAVING count(*) > 1 ;; }}
ORDER BY {{ shipments DESC, ;; goods DESC, ;; }} 1, 2 {{ LIMIT 40 ;; }};

-- name: analyst_cash_cycle
-- weight: 0.15
SELECT {{ c.segment ;; c.country ;; i.currency }} AS payer, {{ d.was_late ;; d.shipment_count > 1 ;; i.amount > 3000 }} AS split, count(*) AS invoices,
    {{ percentile_disc(0.5) WITHIN GROUP (ORDER BY i.paid_on - d.last_day) ;; round(avg(i.paid_on - i.issued_on), 1) ;; count(*) - count(i.paid_on) }} AS result
    {{ , sum(i.amount) AS amount ;; , min(i.invoice_id) AS example ;; }}
FROM lake.invoices i
{{ JOIN ;; LEFT JOIN }} (SELECT order_id, count(*) AS shipment_count, bool_or(is_late) AS was_late, max({{ ship_date ;; delivered_at::date }}) AS last_day
    FROM warehouse.shipments WHERE ship_date BETWEEN {{ {day.date-20} ;; {day.date-30} }} AND {day.date} GROUP BY order_id) d ON d.order_id = i.order_id
JOIN sales.customers c ON c.customer_id = i.customer_id
WHERE i.issued_on BETWEEN {day.date-12} AND {day.date-6} {{ AND c.credit_limit > 10000 ;; AND i.currency <> 'JPY' ;; AND c.account_owner = {owner.name} ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 ;; 3 DESC, 1, 2 }};

-- name: analyst_plan_adherence
-- weight: 0.1
WITH routes_planned AS (
    SELECT p.shipment_id, count(*) AS stop_count, {{ max ;; min }}(p.planned_at) AS planned_at, count(DISTINCT {{ h.country ;; h.region ;; h.kind }}) AS variety
    FROM routes.shipment_stops p JOIN routes.hubs h ON h.hub_id = p.hub_id
    WHERE p.planned_at >= {{ {now.midnight-48} ;; {now.midnight-96} }} AND p.planned_at < {now.midnight} {{ AND p.stop_number <= 4 ;; AND h.kind <> 'depot' ;; }}
    GROUP BY p.shipment_id)
SELECT {{ r.stop_count ;; r.variety ;; r.variety > 1 }} AS complexity, {{ k.mode ;; k.country ;; s.weight_kg > 2000 }} AS split, count(*) AS shipments,
    {{ count(*) FILTER (WHERE s.delivered_at > r.planned_at) ;; max(s.delivered_at::date - r.planned_at::date) ;; count(*) FILTER (WHERE s.is_late) }} AS result
    {{ , sum(s.cost) AS cost ;; }}
FROM routes_planned r
JOIN warehouse.shipments s ON s.shipment_id = r.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 }};

-- name: analyst_charge_history
-- weight: 0.1
SELECT date_trunc({{ 'month' ;; 'quarter' ;; 'week' }}, ch.charged_on::timestamp)::date AS period, {{ ch.charge_type ;; k.mode ;; ch.amount < 0 }} AS split,
    {{ sum ;; max ;; min }}(ch.amount) AS amount {{ , count(*) AS charges ;; , count(DISTINCT s.carrier_id) AS carriers ;; }}
FROM warehouse.shipment_charges ch
JOIN warehouse.shipments s ON s.shipment_id = ch.shipment_id
JOIN sales.carriers k ON k.carrier_id = s.carrier_id
WHERE {{ s.ship_date >= {month.end_day-14} ;; s.lane_id = {lane.id} AND s.ship_date >= {month.end_day-365}
    ;; k.country = {country.code} AND s.ship_date >= {month.quarter_first_day} }} AND s.ship_date < {month.end_day}
    {{ AND ch.charge_type IN ('detention', 'rebate') ;; AND ch.charged_on > s.ship_date + 7 ;; AND s.is_late ;; }}
GROUP BY 1, 2 ORDER BY {{ 1, 2 ;; 2, 1 ;; 1 DESC, 2 }};

-- name: analyst_lapsed_accounts
-- weight: 0.1
SELECT {{ c.segment ;; c.country ;; c.account_owner }} AS customer_group, count(*) AS customers,
    {{ sum ;; max ;; min }}(c.credit_limit) AS credit {{ , min(c.created_at) AS oldest ;; , max(c.customer_id) AS example ;; }}
FROM sales.customers c
WHERE c.customer_id IN (
    SELECT customer_id FROM lake.invoices WHERE invoice_month = {month.name} {{ AND amount > 8000 ;; AND paid_on IS NULL ;; AND currency = 'GBP' }}
    {{ EXCEPT ;; INTERSECT }}
    {{ SELECT customer_id FROM warehouse.shipments WHERE ship_date BETWEEN {day.date-20} AND {day.date} {{ AND is_late ;; AND revenue > 2000 ;; }}
        ;; SELECT customer_id FROM sales.orders WHERE ordered_at >= {day.start-240} AND ordered_at < {day.start} {{ AND priority = 5 ;; AND status = 'cancelled' ;; }} }})
    {{ AND c.credit_limit IS NOT NULL ;; AND c.segment <> 'marketplace' ;; }}
GROUP BY 1 ORDER BY {{ 1 ;; 2 DESC, 1 }};
