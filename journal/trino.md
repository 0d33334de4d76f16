# A fair Trino, and the comparison at scale 10

## Problem

Trino had met p99 <= 1 s at no rate on the peak mix, so "25 times its highest rate" meant nothing.
A hand-tuned Trino was known to sustain 90 queries/s on a mix of the same kind. Our tuning had to be
at fault.

## The cause

`trino_reordered` turns automatic join reordering off, so the right input of each join becomes the
hash table. Reading the templates with that rule in mind showed two classes that hash a large table:

- `invoice_with_order`, 3% of the traffic, ends in `LEFT JOIN sales.orders`: a million rows for one
  invoice. It had no rewrite.
- The generated queries, 2% of the traffic, were not rewritten at all. Many name `orders`,
  `order_lines` or `shipments` after their filtered fact table.

Either is enough to set p99. The first now has a rewrite, with six more templates; `StarJoins`
reorders the second. The effect of the first was not measured by itself.

Wrong guess, in [benchmark-method.md](benchmark-method.md): that reordering gains nothing on the
mix. That was measured at scale 0.2 and as mean CPU, where neither class stands out.

## Settings

Scale 1 on one 8-core VM, a closed loop of 10 clients, 180 s of warm-up, then the variants in turn
for 15 s each, in three rounds. All have the new rewrites and `join_pushdown_strategy` EAGER, unless
the row says otherwise. The JIT compiler was still gaining, so each round starts and ends with the base.

| Variant | Trino's CPU per query, ms | p99, ms |
|---|---|---|
| Base, first | 181, 165, 156 | 713, 695, 637 |
| Generated queries as written | 191, 171, 163 | 799, 1,445, 667 |
| `execution_policy` all-at-once | 156, 164, 158 | 622, 717, 597 |
| `join_pushdown_strategy` AUTOMATIC | 161, 154, 155 | 644, 658, 566 |
| No dynamic row filtering | 171, 148, 147 | 629, 647, 604 |
| No statistics for pushdown, no cost-based partitioning | 168, 161, 145 | 666, 665, 571 |
| Base, last | 167, 152, 142 | 628, 661, 565 |

Server settings, each after a restart and 240 s of warm-up:

| Variant | Trino's CPU per query, ms |
|---|---|
| Base | 160, 156, 165 |
| No thread-per-driver scheduler | 163, 166, 177 |
| Task status every 10 s, no HTTP/2 inside | 159, 176, 159 |

No setting gains more than the drift. EAGER was dropped. Dynamic row filtering is off, since that was
the best variant of one round and was never clearly worse. Other JVM options were not measured: the
one attempt had an invalid flag. Trino's cost is per stage and per query, so the loop reached only
33 to 41 queries/s on 8 cores. The only template above 1 s is `monthly_delays_by_mode` (1.3 s, 0.25%
of the traffic), whose aggregate the MongoDB connector cannot push down.

Not tried: hand-written backend statements through the `query` table function, which is no longer
Trino's planning, and views that split a table into ranges for parallel scans.

## Scale 10

Whole warm-up passes over a suite would take an hour, since Trino needs 10 to 40 s for most TPC-H
queries. The warm-up is now bounded by time, each query's first run is discarded, and a long run of
Trino is not repeated: the JIT compiler is a small part of it.

A first run on an idle 32-core machine completed, but its output was lost. The figures are from
8-core VMs, with the expected answers computed elsewhere and read from a file by a patched copy of
the command.

Seconds for Shunter, Trino as written and Trino tuned. Scale 2 is commit aafe066, before parallel
MongoDB ranges and the changes of [parallel-operators.md](parallel-operators.md).

