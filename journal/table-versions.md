# Table versions, a publisher and replicas

## Problem

Each planner loaded, updated and proved its own copies, so the engines' work grew with the cluster: at 128 million rows, 12 planners answered nothing in time where 3 served 1,200 queries/s.
A query read first and was validated afterwards, so a write to its rows repeated it. A copy that was 20 to 30 ms behind was *late*, and every query then sent statements, which delayed the copy further.

## Design

The package `segments.replication` has two state machines. They share only messages, and get their clock, timers and threads from a `TaskScheduler`.

| Message | From | Content |
|---|---|---|
| `ReadIndex` | Replica | A request id, and the sets of scopes that queries need at one instant |
| `VersionDelta`, `TableRemoval` | Publisher | The next immutable `TableVersion`, as edits of chunk lists, and the keys of changed rows |
| `Round` | Publisher | For one barrier, the last request that preceded it, and for each scope `Current`, `Pending` with ranges, `SKIPPED` or `UNAVAILABLE` |
| `Refusal` | Publisher | The barrier has failed |
| `RightsCheck`, `RightsCancellation`, `RightsResult` | Both | The S3 files that a run has read |
| `Demand` | Replica | Hits and misses |

1. A query uses only a round whose `lastRequestId` was created after its ticket. No answer depends on a clock, a lease or a single publisher.
2. It pins the versions of that round, and executes. A pin is a reference, and a soft one while the run reads nothing, so long queries cannot exhaust the heap.
3. A table moves through its rounds' states in order, so that all tables of a round meet at one instant. One that is over 25 ms behind is pending, and skips to the newest round.
4. A query waits for a pending range for half its statement's time, queue included. Then it queues the statement, and withdraws it if the range ends first.
5. Only two kinds of run are checked afterwards, by their reads' keys in `ChangeHistory`: one that also sent statements, and one that moved to a later round.
6. A timeout, an overload or an outage drops nothing. A copy is dropped when no update has succeeded for a minute.

`LocalChannel` connects a planner to its own publisher, by reference. [shared-publisher](shared-publisher.md) connects the others.

## Options

| Option | Outcome |
|---|---|
| Prove a session by two read indexes around it, so that replicas need no backend state | Rejected: a part can appear and vanish between them, and Neo4j reports only net changes |
| Count pins, and unmap files at 0 | Rejected: a contended counter per query, and no bound on what long queries retain |
| Start a barrier only when the last one's changes are applied | Rejected: one table's refresh would delay all others |
| Delete the isolation of barriers, since tables are answered separately | Not possible: a locked table blocks the barrier's statement, before any answer. Its limit now follows the load, so a uniformly slow backend repeats no barrier |

## What went wrong

- **Delayed demand repeated loads.** Misses that arrived 50 ms late, after their load had ended, caused a second one. It failed beside a writer, and the pauses after failures doubled until no copy was left. The publisher now ignores a miss that its version covers.
- **Half a statement is too short on a starved ClickHouse.** All queries fell to statements during a refresh, and the queue drained long after it. Hence the withdrawal.
- **A first read from a round with a pending table** made the run move to another round, and repeat. A run of several fragments now waits first.
- **Barriers of over 4 ms could not use the reserved connections,** since the queue took them for overdue.

## Why MongoDB's copy vanished under load

`ec65f4c2` got a log line for each drop. One planner with 12 MB of copies served 400 queries/s on a million documents, beside writers, while `mongod` was stopped for most of the time. One run each, on a contended machine.

| `mongod` runs | Build | Result |
|---|---|---|
| 25 of every 425 ms, for 80 s | `ec65f4c2` | The copy stayed |
| 5 of every 705 ms, for 55 s | `ec65f4c2` | **One poll of the change stream exceeded 5 s. The feed discarded its log, and all 706 segments were dropped.** No read hit, and nothing was loaded, until `mongod` recovered |
| The same | This design | All 510 segments stayed, and served 538 reads in 40 s |

The stream now resumes at the end of its log if the primary is the same process in the same term. Five further paths dropped copies of a busy backend, four of them without a log line at INFO:

| Path | Now |
|---|---|
| A feed that was late for 10 s | Pending |
| A look-up of changed documents that took over 500 ms. The traces had three drops for unknown values | Repeated |
| Six failed refreshes of parts, within about 3 s | Repeated |
| A failed health check | No drop |
| A refresh was charged its loaded time, and a hit earned its unloaded time. The traces had such evictions of ClickHouse's segments | Both are unloaded |

The run at 128 million rows was not repeated, so which path it took is unknown.

## The model-based test

`ReplicationModelTest` runs two publishers and three replicas in simulated time, one task at a time, with every message encoded. A seed draws transactions over two tables, key moves, merges, revocations, denied files, feed gaps,
loads, evictions, compactions, timeouts, pauses, lost messages, one-way partitions and restarts. It covers rows, net rows, parts, narrowed files and versions. Each answer must be that of one state during its query.

The test injects defects into messages, and requires a wrong answer for each. The same defects were also written into the source once:

| Defect in the source | First seed with a wrong answer, by kind of tracking |
|---|---|
| A request joins a started barrier | 1, 1, 1, 5, 6 |
| An old reply is accepted | 0, 0, 0, 1, 0 |
| A pending range is ignored | 0, 0, 0, 0; versions are never pending |
| A delta is skipped | 2, 1, 1, 3; versions have no edits |
| A copy crosses a gap of its feed | 0, 0; the others have no feed |
| Reads of two rounds are not compared | 1, 1, 0, 1, 2 |
| A state within net changes is trusted | 7 |

It does not cover files on disk. [standbys](standbys.md) adds the adoption of a copy.
`ReplicationTest` finds that barriers and updates with 48 replicas stay within 1.2 times those with 3.

## Shorter barriers

Ported from `37bdf6f0`, on which the figures were measured, in ms under the billing mix.

| Change | Gain there |
|---|---|
| The lake has a queue of barriers for each table, and another for its narrowed scopes | A query with a partition filter waited 6.7 in the median, instead of one or two whole listings of 20 |
| ClickHouse checks grants and policies on a spare connection | 2.2 to 4.6 leave the chain of statements, for one more statement |
| A query of one ClickHouse table does not wait for the counters that only joins need | 10.5 against 16.0 in the median |

A queue starts a barrier at most every 5 ms while requests keep waiting, since more queues would otherwise mean more listings. None of this has been timed on the present code.

Left out: overlapping barriers and divided listings, which doubled the engines' CPU, and whose pacing was never measured.
