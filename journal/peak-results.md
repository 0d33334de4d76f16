# The peak mix on 32 cores: aafe066 against 4fb76e5

Superseded by [benchmark-writers](benchmark-writers.md) as to the method, and by [throughput-with-writers](throughput-with-writers.md) as to the figures.

The changes between these commits were mostly timed on 8-core VMs: [planner-cpu.md](planner-cpu.md),
[statement-merging.md](statement-merging.md), [backend-statements.md](backend-statements.md) and
[parallel-ranges.md](parallel-ranges.md). This entry measures their sum in the setting of the targets. It
attributes nothing to a single change.

## Method

One otherwise idle VM with 32 AMD EPYC cores and 125 GB, real engines, scale 1, 3 planners. The commits
alternated, the older first, each with its own sandbox. Before each run the planners' `data` directories
were deleted and all processes restarted.

    bin/shunter bench peak --dir DIR --warm-up 60 --duration 25 --profile 0 --find-max-rate --step-duration 8

The newer commit also had `--saturate 8`, and then the other commands of
[docs/performance.md](../docs/performance.md). Cells list the three runs in order.

## At 1,200 queries/s

No run had an error among its 29,991 measured queries, or a wrong answer among those checked.

| | aafe066 | 4fb76e5 | Ratio of medians |
|---|---|---|---|
| Mean, ms | 13.6, 13.1, 13.8 | 10.5, 9.32, 11.8 | 0.77 |
| p50 | 8.60, 8.23, 8.88 | 8.20, 7.32, 8.51 | 0.95 |
| p99 | 66.3, 54.8, 63.5 | 41.3, 39.5, 55.2 | 0.65 |
| p99.9 | 936, 967, 862 | 189, 129, 204 | 0.20 |
| Maximum | 1,405, 1,345, 1,534 | 935, 513, 1,027 | 0.67 |
| Look-ups, p99 | 35.3, 30.7, 34.3 | 27.8, 25.9, 43.4 | 0.81 |
| Look-ups, p99.9 | 148, 188, 147 | 46.7, 44.5, 78.6 | 0.32 |
| Tiles, p99 | 51.0, 45.7, 53.0 | 38.5, 36.2, 52.7 | 0.75 |
| Reports, p99 | 1,130, 1,087, 1,017 | 677, 198, 799 | 0.62 |
| Generated queries, p99 | 127, 124, 94.8 | 92.9, 88.9, 93.7 | 0.75 |
| `monthly_delays_by_mode`, p50 | 839, 894, 819 | 163, 118, 179 | 0.19 |
| All CPU per query, ms | 13.0, 12.9, 13.4 | 11.3, 9.93, 10.9 | 0.84 |
| Planners | 3.83, 3.54, 3.95 | 3.29, 2.99, 3.27 | 0.85 |
| MongoDB | 4.07, 4.78, 4.19 | 3.86, 3.05, 3.67 | 0.88 |
| ClickHouse | 1.78, 1.65, 1.84 | 1.50, 1.39, 1.40 | 0.79 |
| Neo4j | 1.60, 1.32, 1.56 | 1.04, 1.02, 1.00 | 0.65 |
| SeaweedFS | 0.96, 0.86, 1.02 | 0.82, 0.75, 0.78 | 0.81 |
| PostgreSQL | 0.75, 0.71, 0.84 | 0.83, 0.72, 0.78 | 1.04 |
| Statements per query | 2.21, 2.20, 2.20 | 2.17, 2.05, 2.20 | 0.99 |
| Rows from backends per query | 1,293, 1,207, 1,333 | 1,340, 1,508, 1,397 | 1.08 |
| Checked answers, thousands | 116, 116, 114 | 194, 206, 209 | |
| CPU withheld by the host, s | 10, 6, 21 | 61, 57, 109 | |
| Length of the whole run, s | 210, 217, 211 | 292, 279, 661 | |

- The gains in the mean, p99.9 and CPU are clear: the ranges do not overlap. Those of p99 just overlap.
  The change in p50 is within the spread.
- The newer commit's third run had the worst look-up p99 of all six.
- `monthly_delays_by_mode` is five times faster, but it had the maximum in every run. Its 89 executions
  outnumber the 30 queries above p99.9, so the target needs that report near 110 ms.
- The host withheld more CPU from the newer commit's runs, also per second. In which phases is not known.

## The highest rate

| | aafe066 | 4fb76e5 |
|---|---|---|
| Highest rate with p99 <= 1 s | 3,750, 3,750, 3,600 | 3,450, 3,900, 4,500 |
| p99 at 2,400 queries/s, ms | 82, 74, 98 | 338, 88, 74 |
| p99 at 3,600 | 912, 806, 763 | infinite, 641, 310 |
| Errors at 3,600 | 0, 0, 0 | 295, 161, 1 |
| Errors at 4,800 | 8,919, 8,410, 8,440 | 12,865, 11,859, 8,454 |

