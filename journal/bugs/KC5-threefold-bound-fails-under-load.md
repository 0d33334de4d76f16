# KC5, KC17, KC4: runs above three times the best-known plan

**Found by** the fault runs (KC5), the race's simulation (KC17), and the fault history on two cores (KC4). **Open.**

**Symptom.** 40 of 195,797 and 353 of 273,273 runs exceeded the bound, all by waiting. 3 of the simulation's 96 cases fail with 16 seeds.

**Removed causes.** [Neo4j's repeats](HIST7-neo4j-reads-wait-beside-writes.md), [stalled operators](KC1-stalled-operator-takes-its-backend-down.md)
and [locked tables](HIST5-locked-table-stalls-other-tables.md). [The results](../earlier-promise-results.md) have the latest run.

**Why no design bounds every run.**

- A pause of 100 ms in the operating system or the backend breaks the bound for a query of 1 ms.
- Above a backend's capacity, waits grow until queries are refused.
- If k plans were measured alike and all but one now stall, one worker needs k times that plan's time in the worst case.
- A volatile query cannot be tried twice.

## Late timers (KC4)

An overdue fallback must end before the query's age is twice its lower bound, and the margin for that began at 20 ms.

| Cause | Fix | Test |
|---|---|---|
| Its check ran on a virtual thread, behind all queries that wanted a carrier | It runs on a platform thread | `FallbackTest.overdueFallbackIsStoppedWhileAllCarrierThreadsAreBusy` |
| The margin ignored how late the timer is | It includes twice the longest delay of the last one to two seconds. A fallback without enough time does not start | `FallbackScheduleTest.lateTimerDiscardsAtMostTwiceTheLowerBound` |
| A fallback that followed other queries' timeouts ignored that delay if it was the query's first run, and started even if it had no time left | `trySkipPrimaryRun` applies the same margin. Found by reading, and shown only in simulated time | `FallbackScheduleTest.earlyFallbackDiscardsAtMostTwiceTheLowerBound`, `PlanSimulationTest.lateTimerPreventsAStartWithAFallback` |

**Cost.** On a machine without free CPU, a stalled plan runs longer before its fallback. The violations on real processes are too rare to show the gain.

**Open.** The first pause of a responsive process still exceeds the margin: `FallbackScheduleTest.unforeseenPauseDiscardsAtMostTwiceTheLowerBound` is expected to fail.
`FaultHistoryTest` tolerates that check.
No margin can exclude it: for any margin, a pause that begins just before the fallback is due and outlasts the margin breaks the bound. Only a planner without fallbacks discards nothing, and it waits out every stall.

## Bursts (KC5)

In the simulation, 42 pairs of seeds 1, 4 and 11 exceed the bound. None has a fallback, and their plans' true times differ by at most 1.35 times. The rest is time in the queue:
executions of one statement start in order, but different statements take turns. So the incumbent waits behind its own backlog, and the twin's rarer plan passes it.

One order for all plans of a template removed all 42 in the simulation, and was rejected. It puts the twin behind the same backlog instead of speeding the query up,
and would put a fallback behind the stalled statements that it replaces.

## A stall of one execution (HIST310)

An independent record once had a query that took 12 times as long as its pinned twin, and two MongoDB queries of over 5 s. Neither has a script, so their causes are unproven.
The factor matches the timeout: a stall that hits only one execution lasts for 12 times the expected time before a fallback starts.
`FallbackScheduleTest.isolatedStallTakesAtMostThreeTimesThePinnedTwin` shows that in simulated time, and is expected to fail.

No timeout meets the bound for every query. If the plan and its fallback both take T, the fallback must start by 2T, which is impossible if 2T is below the timer's delay or the time of a cancellation.
For longer queries, a timeout of 2T would also restart every run that load has slowed by a factor of two, and so add work to an overloaded backend.

## Three seeds (KC17)

None is a run above three times a measured plan under equal conditions.

- Seed 4, a stalled join: the stalled plan runs for twice its fallback's expected time, or slightly more. With the simulated noise, the query then exceeds three times the fastest candidate's 2.2 s by over a second.
  Checking the timeout exactly on time saved up to 0.5 s, but the seed still failed.
- Seed 11, a regret of 1.53 against 1.5: one class keeps a plan of 360 ms, although a candidate takes 58 ms.
- Seed 8, a burst: its long statements need more than the 30 s for which the test waits.

These and the bursts are expected failures of `PlanSimulationTest`.

## Stricter forms of the tests (LIM32, LIM33, LIM3)

`PlanSimulationTest` compares twins for each seed again: 13 seeds pass, and 1, 4 and 11 are expected failures. These earlier assertions are deterministic expected failures beside it:

- a twin without the allowance of 200 ms, also with an equal plan;
- three times the fastest plan on an idle system, and three times the median. The latter was a check of `FaultHistoryTest`, where its outcome depends on the machine;
- an experiment for a long first run (LIM3).
