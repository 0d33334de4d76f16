# Sharing statements between concurrent queries

## Problem

A ClickHouse statement costs 3-18 ms of CPU whether it looks up one key or a hundred, so one
statement per look-up caps the rate. Results may not be cached, so a query can only share a
statement that starts after the query did.

## Design

The obvious form, rewriting `key = $1` to `key = ANY` and routing rows by key, covers little:
look-ups also carry a date range or a partition, and sort, limit or aggregate on top. Instead the
fragment is cut above its row-wise part. The merged statement admits the rows of all members, and
each member runs its own filter and the rest of its fragment over them in the executor. No routing
logic exists, and parameters may differ anywhere above the cut.

If several conditions differ, taking the envelope of their ranges would turn ten-day scans into
whole-table scans. They are repeated in a disjunction instead, padded to a power of two so that few
distinct statements are prepared.

The statement runs on its own thread, so that no member's cancellation or deadline affects the rest.
Any error other than an outage or a lost snapshot makes each member run alone, which gives it exactly
its own error.

## The first version: one fragment, behind running statements

Members waited behind running statements of their fragment, if two were already running and the
fragment took 1.5 times its lowest time or half the slots were in use. Gathering only while a
statement waits for a slot had done nothing: with 96 slots the queues were empty even in overload.

`bench peak --engines real` at scale 0.1 with one planner, switching the mode every 8 s within one
run, three slices per mode. The machine was at a load of 120-180, so latencies mean
nothing here, and CPU times are rough. In the two runs that finished, none of 237,583 checked
answers was wrong.

| Backends | Mode | Statements saved | In MongoDB | In Neo4j | In ClickHouse | ClickHouse CPU per fragment, ms |
|---|---|---|---|---|---|---|
| All cores, 2,500 queries/s | off | | | | | 5.9-6.6 |
| | identical only | 0.3-3.2% | 0% | 0% | 0-3% | 5.7-6.2 |
| | look-ups too | 1.5-14.6% | 2-30% | 2-19% | 0-19% | 5.2-6.7 |
| Six cores, saturated at 1,500 | off | | | | | 6.8-7.2 |
| | identical only | 0-1.9% | 0% | 0% | 0-1% | 6.2-7.3 |
| | look-ups too | 7.0-13.0% | 17-33% | 5-14% | 7-16% | 5.4-6.7 |

Wrong guesses:

- Identical statements were expected to be common, since parameters are Zipf. Within one statement's
  duration they are not; this part is kept because it is the same code with no differing parameter.
- Fragments with more than one parallel range were excluded at first. Under load their predicted time
  rises, they get more ranges, and ClickHouse then saved 0% in saturation, where it mattered.
- The gain is far below the hoped doubling. The traffic spreads over dozens of fragments, half or more of
  the shared statements had a single distinct member, and a quarter of the row store's
  statements belong to sessions with several statements, which cannot share.

## The second version: across templates, for a time that follows the delay

The plans of the peak mix showed why so little was saved. 33 of 47 Neo4j statements per 100 queries
look up hubs by id, and 17 of 36 MongoDB statements look up events by shipment. But they come from
six and four templates with different columns, and each such fragment gathered alone.

- **One merger per table and key column.** Its statement reads the union of the members' columns.
  Further conditions are left to the members if they test only the key, or if the key is unique and
  they touch no index or partition column.
- **A gathering time of 5 x (duration - 3 x lowest duration)**, at most 50 ms, and only if half an
  arrival is expected in it. Durations are compared within classes of result size, so a large result
  does not look like load. I rejected an integral controller on paper: on a noisy machine it would
  climb to its maximum at any load, while the proportional rule adds at most a multiple of the delay
  that exists anyway. A rule based on the rate, as for commit rounds, does not know the machine's size.
- **Merging is suspended only if none of 16 merged statements beat its parts.** The earlier mean
  compared loaded merged statements with single ones measured before the load.

The runs below switch the mode within one process, in a closed loop. On 8 cores one planner takes
all the load, so that it sees the rate of one planner out of three on 32 cores.

| Look-ups, 8 cores, scale 0.3, 213 connections | Queries/s | Planner, ms | ClickHouse | Neo4j | MongoDB |
|---|---|---|---|---|---|
| Off | 1,652, 1,673 | 1.67, 1.57 | 1.20, 1.20 | 0.48, 0.48 | 0.36, 0.35 |
| Only while waiting for a slot | 1,931, 1,619 | 1.37, 1.61 | 1.04, 1.19 | 0.39, 0.52 | 0.31, 0.36 |
| 1 x the excess over 2.5, up to 30 ms | 2,332, 2,224 | 1.16, 1.18 | 0.78, 0.90 | 0.28, 0.31 | 0.14, 0.15 |
| 3 x, up to 30 ms | 2,254, 2,685 | 1.20, 0.97 | 0.73, 0.71 | 0.28, 0.22 | 0.11, 0.10 |
| 6 x, up to 60 ms | 2,106, 2,167 | 1.30, 1.31 | 0.76, 0.71 | 0.27, 0.25 | 0.10, 0.09 |

