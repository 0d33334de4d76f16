# Admission: shedding, fair shares and the bulk throttle

Superseded by [site-queue.md](site-queue.md), apart from the pause measurements.

All single-node figures are from one 8-core virtual machine that holds the real engines at scale 1, one
planner and the driver, at 400 queries/s (`bench overload --engines real --planners 1 --rate 400`).

## Dashboards beside analysts

**Problem.** Four closed-loop analysts raised the dashboards' p99 by 6.7 times. The candidates were
backend workers, connection slots, carrier threads and garbage collection.

**Cause.** CPU, mostly in the backends. The machine went from about half idle to 3% idle: MongoDB
took 2.6 to 3.0 cores, the planner 1.6 to 2.2, ClickHouse and Neo4j together 1.7 to 1.9. The existing
limits hardly applied: the analysts' median query took 170 ms, below the 300 ms of the heavy queue,
and that queue has four slots on every planner.

**Options.**

| Option | Verdict |
|---|---|
| A lower threshold and fewer slots for heavy queries | Rejected on paper. It is per node, so nine planners still run nine analysts, and it would queue the peak mix's reports, which set p99.9 |
| No parallel ranges in a backend whose short statements are slow | Rejected on paper for the same reports, and four serial analysts still fill this machine |
| Priorities in the operating system or the engines | The backends are not ours to configure |
| Feedback from the interactive queries' latency, applied only to sessions that mostly run long queries | Built. It needs no knowledge of the contended resource and no messages |

**Steps.** Each row adds to the one above. The ratio is noisy because its denominator varies from 19
to 60 ms between runs, so the table also gives the p99 beside the analysts.

| Version | p99 beside analysts, ms | Ratio | Analysts' queries in 20 s |
|---|---|---|---|
| No throttle | 189, 179 | 6.5, 5.9 | 242, 279 |
| No parallel ranges, then a pause per session of up to 3 times its last query | 95, 75, 84, 124 | 1.8, 2.0, 2.8, 2.1 | 109, 127, 126, 189 |
| Pauses of up to 7 times | 58, 61, 77 | 2.2, 2.2, 2.5 | 69, 78, 90 |
| Pauses of up to 5 times, and one bulk query at a time | 96, 87, 73 | 3.4, 2.6, 1.5 | 109, 151, 89 |
| Sessions classified by measured time | 80, 77, 128 | 2.8, 2.9, 4.6 | 87, 110, 114 |
| The pause follows any bulk query of the node | 54, 45, 49 | 2.8, 1.7, 1.6 | 76, 65, 51 |

The second run of the fourth row had a pre-touched heap, and the last run of the last row a planner
that had already seen the analysts' queries. Other changes to the planner lie between the rows.

- Pauses per session synchronized the analysts: all were paused by one burst, and resumed together.
- Running them one at a time gained nothing by itself. A trace showed why: four sessions that each
  pause five times as long as they run still keep one query running almost always.
- I expected underestimated queries to escape the throttle, and classified sessions by measured time.
  That gained nothing, and was removed after it had broken shedding: goodput fell to 0.50 with 5,000
  connections. One delayed query made a fresh session look like an analyst's, so look-ups waited 4 s in the
  throttle, where they do not count as load. The answers' p99 was 4.1 s.
- What remains are single stalls of all queries. The safepoint log has pauses of 76 to 154 ms among
  usual ones of 5 to 20 ms. Their probable cause is the one found for the large join below.
- The price is high on a machine without spare CPU: the analysts lose three quarters of their throughput.

## Shedding

**Problem.** Goodput at twice the sustainable rate was 85%, and a pool of 640 connections was never
shed: the old onset needed 1,400 running queries, so the excess waited in the client without bound.

A repetition of the old version gave a goodput of 1.06, not 0.85. The sustainable rate, at which p99
is 1 s, lies well below the rate at saturation, and both vary between runs. So the miss was within the
noise, and the real gaps were the pool, the absence of fairness, and the heavy queue, in which a query
could wait until its statement timeout.

| Decision | Reason |
|---|---|
| Refuse, instead of queueing before a concurrency limit | A limit that always applies lets queries that wait for a frozen backend block all others |
| Weights of 4, 2 and 1 for small, medium and large queries | By calculation, equal shares give 85% by count, since look-ups are 70% of the queries and under half of the work. Measured refusals: 41% of look-ups, 46% of tiles and 58% of reports, which is a weaker preference than calculated |
| A second onset for a standing backlog of 450 | It sheds behind a pool. The first version fired with 5,000 mostly idle connections too, and failed steps of 850 and 900 queries/s where the old code had passed 900. It now also requires back-to-back arrivals |
| Overflow slots for heavy queries only if no slot was released for 8 s | The first version opened them after any wait of 8 s, which quadrupled the heavy work during an overload |

