CREATE SCHEMA IF NOT EXISTS sales;
CREATE SCHEMA IF NOT EXISTS billing;
CREATE TABLE sales.names AS SELECT (row_number() OVER ())::integer AS id, w AS plain, w COLLATE "sv-x-icu" AS swedish, w::char(9) AS padded,
  w::varchar(9) AS bounded, w::name COLLATE "C" AS label FROM unnest(ARRAY['Äpfel', 'apfel', 'Apfel', 'apfel', 'Zebra', 'zoë b', 'Ölçü', 'İZMIR', 'Straße',
  'strasse', 'ΟΔΟΣ', U&'e\0301', 'é', '', 'a b', 'a-b', 'ab', 'a10', 'a9', 'ch', 'cz', '漢字', '😀', 'o''neil', NULL]) w;
CREATE TABLE sales.rates (id integer PRIMARY KEY, valid daterange, hours tstzrange, weight numrange, zones int4range[]);
INSERT INTO sales.rates VALUES (1, '[2024-01-01,2025-01-01)', '[2024-03-31 00:30Z,2024-03-31 01:30Z)', '[1.0,5)', '{"[1,3)",empty}'),
  (2, '[2025-01-01,)', '(,2024-01-01 00:00Z]', '[1.00,5.0)', '{}'), (3, 'empty', 'empty', '(,)', NULL), (4, NULL, NULL, NULL, '{NULL}');
CREATE TABLE billing.tariffs AS SELECT n AS id, daterange(date '2024-01-01' + 366 * n, date '2025-01-01' + 366 * n) AS valid FROM generate_series(-1, 2) n;