At 3 x, sharing saved these parts of the statements that could be shared at all: 85% in MongoDB, 75 to
79% in Neo4j, 60 to 64% in the lake, 48 to 53% in ClickHouse and 29 to 36% in PostgreSQL.

| Whole mix, 32 cores, scale 1, 441 connections | Statements per query | Planners, ms | With ClickHouse, Neo4j and lake, ms | p50, ms |
|---|---|---|---|---|
| Off | 2.06, 2.09 | 2.27, 2.26 | 5.32, 4.91 | 53, 58 |
| 1.5 x, up to 30 ms | 1.64, 1.64 | 1.87, 1.83 | 4.22, 4.18 | 57, 56 |
| 3 x, up to 30 ms | 1.58, 1.64 | 1.92, 1.94 | 4.49, 4.19 | 65, 71 |
| 6 x, up to 60 ms | 1.42, 1.51 | 1.89, 1.87 | 4.03, 4.02 | 80, 75 |

Rates are left out there, because a few reports of several seconds decide the length of a 7 s slice.
The final constants lie between the last two rows, with a later onset. At 1,200 queries/s on that
machine, sharing saved under 2% of the statements, so hardly any query waited.

With the final constants, on 8 cores at scale 0.3, 140 connections, alternating slices of 8 s:

| Load | Sharing | Queries/s | Statements per query | Planner, ms | p99, ms |
|---|---|---|---|---|---|
| Look-ups | Off | 1,936, 2,250, 2,356 | 1.98 to 2.01 | 1.14, 1.01, 0.97 | 317, 266, 241 |
| | On | 3,005, 2,879, 2,933 | 1.05 to 1.06 | 0.81, 0.88, 0.87 | 159, 168, 160 |
| The mix without reports | Off | 1,627, 1,738, 1,771 | 2.00 | 1.29, 1.23, 1.25 | 306, 304, 295 |
| | On | 2,295, 2,322, 2,387 | 1.22 to 1.24 | 0.98, 1.01, 0.97 | 189, 194, 183 |

## Slots that were held too early

With more gathering, the p99 of look-ups stayed near 400 ms while their median was 50 ms. Queries with
two PostgreSQL statements held a slot from their start, also while they waited for ClickHouse, and
queued for the 27 slots that may be held. The order of acquisition matters only to a query that holds
slots in two backends, so the others now acquire at their first statement. The p99 of saturated
look-ups was about 200 ms afterwards, but with 96 and 140 connections instead of 213; the change was
not timed by itself.

## Several statements of one query

A query with two statements in one backend needs one snapshot, and so could not share. Neo4j has no
snapshots anyway: the connector compares bookmarks. Shared statements now carry theirs, and the query
compares them in the same way. After a mismatch the backend's sessions do not share for 30 s, since
waiting makes conflicts with a writer likelier.

For an order with its two hubs under the policy `bind`, this raised the rate from 5,754, 5,609 and
5,673 queries/s to 10,863, 10,351 and 7,750, and cut Neo4j's CPU from 0.58 to 0.10 ms. With learned
plans it changed nothing in two sandboxes. In the one that I examined, the plan had one Neo4j statement; see below.

## What remains

Superseded by [one-race](one-race.md) in that measured costs now reflect sharing.

- The search does not know what can be shared. In one run it settled on sending a one-row table to
  Neo4j, which is fastest on an idle machine and cannot be shared, instead of two look-ups by key,
  which are nearly free under load: that template alone ran at 2,700 to 2,800 queries/s, against about 10,000. Experiments always run alone, so they cannot discover this.
- On 32 cores PostgreSQL's statements stay fast under load, so they do not gather: 1% were saved.
- Sharing identical reports would need seconds of waiting. With 24 months drawn from a Zipf
  distribution and four executions a second, one second would save 15% of one template. Not built.

## Rules and constants at commit 4f668420

Under load, concurrent queries share backend statements: equal statements, look-ups in one table by the
same column, and small scans that restrict the sort key of one ClickHouse table. Each query applies its own
filter, grouping, sort and limit to the shared rows, and keeps its own timeout and cancellation.
`shunter.backends` counts the statements that this saved.

- A query joins only a statement that has not started, so it never gets stale rows.
- The statement must be the query's only one in that backend. In Neo4j any statement qualifies, except
  for 30 s after two statements saw different data.
- Queries gather while the statement waits for a slot. When load makes statements over 3 times slower,
  a query can also wait for others: for 1.5 times the last statement's duration, and at most 50 ms.
  The same wait spaces the lake's listings and the readings of ClickHouse's parts.
- Under such load, equal long statements run one at a time, each for all the queries that waited.
- A statement serves at most 64 queries and 4 MiB of rows. Above that size, or after an error, each query
  runs its own. Then, or if sharing proves slower, it pauses for 2 s, and twice as long each further time.
