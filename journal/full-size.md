# The main job at full size

Where the time goes at 128 million rows on separate machines. Add one table after each big change; [benchmarks](../docs/benchmarks.md#several-machines) has the commands.

## Commit `ec65f4c2`

**At 1,200 queries/s the machines mostly wait. Above that, one engine's work feeds on itself, and more planners make it worse.**

Each engine, each planner, the reference and the driver had an 8-core virtual machine with 32 GB, at least 2 ms apart. The network was a tunnel that used those cores, and the hosts withheld up to a quarter of them.
Planners had default settings, so 1 GB for copies. Writers only appended, at a target of 320 commits/s, which favours Shunter.
The mix had 43 templates with the shares of the stationary mix, but is not in the repository. Each row is one run of 20 to 30 s, and inherits what earlier ones loaded. None of 1,408 sampled answers was wrong. Times are in ms.

| Build; planners | Queries/s | p50 | p99 | Failed |
|---|---|---|---|---|
| `ec65f4c2`; 3 | 400 | 28 | 216 | 0.2% |
| | 1,200, twice | 45; 45 | 264; 9,117 | 0.01%; 0.9% |
| | 2,400 | 38,226 | | 40% |
| The same with copies of 2% | 1,200 | 51 | 400 | 0 |
| `ec65f4c2`; 12 | 400 | 48 | 6,487 | 0.1% |
| | 1,200 | | | 100% |
| `37bdf6f0`; 3 | 1,200 | 16 | 137 | 0 |
| | 2,400 | 17,065 | | 1% |
| One PostgreSQL, without writers | 300 | 7 | 274 | 0; saturated at 600, with 13 of CPU per query |

The second run at 1,200 queries/s on 3 planners:

| Question | Result |
|---|---|
| Typical request | 45 at the client |
| Its limit | 9 to 13, estimated: the client's round trip (2), one reading of a backend's state (2, plus 1 to 5), execution (1) and one commit (3) |
| The fastest 90%, in a planner | 32.7: planning under 0.1, execution with its barriers 25.0, the commit 7.5 |
| Outside that | About 10: the wire, and presumably the majority round before each query |
| Planners | 22 to 26% computing, 7 to 9% in the kernel, no disk wait, **60 to 71% idle**. Each sent 2 MB/s, and wrote 1 to 2 MB/s |
| Engines, busy | MongoDB 36%, S3 18%, ClickHouse 13%, PostgreSQL 9%, Neo4j 7% |
| CPU per query | 6.1 in planners, 5.5 in engines |
| Waiting for what | 86% of the queries sent no statement, and still took 37 |
| The slowest 1% that completed | 492, of which 385 in execution, with 0.7 statements |
| Why the last were last | They waited for others. All 323 failures were one tile with a statement in MongoDB, which was 59% idle |

The hard cases:

1. A majority round, the barriers and the commit follow each other.
2. A queue starves work beside an idle backend: that tile took 123 after waiting 17 s.
3. Overload destroys the copies that would end it. At 2,400 queries/s, MongoDB's fell from 75 MB to 3 MB per planner.
4. Planners multiply the engines' work: twelve saturated MongoDB at 400 queries/s.
5. Under overload, queries without any statement ran into the timeout of 30 s, on planners that were a quarter idle.
6. A small budget is badly spent: of 140 MB, one lake table took 87, while half of MongoDB's reads missed.

## How the job is measured

**A stationary mix.** The dispatch mix has ranges without an upper bound, so inserted rows make it heavier, and only runs of equal length compare. The stationary mix bounds every range.
Its tiles follow a clock through the dataset's last weeks, where the hot rows lie. One dashboard reads the inserted rows. Its windows follow each writer's committed position,
since a writer that falls behind the wall clock would leave them empty, and so make an overloaded run lighter. Its author, a model, had not read the planner, and adapted no template to it.
One PostgreSQL needs 1.9 ms of CPU per query at scale 0.5, writers included.

**One driver with workers.** `37bdf6f0` ran independent drivers on a common schedule. Only one could write and check, and their percentiles could not be merged.
Now one driver generates all queries, and workers hold the connections. A worker times each query; the driver's own clock encloses it for the check, so no clocks are synchronized.
This widens the interval of permitted states by the relay's round trip and up to 2 ms of batching.

A lone driver needs 0.19 to 0.23 ms of CPU per query at 7,200 to 8,500 queries/s on a quiet machine, with the writers, and decoding every answer.
Against a mock server, with 5,000 connections and 0.1% of the answers decoded, it needed about 0.11 ms, and held 12,000 queries/s on four cores that were shared with other work. It reached 15,000 there, with 1.4 cores.
With workers, the driver needed about 0.03 ms and the workers 0.12 ms. That machine was too busy to show 30,000 queries/s.

A wrong guess: that the driver's `LinkedBlockingQueue`, in which each consumer wakes the next, delays bursts. A `LinkedTransferQueue` was no faster in those runs,
and needed 5.8 ms instead of 0.3 ms for 200 elements when both alternated in one process.

**Fewer states to search.** An answer was wrong only after every combination of the backends' states had been tried, so a wrong answer of a slow query stayed undecided.
Now the reference reports each commit whose row version an evaluation tested. States that agree in those commits give the same execution, so one of them stands for all.
The search repeats until no evaluation reports a new commit. A look-up of an unwritten row then takes one evaluation at any latency.
A slow aggregate over the hot rows of two busy backends still has the product of their commits. In one run with latencies up to 31 s, all 3,510 answers were decided in 18 s. The old search also decided a similar run; the gain is in excluding wrong answers.

**DuckDB where PostgreSQL does not fit.** It reads the Parquet files, and holds only the written rows as versions. It agreed with PostgreSQL on all of 6,400 answers of both stationary mixes, beside writers.
It cannot report commits. At scale 8 it needed 0.25 s of CPU per answer, and 46 s to replay 30 s of writes.
