-- Queries from the grid views and the BI tool, whose users select the columns, filters and sort order.

-- name: invoice_grid
-- weight: 3
SELECT i.invoice_id {{ , i.issued_on ;; , i.invoice_month ;; , i.issued_on + 30 AS due_on ;; }}
    {{ , i.amount ;; , i.amount, i.currency ;; , round(i.amount * 0.2, 2) AS tax_amount }}
    {{ , i.paid_on ;; , i.paid_on IS NULL AS is_open ;; , i.paid_on - i.issued_on AS days_to_pay ;; }}
    {{ , c.name ;; , upper(c.name) AS bill_to ;; , c.name, c.account_owner ;; , c.credit_limit ;; }}
    {{ , o.status ;; , o.total_amount - i.amount AS difference ;; , o.promised_date ;; , coalesce(o.notes, '') AS notes ;; }}
FROM lake.invoices i
{{ JOIN ;; LEFT JOIN }} sales.customers c ON c.customer_id = i.customer_id
{{ JOIN ;; LEFT JOIN }} sales.orders o ON o.order_id = i.order_id
WHERE i.customer_id = {bill.customer_id}
    AND {{ i.issued_on = {bill.date} ;; i.issued_on BETWEEN {bill.date-7} AND {bill.date} ;;
           i.invoice_month = {bill.month} AND i.issued_on > {bill.date-3} AND i.issued_on <= {bill.date} }}
    {{ AND i.currency = {bill.currency} ;; AND i.amount >= {bill.amount} ;; AND o.status <> 'cancelled' ;; }}
ORDER BY {{ i.amount DESC, ;; i.issued_on DESC, ;; i.paid_on NULLS FIRST, ;; o.ordered_at, ;; }} i.invoice_id
LIMIT {{ 20 ;; 50 ;; 100 }};

-- name: claim_grid
-- weight: 2.5
SELECT e.event_id {{ , e.event_type ;; , e.event_type, e.occurred_at ;; , date_trunc('hour', e.occurred_at) AS event_hour }}
    {{ , e.delay_minutes ;; , coalesce(e.delay_minutes, 0) AS delay_minutes ;; , e.delay_minutes > 120 AS is_severe ;; }}
    {{ , e.location_city ;; , e.location_country ;; , e.location_city || ', ' || e.location_country AS location ;; }}
    {{ , s.revenue ;; , s.weight_kg ;; , s.revenue - s.cost AS margin ;; , s.delivered_at, s.is_late ;; }}
    {{ , s.ship_date ;; , s.order_id ;; , s.customer_id ;; }}
    {{ , k.name ;; , k.name, k.mode ;; , k.is_active ;; }}
    {{ , h.code ;; , h.kind ;; , h.city, h.region ;; }}
FROM warehouse.shipments s
JOIN events.carrier_events e ON e.shipment_id = s.shipment_id
{{ JOIN ;; LEFT JOIN }} sales.carriers k ON k.carrier_id = s.carrier_id
LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id
WHERE {{ s.shipment_id = {claim.id} ;; s.order_id = {claim.order_id} ;; s.shipment_id IN ({claim.id}, {claim2.id}, {claim3.id}) }}
    {{ AND e.event_type IN ('damaged', 'delayed', 'customs_hold') ;; AND e.event_type <> 'departed' ;; }}
ORDER BY {{ e.occurred_at, ;; e.occurred_at DESC, ;; e.delay_minutes DESC NULLS LAST, ;; }} e.event_id
{{ LIMIT 25 ;; }};

-- name: charge_pivot
-- weight: 2
SELECT {{ ch.charge_type ;; s.ship_date ;; l.mode ;; k.name ;; k.country ;; ch.charged_on }} AS row_label
    {{ , sum(ch.amount) AS total_amount ;; , round(avg(ch.amount), 2) AS mean_amount ;; , sum(abs(ch.amount)) AS gross_amount }}
    {{ , count(*) AS charge_count ;; , count(DISTINCT s.shipment_id) AS shipment_count ;; , count(DISTINCT s.order_id) AS order_count ;; }}
    {{ , max(ch.amount) AS max_amount ;; , min(ch.amount) AS min_amount ;; , max(s.weight_kg) AS max_weight_kg ;; }}
    {{ , sum(CASE WHEN ch.charge_type = 'fuel' THEN ch.amount ELSE 0 END) AS fuel_amount ;;
       , sum(ch.amount) FILTER (WHERE ch.amount < 0) AS rebate_amount ;;
       , sum(ch.amount) FILTER (WHERE s.is_late) AS late_amount ;; }}
    {{ , max(ch.charged_on) AS last_charged_on ;; , min(s.ship_date) AS first_ship_date ;; , max(l.transit_hours) AS max_transit_hours ;; }}
