# The planner's CPU per query

## Problem

With one planner and the five real engines on 8 cores at scale 0.1, a query of the peak mix cost 5.5 ms of CPU:
planner 1.85, ClickHouse 1.3, SeaweedFS 1.2, Neo4j 0.5, MongoDB 0.4, PostgreSQL 0.3. The target for
the planner was 0.5 ms per look-up, replication included. **It is missed.** The lake's share is in
[lake-key-lookups.md](lake-key-lookups.md).

## Roofline

A round trip between sleeping threads on loopback costs both sides together 0.15 to 0.2 ms in these
VMs, and a commit round of three nodes 0.55 ms ([cluster-group-commit.md](cluster-group-commit.md)).
A look-up with one statement has the planner's half of two round trips, and one with three
statements of four: 0.15 to 0.4 ms. With one round per query the floor is therefore 0.7 to 0.95 ms
before any Java runs, and 0.5 ms needs at least five queries per round, or about 5,000 queries/s.
Eight cores that also hold the engines never get there.

The profile of a warm planner agreed that there is no single large item (3,890 samples, inclusive):
lake 12% and its listings 2.5%, MongoDB's driver 10%, scheduler and pollers 10%, Neo4j, PostgreSQL and
ClickHouse 5 to 6% each, the log's write and sync 6%, background plan search 5%, parsing and template
look-up 3%, plan choice 2%. The largest leaf, `fdatasync`, had 3.2%.

## Method

The runs below are at scale 1, on 8-core VMs whose hosts were busy. Only comparisons within one table mean anything.

Alternating whole runs could not resolve 10%: the host's speed drifted, and each run learned other
plans. So the three planners of **one** cluster got different JVM options and the same load at the
same time, three times with the options rotated, since the leader also trains. Each planner had its
own clients for the peak mix without reports: 75 s of closed loop to warm up, 25 s measured with 12
connections (the machine is saturated), then 20 s of open loop at 130 queries/s. CPU is per thread,
from `schedstat`. "Query CPU" is that of the carrier and poller threads. With equal options on all
three planners, it differed by up to 13% in one run, so three runs resolve about 5%.

## JIT compilation

This was the largest item, and I had expected thread hand-offs. Three planners on 8 cores were still
spending 45% of their CPU in the compiler after a minute. Whole runs, one each, closed loop with
reports:

| Options | Queries/s in seconds 0-20, 20-45, 45-65 | Compiler ms per query in the last |
|---|---|---|
| Default | 193, 323, 459 | 4.1 |
| C1 only | 345, 503, 514 | 0.13 |
| Thresholds 10 times higher | 228, 405, 467 | 1.5 |
| `MaxInlineLevel=5 FreqInlineSize=100 InlineSmallCode=1000` | 231, 487, 584 | 1.3 |
| `MaxInlineLevel=3 FreqInlineSize=50 InlineSmallCode=500` | 206, 385, 463 | 1.2 |

A query's path is deep and has few loops. Presumably C2 spends its time inlining the same callees
into many callers. C1 alone stays at 3.8 ms of query CPU where C2 reached 2.6, and higher thresholds keep the code
longer in its slow profiling form. Side by side:

| Options | Compiler CPU per planner in 2 minutes, s | Query CPU, ms |
|---|---|---|
| Default | 89, 90, 87 | 2.64, 2.41, 2.59 |
| Less inlining (5, 100, 1000) | 45, 47, 45 | 2.52, 2.67, 2.90 |
| The same with `UseTransparentHugePages` | 43, 46, 48 | 2.38, 2.33, 2.54 |

Less inlining halves the compiler's work by itself, and may cost 5% of query CPU once all is
compiled. Huge pages gain 6 to 13% by themselves where the kernel's setting is `madvise`.

A second series, all with huge pages, looked for that 5% and for a compromise:

| Options | Compiler CPU, s | Query CPU, ms |
|---|---|---|
| Default inlining | 88, 83, 78 | 2.79, 2.18, 2.41 |
| Less inlining | 45, 44, 43 | 2.70, 2.15, 2.31 |
| Only `InlineSmallCode=1000` | 65, 62, 88 | 2.47, 2.00, 2.46 |

The loss did not reappear, so `bin/shunter` sets all three limits, and huge pages on Linux.

Large queries might have suffered from less inlining. On 30 million lake rows, second execution in a
new planner, alternating:

| Seconds | Default | Less inlining |
|---|---|---|
| Self-join | 7.0, 5.8, 6.0 | 6.9, 7.0, 6.6 |
| Grouping with expressions and DISTINCT | 4.2, 3.5, 3.5 | 3.8, 3.7, 3.8 |
| COPY of 3 million rows | 2.7, 3.0, 2.8 | 2.7, 2.5, 2.6 |

The join may be a tenth slower; the ranges overlap.

