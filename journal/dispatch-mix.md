# The dispatch mix, and what copies and the new queue gain

A model wrote the mix's 44 templates from the brief and the schema alone, and validated them only on PostgreSQL.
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
