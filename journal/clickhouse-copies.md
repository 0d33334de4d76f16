# Copies of ClickHouse's key ranges, and shared readings

## Problem

With writers, ClickHouse took 2.3 ms of CPU per query of the peak mix and S3 0.54, where the target rate allows about 0.7 and
0.15. A quarter of the queries send a statement, and the cheapest costs 5 ms whatever it reads. Twenty settings each moved a
look-up of 5.8 ms by under 0.5 ms; only the old analyzer saved 0.9. So one statement per query cannot go below 1.3 ms.

| Requests of one planner at 300 queries/s | Per second | ms each, unloaded |
|---|---|---|
| ClickHouse fragments | 55 | 5 to 20 |
| Readings of parts and definitions | 48 | 3 |
| Listings of a whole table | 10 | 10 |
| Other listings | 64 | 2 to 3 |
| Reads of Parquet ranges | 15 | 2 |

## Decisions

**Copies of chunks of parts.** A part is immutable, so a chunk of it needs no invalidation, as in the lake. One statement reads
the parts, the definition and the row policies for all waiting queries. It costs 6 ms, against 9 for a statement and its
verification, so copies gain little until it is shared. A load costs a statement too, so demand is counted for absent columns
as well, and a column displaces only those with half its demand. Chunks are ranges of the key, not of positions, which would
need an index that grows with the table. A copy per table would be outdated by each insert into an old range.

The sandbox's 2% are now 1% of the values for ClickHouse, 0.5% of the bytes for the lake (1% before), and the small tables.
That costs the lake more reads: 3.2 ms per query against 2.5 on the other mix at 220 queries/s.

**Readings and listings gather by the rule for statements.** My first rule, the slowdown times the logarithm of the sharers,
had a baseline that followed a lasting load within 30 samples. S3 stayed at 0.53 ms. The present rule shows no clear gain
for S3 either: reads are a third of its requests, and are not shared.

**Zones are also divided by value.** Under 1% of the shipments have a far order id, which widened nearly every zone. Look-ups
by order now take 8 ms instead of 21.

**Equal long statements run one at a time under load,** and look-ups with a repeated key test below a join merge. The first should
save a quarter of the monthly report at 2,400 queries/s per planner, by calculation. Neither was measured alone.

## Measurements

`bench peak --engines real --saturate 20` with writers, at scale 1, with one planner and all engines on one 8-core virtual machine.
"Off" is the same commit with these changes disabled, and the lake's former 1%. Runs alternated. The machines' speed varied by up
to 60% between runs, so PostgreSQL, which nothing here affects, is given for comparison. The fixes of the next section came later.
The other mix has 18 templates of chains and look-ups by unsorted columns; it led to the change of the zones, and is otherwise untuned.

| ms of CPU per query | ClickHouse | S3 | PostgreSQL | p50 at 220 queries/s, ms |
|---|---|---|---|---|
| Peak mix, saturated, off | 2.08, 3.40, 3.45 | 0.54, 0.93, 0.96 | 1.32, 1.87, 2.02 | 9, 26, 41 |
| On | 1.60, 2.58, 2.05 | 0.55, 0.82, 0.74 | 1.25, 1.91, 1.62 | 21, 35, 29 |
| On, without any copies, which also affects PostgreSQL | 3.33 | 1.06 | 2.28 | 18 |
| Other mix, saturated, off | 3.32, 2.46, 3.06 | 0.71, 0.56, 0.73 | 0.38, 0.29, 0.34 | 36, 24, 23 |
| On | 2.43, 1.66, 2.82 | 0.70, 0.57, 0.87 | 0.38, 0.31, 0.44 | 22, 14, 30 |
| Other mix at 220 queries/s, off | 9.9, 9.8, 10.4 | 2.2, 2.5, 2.8 | 0.96, 0.73, 0.82 | |
| On | 5.7, 5.1, 5.9 | 3.3, 3.3, 3.2 | 0.87, 0.74, 0.92 | |

ClickHouse saves about a quarter, S3 nothing, and latency shows no gain. **Both targets are missed.** Five of the other mix's six
saturated runs refused 385 to 4,507 queries with 53000, on and off alike. The first peak run checked 51,393 answers, and none was wrong.

In single earlier runs of the other mix, zones and gathering took ClickHouse from 3.80 to 2.84 ms, and copies from there to 2.38.
The peak mix's ClickHouse and lake templates alone, which imitates 1,500 queries/s per planner, cost 0.99 and 0.37 ms per query of the whole
mix, against 1.28 and 0.45.

The first four indexes of `shunter.advice` were `orders (customer_id, ordered_at)`, the same with `status`, and
`carrier_events (event_type, occurred_at)` with and without a leading `carrier_id`. In one slow run, MongoDB then took 2.98 ms and PostgreSQL
1.58, against 5.13 and 1.91 in the most similar run. The total did not fall, since the other processes were slower.

## Wrong guesses

A check by another model found two lasting wrong answers in the first version. Zone maps had relied on the same assumptions.

- *A part's name never recurs.* It does after `TRUNCATE`, `DETACH` and `ATTACH`. A part now includes the hash of its files, and
  a zone map no longer derives a merged part from its inputs.
- *Parts and definition determine the rows.* An unfinished `CLEAR COLUMN` applies on read. The definition's token is now
  empty meanwhile. It is read just after the parts, so by reading, an asynchronous `ALTER` that ends between the two is missed once.

## Not built

- Copies for a query with several statements or tables, which are about 30% of ClickHouse's remaining time.
- Top-N per key in merged statements. A look-up by an uncorrelated column with a limit still scans by itself.
- A cheaper listing of a whole table. S3 has no other proof that no partition gained a file.

## Rules and limits at commit 4f668420

Each planner keeps the most read columns of the most read sort key ranges, such as the last weeks of a
table that is sorted by date, within the backend's `table_copy_memory`. If a query's only ClickHouse
fragment reads one table, and its filter or a zone map confines it to such ranges, the planner
evaluates it. It first reads the table's parts, definition and row policies, with one statement for all
waiting queries. After an insert it loads only the new part's rows in those ranges.

| Limit | Value |
|---|---|
| Engines | `MergeTree` and `ReplicatedMergeTree` in an `Atomic` database |
| Leading sort key | A date, a time or an integer of up to `Int64`, not nullable. Other tables are copied whole, if they fit |
| One fragment | A quarter of the memory, and 128 ranges of 1,000 rows or more |
| Never copied | Tables with a row policy, a pending lightweight `UPDATE` or an unfinished `ALTER` of columns, and columns with a default expression |
| The user | Needs `SELECT` on `system.parts` and `system.row_policies`, and the right to change settings |
| `failover_hosts` | Turns copies off |
| Connections | The shared reading, one load and the extension of each zone map take no slot of `max_connections` |
