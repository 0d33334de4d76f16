# One publisher per backend

## Problem

With [table versions](table-versions.md), each planner was still its own publisher. At 128 million rows, 3 planners loaded every table three times, and 12 answered nothing in time: barriers, feeds and loads all grew with the cluster.

## Design

The package `segments.sharing` connects a `Replica` to another planner's `Publisher`. No answer depends on it: a round proves itself whoever sends it, so the election only has to keep the backends' work low.

| Part | Choice |
|---|---|
| Group | Planners share a publisher if they have the same digest of a backend's connector keys, `include` and `exclude`. A reload moves a planner to another group |
| Announcement | Each planner sends its role in each group to all, on a change and once a second, over the cluster's relayed messages |
| Election | A publisher keeps its role. A successor takes a higher term, and of two publishers the lower term stops |
| Order of successors | Fewest roles, then rendezvous hashing, with each zone once before any recurs. The first two are the standbys, and each later one waits a second longer |
| Failover | A successor takes over when it and most other planners of the group have lost the publisher: a refused stream, 750 ms of silence, or 4.5 s without any answer |
| Resignation | After 3 s without the backend or a majority, when draining, or with two roles more than the successor. The publisher serves until a successor does |
| Stream | One TCP connection per replica and backend, on two threads that carry nothing else |
| Tables | Messages name a table by a digest of its definition. A replica skips one that it lacks, reads the definition, and asks for the version again |
| Accepted primary | A stream belongs to one. Either end closes it instead of passing a round under another |
| Deltas | One of up to 128 KB is encoded once for all replicas. A larger one is encoded for each, in parts, as fast as that replica reads |
| Slow replica | Its queue holds references, up to 20,000 messages or 30 s. Then it reconnects |
| Read indexes | A replica sends at most one per 1/12 ms for each peer, so a publisher receives at most about 12,000 a second at any cluster size |

## Options

| Option | Outcome |
|---|---|
| Rendezvous hashing alone, without terms | Rejected: a planner that joins or returns takes roles, so a rolling restart moves each twice. It also puts two of five backends on one of 12 planners in 62% of clusters |
| Record the publisher in the Raft log | Rejected: a failover would wait for a leader's election when both are on one planner, and safety needs no agreement |
| Each replica turns to a standby, which publishes on request | Rejected: one broken link then creates a second publisher, and the two displace each other for as long as it is broken. Now that one planner sends statements |
| Fail over when barriers are slow or fail | Rejected: the cause is usually the backend, which a reload would burden further. Only the publisher's own failed health checks count, and only if the successor's have passed for 3 s |
| A differing configuration means no copies | Rejected: planners that reach a backend through their own addresses would lose what they had before |
| Many streams on one connection, as in `37bdf6f0` | Not ported: it had no flow control, and a file would delay the rounds behind it |
| Measure silence by the clock | Rejected: after its own pause, a planner would blame the publisher. It counts its ticks instead |
| Clear a replica's tables when it reconnects | Replaced: until the new versions arrived, every query was a miss, and so a statement. The old ones now stay, so queries request a round and wait for up to 1.5 s |

## The pause between barriers

A queue paused after each barrier for as long as the fastest one takes, up to 10 ms, to halve the load of many planners. A request then waited for two barriers on average. With one publisher, only the period of 5 ms remains.

| Barrier | Mean wait before | After | Barriers a second before | After |
|---|---|---|---|---|
| 6 ms | 13.8 ms | 11.5 ms | 86 | 166 |
| 12 ms | 24.7 ms | 19.6 ms | 46 | 84 |
| 22 ms | 39.1 ms | 34.7 ms | 32 | 46 |

These are simulated, with a request every millisecond and a round trip of about 2 ms. One publisher now reads fewer barriers than two planners did.
Two barriers at a time would save another quarter of one, for twice the backend's work again; that was not built.

## What the run on 12 machines showed

At `10e923a8`, with 128 million rows and 12,000 queries/s:

| Finding | Change |
|---|---|
| The planner that listed its tables first took all five backends. Four moved 3 s later, but one with a feed can move only while it has no copy | A first election waits until all reachable planners are candidates, for up to 3 s |
| Receiving rounds, deltas and requests took 2% of a publisher's CPU samples, and sending them 1.2 to 1.4% | None |
| Barriers began on platform threads, but the lake's listings and rights checks, ClickHouse's second statement and MongoDB's stream ran on virtual ones, behind the publisher's own queries | `UpkeepThreads`. Its gain in latency was not measured by itself. A conformance test completes rounds of each engine while all carrier threads spin |
| A slow planner lost PostgreSQL's role. Its standby adopted four tables in 86 ms, and the last planner followed after 173 ms | None |

A platform thread that is blocked in a socket cannot be interrupted. So a poll of MongoDB's stream that times out keeps its thread until the connection ends.

## Tests

`SharingTest` and `SharingModelTest` run the election, the streams and the real codecs in simulated time, with up to 48 planners. The latter draws crashes, pauses, closed streams, cut links, lost announcements and outages.
Each answer must be that of one state during its query, and after the faults one publisher must serve all. After a crash, all replicas follow the first standby within 250 ms of simulated time.
`SharedPublisherTest` kills, pauses and partitions publishers of the five real engines.

A model whose version token could not be encoded showed one weakness: every stream then fails, and the role moves from planner to planner without end. Answers stay right.
