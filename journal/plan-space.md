# Closing holes in the plan space

Several ordinary queries had no good plan at all, so no learning could help them. Times are from two
PostgreSQL databases on a busy machine: they show orders of magnitude only.

| Query | Before | After | One PostgreSQL |
|---|---|---|---|
| `LEFT JOIN ON a.k = b.x OR a.k = b.y`, 100,000 rows each | over 30 s | 26-213 ms | |
| 100,000 points in 100,000 intervals | all pairs | 73-120 ms | |
| Nearest row, 200 outer, 2 million indexed inner | 6-8 s | 54-264 ms, 200 rows moved | 8 ms |
| The same with 100,000 outer rows | all pairs | 1.1-2.0 s | 0.7 s |
| `at > (SELECT max(at) ...)` | 2 million rows moved | 200 rows, 20-29 ms | 12 ms |
| 200 keys for a cast `bigint`, `char(n)` or `uuid` column | a scan | 5-13 ms | 3-166 ms |
| `NOT IN`, 20 million rows each, 2 GB heap | over 60 s | 4.0 s | |

## Disjunctions and ranges in the executor

Rewriting an OR join to a union needs row ids for outer, semi and anti joins, and reads both inputs once
per arm. Instead the hash table has an index per arm, and an arm rejects the pairs of earlier arms, so
match flags, spilling and every join kind stay as they were.

For ranges, a running maximum of the upper ends was the simplest index, but one long interval makes it
quadratic. A tournament tree over rows sorted by the first bound costs 8 bytes per row and has no such
case. The same structure serves points, intervals and overlaps, with either input as the table.

A spilled `NOT IN` was not partitioned, because a NULL key must meet every row. Only the rows with NULL
keys now do. With several key columns, `NullTestIndex` groups the table's rows by their NULL pattern, and searches each group by a key that neither side lacks.
That alone left a spilled join of 300,000 rows in 1 MB at its timeout, since every partition met all rows with a NULL. Such a join is now partitioned by its keys without NULLs.
If every key column has NULLs, each partition still meets all those rows.

## Bounds between backends

A scalar subquery is just a one-row input of an inequality, so no separate mechanism passes scalars: any
inequality sends the other side's extreme. These steps reuse the key mode `RANGE`, because a new enum
ordinal would make an older node throw while decoding; it now finds the step invalid and plans again.

With the general prior of 25% for the bound's selectivity, the planner preferred a parallel full scan
(82 ms predicted, against 206 ms). The prior is now the 4% of other computed bounds, for their reason: too
low a guess is corrected by the row cap, too high a guess by nothing.

## Nearest rows

No one form is right. A search per outer row is optimal for 200 rows and takes a round trip for each of a
million. So a template has both forms, and the search compares them. One pushed `LATERAL` statement would save
the round trips (about 0.3 ms each), but only in PostgreSQL; [large-placements](large-placements.md) added it.

The other form was a domain join, which numbers n x m / 2 pairs, so a wrong choice cost 7 s. It is now a
range join: a row is among the nearest n if `lead(x, n)` lies beyond the bound. That is exact with ties
and further sort keys, and a wrong choice costs one scan and sort (2 s).

## Group keys that a backend cannot compute

The split of an aggregate never asked the connector about single keys, so one unsupported function moved
every row. Now the backend groups by the key's largest supported parts, and by the columns of filters that
stay in Shunter. A raw timestamp rarely reduces anything, so it is truncated as far as its consumer allows.
Below `AT TIME ZONE`, the unit and the first exact instant come from the zone's rules; a fixed 15 minutes
would be wrong for St. John's, whose clocks changed at 00:01. `floor(epoch / n)` is not treated so,
because numeric division can round up to the next bucket.

## Cross products under fixed policies

`push` counted statements, so it joined two copies of a 1.9-million-row dimension on `a.status <>
b.status`. The first rule declined joins that were expected to multiply rows. On TPC-DS data `bind` still
pushed that join and timed out: the estimate of the join with its keys was below the size of the other input. A
join without an equality is now always declined, and one on unindexed columns is judged without its keys.
A fan-out on an indexed foreign key is still pushed, as a rule without statistics would.

## All techniques at commit 4f668420

| Technique | Meaning | In `EXPLAIN`'s placement line |
|---|---|---|
| Pushdown | Joins, aggregates, windows, sorts and limits run in a backend, or are declined | `sales(orders+customers aggregate)` |
| Central join | Inputs are fetched concurrently, large ones in parallel ranges. Equalities, inequalities and disjunctions of them use an index in memory | `sales(carriers) warehouse(shipments)` |
| Bind join | The distinct keys of one or more results restrict the next statement, also inside subqueries. Keys for a cast column are converted to its own type | `events(carrier_events keys)` |
| Key range | Dense keys are sent as their lowest and highest value | `warehouse(shipments range)` |
| Implied filter | Without an equality, an inequality sends the other side's extreme value, such as a scalar subquery's, and a disjunction sends keys or bounds for each arm | `range` or `keys` |
| Search per row | A subquery that needs only the first rows in an index's order runs once for each outer row; in PostgreSQL, as one lateral join | `sales(orders sent limit sort)` |
| Data movement | A result is sent to a backend, where the join and what follows it run | `warehouse(shipments sent aggregate)` |
| Partial aggregation | One input is aggregated below the remaining joins, or loses its duplicates below a semi or anti join. A key or filter that the backend cannot compute is replaced by its largest parts that it can, or by a truncated timestamp | `warehouse(shipments aggregate)` |
| Top-N below a join | One input is cut to its first rows; if too few survive the joins, the query runs again uncut | `sales(orders limit sort)` |
