# Checking the promises from outside

The checks of P3 are superseded by [slowdown-check](slowdown-check.md).
The runs and the ledger are superseded by [overlapping-faults](overlapping-faults.md).

## Problem

Each module tested its own promises. Nothing recorded what clients see while everything fails
together, and no test wrote to a backend under load.

## Design of `bench faults`

| Question | Options | Choice |
|---|---|---|
| How to check answers under writes | Replay each write in the reference and try every state; or a separate table whose states are recognizable | A ledger of the entries 1 to N. One row per write is atomic in all five engines, and count and sum identify the state. The peak mix stays comparable with a static reference. It misses faults that only updates show; see the Neo4j bug below |
| Writes whose outcome is unknown | Model them; or prevent them | The injector holds the backend's write lock while it is down. A partition leaves the writer running |
| Clients of a restarted planner | One pool | A pool leaves a dead planner and never returns. So each fault gets a new pool, and each planner has clients that reconnect only to it |
| A full disk | A small file system needs root | `prlimit --fsize=0`. The error is EFBIG, not ENOSPC |
| A partition between planners | A proxy per pair | Not built. Pausing a majority isolates the rest, and `bench scale` has real partitions |

Runs used one 8-core VM for all processes. The first one, on stand-ins at 400 queries/s, had a load
average of 70 and was stopped without a result (its writer also used a directory that the stand-ins
may not read). Stand-ins then ran at 150 queries/s, and real engines at 100 to 300, which still
saturates the machine after each fault.

## Does it find anything?

Besides the planted histories of `HistoryChecksTest`, two bugs were planted in the server.

| Planted bug | Found |
|---|---|
| Sessions never open a transaction | 19 torn answers of 417 ledger reads |
| A query reports the version at its start, without the majority's | **0 of 6,940 at first.** A paused planner's connections were all busy within 0.4 s, so no query reached it after the others had newer versions. With connections for half of the pause: 2 violations |

## Bugs

The fault runs showed no wrong answer, lost observation or version regression. Most bugs came from
reading the code and then writing the query.

| Bug | Evidence | Fix |
|---|---|---|
| Neo4j: a statement that a central LIMIT stopped was never verified | 8 of 150 answers mixed two states under an updating writer; 0 of 181 afterwards | The session compares bookmarks at its end |
| Partial aggregation overflowed on rows that the join removes | `integer out of range` under 3 of 20 policies and candidates | The query runs again without reductions; `PlanIndependenceTest` |
| An experiment repeated `set_config` after the query had returned | 19 of 60 later settings were overwritten | No experiment or hedge with a volatile function; `RaceTest.queryWithAVolatileFunctionGetsNoChallenger` |
| ClickHouse: the digest of a stopped statement on a view never matched | 40001 with no writer | The statement is read to its end |
| A damaged digest file of an old Raft snapshot | 300 failed snapshots in 2 minutes after `corrupt_disk`, so the log was never truncated. Only the planner's log showed it | Digests are recomputed at start |
| A removed backend ended the guard's timer for good | Reading | Caught per query |

Suspicions that were wrong: top-N below joins with extreme limits, keys pushed through outer joins,
windows and grouping sets, keys outside the target's type, NULL-padded partial aggregates, a stopped
PostgreSQL statement losing its snapshot, a cancelled query cancelling a shared lake listing, and a
planner that starts while a backend is down. 48 such queries agreed under up to 20 plans each.

Not fixed: ClickHouse and Neo4j verify the snapshot only after success, so by reading, an error that
two mixed states cause is returned instead of retried. A ClickHouse view whose rows differ between
runs, such as a float sum, can give 40001 without a writer. Neither was reproduced.

## P3: a wrong test, and a real miss

The first check compared the medians of two plans of a class within 10 s, and failed in all five
long runs (2 to 20 violations). Some were real: after an experiment had shown a plan 4 to 6 times faster,
the slow one served for 3 to 5 s more, until enough pairs promoted the other. Now a challenger whose
pairs show it 3 times faster serves at once, under the guard.

That change took the count from 13 to 20, which led to a control:

| Same workload, one run each | Two plans | One plan, earlier against later runs |
|---|---|---|
| Before the change | 10 of 123 | 90 of 1,101 |
| After it | 14 of 96 | 130 of 1,054 |

A plan failed against itself about as often, so the check measured changes of load. Its replacement
keeps the bound, the allowance, the sample size and the window, but compares only runs that started
within 1 s, and also covers the whole run. A script that applied it to the same two histories found 7 violations
in 289 comparisons before the change and 0 in 263 after. The next run found 4 in 297, so the change's
gain is not established, and P3 does not hold on a saturated machine. Probable causes: five pairs are
few when one plan's runs vary tenfold, and a congested planner deliberately stops trials and ignores
its evidence for up to 15 s.

## A thousand one-row files

With a write every 100 ms, the lake's ledger grew to about a thousand one-row files. Its reads went
from 0.5 s to over 50 s, and 30 of them hit the client's 60 s timeout instead of getting 53000; one
did in a second, shorter run. Overload is detected only in the queue for connections, and these queries all had one.
[lake-many-files.md](lake-many-files.md) has the fix.