Most methods run once per query, so at 400 queries/s they stay in their profiling form for a long
time. Look-ups at scale 0.3, three rotations after a restart, query CPU in ms:

| Options | Seconds 0-25 | 25-50 | 50-75 |
|---|---|---|---|
| Default thresholds | 3.50, 3.85, 4.28 | 1.54, 1.91, 1.86 | 1.12, 1.30, 1.42 |
| C2 after 1,500 calls instead of 5,000 | 3.64, 3.59, 4.07 | 1.45, 1.91, 1.53 | 1.01, 1.23, 1.33 |

That is 6 to 10% in the third window of every rotation, so `bin/shunter` lowers the thresholds.

**JDK 25's AOT cache** stores loaded classes and profiles, but no compiled code. I recorded one over 60 s of
the mix on real engines, which is the best case. Three rotations, the mix without reports, query CPU in ms:

| | Seconds 0-15 | 15-35 | 35-70 | 70-90 |
|---|---|---|---|---|
| Without | 7.6, 8.4, 6.7 | 3.76, 4.41, 3.80 | 2.32, 2.22, 2.42 | 2.23, 1.84, 1.91 |
| With | 7.4, 5.8, 5.2 | 2.70, 3.25, 3.06 | 1.92, 1.79, 1.86 | 1.81, 1.73, 1.66 |

It saves a fifth for the first minute or two. But the cache is valid for one set of jars, takes
110 MB and about 15 s to write, and needs a training run with backends; every build of a checkout
would take a minute longer. So it is a step that an operator can take once per release
(docs/cluster.md), and not part of the build.

A warm-up before the node reports ready was not built. The compiler needs 45 s of CPU, which a few
seconds at start-up cannot supply, and in-process data would leave the connectors cold. That decision is
superseded by [cold-start.md](cold-start.md).

## Garbage collector

Superseded by [resident-memory](resident-memory.md) as to `GCTimeRatio`.

| Collector | Query + collector CPU, ms | p99 in the open loop, ms | Resident memory, GB |
|---|---|---|---|
| G1, 25 ms pause goal | 4.21, 3.31, 3.24 | 886, 303, 373 | 1.2, 1.7, 1.4 |
| ZGC | 4.32, 3.89, 4.01 | 723, 310, 447 | 5.4, 6.0, 6.1 |
| Parallel | 4.19, 3.65, 3.60 | 1,273, 347, 489 | 0.6, 0.6, 0.7 |

That machine was nearly saturated in the open loop too. In the executor's own benchmark ZGC had cut
the p99 of look-ups beside a large join from 36-135 ms to 9-17 ms, so I repeated that through the
server, with a 2 GiB heap, 100 look-ups/s and a join of 30 million by 30 million rows:

| Collector | p99 alone, ms | p99 beside the join, ms | Join, s |
|---|---|---|---|
| G1 | 12.7, 6.1, 6.3 | 24, 58, 21 | 7.1, 8.3, 6.3 |
| ZGC | 8.0, 5.2, 6.5 | 18, 14, 33 | 6.7, 6.8, 8.5 |

G1 stays. ZGC's advantage there is within the spread, neither keeps p99 within 2x, and ZGC costs 3 to
24% more CPU on every query and fills its whole heap. `SHUNTER_JAVA_OPTIONS=-XX:+UseZGC` selects it.

`MaxTenuringThreshold=1` and `GCTimeRatio=99` were tried together, since most survivors are entries
of the query log and of caches. In three rotations of 75 s at saturation they cut the number of pauses
from 105, 80 and 100 to 66, 71 and 60, and their sum from 3.6, 2.9 and 3.6 s to 2.9, 2.9 and 2.6 s. On 32
cores a pause takes 5 ms at 1,200 queries/s, and 23 ms at saturation. A minimum young generation of
30% made pauses rarer there but longer, and with 6 collector threads grew the heap to 11 GB. Not adopted.
The adopted options also cost memory under overload; see [baseline.md](baseline.md).

## Scheduler

| Options | Query CPU, ms | Queries/s of that planner |
|---|---|---|
| 8 carriers, pollers on platform threads | 3.13, 3.03, 2.63 | 174, 191, 237 |
| 3 carriers | 2.98, 2.93, 2.64 | 154, 167, 190 |
| Pollers on virtual threads | 3.08, 3.24, 2.71 | 177, 188, 227 |

Fewer carriers save at most 5% and lose 11 to 20% of the throughput. The poller mode makes no difference
at saturation; it does at moderate load ([wire-protocol.md](wire-protocol.md)). Nothing changed.

**Platform threads** for connections, with a pool of them for concurrent fragments, remove the
poller and the carrier from every wake-up. I expected them to win. Look-ups, side by side, CPU of the
query, carrier and poller threads in ms:

