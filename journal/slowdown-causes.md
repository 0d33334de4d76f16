# Why the 3x bound failed

**Problem.** `bench faults` found 14,770 violations of P3 in 273,056 queries on an overloaded machine. In 99%, the
plan that answered replayed over 3 times slower than a known plan. The suspects were all in promotion.

The reproduction ran five real engines, three planners and the driver on one 8-core VM, at scale 0.1, with three pairs
of faults. That machine is saturated for its first minute, even at 150 queries/s. A temporary build logged every plan sample
at the trainer, and each violating plan's replay beside its rival's.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The wait for a [shared statement](statement-merging.md) outlived the load | 1,273 of 1,274 violations by the plan were three look-ups that replayed in 58 to 61 ms, against 11 to 18 ms. The delay estimate decayed only per statement, so the most used plans still waited 50 ms on the idle cluster | The wait is at most 1.5 times the last statement's duration, and ends 1 s after it |
| A run that was cancelled in the queue had the wait as its own time | Samples of 2.4 s with no work | The wait is subtracted even if no statement started |
| Hedges counted as pairs | They start because the incumbent is late, and have their own share of the queue. In 20 s after Neo4j restarted, 696 unpaired runs and 43 pairs changed 35 plans | An unpaired run counts only beyond 2 times the usual cost. A hedge wins only against the incumbent's time outside the queue |
| Two pairs could promote | Under overload, equal plans differ by 20 times in either direction, and a gain of 2 needed no significance | Three standard errors of the limited ratios, always; up to five pairs in a frequent class |
| A result from an overload lasted | A class kept for a minute the plan that had won while both took 100 to 400 ms; idle, it took 33 ms against 9 | A comparison expires when the incumbent becomes twice as fast |
| Look-ups starved in the long lane | Waits of 17 to 48 s for statements of 40 to 370 ms | See [site-queue](site-queue.md) |

**Wrong guess:** that promotion's mean of latency and work was the cause. No dumped case showed it. It could break
the bound, so a pair's ratio now stays within 1.5 times of the latencies' ratio.

| Version, one run each | Queries/s | Violations by the plan | By the race or queue | Compared runs |
|---|---|---|---|---|
| Before | 300 | 1,274 | 61 | 37,211 |
| The first five changes, measured together | 300 | 0 | 10 | 30,756 |
| The same with [less exploration](exploration-losses.md), another seed | 150 | 35 | 7 | 13,122 |
| With the queue's first change | 150 | 0 | 31 | 13,306 |
| One more pair per earlier change of plan | 150 | 0 | 8 | 12,901 |
| With the queue's later changes and those below, four more seeds | 150 | 0, 0, 0, 0 | 2, 0, 12, 2 | 12,504 to 14,735 |

The 35 are the class of the fifth cause. Its comparison had expired, but the cluster ran two experiments in the 40 s of faults.
The last row's 16 were not examined.

## A stall that never ended

With joins 10,000 times slower, one run of `bench exploration` had no error, and the next refused 2,681 of 11,929 queries.
The log showed aggregates that waited for workers and lost their hedges. By reading, all operators shared one account of
lost hedges, so these delayed the joins' hedges, which alone free workers. Each kind of operator now has its own account, and running hedges
do not delay those against a stalling operator. Eight stalls at 300 queries/s on the same VM then had no error.
Three slower VMs were saturated at that rate before any stall, and show nothing.

That was not enough: on nine planners at 600 queries/s, two of three runs still refused 11% and 30% of the queries.
The three, of commit `3701fd04`, had 0, 2,029 and 5,738 errors in 19,048 queries, and 6, 63 and 60 violations.
These joins took 30 to 200 ms instead of 8, so they stayed in the short lane, and many completed. One class won eight pairs
within 4 s, and still kept its plan, since a further drift restarted its test. Two changes followed:

- A test that the challenger leads survives drift.
- A hedge that overtakes a stalling operator's incumbent in the queue no longer counts as lost, and a completion outweighs a quarter of a win instead of half.

One run with both had no error and no violation, a p99 of 261 ms and a maximum of 1.1 s. One of the three earlier runs had no error either, so this proves little.
A stall 35 s after the model was erased is too easy a test: with the first change alone, p99 stayed below 140 ms in all but one window.

Rejected on paper: running the incumbent's plan again as a last hedge. While stalled statements hold the workers, every
hedge is late, so it would replace the one plan that can finish by a further stalled statement.

A backend with one worker and 32 connections still blocks: the hedges wait inside it, nobody waits in the lane, and so nothing is requeued.
Release 0.1.0 cancelled the incumbent in that case.

## The stall still causes an outage

**Superseded** by [KC1](bugs/KC1-stalled-operator-takes-its-backend-down.md). Of five runs of commit `4f668420`, one had 6,265 errors, nearly all 53000.
Before `slowdowns`, that run (seed 43) had the step `misestimates`, seed 45 had none, and the others had `replay`. It was ended after
the stall, so its answers were not checked. The other four had no wrong answer in 458,074.

The stand-in's records of the failed run follow. It has 12 workers, and the planners had 72 connections to it.

| Seconds into the stall | Statements per second | Median wait for a worker, of statements without a join |
|---|---|---|
| 0 to 0.5 | 308 | 44 ms |
| 0.5 to 1 | 270 | 133 ms |
| 1 to 1.5 | 284 | 186 ms |
| 1.5 to 2 | 110 | 539 ms |
| 2 to 4 | 42 | 1,647 ms |
| 4 to 32 | 59 | 583 ms |

From second 4 on, joins took 98% of the workers' time, and 84% was joins beyond their first 200 ms. Hedges waited for workers like all
other statements. Joins stayed at 40% of the statements; with seed 41 they fell from 16% to 2% within 8 s.

**Probable cause, from these records and by reading.** `SiteQueue` measures the wait inside the backend as a statement's duration. Once the lower quartile
exceeds 100 ms, it [raises the quantum](site-queue.md#when-everything-is-slow) from 200 ms to between 2 and 3 s. Each stalled
join then holds its worker that long, which keeps the quartile high. The longest waits were 2.9 s. The quantum itself was not logged.

| Guess or attempt | Result |
|---|---|
| CPU steal explains it: one planner machine lost 20 to 25% | Not alone: with seed 45, two lost up to 21% and 16%, and every check passed |
| Keep the 200 ms quantum for a statement once another that started 200 ms later has completed | Rejected. `SiteQueueTest`, `RaceSimulationTest` and `RaceTest` pass, but its one run (3 planners, 600 queries/s, seed 42) had 10,156 errors against 0 without it, and the same waits of 2.9 s. While joins hold all workers, nothing completes, so the rule cannot apply. One run does not show that it is worse |
| Reproduce the outage by resuming the failed sandbox | Invalid, since the stand-in's joins were still slow from the start. That run had no error, and a maximum of 1.4 s |
| Send an incumbent's statements with a stalling operator to the long lane at once | Not tried. It would limit them to about 9 of the 12 workers |

No test reproduces the outage. A simulation of `Race` and `SiteQueue` together, with more connections than workers, should precede the next change.

With seed 42 and no change, one query took 8.3 s, because its incumbent ran a stalled join to the end. Another stalled join was
cancelled at that moment, so its last hedge probably had a join too. That run's machines were nearly saturated, and `sales` refused 228 queries during the warm-up.

## The checks

- `bench exploration` reported 232 to 249 experiments beyond the share, against a burst of 200. The replays earn permits
  like any execution, and the audit omitted them. It now counts them; a second reader checked that against the permit ledger.
- By reading, the replay is unfair to plans that use table copies, since `candidate:N` reads none. No dumped violation came from that.
