# The dispatch mix, and what copies and the new queue gain

A model wrote the mix's 44 templates from a description of the workload and the schema alone, and validated them only on PostgreSQL.
All runs: one machine with 32 cores, real engines at scale 1, writers on the rows that are read, 3 planners, 1,200 queries/s. Times are in ms.

## The first run

Commit `cad4bbc5`, 60 s of warm-up and 30 s measured: no error in 36,022 queries, p50 296, p99 5,468, p99.9 13,342, maximum 25,737.
None of 90,321 checked answers was wrong, and 1,271 stayed undecided. A planner's resident memory reached 5.1 GB.

| | Planners | MongoDB | ClickHouse | PostgreSQL | S3 | Neo4j |
|---|---|---|---|---|---|---|
| CPU per query | 7.7 | 6.3 | 4.8 | 1.4 | 0.7 | 0.5 |
| One planner's reads of copies | | 6,101 | 15,626 | 28,908 | 7,039 | 21,136 |
| Its statements | | 5,070 | 4,558 | 2,277 | 572 | 74 |
| Its repeated runs | | 134 | 3,211 | 338 | 339 | 58 |

We expected the hit rate to decide the CPU. Copies served most fragments, yet the machine was saturated:

- Four templates over MongoDB took 0.5 to 5.7 s in the median.
- A fifth as many runs were repeated for ClickHouse as read its copies.
- The planners used more CPU than any backend. In a profile of the portal mix's warm-up, JIT compilation took 23% of theirs, the background search 12%, and the store under 5%.

We first blamed type checks or the choice of index for MongoDB's time. A range of 35,773 documents took 152 ms of CPU with and without the checks:
MongoDB fetches every document of an indexed range to test its other fields, at about 4 µs each.

## Alternating with 38670cd3

Seed 61, 45 s of warm-up and 20 s measured, 23,894 queries per run. Both used the new driver, and engines with default settings.
Since the first run, a mutation of a ClickHouse part reloads only its changed pieces, and the store loads ranges beside a whole table.
Neither change came from this mix. The seed and the host's load differ too, so the runs do not isolate their gains.

| Run | Commit | Errors | p50 | p99 | CPU per query | Planners | ClickHouse | MongoDB | Neo4j | PostgreSQL | S3 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `38670cd3` | 3,829 | 1,744 | Errors | 25.5 | 6.1 | 6.7 | 6.4 | 3.2 | 2.3 | 0.7 |
| 2 | `165b13d7` | 0 | 27.7 | 330 | 16.2 | 6.6 | 4.0 | 2.5 | 0.7 | 1.0 | 1.4 |
| 3 | `38670cd3` | 945 | 1,975 | Errors | 27.4 | 6.8 | 8.1 | 5.7 | 3.8 | 2.1 | 0.9 |
| 4 | `165b13d7` | 0 | 25.1 | 312 | 15.2 | 5.9 | 3.9 | 2.4 | 0.6 | 1.1 | 1.4 |
| 5 | `38670cd3` | 1,335 | 700 | Errors | 26.0 | 5.8 | 8.0 | 6.6 | 2.8 | 1.9 | 0.9 |
| 6 | `165b13d7` | 0 | 27.2 | 361 | 16.7 | 6.3 | 4.1 | 3.1 | 0.8 | 1.1 | 1.4 |

The planners' CPU did not fall, and that of S3 rose.
