# A limit drives a loop of bind joins

## Problem

An input under a `LIMIT n` was cut to `2n + 8` rows. If too few survived the joins, the query ran again uncut, so the search rejected the cut for
every selective join. Only the outermost block could be cut.

Scale 1, real engines, first runs. The earlier figures are those of 38670cd3 on another day, so compare the rows.

| Query | Before: rows, ms | Loop: rows, ms | By hand: rows |
|---|---|---|---|
| The top 20 shipments of cancelled orders | 1,746,240, 461 | 6,026, 124 | 6,028 |
| 100 examples of late deliveries, in a subquery | 2,621,634, 1,299 | 11,456, 123 | 7,905 |

## How a loop resumes

| Option | Verdict |
|---|---|
| One open statement that is read on demand | Holds a connection that the body may need |
| A filter on the last sort key | Needs a unique order, and a translation of row comparisons with NULLs in each connector |
| `OFFSET` | Wrong with ties and without an order |
| A longer prefix, minus the rows that were joined | Chosen. Batches at least double, so the driver moves under twice its last prefix, and no key is sent again |

Rows before the last tie are skipped by count, and tied rows by value. A driver whose rows may differ between statements starts each batch from its first row.

Waiting for complete ties lets the driver sort by a prefix of the keys. That covers `WITH TIES` and keys from two tables. It also lets an engine
read `ORDER BY occurred_at DESC, event_id DESC` from an index on the time alone: a live feed read 207 events in 14 ms.

## When it switches

The loop has no rule of its own. The caps on its statements apply to their sums, and the search that follows knows the measured survival rate.
An uncut plan inside the loop's node was rejected: it would be admitted and sized as a long plan in every run.

## Wrong guesses

- "A batch is a sample of the join." The first shipments in storage are the oldest, and have few events. While batches trained the shared factors
  and one survival rate for all drivers, a join of 11,833 rows was estimated at 65, and the second query kept moving 2.6 million rows.
  Counts inside a loop now train only factors of their own class and driver.
- An uncorrelated `EXISTS` was assumed to have a limit already. It had none.

## Partial aggregates in PostgreSQL

An early grouping may return a group several times, so PostgreSQL now evaluates it over concurrent page ranges or key lists, with no merge in the
connector. Such a fragment has its own statement shape, since an equal fragment of another plan may need whole groups.
