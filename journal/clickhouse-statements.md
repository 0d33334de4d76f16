# The cheapest ClickHouse statements

## Problem

ClickHouse is the bottleneck of the peak mix. Measured on version 26.7 with 1.5 million shipments and
5 million charges, over keep-alive HTTP with `max_threads=1`, cases interleaved. The machine was
shared, and absolute times moved by 2x between tables; compare within one table.

## Settings barely matter

`SELECT 1` costs 0.6 ms and a look-up by the sort key 2.0 ms. I expected to win a good part of the
difference with settings. None of these moved it by more than 0.05 ms: RowBinary instead of Native,
the query condition cache, statistics, the profilers, the uncompressed cache, `pread`, PREWHERE, and
all the settings that exactness needs. The old analyzer saved 0.15 ms, but its semantics would need
compensations of their own. Native was chosen because it decodes by column and names its types.

## Threads

| Statement | 1 thread, CPU / latency ms | 4 | 32 |
|---|---|---|---|
| One day, grouped | 5 / 5 | 5 / 5 | 5 / 5 |
| Full scan, grouped | 39-51 / 37-52 | 56 / 18 | 78-83 / 14-16 |
| One id outside the sort key | 19 / 19 | 25 / 10 | 42 / 9 |

`merge_tree_min_rows_for_concurrent_read` did not curb the waste. So `max_threads` is the planner's
split count, and the profile's own value only from 8 on.

## Key lists (median ms)

| Keys | Tuple | Array literal | `CAST('[...]')` | External table |
|---|---|---|---|---|
| 2 | 2.7 | 2.6 | 2.7 | 3.1 |
| 300 | 2.2 | 2.0 | 1.9 | 2.1 |
| 3,000 | 8.9 | 5.9 | 3.8 | 3.7 |
| 30,000 | 73 | 45 | 18 | 14 |

All forms prune alike; the difference is parsing. Integers use a tuple below 20 keys, the cast up to
2,000, and an external table above. Adding `BETWEEN min AND max` cost 1.5 ms on an unsorted column.

## Joins that prune

A join of shipments with their charges reads all charges. Median ms:

| Filter on shipments | Plain | Added `IN (subquery)` | `enable_join_runtime_filters_index_analysis` |
|---|---|---|---|
| One day | 42 | 15 | 7.8 |
| One month | 148 | 148 | 20 |
| One customer | 56 | 48 | 25 |
| Half of all rows | 366 | 3,889 | 351 |

The setting is marked experimental. 1,500 random joins (all kinds, nullable and mixed-width keys,
subqueries with limits and windows, tiny granules) gave the same answers with it, without runtime
filters, and afterwards through the query condition cache. It is on wherever the server allows it.
A semi join on one key stays `IN (subquery)`, which was as fast or faster (15 against 18 ms for a month).

## Look-ups outside the sort key

Superseded by [the next section](#zone-maps-beside-writers) as to the change token and written tables.

About 6% of the peak's queries find shipments by id or order, and the sort key starts with the date.
Each reads the whole column, 14 to 19 ms, which by my estimate is more than half of ClickHouse's work
in the mix. We may not add an index. But ids grow with dates, so a map from id ranges to date ranges
is enough. With the unrestricted look-up at 19 ms:

| Added condition | ms | Right after an insert? |
|---|---|---|
| `_part_offset BETWEEN ...` | 5.8 | No |
| The same `OR _part NOT IN (known parts)` | 22: an OR with `_part` prunes nothing | Yes |
| `UNION ALL` of known and unknown parts | 7.1 | Not if the table is recreated: part names repeat |
| `indexHint(ship_date = ...)` | 4.8 | No |

I chose the hint, and confirm the change token after the statement. Concurrent queries share that
reading, so its cost falls with load. Through a planner, with ClickHouse's process CPU per query, three
alternating runs at a load average near 60:

| Clients | Without the map, CPU ms | With it | Latency ms, without / with |
|---|---|---|---|
| 1 | 16.9-18.7 | 7.7-8.5 | 20-21 / 10-12 |
| 16 | 18.1-20.2 | 4.2-5.7 | 35-40 / 15-22 |

The limit was that a table that receives inserts got no map.

## Zone maps beside writers

Superseded by [clickhouse-copies](clickhouse-copies.md) as to merges.

Zones are now kept per part. They hold key bounds and no positions, so a merge concatenates its inputs' zones,
and a look-up maps a new part with one small statement. The look-up is pinned to the parts that the map covers
([clickhouse-snapshot-cuts](clickhouse-snapshot-cuts.md)). A part counts as mapped only if its zones have all its
physical rows, which also rules out a map that a row policy has thinned.

| Look-up of 8 columns by id, loaded machine | Median ms |
|---|---|
| Without a map | 19.6 |
| With the hint | 6.5 |
| And a check that no other part exists | 6.9 |
| Or a pin that hides later parts | 7.6 |
| The final reading, if no other session shares it | 4.1 |

The earlier version skipped the reading when it found every declared primary key. That trusted a key that
ClickHouse does not enforce. Part names alone cannot replace it either, because a table that is exchanged for
a reloaded one has the same names. So a look-up on static data costs one shared reading more than before.

## A second search for settings

All planning and reading switches that are on by default were turned off one by one, and the best were replayed on 150
statements of the peak mix (mean of medians of three, ms):

| Variant | ms |
|---|---|
| Defaults | 8.23 |
| `use_statistics = 0` | 7.80 |
| And no JIT compilation | 7.81 |
| And `query_plan_remove_unused_columns = 0` | 7.50 |
| Instead of that, the old analyzer | 7.66 |
| Instead, no PREWHERE, which had won 10% on two synthetic statements | 8.04 |
| Instead, no type check | 7.12 |

Small statements on one table get the second and the fourth. A profile of the rest is flat, with 79% in
ClickHouse's own code.

## Fewer statements

In a trace under overload, 208 of 726 statements were `KILL QUERY`. Aborted statements are now collected for
200 ms, and killed only if one is still running.

Most statements of the mix are different templates on a few days of one table, so they rarely met a partner
with the same fragment. Small scans that restrict the sort key now share one statement per table, with the
disjunction of their filters and the union of their columns. Replayed from the trace:

| Scans | Separately, ms | Merged | Bytes, separately / merged |
|---|---|---|---|
| 2 | 11.4 | 8.0 | 18 / 50 kB |
| 4 | 21.1 | 12.5 | 29 / 131 kB |
| 8 | 46.6 | 20.5 | 60 / 331 kB |

An aggregate's input size is unknown until it is merged, and a large one would fail the whole statement. So a
fragment takes part from its fourth statement, and sits out a thousand after it needed over 4,096 rows.

## Zone maps at commit 4f668420

ClickHouse reads a whole column to find a value or a range in it. After 32 such statements on an
integer, date or time column, the connector builds a zone map under the
[exploration budget](../docs/exploration.md#the-budget): the bounds of that column and of the leading sort
key, for about 4,000 runs of rows and their outliers. If the column grows with the sort key, as an id does with a date,
later look-ups read only the matching ranges. A look-up that meets a new or merged part maps it first.
