# One queue rule by size

Its refusals are superseded by [admission-queue](admission-queue.md), and its start rule by [idle-capacity](idle-capacity.md).

## Problem

The [first queue](site-queue.md) had a short and a long lane, a quantum that restarted statements, an adaptive concurrency limit, and detectors for overload, full pools,
stalls and recoveries. Each detector guessed between two states that look alike, so its fixes alternated. On the portal mix, 1 to 8% of the queries got "32 long statements
are already waiting" at 1,200 queries/s, and a step in load lost 30% of another mix.

## Design

A statement starts if fewer than `concurrency` running ones are at most four times its size. Nothing is cancelled, and refusals follow declared limits.
[The manual](../docs/load.md) has the details. The bare rule needed these additions:

| Addition | What happens without it |
|---|---|
| A waiter inherits a larger size only while its flow has a running statement | After a lock, all of a look-up's waiters are long, and wait behind analysts for one to prove short (reasoned) |
| A flow that has never completed is long while one execution runs | 30 underestimated queries took all cores at once: a simulated p99 of 21 ms for look-ups of 10, now under 15 |
| Smaller statements cannot starve a waiter | The rule is a strict priority by size, so shares mean nothing between users whose sizes differ (reasoned) |
| Long, overdue and held slots leave a quarter of the connections | A locked table takes all connections whenever `concurrency` exceeds the lease (reasoned) |
| One long statement may fill a sixteenth of `max_queued` | A pool has about 200 connections per planner, and is full long before 1,000 queries wait (reasoned) |
| Statements under two round trips do not count | Four cores at a distance of 30 ms serve 200 look-ups a second (reasoned) |

## Real processes

`bench overload --mix portal`, on one quiet machine with 32 cores, real engines at scale 1, writers, 3 planners and 640 connections. **Each cell is one run.** Times are in ms.
The second version also has the store of segments, which the first lacks, so the columns do not isolate the queue's changes.

| Case | First version | Second version |
|---|---|---|
| Weight of 0.1 s and of 1 s; `concurrency` | 1, 4; 1.5 x cores | 2, 5; 4/3 x cores |
| A step from 12 to 1,200 queries/s: errors, p50, p99 | 32, 733, 9,979 | 0, 29, 542 |
| A new cluster at 1,200: errors; p50 in seconds 15 to 20 | 0; 14,568 | 10; 6,603 |
| 20 queries of 12 s beside 700 queries/s: look-ups' p99 alone, and beside them | 187, 26,174 | 93, 193 |
| The same for tiles | 777, 37,272 | 83, 287 |
| 2.5% of 700 queries/s take 2 s: the others' errors; p99 alone, and beside them | 0; 636, 35,550 | 0; 141, 23,390 |
| 2,000 queries/s for 12 s: answers within 1 s, per second | | 1,660; 1,940 with a `queue_timeout` of 100 ms |

The simulation had passed the analysts' case, and the first version collapsed in it, as the lanes do on 8 cores (1,379 errors in 3,966 queries). The second changes three things together:

- **PostgreSQL's own parallel workers** doubled each statement's processes. On a busy backend, sessions now set `max_parallel_workers = 0`.
- **Each planner could use the concurrency that no peer had asked for.** When 20 queries arrive at once, all planners do so before they hear of each other, and a start
  cannot be undone. A planner now exceeds an equal share only for demand that its peers have acknowledged.
- The weights rose. With Linux's autogroups, each PostgreSQL process gets as much CPU as a whole other server, so on a shared machine its cores are simply lost.

The slow template has another cause. Its statements time out, and the fallback joins in the planner. There each execution ran its first second as a short one, and none was
refused. `CpuFlow` now applies inheritance and a limit to whole executions. That change has unit tests, but **no run on the quiet machine**.

## Wrong guesses and costs

- Long statements first counted as one while the site had no short work. A backend cannot take cores back, so a load that began a moment later found none. Only the CPU,
  whose slices last 2 ms, and parallel ranges still borrow idle cores. The price: a backend with nothing but long, serial statements uses a quarter of its cores by default.
- The limit on one long statement's waiters also refused 10 queries of the cold cluster, whose backlog lasted over 20 s. After a restart of Neo4j (KC3),
  5 to 111 queries got 53000. The limit now requires that the statement fills half of the queue, and its 5 s count only while the site completes short statements.
- Uniform look-ups at twice the capacity get almost no answer within 1 s unless the client sets `queue_timeout`: 1,402 in a simulated minute, against over 43,200.
  The old detector handled that behind 3,500 connections. A backlog of over 1,000 queries per planner and backend now needs a higher `max_queued`. `SiteQueueTest` declares both.
- Sharing only during a wait gives up the gathering delay. [An earlier comparison](statement-merging.md) measured that at 1.37 to 1.61 ms of planner CPU per saturated look-up, against
  0.97 to 1.20. Its queues were nearly always empty, so that is probably an upper bound; it was not measured again.
- I rejected estimating the cores from throughput and minimum latency, as BBR does: a statement's durations vary too much with its parameters. ClickHouse's `max_threads`
  ignores CPU affinity, and reported 32 cores where PostgreSQL and MongoDB had 8.