FROM warehouse.shipments s
JOIN warehouse.shipment_charges ch ON ch.shipment_id = s.shipment_id
{{ JOIN ;; LEFT JOIN }} routes.lanes l ON l.lane_id = s.lane_id
{{ JOIN ;; LEFT JOIN }} sales.carriers k ON k.carrier_id = s.carrier_id
WHERE {{ s.customer_id = {claim.customer_id} AND s.ship_date BETWEEN {claim.date-2} AND {claim.date} ;;
         s.lane_id = {claim.lane_id} AND s.ship_date BETWEEN {claim.date-3} AND {claim.date} ;;
         s.carrier_id = {claim.carrier_id} AND s.ship_date = {claim.date} ;; s.order_id = {claim.order_id} }}
    {{ AND ch.charge_type <> 'linehaul' ;; AND ch.amount > 0 ;; AND ch.charge_type NOT IN ('rebate', 'insurance') ;; }}
GROUP BY 1 ORDER BY {{ 1 ;; 2 DESC, 1 ;; 1 DESC }} {{ LIMIT 20 ;; LIMIT 500 ;; }};

-- name: receivables_question
-- weight: 1.5
SELECT {{ "Customers"."segment" ;; "Customers"."country" ;; "Customers"."account_owner" ;; "source"."currency" }} AS "breakout_1",
    {{ "source"."issued_on" ;; "source"."paid_on" IS NULL ;; "source"."amount" >= 5000 ;; date_trunc('month', "source"."paid_on") ;;
       extract(year FROM "Customers"."created_at") }} AS "breakout_2"
    {{ , SUM("source"."amount") AS "sum" ;; , ROUND(AVG("source"."amount"), 2) AS "avg" ;; , MAX("source"."amount") AS "max" }}
    {{ , COUNT(*) AS "count" ;; , COUNT(DISTINCT "source"."customer_id") AS "count" ;; , COUNT("source"."paid_on") AS "count" ;; }}
    {{ , MAX("source"."paid_on" - "source"."issued_on") AS "max_2" ;; , MIN("source"."amount") AS "min" ;; , MAX("Customers"."credit_limit") AS "max_2" ;; }}
    {{ , SUM(CASE WHEN "source"."paid_on" IS NULL THEN "source"."amount" ELSE 0.0 END) AS "sum_2" ;; , MAX("source"."paid_on") AS "max_3" ;; }}
FROM (SELECT * FROM "lake"."invoices"
      WHERE {{ "issued_on" = {day.date} ;; "invoice_month" = {day.month} AND "issued_on" = {day.date} ;;
               "issued_on" >= {day.date-1} AND "issued_on" < {day.date+1} }}) AS "source"
{{ LEFT JOIN ;; INNER JOIN }} "sales"."customers" AS "Customers" ON "source"."customer_id" = "Customers"."customer_id"
WHERE 1 = 1 {{ AND "source"."currency" = {currency.code} ;; AND "source"."amount" > 1000 ;; AND "source"."currency" IN ('EUR', 'GBP') ;; }}
    {{ AND "Customers"."segment" <> {segment.name} ;; AND "Customers"."credit_limit" IS NOT NULL ;; AND "Customers"."country" <> {country.code} ;; }}
GROUP BY 1, 2 ORDER BY {{ 1 ASC, 2 ASC ;; 3 DESC, 1 ASC, 2 ASC ;; 2 ASC, 1 ASC }} LIMIT {{ 100 ;; 2000 }};

-- name: account_spend_explorer
-- weight: 1
SELECT {{ l.commodity ;; o.status ;; o.priority ;; h.country ;; h.region ;; date_trunc('week', o.ordered_at) }} AS dimension_value
    {{ , sum(l.amount) AS total_amount ;; , max(l.amount) AS max_amount ;; , round(avg(l.amount), 2) AS mean_amount }}
    {{ , sum(l.quantity) AS quantity ;; , sum(l.weight_kg) AS weight_kg ;; , round(sum(l.amount) / nullif(sum(l.weight_kg), 0), 2) AS amount_per_kg ;; }}
    {{ , count(*) AS line_count ;; , count(DISTINCT o.order_id) AS order_count ;; , count(DISTINCT l.commodity) AS commodity_count ;; }}
    {{ , max(o.ordered_at) AS last_ordered_at ;; , min(o.promised_date) AS first_promised_date ;; , min(o.priority) AS min_priority ;; }}
FROM sales.orders o
JOIN sales.order_lines l ON l.order_id = o.order_id
{{ JOIN ;; LEFT JOIN }} routes.hubs h ON h.hub_id = {{ o.origin_hub_id ;; o.destination_hub_id }}
WHERE o.customer_id {{ = {account.id} ;; IN ({account.id}, {account2.id}) }}
    AND o.ordered_at >= {{ {month.start} ;; {month.quarter_first_day} }}
    {{ AND o.status <> 'cancelled' ;; AND l.commodity <> {commodity.name} ;; AND EXISTS (SELECT 1 FROM lake.invoices i WHERE i.order_id = o.order_id) ;; }}
GROUP BY 1 {{ HAVING sum(l.amount) > 100 ;; }} ORDER BY {{ 1 ;; 2 DESC, 1 }} {{ LIMIT 10 ;; LIMIT 500 ;; }};