An exhausted pool cannot be told from as many closed-loop clients, so those are refused too.

**Does shedding lower the highest rate?** The same build with shedding disabled, alternately, over
640 connections with steps and phases of 12 s:

| Three runs | With shedding | Without |
|---|---|---|
| Highest rate with p99 <= 1 s | 750, 750, 900 | 750, 1,150, 1,150 |
| Answers within 1 s at twice that rate, as a share of it | 1.18, 1.19, 0.72 | 0.88, 0.11, 0.13 |
| p99 from 5 s after the overload, over before | 0.6, 0.8, 1.2 | 2.0, 84, 103 |

The host's speed changed by half during the series, so the rates settle nothing. The steps do: the
lowest failing step of each run with shedding failed on latency, with no refusal (twice) or with 0.2% of
them. Shedding itself began only at 1,200 queries/s, which failed without it too. The 0.72 is the price of
waiting 3 s before shedding behind a pool, in a phase of only 12 s.

**A failure on nine planners.** MongoDB was the bottleneck there. Every class lost the same 39%, because the
rule for a backend's backlog ignored sizes, and heavy reports kept being admitted: four ran on each
planner, some took 36 s, and p99 was still 3.6 times too high 5 s after the overload. A shedding node
now runs one heavy query at a time and queues none, and the backlog threshold follows the weights.
The next run recovered (1.02), but refused 3% at 1,500 queries/s, where the one before had passed 1,725.
The probable cause: a short stall started shedding, and a limit of about 11 queries per node is often
exceeded by random arrivals, so shedding never ended. The limit now has three standard deviations of
headroom, and the onset takes 500 ms instead of 200.

## Look-ups beside a large join

`ExecutorBenchmark join 100000000` on the idle machine with a 2 GiB heap, three joins each. The p99 of
look-ups without a join is 0.6 to 1.8 ms.

| JVM options | Look-up p99, ms | Young collections |
|---|---|---|
| The launcher's | 38, 71, 8.6 | 383 of 4.6 ms caused by humongous arrays, 35 others of 13.5 ms |
| Regions of 16 MiB | 31, 74, 4.6 | 88 of 4.4 ms, 79 of 10 ms |
| A pause goal of 5 ms | 69, 21, 29 | 55 of 3.8 ms, 560 of 4.8 ms |
| 3 collector threads | 74, 362, 8.2 | 222 of 6.7 ms, 55 of 12.6 ms |
| `-Xms2g -XX:+AlwaysPreTouch` | 6.3, 5.6, 5.7 | 190 of 4.1 ms, 12 of 6.6 ms |
| ZGC | 3.3, 2.9, 3.0 | |

The long delays disappear with a heap that is committed and touched in advance, and mostly by the third
join, so they come from the heap's growth and its page faults, not from the executor's threads. The
remaining 4 ms pauses are started by each partition's hash table. Neither setting became the default:
a fixed heap takes a quarter of the machine for each planner, and ZGC costs CPU on every query
([planner-cpu.md](planner-cpu.md)).

## Open: the first query of a new connection

With 5,000 new connections, most queries are among their session's first. A large one then counts as bulk,
and under rising load it waits up to 4 s. That is the probable reason why steps of 850 and 900 queries/s
failed with a p99 of 5 s and a median of 130 to 140 ms. The next thing to try: take parallel ranges from such a query,
but make it wait only once its session has completed a bulk query.

## Figures of the last version with this design

