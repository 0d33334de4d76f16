# COPY1230: a load was discarded at its timeout although it was receiving rows

**Found by** the traces of [COPY660](COPY660-dispatch-mix-is-slower.md) and [HIST31](HIST31-refusals-in-a-cold-cluster.md), in the planner's debug log.

**Symptom.** On a busy machine, loads of MongoDB, Neo4j, ClickHouse and the lake were cancelled and started again from their first row, while their queries kept sending statements.
In one run, all of `carrier_events` was cancelled after 15 s and 34 s, and loaded in 14 s on the third try. `95c7bc85` does the same.

**Cause.** A load's timeout was five times its estimated duration, or the backend time of its recent misses, between 5 s and a minute.
The first estimate is 1.5 µs per row, whatever the backend and its load. So the overload that makes a copy most useful also made its load fail.

The timeout cannot be removed. A backend has one load of ranges and one of a whole table at a time, so a locked table would stop the loads of all others.
A load also holds a slot and a snapshot, and a feed's log covers only about a minute. Without it, only the load's bytes would be bounded.

**Open. An attempt, `28682e6f`, was undone** because of the measurements below. In it, that timeout bounds each wait: for a slot, for a division of parts, and for the next batch of rows. The whole load has the minute that was already its maximum.
`CopySource.loadParts` takes a `CancellationToken` for this. The limits of bytes, and all proofs, are unchanged.

**The attempt's cost.** A slow load that delivers rows delays its backend's other loads of that kind by up to a minute. One that needs more than a minute wastes all of it on its first try.
The statement of a planner that is paused during a load can last a minute in its backend.

**Measured** with `bench peak --mix dispatch --seed 61 --warm-up 50 --duration 33 --connections 80`, one planner, real engines at scale 1 and the driver on 6 cores of a busy host.
Each cell lists all runs, which alternated. No query failed; the answers were not checked. The last run of each row "before" had the fixed build with the former timeout, and the others a build a few commits earlier.

| Queries/s | Build | Completed loads | Timed out | Their seconds | All of `carrier_events` loaded | p50, ms | MongoDB CPU per query, ms |
|---|---|---|---|---|---|---|---|
| 100 | Before | 383; 228 | 5; 4 | 38; 30 | No; no | 69; 91 | 10.2; 8.5 |
| 100 | After | 311 | 0 | 0 | In 47 s | 32 | 6.4 |
| 130 | Before | 319; 314; 160 | 9; 7; 0 | 128; 100; 0 | No; no; in 12 s | 957; 621; 25 | 8.7; 8.1; 3.3 |
| 130 | After | 322; 311; 294 | 1; 1; 1 | 60; 60; 60 | No; no; no | 3,872; 2,820; 150 | 7.8; 8.3; 7.8 |

At 130 queries/s the cores are saturated, `carrier_events` needs over a minute, and **latency was higher with the fix in all three pairs.** The cause is not established.
The third pair differed by a factor of two in its first 5 s, before any timeout could apply. In the other two, the added CPU was mostly ClickHouse's, few of whose loads had timed out.
With the fix, single ranges of `carrier_events` kept MongoDB's other ranges waiting for up to 41 s. It was not measured on 32 cores.

**Work that is still discarded:**

| Case | Bound |
|---|---|
| A load of over a minute, or of over four times its estimated size | The failure raises the estimate; after a timeout, loads of that column also pause |
| A range whose scan finds no rows for the idle timeout, or a division that takes as long | The same. The planner cannot tell these from a locked table |
| A refresh of parts of over 30 s | The sixth failure in a row drops the copy |
| A feed that does not reach a position within 10 s, or whose log has lost the load's position | The load fails, or the copy is dropped |

**Test.** `BusyBackendTest.completesALoadThatKeepsReceivingRows` is the expected failure. It lasts the 5 s of the timeout, but depends only on the order of two tasks of one timer thread.

**Tests** of the attempt: `LoadTimeoutTest`, `FileTrackingTest.cancelsALoadThatWaitsForAResponse` and `ClickHousePartTest.abortsACancelledLoad`.
