# One admission queue of whole queries

## Problem

Refusals were decided per backend, by the length of its queue, and by a detector of slow templates in a pool. With copies, most queries use no backend's queue.

- At twice the capacity behind a pool of 160 connections, throughput held, but the backlog grew in the client: 23 of 600 answers a second came within 1 s.
- One slow template raised the others' p99 19 to 46 times.
- On 12 planners at 18,000 queries/s, one template of 50 to 250 ms starved in the CPU's queue, took all 5,000 connections, and left the planners half idle.

A prototype with a fixed limit of 56 queries met the goodput target, but refused queries below the capacity, starved reports and had no shares.

## Design

`AdmissionQueue` counts every query, and holds none back until there is evidence of saturation. Three decisions are separate:

| Decision | Rule |
|---|---|
| Whether a query waits | A query is late if its waits for cores and connections exceed its other time by 20 ms. A late template gets an `AdaptiveLimit`, and so does the planner if 7/8 of all queries are late. A template of a second or more gets one if such queries crowd its user's pool |
| The limit | A start takes one credit. A completion earns two, less its lateness. The limit ends once it is unused |
| Whether waiters are refused | `Backlog`: the user has had waiters for 2 s while other queries completed, and the backlog grows, or fills a pool that had idle connections before |

Only waiters are refused, and they exist only while a queue below is long. So no refusal leaves a resource idle.
The waits come from `QueryTimes`. It cannot see a woken thread's wait for a carrier, so `SchedulingDelay` probes that.

## Options

Figures are from `AdmissionQueueTest`: 8 cores, look-ups, tiles and reports, 60 s of overload. Goodput is the share of the cores that went into answers within 1 s.

| Version | 2x, 213 connections | 4x, 213 | 2x, 5,000 | 4x, 5,000 | Other failures |
|---|---|---|---|---|---|
| Late means twice the template's learned normal duration† | 0.04 | 0.02 | 0.50 | 0.56 | Backends that moved from 10 to 300 ms caused 2,886 refusals |
| Late means measured waits† | 0.94 | 0.02 | 0.92 | 0.93 | |
| The same before the real `CpuQueue` | 0.03 | 0.02 | 0.47 | 0.49 | |
| A very late completion costs more than one credit | 0.94 | 0.02 | 0.89 | 0.73 | |
| Limits stay, and rise slowly, during refusals; a single report pauses between runs | 0.97 | 0.89 | 0.94 | 0.78 | Two users' look-ups used 76% of the cores |
| The planner's limit at most halves in a round trip | 0.97 | 0.89 | 0.94 | 0.81 | |
| The same, from 10 s after the onset | 0.98 | 0.97 | 0.96 | 0.91 | |

Later changes, such as a floor of 48 running queries, moved the worst case to 0.80, and 0.89 from 10 s after the onset.

† The cores were shared equally, without time slices.

- **Netflix's concurrency-limits is not used.** Its Vegas and gradient limits compare latency with a learned baseline, which is the first row. A baseline that follows a distant backend
  also follows an overload, and Shunter need not guess: it measures its own waits. The library also has no queue by user and size, which is most of this code. I did not run it.
- **Completions are a biased sample.** The CPU's queue serves a template's cheap executions first, so they earned credit while the costly ones piled up (third row).
- **Refusals hide the demand.** A limit without waiters looked unused, ended, and admitted everything until the next period (fifth row).
- **Order.** By the ratio of wait to size, look-ups waited 0.5 s behind a slow template's backlog. By the wait since the template's last start, one template of a closed loop could wait for over 10 s. The order now mixes both.
- **Shares between users' template limits** were tried and removed: the number of running queries is no measure of a user's load, and the queues below already follow the shares.

## Real processes

`bench overload --mix stationary --no-writers`, with one planner, five real engines at scale 0.1 and the driver on the same 4 virtual cores, behind 213 connections.
**Each row is one run, and other work used those cores,** at a load average of 50 to 200 on 32 cores. The capacity varied between 200 and 2,900 queries/s, so only large differences mean anything.

| Case | Result |
|---|---|
| A step from 12 to 1,200 queries/s; 480 queries at once beside that rate | No refusal; p99 137 and 454 ms |
| One and four slow templates, as 2.5% of 400 queries/s | No other query failed. Their p99 rose 2.9 and 1.8 times. All 140 admitted slow queries finished |
| One slow template at 200 queries/s, on starved cores | 36 of 78 slow queries finished within 60 s; with the former queues, 3 |
| 6,400 queries/s at a capacity of 2,900 | **Nothing was refused** (KC9). The pool was full at 70 ms a query, and under 7/8 of the queries were late |
| 1,400 queries/s at a capacity of roughly 700 to 1,000 | 830 answers within 1 s per second, with an earlier floor of 32 running queries |
| 4,400 queries/s behind 2,000 connections; 1,400 and 1,800 with the planner on one core | **Refusals began, but the client's backlog did not drain:** at most 6% of the capacity was answered within 1 s |
| A planner that had just started, on starved cores, at 200 queries/s | 41 to 53% were refused. The former queues refused none in the preceding minutes, on cores that were probably less busy |

So the goodput target holds only in the simulation, where a refusal is free. Here one cost roughly a quarter of a query, the driver's work included, which alone limits the goodput at twice the capacity to 0.6.
The comparison beside 20 long queries gave no usable figure. All of this needs a run on separate machines.

**For small pools** I tried an eighth of the tolerance whenever a pool was over half busy. It refused, but the throughput fell from 2,200 to 1,150 queries/s, since fewer queries shared each barrier and commit.
It could thus have caused refusals below the capacity, and was dropped.

## Closed loops

A full pool and a closed loop send the same messages. They differ only in their past: a pool has served load with idle connections. `Backlog` keeps that one number.
Without it, `pgbench` with a few dozen clients would get errors by default. The price is that a pool that is full from its start, as in a new cluster, is refused only if over 1,000 queries wait for seconds.
A batch job in a pool that was idle is refused, unless its role has `shunter.wait_on_overload`.

`QueryAdmission` stays. It carries a declared `queue_timeout`, which must also cover the wait in a backend's queue.
