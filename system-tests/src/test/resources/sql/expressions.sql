-- Literals, precedence, output names and types
select 1, -2147483648, 2147483648, -9223372036854775808, 9223372036854775808, 1.50, 1e3, .5, 0x1F, 1_000, 'a', true, null;
select 2 * 3 ^ 2, -2 ^ 2, 'a' || 1 + 2, 1 = 1 is null, 1 + '1'::int * 2, not false and false, 7 / 2, -7 % 3, - - 1, 1 <-1;
select E'a\nb\x41\101\u00e9\'', $$it's$$, $t$a$$b$t$, U&'d\0061t\+000061', 'it''s', 'a'
  'b';
select /* a /* nested */ comment */ 1 as "Mixed ""Case""", 2 Lower, 3 as select, 4 desc;
select 1::int2, cast(1 as double precision), 'abc'::varchar(2), 'a'::char(3), 1.239::numeric(5,2), '1'::pg_catalog.int8, 1::float(10), 'abc'::char;
select date '2024-02-29' + 1, timestamp '2024-01-01 10:00:00.126'::timestamp(2), timestamp with time zone '2024-01-01 10:00+02', time '10:00', char 'abc';
select interval '90' day, interval '1 day 2 hours', interval '1-2' year to month, interval '1 2:03:04' day to minute, interval '1.5' hour, interval '2:03' minute to second;
select case when 1 = 2 then 1 else 2.5 end, case 1 when 1 then 'a' end, case when true then null end, coalesce(null, 1, 2.0), nullif(1, 1), nullif(1, 2.5), greatest(1, 2.5), least('b', 'a');
select extract(year from date '2024-03-01'), date_part('dow', date '2024-03-03'), position('b' in 'abc'), substring('abcde' from 2 for 2), substring('abcde' for 2), trim(both 'x' from 'xax'), trim(leading from ' a '), overlay('abcd' placing 'x' from 2 for 2);
select timestamp '2024-06-01 12:00' at time zone 'Europe/Berlin', make_interval(days => 3, mins => 2), current_date - current_date, pg_typeof(1 + 1.0), int4('12'), date(timestamp '2024-01-01 10:00');
select 'abc' like 'a%', 'abc' not ilike 'A%', 'a_c' like 'a#_c' escape '#', 'abc' similar to '(a|b)%', 'abc' operator(pg_catalog.~) '^a' collate pg_catalog.default, 'abc' !~ 'x';
select 'a' ~ '$()|^\1', 'a' ~ '.. ()|\1', 'a' ~ '()*\1', 'ab' ~ '$()|^\1', '' ~ '$()|^\1';
select lower('É' collate "C"), upper('é'::name), 'a'::char(3) = 'a ' collate "C", lower(x) from (select 'É' collate "POSIX" as x) t;
select 2 between 1 and 3, 2 not between 3 and 1, 2 between symmetric 3 and 1, null is unknown, true is not false, 1 is distinct from null, null is not distinct from null, 1 isnull, 1 notnull;
select 1 in (1, 2), 1 in (2, null), 1 not in (2, null), 1 in (1.0, 2), 'a' in ('a'), 1 in ('1', 2), -1 in (-1, 3000000000), 0.1::real in (0.1), 0.1::real in (0.1, 2);
select array[1, 2.5], array[]::int[], (array[1, 2, 3])[2], (array[1, 2, 3])[2:], (array['a', 'b'])[5], 2 = any(array[1, 2]), 2 > all('{1,null}'), 1 = any(null::int[]), array[1] || 2;
select 'abc' like any(array['x%', 'a%']), 'abc' not like all('{x%,y%}'), 'abc' ~ any(null::text[]), 'abc' like all('{}'::text[]);
select (1, 2) = (1, 2), (1, null) = (2, null), (1, null) = (1, 2), (1, 2) < (1, 3), (1, null) < (2, 0), (null, 2) < (1, 1), (1, 2) >= (1, 2), (1, 2) <> (1, null), (1, 2) is distinct from (1, null);
select row(1, 'a'), row(null, null) is null, row(1, null) is not null, (row(1, 2)).f2, (1, 2) in ((1, 2), (3, 4)), (1, 2) = (select 1, 2);
select (date '2024-01-01', date '2024-02-01') overlaps (date '2024-01-15', date '2024-03-01');
select (select 1 as a), (select 2)::text, exists(select), array(select 1), 1::int::text, (array[1])[1], case when true then 1 else length('a') end;
select h::text, (h).code, row_to_json(h) from routes.hubs h where hub_id < 4;
select (h.*).*, count(*) over () from routes.hubs h where hub_id < 3;
select count(c), count(*) from sales.orders o left join sales.customers c on c.customer_id = o.order_id * 7 where o.order_id < 200;
select credit_limit, credit_limit::numeric, coalesce(credit_limit, credit_limit), coalesce(credit_limit, 0), nullif(credit_limit, 0) from sales.customers where customer_id < 10;
-- Constant expressions are evaluated once, and only where PostgreSQL evaluates them.
select case when 1 = 1 then hub_id else 1 / 0 end, coalesce(1, 1 / 0, hub_id) from routes.hubs where hub_id < 3;
select hub_id from routes.hubs where hub_id < 3 and ('' = '' or hub_id = ''::text::int);
select case when hub_id > 0 then 1 else 1 / 0 end from routes.hubs;
select a from (select 1 as a, 1 / 0 as b) s;
select exists (select 1 / 0 from routes.hubs);
select count(*) from (select case floor(random() * 2) when 0 then 1 when 1 then 1 end as v from generate_series(1, 200)) s where v is null;
select count(*) from (select random() as r from generate_series(1, 50)) s where r <> r;
-- Casts of columns in comparisons
select count(*) from warehouse.shipments where ship_date >= timestamp '2025-03-01 00:00:01';
select count(*) filter (where price_date < timestamp '2024-01-05 12:00'), count(*) filter (where price_date <= timestamptz '2024-01-05 00:00+01'), count(*) filter (where price_date = timestamp '2024-01-05'), count(*) filter (where price_date = timestamp '2024-01-05 01:00'), count(*) filter (where price_date > timestamp '2024-01-05') from lake.fuel_prices;
select count(*) from lake.fuel_prices where price_date < timestamp 'infinity' and price_date > timestamptz '-infinity';
select count(*) from sales.orders where ordered_at::date between date '2024-03-01' and date '2024-06-30';
select count(*) from sales.orders where ordered_at >= timestamptz '2025-01-01 00:00+05' and ordered_at::date > '2025-02-01';
select count(*) filter (where priority > 2.5), count(*) filter (where priority = 2.0), count(*) filter (where priority = 2.4), count(*) filter (where order_id < 1e30), count(*) filter (where priority <= 2.5) from sales.orders;
-- An expression that can fail never sees a row that the query rejects.
select sum(100 / (priority - 1)) from sales.orders where priority > 1;
select count(*) from sales.orders where priority > 1 and 100 / (priority - 1) > 30;
select sum(100 / (priority - 1)) filter (where priority > 1) from sales.orders;
select count(*) from (select 100 / (priority - 1) as q, order_id from sales.orders where priority > 1) o join warehouse.shipments s using (order_id) where q > 30;
select count(*) from (select case when order_id % 2 = 0 then order_id::text else 'x' end as t from sales.orders where order_id % 2 = 0) o join routes.hubs h on h.hub_id = o.t::int;
select 100 / (priority - 1) from sales.orders;
select 'a '::varchar in ('a'::char(2), 'b'::char(2)), 'a '::varchar in ('a'::char(2)), nullif('a'::varchar(2), 'b');
-- Dates that the Julian calendar lacks or numbers differently, as constants and keys in a backend.
select max(ship_date - date '1582-10-10'), max(ship_date - date '0044-03-15 BC'), max(delivered_at - timestamp '1582-10-10 10:00') from warehouse.shipments;
select v.d, v.t, count(*) from (values (date '1582-10-10', timestamp '1582-10-10 10:00', 1), ('0044-03-15 BC', '0001-01-01 BC', 2), ('10000-01-01', 'infinity', 3)) v(d, t, p) join sales.orders o on o.priority = v.p group by 1, 2;
select t::timestamptz from unnest(array['2013-08-09 10:00 MSK', '2008-08-09 10:00 MSK', '2020-01-01 10:00 MSK', '2010-01-01 10:00 VET', 'J2460000.25-02']) t;
select interval '3 7:09' minute to second, interval '3 -7:09' minute to second, interval '3 7' day to hour, interval '1 year 5' month, interval 'P00030405T060708', interval 'P0003-04';
select j['1'], j[0], j[-1], j['k'], j[0][0] from (values ('[4, [9]]'::jsonb), ('{"0": 3, "k": 2}'), ('17')) v(j);
select row_to_json(c) ->> 'carrier_id', (c).x from sales.carriers c(x) where x = 3;
select sum(('x' || md5(order_id::text))::bit(64)::bigint::decimal(38, 0)), max(('x' || substr(md5(order_id::text), 1, 5))::bit(32)::int) from sales.orders where order_id < 50;
select 'xff'::text::bit(3)::int, '101'::text::bit(8)::bigint, 'B1'::text::bit(32)::int, ''::text::bit(4)::int, null::text::bit(4)::int, 'XfF'::bit(33)::bigint;