| Load | Virtual | Platform |
|---|---|---|
| 200-250 queries/s per planner, three machines | 1.99, 2.67, 2.15 | 1.71, 2.56, 1.88 |
| Saturation, two machines | 1.24, 1.85 | 1.59, 2.44 |

At moderate load they need a third fewer context switches and save 4 to 14%. At saturation a carrier goes from
query to query without the kernel, and platform threads cost 30% more. Saturation decides the highest
rate, so virtual threads stay. Two carriers instead of eight saved no CPU and lost 40% of the
throughput. Twelve instead of 32 saved 1% in one window and 9% in another; not adopted.

## What one look-up costs

async-profiler with kernel stacks, and `schedstat`, on 8 cores at saturation, before the second
version of [statement-merging.md](statement-merging.md):

| Per query | One look-up template, 9,400/s | All look-ups, 1,450/s |
|---|---|---|
| Planner CPU, replication included | 0.41 ms | 1.87 ms |
| Backend statements | 1 | 2.1 |
| Context switches of carriers and the poller | 2.5 | 7.5; 16 at a third of the rate |
| Context switches for replication | 0.7 | 2.5; 14 at a third of the rate |
| CPU for replication | 0.08 ms | 0.29 ms |

So the target of 0.5 ms is met by a look-up with one PostgreSQL statement, and missed by the mix. I had
expected threads and timers per query, but a chain of statements already ran on the session's thread,
and the guard had no timer. Of the planner's CPU, a quarter is in the kernel, 12% in the lake, 8% in
MongoDB's driver, 7% in PostgreSQL, 5% in Neo4j and 3% in ClickHouse; no Java method has 1%. The same
path costs several times more in the mix than alone. My explanation is that five engines evict its code
and data from the caches between two uses; these VMs offered no counters to confirm it. What helps is
therefore to do the whole thing less often:

| Change | Gain by itself |
|---|---|
| Statements shared across templates | 0.35 ms per query of the mix on 32 cores; 0.1 to 0.3 ms per look-up on 8, leaving 0.81 to 0.88 ms when one planner takes all the load |
| Commit rounds spaced by latency | Within the noise; see [cluster-group-commit.md](cluster-group-commit.md) |
| Lower JIT thresholds | 6 to 10% of the query CPU in the second minute |
| Cache maintenance on the caller instead of a pool | 0.5% of the profile; not timed |
| A disconnect check after 400 ms instead of 100 ms | 0.2% of the profile; not timed |

## The highest rate

On 32 cores (commit 0c5a141, one run) the highest rate was 3,900 queries/s, and the limit was CPU: at
saturation a query cost 8.7 ms, of which MongoDB took 2.8, the planners 2.1, ClickHouse 1.7, PostgreSQL 0.8,
Neo4j 0.75, the lake 0.4 and the driver 0.15. The roofline, with 0.5 ms for the planners, is 4,516.
5,400 queries/s is therefore out of reach of any change in the planners. MongoDB spends 0.16 ms per
look-up, so nearly all its time goes to tiles and to one report, which scan by time and cannot share.
Look-ups alone ran at 7,004 queries/s with 1.47 ms in the planners.

## The loss of a planner

One early run had the survivors' p99 at 1.8 times its earlier value. It did not recur: the ratio was
1.0 on 32 cores at 1,200 queries/s (37.7 and 37.5 ms), and 1.3, 1.0 and 0.7 on 8 cores at 350, with the
leader killed each time. Nothing in the failover changed in between, so the cause is not established.
Reports had become several times faster, and they decide p99. Without any fault, p99 also fell
from 55 to 38 ms as the planners warmed up, so one pair of windows proves little.

## Interfaces

`bench interfaces` found no interface that is slow by itself: bulk results take 0.8 to 1.4 times
PostgreSQL's time, and a look-up takes 1 to 3 ms in either protocol. The largest ratio,
70 to 110 for a cursor's first rows, follows from completing a result before sending any of it.
Streaming would give up retries and the hedged second plan, so it stays. Next is a first-seen join,
14 ms against 1 ms, which was not profiled.

## What remains

On 32 cores at saturation, as parts of the planners' 2.1 ms per query of the mix:

- The scheduler, the poller and timers take 22%, for 13 context switches.
- The lake connector takes 12%, and searching for plans 9%.
- Replication takes 6% there, but 0.85 of 3.5 ms at 1,200 queries/s, where most queries pay for a
  round of their own.

## Repeated searches

Measured on commit `37bdf6f0`. The drift of any one statement marks its whole backend, so under load every class searched again each 15 s. On one planner with the peak mix on a busy machine,
changes of backends caused 422 of the 474 searches after the first minute, and searches took 11% of the CPU.
The interval now doubles, up to 2 minutes, while searches confirm the cheapest plan. A class's own drift still searches at once. The gain was not measured by itself.
