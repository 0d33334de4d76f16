-- Ranges of the columns of each engine, and ICU collations over them
select count(*) from sales.orders where total_amount <@ numrange(100, 500, '(]');
select count(*) from warehouse.shipments where ship_date <@ daterange '[2025-01-01,2025-06-01)' and int4range(carrier_id, carrier_id + 5) && '[1,9)';
select daterange(ship_date, ship_date + 2) r, count(*) from warehouse.shipments where shipment_id < 50 group by 1 order by 1;
select max(upper(int4range(0, carrier_id, '[]'))), count(distinct int4range(0, carrier_id)) from warehouse.shipments;
select count(*) from events.carrier_events where tsrange '[2025-01-01,2025-06-01)' @> occurred_at and not isempty(int4range(0, carrier_id) * '[3,9)');
select count(*), min(lower(int4range(hub_id, null))) from routes.hubs where int4range(10, 99) @> hub_id and int4range(hub_id, hub_id + 1) << '[50,)';
select count(*) from lake.invoices where issued_on <@ daterange('2025-01-01', null);
select r, count(*) from unnest('{"[1,5)","[5,20)",empty}'::int4range[]) r left join warehouse.shipments on r @> carrier_id group by 1 order by 1;
select city from routes.hubs where city > 'b' collate "en-US-x-icu" order by city collate "en-US-x-icu" desc limit 5;
select min(event_type collate "unicode"), max(upper(event_type collate "tr-x-icu")) from events.carrier_events where shipment_id < 99;
-- Bounds that are derived from a constant range; texts of one form share their template
select count(*) from events.carrier_events where occurred_at <@ tsrange '(2025-01-01,2025-06-01]';
select count(*) from events.carrier_events where occurred_at <@ tsrange '(,)';
select count(*) from events.carrier_events where occurred_at <@ tsrange 'empty';
select count(*) from events.carrier_events where hub_id <@ int4range(null, 9) or hub_id <@ int4range(1990, null) and event_id <@ null::int8range;
select count(*) from events.carrier_events where not hub_id <@ int4range(5, 1900);
select count(*) from warehouse.shipments where delivered_at <@ tsrange('2025-06-01', null) and int8range(null, null) @> shipment_id and ship_date <@ daterange('-infinity', '2025-09-01', '[]');
select count(*) from routes.hubs where hub_id <@ int4range(null, 7, '(]');
select count(*) from sales.orders where promised_date <@ daterange(null, '2025-03-01') and order_id <@ int8range(9, null);
select count(*) from lake.invoices where issued_on <@ daterange(null, '2025-03-01');
