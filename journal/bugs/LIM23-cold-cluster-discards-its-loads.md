# LIM23: a cold cluster at its peak rate does not settle within a minute

**State.** Open.

**Found by** a review of eased tests: copies had [collapsed at 1,200 queries/s](../segments.md#wrong-guesses), and the last fix was never measured.

**Symptom.** The median latency exceeds 14 s for over a minute ([HIST31](HIST31-refusals-in-a-cold-cluster.md)).

**Trace.** `bench peak --engines real --scale 1 --mix dispatch --seed 61 --planners 1 --connections 213`, with all processes on 6 cores of a busy host. One run each.
The first has the code of `f62268eb`. The others have single-threaded digests, and the third logged each eviction.

| Queries/s | Warm-up, measurement | Answers/s in the backlog | p50 | CPU per query, ms | Errors |
|---|---|---|---|---|---|
| 150 | 0, 90 s | About 100 | 32 s | 56 | 5 of 13,580: 3 without a response in 60 s, and 2 with 40001 from the lake |
| 90 | 60, 60 s | | 26 ms | 44 | 0 |
| 130 | 0, 45 s | About 85 | 19 s | 73 | 1 of 5,913, without a response |

**Causes.**

- **The CPU does not suffice without copies.** The cores allow 40 ms per query at 150 queries/s. During 54 s of that backlog, copies served 8% of ClickHouse's fragments and 7% of MongoDB's.
- **Fallbacks and experiments are not the cause.** Among 9,501 executions of that run, 20 were fallbacks and 394 experiments. Discarded time was 2.6% of the execution time.
- **Loads are discarded.** In the third run, 203 loads ended in 350 s together, and 32 failed after 213 s: 17 at their timeout ([COPY1230](COPY1230-load-is-discarded-despite-progress.md)),
  4 because ClickHouse's parts changed, and 11 at their size limit. No load of all `shipments` or all `carrier_events` ended; one of the latter ran for 60 s.
- **A load evicts copies before it has a row.** `LoadPlanner` reserves a load's estimated size at its start. Under load, several loads of whole tables run at once, for up to a minute, and their reservations fill the budget.
  That run evicted 103 segments, including all of `customers` and `lanes`, and loaded both tables again within 12 s.
- **Upkeep counts in elapsed time,** whereas a hit is credited with nearly its unloaded time. Refreshes of parts took 0.2 to 2.4 s, and three segments were evicted for a negative benefit.

**No fix was built.** Repeating the two evicted tables took 7 s of the loads' 563 s, so no change of the eviction alone can end the backlog.

| Change | Consequence |
|---|---|
| Evict when a load has ended | The copies exceed `copy_memory` meanwhile |
| A load waits while reservations fill the budget | One slow table stops the loads of all backends for up to a minute |
| Evict as a load's rows arrive | Keeps the limit, but the loading threads must wait for the store's thread. It does not help a load that times out near its end |
| A longer timeout | Raised the latency in three of three pairs (COPY1230) |

**Test.** `BusyBackendTest.keepsACopyBesideALoadThatGetsNoRow` is the expected failure for the eviction. The latency depends on the machine, and has no test.
