# Only pairs change a plan

## Problem

One timeout could make its fallback the incumbent of all planners, and only an experiment could undo that. Without permits, a plan stayed that was 25 times slower ([HIST1620](bugs/HIST1620-promoted-fallback-stays.md)).
The same rule was how a class left a stalled operator within one training round, so removing it had a price.

## Method

`PlanSimulationTest`'s cluster of three planners, in simulated time. The options were developed on the test's own seeds, 1 to 16 and 23, and the last table uses 17 to 40.

- **Reports:** its mix, with one backend's joins stalled for 40 s. Counts the queries above 1 s plus 3 times their fastest plan, and the seeds whose incumbents are still stalled after 20 s.
- **Workers:** 408 joins/s stall in a backend with 12 workers. Counts the queries above 1 s. A collapse is over 400 of them.
- **Brief stall:** joins stall for 0.4 s, and no permit is granted. Counts the seeds whose plan is slower 10 s later.

## Steps, each on top of the one before

| Option | Result |
|---|---|
| Delete the promotion after timeouts | Workers collapses in 4 of 7 seeds. Lower bounds raise the incumbent's mean, and with it its next timeouts, so stalled statements stay longer and longer |
| Time out by the mean of a challenger that wins its pairs | No collapse. Reports has 3 and 4 late queries in two further seeds: 2.5 times the fallback's time, plus the fallback, exceeds the bound |
| Time out at twice that mean, the earliest at which the fallback may start | No late query, but three seeds never promote: queries start with their fallback, which yields no pair |
| An experiment repeats such a query with the incumbent | All promote. One late query in each of two seeds, before any model has seen the stall |
| The timeouts of one training round give a fallback one pair | Brief stall falls from 4 of 16 seeds to 0. A stall of 0.4 s had supplied enough pairs for the sequential test, which assumes that they are independent |

Tried and dropped: one query per second and operator keeps the incumbent, as a probe. Alone it cut the collapses to 9 to 16 late queries, all of which were presumably probes, and it added nothing to the second row.
Keeping only the promotion after drift left one late query in three further seeds, and 3 of 16 slower plans after a brief stall.

## The alternative to fallbacks

The overdue run continues, and a fallback runs beside it under a permit; the first result answers. No planner shares its timeouts between queries.
It was built in the simulation only, by the commit "Simulate rescues beside an overdue run", with the trainer of the last step.

| 24 seeds | Before | **Fallbacks and pairs** | Rescues |
|---|---|---|---|
| Reports: late queries | 11 | 14 | 55 |
| The same without permits | 10 | 16 | 2,091 |
| Seeds with a stalled incumbent after 20 s; without permits | 0; 0 | 1; 5 | 1; 10 |
| Workers: collapses; without permits | 2; 1 | 1; 1 | 6; 6 |
| Brief stall: seeds with a slower plan | 5, by up to 4.8 times | 0 | 0 |

Rescues recover worse, also with permits: the stalled statements keep the workers that their rescues need. So fallbacks stay, and with them `RecentTimeouts` and `FallbackSchedule`.
Pairs cost a few late reports, mostly without permits, since a rare class then keeps its stalled incumbent and relies on its planner's recent timeouts.
The remaining collapse is one of capacity: in that seed the backend has a backlog before the stall, and the fallbacks need 12.2 of its 12 workers.
None of this was measured on real processes.

## A violation on real processes

`FaultHistoryTest`, on a machine with a load average of 250, had one run above 3 times its best-known plan. Other queries had timed out in the same backend, so it started with its fallback, which had only a prediction.
It took 2,843 ms, and the experiment that followed ran the incumbent in 496 ms. A plan that has never run now needs one more timeout before it replaces a run that is not overdue. That makes the case rarer, and does not exclude it.

## A second violation: a known plan that was not promoted

Beside a busy loop per core, `FaultHistoryTest` had two runs of an incumbent above 3 times a challenger that had completed five experiments: 529, 2,216, 273, 91 and 70 ms, beside 827 to 4,152 ms.
The challenger was promoted 13 s later, after its seventh. The class ran about once in 5 s.

The log has neither costs nor the model, so the cause is inferred. Fed with the logged times, the trainer promotes after the fourth pair if the second is a tie, and after the seventh, as logged, if it is a loss of 2.5 times.
One loss among five pairs leaves the gain below three standard errors. The challenger then breaks the invariant, which the trainer restores by discarding its pairs. Before only pairs changed a plan, a timeout could hide this.

A challenger with five runs and the score for a promotion now needs no significance, if both of its means are 1.5 times below the incumbent's. A class with hundreds of runs still repeats the test, since that takes it little time.
Pairs that expire when the load falls could delay a promotion in the same way, so a win by 1.5 times now continues an unfinished test that the plan was winning. Two delayed runs among five can still postpone a promotion.
