# The main job at full size

Where the time goes at 128 million rows on separate machines. Add one table after each big change; [benchmarks](../docs/benchmarks.md#several-machines) has the commands.

## Questions for separate machines

1. At scale 8 with 3 planners, each its own publisher: what do `ec65f4c2` and `9d50477f` reach on the stationary mix, how long do the copies take to load, and where does a query's time and CPU go?
   One machine cannot answer this: the engines, the reference and the planners saturate its cores, and it has no network delay.
2. With one publisher per backend: do 12 planners serve more than 3, does the engines' work stay the same, and what is the next bottleneck?
3. After the fixes that those two runs caused: does a cold start survive, is the p99 at 12,000 queries/s under 100 ms, what do copies of 2% reach, and what does a publisher's death cost?

## Commits `b13bb505` and `d4980170`: after the first fixes, on slower hosts

**Three planners held 4,800 queries/s. Twelve were worse than on the first machines, and these runs cannot tell whether the hosts or the code caused that. Copies of 2% failed at 200 queries/s.**

The layout was that of the next section, but the processors had no AVX-512, and with 12 planners the hosts at times withheld 42 to 61% of one planner's cores. At 12,000 queries/s they also withheld 45% of S3's.
`b13bb505` has parallel loads, upkeep on platform threads and remembered block numbers. `d4980170` adds the admission queue. [Performance](../docs/performance.md#second-set-of-machines) has the rows of both.

`10e923a8` then ran once on the same machines, to separate the two causes. At 1,200 queries/s, straight after its loads at 50 queries/s, it had a p50 of 42 and a p99 of 4,381 ms, and the ramp ended there.
So the earlier build was no better on these hosts, but no rate above 1,200 was compared.

| Question | 3 planners, 1,200 queries/s | 3 planners, 4,800 | 12 planners, 12,000 |
|---|---|---|---|
| Typical request; its limit is about 13 | 24 | 49 | 90 |
| The fastest 90%: first round; commit | 3.2; 3.7 | 11.9; 11.4 | 24; 25 |
| Their further wait for read indexes; execution | 13.7; 1.0 | 13.4; 1.2 | Over 42; not listed |
| The slowest 1% of look-ups | Read indexes 130, of which ClickHouse's 70; pending ranges 44 | ClickHouse's read index 42, the two rounds 34, the CPU's queue 34 | The lake: its queue 1,517, statements 528, pending ranges 317, read index 224; admission 589 |
| Planners | 23% computing, 13% in the kernel, 62% idle | 66%, 19%, 13% | Not separable from the 28 s in which the last queries drained |
| Why the last were last | They waited for a publisher | Analysts' queries waited 12 s for the CPU | They waited for a slower machine |

The hard cases, in the order in which to solve them:

1. **A late copy turns into statements, which make it later.** A query waits half its statement's time for a pending range, and then sends the statement. At 6,000 queries/s that took ClickHouse from 41% to 73% busy, and 7% of the queries were refused.
   At 12,000, S3 sent 204 MB/s. The rule prices one statement, but hundreds of queries decide at once.
2. **Copies of 2%.** ClickHouse was 99.5% busy at 200 queries/s, with 42 ms of CPU per query of the mix, while the other engines were at least 88% idle. Its costliest statements were look-ups by `shipment_id` over all history.
   That column is the second of the sort key of `shipments`. Presumably each look-up scans a granule per day; that was not checked. Merging look-ups, or bounding the leading column by a small held map, are the options. `ec65f4c2` was not run with 2%.
3. **ClickHouse's read index** takes an estimated 20 ms for a query that needs it, and it leads the look-ups' tail on 3 planners.
   Parts were still reloaded whole four times, each logged as "system.parts no longer lists its source". By their times, all followed the end of a run's load, when the writers restore the data.
4. **A cold start** still has a backlog of 30 s. Neo4j's 4 million rows took 120 and 145 s to load beside the queries' scans, and MongoDB's 68 and 80 s, against 37 s on the first machines at a low rate.
5. The rounds of observations take 10 to 25 ms each when planners are over two thirds busy.

`72858fad` came after these runs. It makes a merged part reload at its first mutation, and its effect at this size is not measured.

## Commit `10e923a8`: 12 planners, and the first shared publisher

**Twelve planners answered 12,000 queries/s without an error, with a third of one PostgreSQL's CPU. The p99 of look-ups and tiles was 164 and 156 ms, against a target of 100. A cold start at 1,200 queries/s collapsed.**

Each engine, each planner, the reference and the driver had a virtual machine with 8 AMD EPYC cores and 32 GB. The round trip was set to 2 ms, and measured 2.7 (2.4 to 3.8) on idle machines.
The network was a tunnel that used those cores, and CPU per query counts whole machines. The hosts withheld up to 28% of a planner's cores.
The data had 128 million rows, and the mix was the stationary one, which the developers had seen. Writers made 345 to 360 commits/s, and lagged by up to 3 s.

**Each row is one run of 25 to 40 s, and the builds did not alternate.** Unless a row says cold, its planners first served 100 queries/s for 80 to 215 s, which loaded the copies, and then each lower rate. Times are in ms.

| Build; planners | Queries/s | p50 | p99 | p99 of look-ups; tiles | Failed | Planners' CPU | Engines' CPU |
|---|---|---|---|---|---|---|---|
| One PostgreSQL with all rows | 200 | 6.6 | 341 | | 0 | | 19.7 |
| | 400 | 14.4 | 859 | 95; 1,493 | 0 | | 18.3 |
| | 800 | 2,548 | 13,487 | 7,383; 16,513 | 0 | | 15.9 |
| `ec65f4c2`; 3, with 1 GB of copies | 400 | 41.8 | 224 | 176; 191 | 0 | 20.0 | 17.5 |
| | 1,200 | 55.8 | 393 | 273; 451 | 16 | 14.0 | 15.6 |
| | 2,400 | 83.1 | 1,049 | 752; 645 | 0 | 8.5 | 6.7 |
| `9d50477f`; 3, each its own publisher | 1,200, cold | 54.5 | failed | | 496, and 42,000 in the warm-up | 12.0 | 29.1 |
| | 1,200, two planners without MongoDB's copy | 32.8 | 8,746 | 853; failed | 154 | 9.6 | 25.0 |
| The same, with [overlapping rounds](cluster-overlapping-rounds.md) half of the time | 1,000 | 27.0 | 118 | | 0 | 7.2 | 6.1 |
| | 2,000 | 32.5 | 152 | | 0 | 4.8 | 3.7 |
| | 4,000 | 35.2 | 146 | | 0 | 3.4 | 2.2 |
| `10e923a8`; 12 | 1,200, cold | 43.3 | failed | | 656, and more in the warm-up | 39.2 | 31.9 |
| | 1,200 | 27.0 | 95.8 | 81; 75 | 0 | 20.3 | 5.0 |
| | 4,800 | 33.9 | 395 | 1,221; 362 | 0 | 8.9 | 2.7 |
| | **12,000** | 45.0 | 188 | **164; 156** | 0 | 4.9 | 0.64 |
| | 18,000 | 67.1 | 12,142 | 4,940; 5,113 | 1,492 | 9.4 | 0.79 |

The warm run of `10e923a8` checked 268 answers and 4,137 ledger answers, and that of `ec65f4c2` 239 and 4,552. None was wrong or undecided.
**The checks of the other runs of Shunter were ended before their results**, since each took minutes of the whole cluster.

At 12,000 queries/s, from 5,000 connections:

| Question | Result |
|---|---|
| How long | 45 for the typical request, and over 188 for the slowest 1% |
| The limit | About 13, estimated: the client's round trip (2.7), a read index (2.7, and a barrier of 3.5), execution (1) and one commit (3). The planners' queries need about 2.5 of CPU, so 96 cores could serve 38,000 a second |
| The fastest 90%, in a planner | The first majority round 10.6; read indexes beyond it 14.5, of which ClickHouse's 7.8; execution 1.2; planning 0.35; the commit 10.4. The client adds 7 |
| The slowest 1% of look-ups | The lake's read index 46, ClickHouse's 42; their pending ranges 9 and 25; the two rounds 27; execution 1.6 |
| The slowest 1% of analysts' queries | 2,052 waiting for the CPU, and 940 executing |
| Planners | 33 to 50% computing, 16 to 26% in the kernel, 1% disk wait, 22 to 48% idle. Each sent 2.5 to 13 MB/s, and wrote 5 to 10 |
| A planner's process | 3.7 cores. Scans, joins and aggregations on copies take about 60%, the cluster's and the copies' network threads 11%, and the log of observations 4% |
| Engines, busy | S3 56%, ClickHouse 16%, PostgreSQL 10%, MongoDB 8%, Neo4j 5% |
| Why the last were last | They waited for a publisher: for its barrier, or for its refresh of a changed part or file |

The engines needed 7.7 cores at 12,000 queries/s with 12 planners, and 8.6 at 4,000 with 3 planners that each published for themselves.

The hard cases:

1. **A cold start fed on itself.** Two tiles filter MongoDB and Neo4j on columns without an index, so each statement scans for 7 s. They saturated both engines, and starved the loads that would have ended them.
   `9d50477f` also loaded narrow ranges of those columns, each by a whole scan: 34 s for 2,758 rows. Its whole tables took 134 and 362 s. On `10e923a8`, Neo4j's load did not start, since no statement completed and the probe of its size was refused.
2. **ClickHouse's large parts were reloaded whole** eight times in 12 minutes, each time for several seconds. That caused the p99 at 4,800 queries/s.
3. **A bulk delete of 0.3% of the rows dropped three whole tables**, since it exceeded the feeds' logs. `9d50477f` then paused that table's loads for over six minutes.
4. **At 18,000 queries/s, reports starved.** Queries with 50 to 250 ms of CPU waited 20 to 60 s for it, and held all 5,000 connections. The other queries then waited in the client, beside planners that were half idle.
5. The lake's checks of rights followed the rate of queries: S3 was 32% busy at 1,200 queries/s, and 56% at 12,000.

## Commit `2ad5c6f6`, on one machine at scale 1

**With copies of all the data, p99 falls from about 810 ms to 63 ms. With copies of 2% nothing is gained, and one of two runs collapsed.**

This is **not the full size**: one virtual machine with 32 AMD EPYC cores and 128 GB held the five real engines, 3 planners, the driver and the writers, with 16 million rows and no network delay.
**The developers had seen the stationary mix.** The holdout mix was not run.

Each checkout started its own sandbox, and the driver of `2ad5c6f6` drove both:

```sh
bin/shunter sandbox up --dir D --engines real --scale 1 --planners 3 --copy-share S
bin/shunter bench peak --dir D --mix stationary --rate 1200 --warm-up 40 --duration 25 --profile 0 --check-share 0.03
bin/shunter sandbox down --dir D
```

Each row had a new sandbox and the same seed. The order was `ec65f4c2`, then `2ad5c6f6`, twice, each with share 1 and then 0.02. A third round was planned, but omitted for lack of time; no run was discarded.
At share 1, `ec65f4c2` holds its copies in memory, and `2ad5c6f6` at most 256 MB, with the rest on disk. Times are in ms, and CPU is per query.

| Build, share, run | p50 | p99 | p99.9 | Worst | p99 of look-ups; tiles; reports; generated | Planners' CPU | Engines' CPU | Statements per query | Idle |
|---|---|---|---|---|---|---|---|---|---|
| `ec65f4c2`, 1, 1 | 24.9 | 802 | 1,570 | 2,801 | 713; 842; 992; 2,254 | 6.76 | 8.96 | 0.19 | 38% |
| `ec65f4c2`, 1, 2 | 29.0 | 815 | 1,838 | 2,701 | 858; 729; 634; 2,234 | 7.23 | 10.3 | 0.26 | 31% |
| `2ad5c6f6`, 1, 1 | 14.5 | 63.5 | 101 | 142 | 60.4; 66.9; 58.6; 107 | 3.89 | 5.79 | 0.01 | 61% |
| `2ad5c6f6`, 1, 2 | 14.7 | 63.3 | 98.3 | 198 | 62.6; 58.3; 59.6; 111 | 3.85 | 5.68 | 0.00 | 62% |
| `ec65f4c2`, 0.02, 1 | 21.6 | 375 | 924 | 1,564 | 359; 450; 296; 924 | 5.93 | 11.8 | 0.95 | 31% |
| `ec65f4c2`, 0.02, 2 | 27.4 | 528 | 1,167 | 2,009 | 503; 594; 431; 1,258 | 6.99 | 12.5 | 1.09 | 24% |
| `2ad5c6f6`, 0.02, 1 | 24.9 | 361 | 819 | 3,362 | 364; 346; 322; 683 | 6.02 | 13.5 | 1.03 | 24% |
| `2ad5c6f6`, 0.02, 2 | **454** | **9,625** | 28,534 | 35,008 | 2,553; 24,802; 6,046; 5,533 | 6.64 | 30.3 | 0.87 | 15% |

Each row has about 30,000 measured queries, none of which failed, and 2,106 checked answers, none wrong or undecided. No ledger answer was wrong.
Writers made 353 to 367 commits/s, but 330 in the collapsed run. The host withheld at most 0.42% of the cores' time.

Both runs of `2ad5c6f6` at share 1:

| Question | Result |
|---|---|
| How long | 9.1; 8.9 s of the 25 s: the CPU time of planners and engines, divided by 32 cores |
| The limit | About 1.8 s, a fifth of that: the same count with one PostgreSQL's 1.9 per query. That figure is of an earlier run at scale 0.5. No limit of latency was measured |
| Typical request | 14.5; 14.7 at the client |
| The fastest 90% of look-ups | 13.9; 14.3 at the client. In a planner: planning 0.25, execution with its barriers 9.5; 9.6, the commit 3.4; 3.5 |
| The slowest 1% of look-ups | 74.0; 78.8 at the client. In a planner: planning 0.3, **execution 67.6; 72.3**, the commit 4.2; 4.5 |
| Tiles, fastest 90% and slowest 1% | 15.0; 15.2, of which 9.2 in execution. 88.8; 73.6, of which 70.4; 63.4 in execution and 11.2; 4.2 waiting for a connection of the driver |
| Reports, likewise | 16.2; 16.7, of which 11.6; 11.9 in execution. 67.9; 73.1, of which 60.9; 66.0 |
| Generated queries, likewise | 34.3; 34.8, of which 3.6 in planning and 26 in execution. 124; 131, of which 107; 113 in execution |
| The machine | 29; 28% computing, 10% in the kernel, 0.2% disk wait, **61; 62% idle**. It sent 18.5; 15.5 MB/s, wrote 18.3; 16.4 MB/s, and read nothing from disk |
| Engines' CPU per query | ClickHouse 2.2, S3 2.0, Neo4j 0.6, PostgreSQL 0.5, MongoDB 0.5; 0.4. With at most 0.01 statements per query, that is the writers and the upkeep of copies |
| Why the last were last | They waited in execution, but not for their own statements: the slowest 1% of look-ups sent 0.05; 0.00 each, and of tiles 0.35; 0.01. Presumably they waited for barriers, which were not timed separately. `support_case`, `charge_breakdown` and `invoice_page` each made 7 to 11% of the slowest 1% |

The hard cases:

1. **The collapse at 2% is not traced.** Neo4j needed 18.7 of CPU per query, or 22 cores, against 0.6 to 1.5 in the other seven rows.
   The slowest 1% were `live_planned_stops` (44%), `hub_hourly_scans` (27%) and `tower_expected_arrivals` (21%). Logs and plans were not kept.
2. At 2%, a query sends about one statement, and ClickHouse needs 6.4 to 8.2 of CPU per query in both builds. The machine is at least 69% busy, so these rows also measure contention for its cores.
3. With full copies, the engines still need more CPU than the planners.

`ec65f4c2` had a worse p99 with full copies than with 2%. With full copies, its slowest 1% of look-ups sent 1.1 to 1.3 statements each.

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