| TPC-H | Scale 2 | Scale 10 | | Scale 2 | Scale 10 |
|---|---|---|---|---|---|
| 1 | 0.43, 10.7, 13.0 | 1.0, 36, 39 | 12 | 0.45, 2.6, 2.4 | 2.7, 12, 13 |
| 2 | 0.79, 2.2, 1.7 | 3.7, 7.6, 5.3 | 13 | 2.2, 3.1, 4.5 | 4.3, 16, 28 |
| 3 | 1.6, 4.0, 5.3 | 18, 28, 26 | 14 | 1.1, 1.0, 1.1 | 1.9, 3.9, 5.3 |
| 4 | 0.56, 4.2, 3.9 | 2.8, 22, 25 | 15 | 0.12, 0.61, 0.45 | 0.36, 2.2, 1.9 |
| 5 | 1.2, 2.3, 2.5 | 6.3, 26, 30 | 16 | 0.80, 2.0, 1.2 | 2.7, 5.9, 4.0 |
| 6 | 0.11, 0.86, 0.71 | 0.27, 3.7, 3.4 | 17 | 0.62, 5.3, 5.1 | 2.7, 19, 19 |
| 7 | 1.2, 2.9, 2.6 | 6.4, 11, 11 | 18 | 0.38, 1.4, 1.2 | 4.7, 5.2, 5.1 |
| 8 | 1.2, 9.8, 4.0 | 3.6, >40, >40 | 19 | 0.87, 2.6, 2.1 | 3.1, 6.8, 9.4 |
| 9 | 3.8, 13, 12 | 6.5, >40, >40 | 20 | 0.51, 2.2, 1.6 | 2.1, 6.6, 5.8 |
| 10 | 1.5, 2.3, 4.3 | 5.8, 12, 11 | 21 | 2.0, 7.8, 7.4 | 7.4, 34, 27 |
| 11 | 0.37, 1.6, 0.68 | 0.80, 1.2, 1.4 | 22 | 0.37, 0.76, 0.73 | 2.4, 3.9, 3.3 |

At scale 2 the geometric means were 3.05 for TPC-H and 2.90 for the ad hoc suite. Seven of the eight
ad hoc queries that were no faster than Trino read a month of MongoDB events. At scale 10, and with
parallel ranges, six of those are 2 to 6 times faster than Trino.

Wrong guess: that the executor would limit large queries. A profile at scale 2 had only 2,900 samples
for the whole TPC-H run, 16% of them in hash look-ups. The slow cases at scale 10 are first plans.
Query 3 sent its customers' keys to PostgreSQL and took 18 to 23 s, against a prediction of 6.3 s;
its third run tried a plan without keys and took 3.6 s. The table has the 18 s.

## Method and settings at commit 4f668420

`bench analytics` runs the queries in turn for `--warm-up` seconds, on Shunter under `prior`. Each query then has a first run
and `--repetitions` more, alternating between the systems; a run of Trino above `--repeat-below`
seconds counts at once. `speedup` takes the faster of Trino's two configurations for each query.

| | |
|---|---|
| Heap | 38% of the machine's memory; a planner has at most 25% |
| Graph | Trino has no graph connector, so it reads a copy of the graph's tables in a PostgreSQL server of its own |
| Statistics | PostgreSQL's, and `ANALYZE` of the lake. Its ClickHouse and MongoDB connectors have none |
| Caches | Metadata and the lake's file lists, for an hour |
| Dynamic filters | Up to 10,000 values reach PostgreSQL and ClickHouse as a list |

| Benchmark | Settings and queries |
|---|---|
| `analytics`, column `trino` | Defaults, and the queries as written |
| `analytics`, column `trino tuned` | Broadcast joins, a single-stage sort, and the rewritten queries; in TPC-H, `lineitem` comes first |
| `peak --target trino` | One thread per task, broadcast joins, a single-stage sort and no dynamic row filtering, after `--trino-warm-up` seconds of saturating load |
| `peak --target trino_reordered` | The same with the rewritten queries, and with automatic join reordering off |

The rewritten queries are in `bench/src/main/resources/workload/trino-reordered.sql`. They make the
selective input the innermost build side, repeat constants across outer joins, and aggregate in a
form that the connectors push down. The peak mix's generated queries get the same join order by a
rule. A test checks on PostgreSQL that every rewrite gives the original's answer.

```sh
bin/shunter bench peak --engines real --target trino_reordered --rate 100 --connections 256 \
  --warm-up 0 --duration 15 --profile 0 --find-max-rate --step-duration 12 --saturate 12
```