**No gain is shown.** The median is 4% higher, but the newer commit has both the lowest and the highest run.
It also returned errors at 3,600 queries/s, where the older one queued. That step follows the overloaded one
at 4,800 by 3 s, and the second run had no error at 3,900 and 4,200 afterwards. My guess is that the limit of
load shedding had not recovered yet; the errors' codes were not kept. The step that gave each highest rate had no error.

| 4fb76e5, closed loop of 320 connections, no errors | The mix | Look-ups alone |
|---|---|---|
| Queries/s | 3,415, 3,706, 3,781 | 6,588, 7,325, 7,055 |
| p99, ms | 583, 448, 474 | 304, 272, 270 |
| Statements per query | 1.59, 1.55, 1.64 | 1.46, 1.48, 1.53 |
| All CPU per query, ms | 8.75, 8.47, 8.04 | 3.86, 3.49, 3.72 |
| Planners | 2.48, 2.01, 2.13 | 1.52, 1.29, 1.51 |
| MongoDB | 2.74, 3.13, 2.62 | 0.21, 0.18, 0.20 |
| Roofline, queries/s | 4,622, 4,491, 4,876 | |

The third run passed a step of 4,500 queries/s, 19% above its closed loop. At 8.04 ms per query, 32 cores serve
about 4,000. So either more statements were shared over the step's 640 connections, or a backlog of reports was
growing. Steps of 8 s cannot tell these apart.

## The single PostgreSQL, and Trino

| ms | PostgreSQL at 1,200 queries/s | Shunter at 100 | Trino at 100, after Shunter's third run |
|---|---|---|---|
| p50 | 1.88, 1.69, 1.72 | 7.85, 6.92, 7.04 | 85.4 |
| p99 | 38.3, 36.3, 35.5 | 82.4, 64.7, 65.8 | 221 |
| p99.9 | 57.0, 54.6, 52.1 | 130, 553, 828 | 758 |
| Maximum | 80.3, 80.9, 92.9 | 139, 654, 998 | 912 |
| CPU per query | 3.31, 3.22, 3.19 | 18.0, 17.7, 17.4 | 134, of which 101 in Trino |

| Trino's rate steps, in order | 100 | 200 | 150 | 175 | 162 |
|---|---|---|---|---|---|
| p50, ms | 98 | infinite | 115 | 2,071 | 2,316 |
| p99, ms | 304 | infinite | 336 | infinite | infinite |
| Errors | 0 | 1,592 | 0 | 905 | 889 |

- The earlier finding of a 35 times lower p99, at 40 queries/s, was against a worse-tuned Trino ([trino.md](trino.md)).
  Against this one it is 3.4 times lower, or 4.6 times against Trino's step at the same rate.
- Shunter's p99 at 100 queries/s is above that at 1,200. It rests on the slowest 15 of 1,521 queries, from a new driver process
  with new connections and no warm-up; in Trino's run the driver process had run for 170 s. The cause was not isolated.
- Trino's closed loop of 320 connections (`--saturate 12`) gave no usable rate: 1,805 queries failed, and 45 per second succeeded.
- The messages of Trino's errors were not kept. An overload at scale 0.02 on another machine, with 256 connections, failed with
  `Max requests queued per destination 1024 exceeded`, a default limit of Trino's internal HTTP client. The failing steps
  probably hit it too, since the p99 at 150 queries/s was far below 1 s. So the ratio of 26 between the highest rates
  may flatter Shunter; against Trino's computed CPU bound of 240 queries/s it is 16. A run with a higher limit, or with
  fewer connections, would settle this. It was not made.

Not measured: the single PostgreSQL's highest rate, hand-written backend statements, Trino with the queries as
written, and Shunter at Trino's highest rate.

## Trino again, over 64 connections

The ratio of 26 would have met the target only if Trino's errors were its real limit, so the search was
repeated with fewer connections, which keeps the excess in the driver. Another idle machine with 32 AMD EPYC
cores, commit f063ccb, 170 s of warm-up, steps of 12 s, one run. All 4,378 checked answers were right.

| Rate, in order | 150 | 300 | 225 | 187 | 206 | 215 |
|---|---|---|---|---|---|---|
| p50, ms | 108 | 1,673 | 814 | 164 | 242 | 509 |
| p99, ms | 400 | Errors in 597 of 1,912 | 1,890 | 637 | 762 | 944 |

The 150 was an understatement: Trino reaches 215 queries/s, 90% of its computed CPU bound, and the ratio is
18. The step at 215 had a growing backlog, as Shunter's highest steps can. The ratio of 26 is withdrawn.
