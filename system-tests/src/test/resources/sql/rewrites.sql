-- Disjunctions over several tables
select o.status, count(*), sum(s.cost) from sales.orders o join warehouse.shipments s using (order_id) where o.total_amount > 9000 or s.cost > 2000 group by 1;
select o.order_id, s.shipment_id from sales.orders o join warehouse.shipments s using (order_id) where o.order_id < 400 and (s.is_late or o.notes like '%a%' or o.priority = 1);
select count(*), count(s.cost) from sales.orders o left join warehouse.shipments s using (order_id) where s.is_late is null or o.priority = 1;
select count(*), count(s.cost) from sales.orders o left join warehouse.shipments s using (order_id) where not s.is_late or o.promised_date > '2026-06-01';
select count(*) from sales.orders o join warehouse.shipments s using (order_id) join events.carrier_events e using (shipment_id) where e.delay_minutes > 200 or (s.is_late and o.priority = 2) or o.order_id in (3, 5, 8);
select o.order_id from sales.orders o where o.customer_id = 7 or exists (select from warehouse.shipments s where s.order_id = o.order_id and s.cost > 2500);
select count(*) from sales.orders o where not exists (select from lake.invoices i where i.order_id = o.order_id) or o.order_id in (select order_id from warehouse.shipments where is_late);
select count(*) from routes.hubs h where h.hub_id not in (select hub_id from events.carrier_events where event_id < 300) or h.kind = 'port';
select h.hub_id, h.hub_id in (select hub_id from events.carrier_events where event_id < 300) from routes.hubs h where h.hub_id in (select hub_id from events.carrier_events where event_id < 100) or h.hub_id < 20;
select h.hub_id, (select count(*) from sales.orders o join warehouse.shipments s using (order_id) where o.origin_hub_id = h.hub_id and (o.priority = 1 or s.is_late)) from routes.hubs h where h.hub_id < 30;
select count(*) from sales.carriers k left join (warehouse.shipments s join sales.orders o on o.order_id = s.order_id and (o.priority = 1 or s.cost > 2000)) on s.carrier_id = k.carrier_id;
-- Common tables
with quarterly as (select customer_id, date_trunc('quarter', ordered_at) as quarter, sum(total_amount) as amount from sales.orders group by 1, 2) select c.name, a.amount, b.amount from quarterly a join quarterly b on b.customer_id = a.customer_id and b.quarter = a.quarter - interval '3 months' join sales.customers c on c.customer_id = a.customer_id where c.country = 'NL' and a.quarter = '2026-07-01';
with ranked as (select order_id, customer_id, row_number() over (partition by customer_id order by order_id) as n from sales.orders) select a.order_id, b.order_id from ranked a join ranked b using (n) where a.customer_id = 7 and b.customer_id = 11;
with late as (select carrier_id, count(*) as n from warehouse.shipments where is_late group by 1) select * from late where n > (select avg(n) from late);
with ratios as (select carrier_id, 10 / (carrier_id - 3) as ratio from sales.carriers) select a.ratio, b.ratio from ratios a, ratios b where a.carrier_id = 1 and b.carrier_id = 2;
with a as (select hub_id, kind from routes.hubs), b as (select x.hub_id from a x join a y on y.hub_id = x.hub_id + 1 where y.kind = 'port') select count(*) from b p join b q on p.hub_id < q.hub_id where p.hub_id < 90 and q.hub_id < 200;
-- Aggregates over unions
select kind, count(*), sum(amount), avg(amount), min(day), count(distinct customer_id) from (select 'order' as kind, customer_id, total_amount as amount, promised_date as day from sales.orders union all select 'invoice', customer_id, amount, paid_on from lake.invoices union all select 'shipment', customer_id, weight_kg, ship_date from warehouse.shipments) u group by 1;
select count(*), sum(n), avg(n), max(n) from (select delay_minutes as n from events.carrier_events where event_id < 0 union all select priority from sales.orders where order_id < 0) u;
select count(*), count(n), sum(n) filter (where n > 2), stddev(n) from (select delay_minutes as n from events.carrier_events union all select priority from sales.orders union all select null) u;
select c.segment, count(*), sum(u.amount), max(c.name) from (select customer_id, total_amount as amount from sales.orders union all select customer_id, -revenue from warehouse.shipments) u left join sales.customers c on c.customer_id = u.customer_id and c.country <> 'DE' group by 1;
select count(*) from (select carrier_id from warehouse.shipments union select carrier_id from events.carrier_events) u;
select count(*), sum(k.carrier_id) from (select 1 from warehouse.shipments where cost < 0 union all select 1 from sales.orders where order_id < 0) u, sales.carriers k;
select origin_hub_id from sales.orders where order_id < 300 except all select hub_id from events.carrier_events;
-- Sums over several tables
select h.region, sum(s.weight_kg * f.price_per_litre), avg(s.cost * f.price_per_litre * s.weight_kg), count(f.price_per_litre) from warehouse.shipments s join routes.lanes l using (lane_id) join routes.hubs h on h.hub_id = l.from_hub_id join lake.fuel_prices f on f.price_date = s.ship_date and f.region = h.region where s.shipment_id < 3000 group by 1;
select c.segment, sum(s.revenue * c.credit_limit), avg(s.revenue * c.credit_limit) filter (where s.is_late), sum(c.credit_limit), count(c.account_owner) from warehouse.shipments s left join sales.customers c on c.customer_id = s.customer_id and c.country <> 'DE' group by 1;
select sum(e.delay_minutes * s.cost), avg(e.delay_minutes * s.cost), avg(s.lane_id) from events.carrier_events e join warehouse.shipments s using (shipment_id);
-- HAVING as a filter
select customer_id, max(total_amount) from sales.orders group by 1 having max(total_amount) > 9000 and max(total_amount) < 12000;
select carrier_id from events.carrier_events group by 1 having min(delay_minutes) = 15;
select carrier_id from events.carrier_events group by 1 having max(delay_minutes) < 100;
select customer_id, count(*) from warehouse.shipments group by 1 having max(cost) >= 2000;
select lane_id from warehouse.shipments where shipment_id < 500 group by 1 having bool_or(is_late);
select max(cost) from warehouse.shipments having max(cost) > 1e9;
-- Ranges from calendar functions
select count(*) from events.carrier_events where extract(year from occurred_at) = 2026 and extract(month from occurred_at) = 2;
select count(*) from warehouse.shipments where cast(trunc(extract(year from ship_date)) as integer) = 2025 and cast(trunc(extract(quarter from ship_date)) as integer) in (1, 3);
select count(*) from warehouse.shipments where date_trunc('month', ship_date) = '2026-03-01' or date_trunc('week', delivered_at) < '2024-02-07';
select count(*) from lake.invoices where to_char(paid_on, 'YYYY-MM') = '2025-11';
select count(*) from routes.shipment_stops where timestamp '2026-12-01' - planned_at < interval '3 days';
select count(*) from sales.orders where extract(year from ordered_at) > 99999 or extract(year from promised_date) < 1e20;
select count(*) from warehouse.shipments where extract(year from ship_date) = null or extract(year from ship_date) >= '-Infinity';
select count(*) from sales.orders where extract(year from promised_date)::int between 2025 and 9999 and extract(epoch from ordered_at)::bigint < 1767225600000;
select count(*) from sales.orders where to_char(ordered_at, 'YYYY-Mm-DD') = '2026-Mm-01';
-- NOT IN over nullable columns
select count(*) from routes.hubs h where h.hub_id not in (select hub_id from events.carrier_events where event_id < 300);
select count(*) from routes.hubs h where h.hub_id not in (select hub_id from events.carrier_events where event_id < 300 and hub_id > 0) and h.kind <> 'port';
select count(*) from events.carrier_events where event_id < 900 and hub_id not in (select origin_hub_id from sales.orders where order_id < 500);
select count(*) from events.carrier_events where event_id < 900 and delay_minutes not in (select priority from sales.orders where order_id < 0);
select count(*) from sales.orders where order_id < 900 and promised_date not in (select delivered_at::date from warehouse.shipments where shipment_id < 40 and is_late);
select count(*) from sales.orders where order_id < 900 and promised_date + 1 not in (select max(delivered_at)::date from warehouse.shipments group by order_id);
-- Inequalities with any or all rows of a subquery
select order_id, promised_date >= all (select delivered_at::date from warehouse.shipments where shipment_id < 30), promised_date < any (select delivered_at from warehouse.shipments) from sales.orders where order_id < 200;
select event_id, delay_minutes > all (select priority from sales.orders where order_id < 0), delay_minutes <= any (select nullif(priority, priority) from sales.orders) from events.carrier_events where event_id < 100;
select count(*) from sales.orders where total_amount > all (select revenue from warehouse.shipments where is_late);
select count(*) from sales.orders o where exists (select from warehouse.shipments s where s.delivered_at < o.ordered_at - interval '30 days');
select count(*) from sales.customers c where not exists (select from routes.hubs h where c.name <= h.city and h.hub_id < 20);
select count(*) from sales.customers c where not exists (select from routes.hubs h where c.name <= h.city and h.hub_id < 0);
select count(*) from routes.lanes where distance_km >= all (select distance_km from warehouse.shipments where carrier_id = 3);
-- The array of a subquery
select count(*) from warehouse.shipments where order_id = any (array(select order_id from sales.orders where priority = 1 order by ordered_at limit 50));
select hub_id, hub_id <> all (array(select hub_id from events.carrier_events where event_id < 50)), null::int = any (array(select 1 where false)), 'port' = any (array(select kind)) from routes.hubs where hub_id < 50;
-- The first ranks of a join
select * from (select s.shipment_id, rank() over (order by s.ship_date desc, o.priority) as position from warehouse.shipments s join sales.orders o using (order_id)) ranked where position <= 7;
select count(*), max(position), max(number) from (select rank() over w as position, row_number() over w as number from warehouse.shipments s join sales.orders o using (order_id) window w as (order by s.ship_date)) ranked where number < 40;
select count(*) from (select rank() over (order by s.is_late desc) as position from warehouse.shipments s left join sales.orders o using (order_id)) ranked where position = 1;
-- Conditions as indicators; the texts share their fingerprints
select count(*) from sales.orders where case when promised_date >= '2026-03-01' and priority < 3 then 1 else 0 end = 1;
select count(*) from sales.orders where case when promised_date >= '2026-03-01' and priority < 3 then 1 else 0 end = 0;
select count(*) from sales.orders where case when promised_date >= '2026-03-01' and priority < 3 then 1 else 1 end = 1;
select count(*) from sales.orders o join warehouse.shipments s using (order_id) where case when s.is_late and o.priority = 1 then 5 end > 2;
-- A divisor that is zero only in rows that the join removes
select k.mode, sum(s.revenue / (s.carrier_id - 1)) from warehouse.shipments s join sales.carriers k using (carrier_id) where k.name <> (select name from sales.carriers where carrier_id = 1) group by 1;
select k.mode, sum(s.revenue / (s.carrier_id - 1)) from warehouse.shipments s join sales.carriers k using (carrier_id) group by 1;
select o.order_id from sales.orders o join routes.hubs h on h.hub_id = o.priority where h.code <> (select code from routes.hubs where hub_id = 1) order by o.total_amount / (o.priority - 1) desc, 1 limit 5;
select h.kind, avg(o.total_amount / (o.priority - 1)) from sales.orders o join routes.hubs h on h.hub_id = o.priority where h.code <> (select code from routes.hubs where hub_id = 1) group by 1;
-- Times of day in formats
select to_char(delivered_at, 'Dy HH24'), count(*) from warehouse.shipments group by 1;
select to_char(occurred_at, 'HH12:MI AM'), count(*) from events.carrier_events group by 1;
select to_char(delivered_at, 'MI:SS'), count(*) from warehouse.shipments group by 1;
-- The domain of a correlated subquery
select e.event_id, (select count(*) from sales.carriers k where k.carrier_id < e.carrier_id + e.hub_id) from events.carrier_events e where e.delay_minutes > 200;
select s.shipment_id, (select max(k.name) from sales.carriers k where k.carrier_id > s.lane_id or k.carrier_id = s.carrier_id) from warehouse.shipments s left join sales.orders o on o.order_id = s.order_id and o.priority = 1 where s.cost > 2500;
-- Arms of a CASE whose condition the backend cannot evaluate, also over no rows
select sum(case when (select code from routes.hubs where hub_id = 2) > '' then 5 else priority end), count(case when (select hub_id from routes.hubs where hub_id = 2) = 2 then 5 else priority end) from sales.orders where priority = 99;
select avg(case when (select hub_id from routes.hubs where hub_id = 2) = 1 then priority else 7 end), sum(case when (select hub_id from routes.hubs where hub_id = 2) = 2 then total_amount end) from sales.orders where priority = 99;
select k.mode, sum(case when k.name > 'M' then s.revenue else 0 end), avg(case when k.carrier_id % 3 = 0 then s.cost when k.carrier_id % 3 = 1 then 1.5 end), count(case when k.carrier_id > 9 then s.delivered_at end) from sales.carriers k left join warehouse.shipments s on s.carrier_id = k.carrier_id and s.lane_id < 9 group by 1;
select k.mode, sum(case when k.carrier_id > 1 then s.revenue / (s.carrier_id - 1) else s.cost end) from warehouse.shipments s join sales.carriers k using (carrier_id) group by 1;
-- Differences of timestamps of both signs, and over no rows
select k.mode, sum(s.delivered_at - timestamp '2025-06-01 13:30'), avg(timestamp '2025-03-01 01:02:03.5' - s.delivered_at), min(s.delivered_at - s.ship_date::timestamp), max(s.ship_date::timestamp - s.delivered_at) from sales.carriers k left join warehouse.shipments s on s.carrier_id = k.carrier_id and s.lane_id < 9 group by 1;
select sum(delivered_at - ship_date::timestamp), avg(delivered_at - ship_date::timestamp), max(delivered_at - ship_date::timestamp) from warehouse.shipments where carrier_id < 0;
select max(timestamp 'infinity' - delivered_at), sum(delivered_at - timestamp 'infinity') from warehouse.shipments;
-- Lists of equalities, with NULLs, wide constants and an arm that no row reaches
select count(*) filter (where priority = 1 or priority = null or priority = 3), count(*) filter (where (priority = 1 or priority = null::int) is null), count(*) filter (where not (priority = 5000000000 or priority = 6000000000)) from sales.orders;
select order_id = 7 or order_id = current_setting('TimeZone')::bigint from sales.orders where order_id = 7;
select count(*) from events.carrier_events where not (hub_id = 1 or hub_id = 2) or event_type = 'picked_up' or event_type = '';