## The run at 300 queries/s

On real engines, 3 of 550 comparisons broke P3. Two were runs that a guard's plan finished, such as
5.2 s against 40 ms, while a restarted Neo4j saturated the machine. A plan that replaces a cancelled
run has no guard of its own, which is the probable cause; it was not confirmed or changed.

## The check at 1,200 queries/s

### What the first version missed

| Gap | Change |
|---|---|
| No separate machines, power loss, real partition or ENOSPC | Faults from outside, announced over HTTP. Mapping another program's timestamps onto the history needs synchronized clocks; a blocking request needs none, and lets the writer stop before a backend does |
| The ledger only grew | Transfers in the three engines with transactions |
| Only the peak mix, only under `learned` | 14 templates with outer joins, set operations, windows and subqueries, also under `random` and `bind` |
| P4 ignored `SHOW` | It is part of the history |
| An isolated minority, or a query on a dead backend, could answer or hang unnoticed | Three rules. The limit for a refusal was 16 s, and became 6 s when the documented 15 s became 5 s |
| P3 used `execution_ms`, which covers only the plan that won, and needed five concurrent pairs. A trial that wasted a second was invisible | The rule for single runs, on the whole race |
| No orderly stop of a backend; no empty disk after all planners died | Two faults |

Any number of 53000 errors is still accepted while no backend has failed; the report counts them.

### Every run

Scale 0.1 and 1,200 queries/s unless noted. "One machine" has 32 cores and 3 planners, and "separate" is 11 VMs with 5 planners.
P2 and P4 never failed, and no ledger read was torn or stale.

| Seed, commit | Setting | Wrong answers | P3 pairs | P3 single runs (noise) | Other |
|---|---|---|---|---|---|
| 5001, `de95e91` | Real, one machine, scale 0.02, 60 queries/s, 6 faults | 0 of 4,489 | 0 of 30 | 0 of 1 | |
| 5101, `de95e91` | Stand-ins, separate, 11 faults | | | | Lost: the writer reused a connection after a power loss, and its exception discarded the history |
| 5201, `de95e91` | Real, one machine at a load average of 200 from builds | | | | Stopped after 5 of 21 faults, at 40 s each |
| 5202, `e5f9c88` | The same at 250, 9 faults | 0 of 308,099 | 51 of 1,596 | 989 of 5,824 (330) | 27% refused; 10,475 of them broke the isolation rule of P5 |
| 5102, `a6708b3` | Stand-ins, separate, 11 faults | 0 of 579,491 | 23 of 3,545 | 354 of 2,713 (133) | |
| 5103, `8113f97` | Real, separate, 6 faults | 0 of 353,396 | 32 of 2,174 | 165 of 747 (35) | |
| 5203, `3cc9041` | Real, one machine at 200, 10 faults | **1 of 341,727** | 38 of 1,655 | 120 of 1,247 (86) | 52 broke the isolation rule |
| 5104, `dcc68bc` | Stand-ins, separate, 4 faults with a replaced machine | 0 of 467,624 | 19 of 1,684 | 118 of 487 (47) | |
| 5301, `dcc68bc` | Real, one machine, scale 0.05, 150 queries/s, a write every 100 ms, 2 faults | 0 of 21,083 | 8 of 174 | 0 of 28 (1) | No timeout; the slowest read of the lake's ledger took 21 s |
| 5204, `ea7834c` | Real, one machine, 19 faults | 0 of 479,138 | 36 of 2,008 | 24 of 594 (26) | |
| 5105, `ea7834c` | Stand-ins, separate, 12 faults with a replaced machine | 0 of 621,022 | 20 of 1,988 | 38 of 524 (36) | |
| 5205, `8554e78` | Real, one machine, 19 faults; repeated after two further fixes | 0 of 482,416 | 32 of 2,415 | 68 of 1,173 (69) | |
| 5106, `8554e78` | Stand-ins, separate, 11 faults | 0 of 494,454 | 24 of 2,088 | 116 of 1,006 (41) | |

From 5102 on, the runs at 1,200 queries/s wrote to the lake every 5 s instead of every second. In run 5101, about
700 one-row files, read 36 times a second, had taken the lake's machine to 95% CPU, and an overloaded lake would have hidden other errors.

### The wrong answer

In run 5203 a join returned 0 rows instead of 3, with success, 20 ms after ClickHouse was killed. The HTTP library takes the
end of the stream for the end of the headers. Without `Transfer-Encoding`, the body then lasts until the connection closes, and
an empty body is a valid empty result. A proxy that cut the response at each byte gave 457 wrong answers in 902 offsets, and
none after the connector required a framed body. The same sweep, at every third byte, found nothing in the other four connectors.
The conformance suite already cut connections, but had not found this. It appeared in one of 2 million answers from real engines,
so for framing errors a sweep is far cheaper than more fault runs.

A second experiment aimed at shared statements: 48 clients looked up the newest confirmed ledger entry of each real engine in a
closed loop. None of 193,567 reads was stale, although most statements were shared.