All machines are virtual, with 8 cores and 32 GB. Their hosts withheld up to 23% of the CPU at times,
and traffic between machines goes through tunnels that use their cores, so single ratios vary widely.
Load is open-loop, as in [benchmarks.md](../docs/benchmarks.md#method).

### Overload

`bin/shunter bench overload --engines real` steps from 1% to the full rate, and runs the peak mix's
look-ups and tiles alone and beside four clients that repeat the ad hoc suite. It then searches for the
highest rate with p99 under 1 s, and offers twice that over 5,000 connections (`--overload-connections`).
Goodput counts answers within 1 s. The data is at scale 1.

| Check | Target | 1 planner at 400 queries/s, all on one machine, two runs | 9 planners at 1,200 queries/s on five machines, three runs |
|---|---|---|---|
| Errors after the step | 0 | 0, 0 | 0, 0, **3** of 18,092 |
| Dashboards' p99 beside analysts, over alone | 2 | **2.5**, 1.6 | 1.2, 1.0, 2.0 |
| Sustainable rate | | 850, 800 | 1,725, 1,425, 1,125 |
| Goodput at twice that rate, as a share of it | 0.9 | 0.95, 1.20 | 1.17, 1.34, 1.80 |
| Median time to a refusal, ms | 100 | 14, 13 | 5, 7, 31 |
| p99 from 5 s afterwards, over before | 2 | 0.8, 0.7 | **3.6**, 1.0, **3.2** |

- On the single machine the analysts lose about 70% of their throughput, and the dashboards' p99 beside
  them is 64 ms, against 180 ms without the throttle.
- The runs on 9 planners are of three slightly earlier versions, which [the journal](admission.md)
  describes. They had little headroom: the dashboards' p99 was 156 to 276 ms even alone, which flatters that ratio.
- Where recovery failed, heavy reports were still waiting or running. Under overload the slowest answered
  query took 11 to 36 s: the 8 s bound covers only the wait for a slot.
- **The throttle can lower the sustainable rate over thousands of new connections.** A connection whose first query
  is large counts as a bulk session, and may wait 4 s. Two steps of the second run, at 850 and 900 queries/s,
  failed with a p99 of 5 s, which fits that wait.
- Behind a pool of 640 connections, an earlier version's goodput in 12 s was 1.18, 1.19 and **0.72** on the single machine. The
  3 s before shedding starts weigh heavily in so short a phase.

### Drift

`bin/shunter bench drift --scale 0.5` runs on stand-ins. 5% of its traffic are *sensitive* templates
(`workload/drift.sql`), whose best plan depends on one of the changes; the rest is the peak mix. After a
change the cluster gets 30 s of traffic without the *idle* templates, and is then measured for 15 s.
With `--dir`, the benchmark changes that sandbox's data and erases its model.

| Figure | Meaning | Target |
|---|---|---|
| Stale | The sensitive templates' mean under the old model's plans (policy `frozen`), over the adapted ones in the same seconds | At least 1.25, or the case proves little |
| Adapted | Mean latency over that of a model trained from scratch for 60 to 70 s on the same planners: all queries, and the sensitive ones | 1.25 |
| First runs | The idle templates' first runs over that model's runs, as a geometric mean: all, and the sensitive ones | 1.5 |

| Change | Planners, queries/s | Stale | Adapted | First runs |
|---|---|---|---|---|
| `events` triples under load | 48, 1,200 | 1.40 | 1.10, 1.07 | 1.11, 1.07 |
| | 1, 250 | 1.84 | 1.01, 1.03 | 1.15, 1.17 |
| `events` triples while no query runs | 9, 1,200 | 1.65 | **1.44**, 1.14 | 1.17, 1.16 |
| `sales` triples while no query runs | 1, 250 | 1.50 | 0.93, 1.02 | 1.05, 1.03 |
| Aggregates in `routes` take 10 times as long | 9, 1,200 | 2.53 | **1.72**, 1.07 | 1.11, 1.08 |
| The same, on five machines that were short of CPU | 9, 1,200 | 2.06 | **1.98**, **1.85** | 1.09, **2.54** |
| That slowdown ends | 9, 1,200 | 1.54 | 1.04, 1.02 | 1.13, 1.11 |
| The same, on those five machines | 9, 1,200 | **1.19** | 0.77, 1.04 | 1.12, 0.96 |
| 3 s at four times the rate | 9, 1,200 | | 0.77 of the mean before | |

Each row is one run. No measured query failed or had a wrong answer. The 48 planners ran with their
backends on eleven machines, and the single planner on one. The other rows with 9 planners had eight
machines for the slowdown, and five for growth and the spike.

With eight machines, the sensitive templates had their new plans 5 s after the slowdown, but the mean of all
queries missed the target: 33 ms against 19 ms, after 24 ms in the 30 s before. The cause was not isolated.

The benchmark also samples the cluster ten times a second. A result reached the model in 0.9 s at p99
on 9 planners and in 1.7 s on 48 (at most 1.9 s; the target is 3 s). Nodes differed by at most one
version, and no version had two checksums. These runs had no faults.
