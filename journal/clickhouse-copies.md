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
That costs the lake more reads: 2.8 ms per query against 2.4 on the other mix at 220 queries/s.

**Readings and listings gather by the rule for statements.** My first rule, the slowdown times the logarithm of the sharers,
had a baseline that followed a lasting load within 30 samples. S3 stayed at 0.53 ms. The present rule shows no clear gain
for S3 either: reads are a third of its requests, and are not shared.

**Zones are also divided by value.** About 0.3% of the shipments have a far order id, which widened nearly every zone. Look-ups
by order now take 8 ms instead of 21.

**Equal long statements run one at a time under load,** and look-ups with a repeated key test below a join merge. The first should
save a quarter of the monthly report at 2,400 queries/s per planner, by calculation. Neither was measured alone.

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
