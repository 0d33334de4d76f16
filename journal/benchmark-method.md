# The workload and how it is measured

## The peak mix

Targets: one PostgreSQL with all the data should give about p50 2 ms and p99 30 ms at 1,200
queries/s, and no template may be written for the planner.

The first draft gave p50 2.9 ms and p99 62 ms (scale 1, 640 connections, 15 s, load average 8; the
cheapest look-up had a p50 of 1.5 ms there, most of it thread wake-ups). With 2% of reports, p99 is
about the median report, which took 45 to 70 ms. Two look-ups and a tile that use no index added 1%
at 30 to 90 ms. Those three were halved in weight, and three reports got the filter that their
readers would use (one segment, one mode, one currency). The templates were not reordered: many
start from the dimension table, and some join a large table on a column without an index.

Wrong guess: Zipf over all customers. 69% of "this week's shipments" look-ups were empty, and would
have measured nothing. Customers are now those with an order in the last 30 days.

Parameter values are read from the Parquet files instead of being computed from the scale. The
generator permutes hot keys by seed, and `--data` may bring any distribution.

## The driver

- Every answer is kept as one string per row, and each distinct query runs once on the reference.
  A digest would be smaller, but cannot tolerate floating-point summation order or show the
  difference.
- Type OIDs come from the row description. pgJDBC's `getColumnTypeName` can send a catalog query.
- Virtual or platform threads for the connections: p50 1.83 and 1.76 ms at 200 queries/s, which is
  within the noise. Platform threads stayed, since they have one handoff fewer. The driver used 0.5 to
  1 ms of CPU per query in its first minute, JIT compilation included.
- CPU per template cannot be read inside a mix, so each template runs alone afterwards.

## The oracle

The first version took the lowest of seven medians of three runs. On a noisy machine that reported
regrets of up to 1.8 for queries with a single sensible plan, such as TPC-H 6, and `learned` always
ran in the same position. Now the order rotates, and the winner is measured again beside `learned`,
up to 15 times for short queries.

## Trino's settings

Superseded by [trino](trino.md).

Peak mix at scale 0.2, closed loop with 6 clients, Trino on 8 cores of a busy machine, variants in
turn for 18 s each. Trino's CPU per query in ms, in the three rounds after a warm-up round; each row
adds to the one above.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| As written, `task_concurrency` 2 | 167 | 164 | 151 |
| 8 templates reordered by hand | 160 | 169 | 151 |
| `task_concurrency` 1, no distributed sort | 147 | 155 | 121 |
| Broadcast joins | 129 | 131 | 106 |
| `join_reordering_strategy` NONE | 122 | 133 | 122 |

Wrong guess: that reordering would be the main gain. At this scale it gained nothing measurable on
the mix, because Trino's time goes into stages and not into rows; fewer stages gained 20 to 30%. On
single ad hoc queries it does matter: one went from 800,032 rows read and 683 ms to 70 rows and
154 ms, another from 2.1 million rows and 691 ms to 31,289 and 353 ms. The comparison therefore
runs both forms and takes the better one.

Trino accepts queries before its node has announced its catalogs, and then fails them with "No nodes
available". Readiness is therefore a read of a real table.

## Recovery from drift

The reference is a new cluster trained on the changed state. With 20 s of training at 90 queries/s
the adapted cluster looked 1.5 to 1.7 times *faster* than that reference although at most one plan
had changed: the new JVMs were still compiling. The default training is 120 s at the full rate.