### P3

The rule for single runs found a real fault at once. A pause of 100 ms in a healthy backend made the guard abandon the best-known
plan, and the replacement cost more: in run 5102, 153 of 202 such runs broke the bound, where noise explained 20. After the guard
became slower to abandon a plan, three of the last four runs passed the rule. The fourth failed it with the same
guard, so this fault is rarer but not gone.

That rule was changed once, after run 5103, with a review: a `guard` run no longer counts if the best-known plan itself took a third
of it. This is less strict where the competing trial slowed that plan, so the report prints both counts. It took run 5102's slow
`guard` runs from 178 to 63, and has changed no verdict of a run that printed both.

The rule for pairs is unchanged, and failed in every run above 60 queries/s. Its control, a plan against its own experiments, failed in
11 of 386 sets over the eight long runs from 5102 on (2.8%), against 224 of 17,557 for two plans (1.3%). So most failures are probably short
stalls that hit five runs. Not all: in run 5105 a class changed its plan on noisy pairs while a backend was saturated, and was then 3 to 9
times slower than a few concurrent experiments. A first reading, a median of 137 ms against 15 ms, was wrong, because it compared periods of different load.

`FaultHistoryTest` includes both rules, but makes at most a few comparisons. Its command passed 30 of 30 runs on two dedicated cores. The
test failed once on two cores of a machine at a load average of 280, where a restart took 148 s and the driver's queue timed out.

### A wrong suspicion

Run 5102 showed 22 s from an answer to a model, the length of its partitions, which suggested that observations waited for the repair.
A 40 s partition gave 4.4 s. In run 5105 the longest lags belonged to paused planners: the client learns the id only when its
`SHOW` returns. A pause of over 30 s would therefore break the rule falsely.

## An independent record with accounts and link faults

A separate checker, which is not in this repository, recorded the clients of five planners over PostgreSQL and a local lake, with a proxy on every link.
Views, grants and users changed meanwhile, and idle sessions queried as soon as a change had returned. The rate was 80 to 115 statements/s, on a machine with a load average near 90. P3 was not checked.

Runs A and B had kills, pauses, old and empty disks, a restart of all planners, a cut backend, and full, one-way, ring, star, random, delayed and flapping partitions.
Run C split the cluster with `force-recover` and joined it with `keep`. A ran commit `34aecc08`; B and C had the fixes of CORE120 and CORE122.

| Violations | A: 18 faults | B: 14 faults | C: 4 splits |
|---|---|---|---|
| P1: wrong, torn or stale answers | 0 of 21,629 | 0 of 15,183 | 0 of 14,994 |
| P2: lost observations | 0 of 37,307 | 0 of 25,408 | 0 of 25,367 |
| P2: oldest untrained observation in a poll | 6.9 s | 7.2 s | 60 s, across a split |
| P4: lower versions | 0 of 38,041 | 0 of 26,002 | 0 of 8,268 outside the splits; 6,422 within (KC20, OPS90) |
| P4: versions with two checksums | 0 of 255 | 0 of 261 | 0 of 214 |
| P5: errors that no fault explains | 0 of 10,085 | 0 of 4,866 | 0 of 15,184 |
| Stale or torn reads of views | 0 of 12,267 | 0 of 8,564 | 0 of 6,865 |
| Lost changes of views and of accounts | 0 of 434 and 130 | 0 of 302 and 65 | 0 of 53 and 20 |
| Reads and sign-ins after a revocation or removal | 0 of 6,390 | 0 of 4,701 | 0 of 5,242 |

The checker flagged one error of run A: the documented 08007 of a view change on a planner that had just been cut off.
Four more runs of `keep`, three of them aborted, found [CORE121](bugs/CORE121-keep-after-a-restart.md) and [CORE122](bugs/CORE122-concurrent-keep-commands.md); run A found [CORE120](bugs/CORE120-account-commands-need-the-first-member.md).
In those runs, a restore discarded 153 observations and no view. A revocation that overlapped a partition was missing on the side that was then recovered by force,
which answered 168 reads under the old grant. The manual warns of both.

What the record does not show:

- **That the read lease works.** A build whose lease is always valid passed too. Ten probes of PostgreSQL's statement log also found no stale query in either build:
  the change took at least 4.1 s, and by then the isolated planner refused everything.
- **Availability under random link faults and splits.** There the checker accepted 57P03 from any planner.
- **Grant changes in the last five faults of B.** The script kept repeating a change that had been committed without an answer.
- **The cause of some stalls.** Statements took up to 21 s in B and 52 s in C, and one recovery took 33 s. Both clusters stalled in the same minute, after held links were repaired.
  The machine's load may explain it, or the search of `/proc/net/tcp` for each abandoned connection of a cluster without TLS.

Two timings exceeded the manual: a statement on a planner without a majority took 7 s in A, and a recovered cluster twice still answered 7 to 9 s after the partition had healed.
During a conflict, `cluster status` lists only one of the two clusters, whichever configuration it is given.
