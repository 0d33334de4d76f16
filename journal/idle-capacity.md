# No waiting beside idle capacity

Replaces the start rule of [size-queue.md](size-queue.md).

## Problem

At 128 million rows on separate machines, one dashboard tile timed out after 30 s while MongoDB was 59% idle. Its completed runs took 123 ms, after waiting 17 s.
Under overload, queries on copies that need 0.1 s also timed out, on planners that were a quarter idle. Of about 300 queries of 2 s on copies, sent within 30 s, none completed.

The backends and the CPU had one rule: a request starts if fewer than `concurrency` running ones are at most four times its size. One of 0.1 s counted as two, and one of 1 s as five.

- A backend of 8 cores has a concurrency of 11, so each of 3 planners had 4, and each of 12 had 1. Barriers and look-ups counted against a tile, and so did the tile's time in the network.
- On the CPU, queries of 0.1 s could use half of the cores, and long ones a fifth. All long ones had one size, so they took equal turns.

## Backends

`SharedBackendTest` simulates the lease protocol before one backend of 8 cores. A tile of 120 ms, half of it in the backend, arrives 60 times a second beside look-ups; 55% of the cores are needed.

| Planners | 1 | 3 | 12 | 48 |
|---|---|---|---|---|
| The tile's wait at p99, ms: before | 4,095 | 4,154 | 838 | 152 |
| After | 76 | 0 | 0 | 125 |
| Of 20 long statements on one planner, those that run: before | 3 | 2 | 1 | 1 |
| After | 4 | 4 | 4 | 4 |
| The publisher's barriers under overload, wait at p99, ms: before | | 0 | 144 | 3,970 |
| After | | 0 | 69 | 20 |

With 48 planners, 64 connections leave each one, and a further one takes a round of the lease protocol.

| Change | What it gains |
|---|---|
| Statements under a second have a concurrency of at least 18 per planner, and much smaller ones do not count. With three planners or more, only connections limit them | The first two rows |
| Long statements count as three instead of five, and the concurrency is divided by their demand alone | The middle rows. The look-ups of other planners had claimed it |
| Upkeep gets its connections before the others are divided, up to a quarter | The last rows. One planner now keeps the copies for all |
| A planner also asks for the quarter that long statements must leave | Without it, a lease of 8 runs 6 of 8 long statements (reasoned) |

**The bare connection limit failed three older simulations,** since 64 statements on 8 cores all take eight times as long:

| Case | Bare limit | Addition |
|---|---|---|
| One plan of 50 ms offers 2.5 times the capacity | Look-ups' p99 160 ms; the limit is 100 | The concurrency of 18. A limit only for statements of 0.1 s or more failed: this plan oscillated around that size |
| A burst of 100 times the load meets 64 workers behind 96 connections | Statements of about a second take all workers, and look-ups time out: 13% of the work is discarded in one of 16 seeds | A long statement counts as three, which discards nothing. As two, it discarded 9% |
| One user saturates the backend, and another has 30 reports of 0.5 s | They take over 10 s, since the load makes them long | A user below its share ignores the concurrency while another's short statements have been waiting for a second |

On 12 planners, the old rule let about 60 scans of 7 s run in one Neo4j, and all timed out: those that had slowed each other down no longer counted as similar.
A waiter of 4 s or more now counts statements of up to 16 times its size. Each planner can still run one.

I also tried to call a statement overdue only beyond four times its flow's recent mean. The saturating plan then took the reserved connections too, and the p99 was 554 ms.

## The CPU

`CpuQueue` grants every free core. Among one user's queries, the least used CPU time goes first, in classes of a factor of four, and the oldest within a class. Every fourth slice goes to the oldest query.

| Option | Verdict |
|---|---|
| Least used time alone | Rejected on paper: new arrivals take all slices, so under overload nothing long finishes |
| The highest ratio of age to size, or deadlines | Rejected on paper: behind 90 old long queries, a query of 10 ms waits hundreds of milliseconds |
| Executions of a plan inherit its size, as before, and run in order | Rejected on paper: a cheap parameter value then waits for an expensive one. `CpuFlow` is deleted |

A look-up's first slice needs no grant, as before. It waits at most for a running thread's next yield.
