# With writers, against 1b18e1a on static data

Superseded by [second-release-comparison](second-release-comparison.md).

**Question.** Does 61aa83c0, with writers on all five backends, reach twice the rate that 1b18e1a reaches without them?
It reaches 0.69 times that rate. The method is in [docs/performance.md](../docs/performance.md). Runs are in the order in which they ran.

| Commit | Rate for 60 s | p99 there, ms | Errors there | CPU per query, ms | Planners | Neo4j | ClickHouse | Peak memory, MB | Errors in the first 40 s |
|---|---|---|---|---|---|---|---|---|---|
| 1b18e1a | 3,611 | 537 | 167 | 8.18 | 1.97 | 0.71 | 1.46 | 14,053 | 0 |
| 61aa83c0 | 2,850 | 468 | 257 | 9.91 | 2.96 | 1.57 | 1.77 | 2,077 | 1,052 |
| 1b18e1a | 3,611 | 763 | 155 | 8.08 | 2.09 | 0.58 | 1.44 | 17,322 | 0 |
| 61aa83c0 | 2,250 | 113 | 1 | 11.2 | 3.00 | 1.30 | 2.06 | 2,347 | 1,091 |
| 1b18e1a | 3,450 | 540 | 71 | 8.51 | 2.14 | 0.70 | 1.36 | 15,825 | 0 |
| 61aa83c0 | 2,500 | 261 | 3 | 10.6 | 2.97 | 1.39 | 1.99 | 2,188 | 478 |

The comparison mixes two changes, the writers and the code; neither was measured alone. Of the 2.4 ms more per query,
the planners take 0.9, Neo4j 0.7 and ClickHouse 0.6. The backends' figures include the writes themselves.

**The rate ends in errors, not in latency.** In the second run with writers, 2,250 queries/s had a p99 of 113 ms, while
2,400 had failed with 497 errors at a median of 73 ms. That step came right after the cold start. Whether the queue sheds too
early was not tested.

**The cold start is worse than that of 1b18e1a on static data,** although planners now warm up. The three most frequent errors of every
run were refusals for Neo4j. The [queue](site-queue.md) sheds after 3 s of delay, and cannot tell a backend that is about to become
faster from one that stays overloaded; the old shedder never acted in a node's first 3,000 queries. The wrong guess was that the
test for a draining queue would cover a cold start. Single queries took up to 29 s, probably in the long lane.

## At 1,200 queries/s

Commit c34ac5a7, with the mixes alternating. The last column is the time for which the host withheld the machine's CPUs.

| Mix | p50, ms | p99 | p99.9 | Maximum | CPU per query | Planners | Rows moved per query | Peak memory, MB | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| Peak | 9.95 | 58.6 | 174 | 861 | 12.1 | 3.81 | 1,713 | 1,111 | 27 |
| Validation | 16.1 | 97.8 | 198 | 423 | 17.6 | 5.54 | 2,871 | 1,429 | 62 |
| Peak | 10.2 | 56.9 | 193 | 856 | 12.3 | 3.78 | 1,804 | 1,057 | 4 |
| Validation | 18.5 | 165 | 285 | 747 | 18.0 | 5.70 | 2,961 | 1,482 | 43 |
| Peak | 10.8 | 62.8 | 174 | 788 | 12.5 | 3.77 | 1,602 | 1,032 | 4 |
| Validation | 31.2 | 188 | 393 | 1,300 | 19.6 | 6.55 | 4,464 | 4,148 | 127 |

The last run moved half as many rows again as the other two of its mix, so it had probably learned worse plans on the noisier machine.
In the single comparison of policies (seed 43, 45 s of warm-up, 20 s measured), `bind` had a lower p99 than `learned`. It ran second, on
warmer planners and backends.
