# KC1: a stalled operator takes its backend down

**Found by** the exploration benchmark ([slowdown-causes](../slowdown-causes.md#the-stall-still-causes-an-outage)), and reproduced by independent testing under load.

**Symptom.** After joins became 10,000 times slower, up to 6,265 of 19,265 queries failed, look-ups without a join included.

**Cause.** That of [KC2](KC2-hedge-waits-for-the-incumbents-worker.md), plus arrivals: each new query started its incumbent although
the node knew that the operator stalled, and so took another worker. A simulation of `Race` and `SiteQueue` with 12 workers and 24 join
classes shows it every time: over 13,000 queries took over 1 s or never ended, with three of six seeds.

**Fix.** A preemption, or more than four recent wins of hedges, confirms a stall. Incumbents with that operator are then deferred, or preempted if they
already run, provided that a cheap hedge exists. `StallRetests` admits one at a time per node, which notices the recovery. The quantum is unchanged.

**Failed attempts**, all in the simulation:

| Attempt | Result |
|---|---|
| Restart each suspended incumbent when its hedge is late | Behind the backlog all hedges are late, so the stalled statements returned and the backend stayed down |
| Confirm a stall only by hedges that win beside their incumbent | No hedge wins while all workers are held |
| Restart in any case after 9 times the hedge's allowance | The same collapse, 2 s later. It now applies only without a queue |
| Replace a late hedge during the backlog | A plan of 15 ms was replaced by a scan of 1.2 s |
| Confirm after two wins | Hedges took 5.3% of the work in a burst, against a limit of 5% |

**Cost.** After a false confirmation, queries with that operator run a plan that is up to 200 ms slower, until 16 retests have completed or 3 s have passed.
Where the other plans alone exceed the backend's capacity, the result is still overload.

**Open.** A few queries still take over 1 s: 1 of 9,535 in the latest run of the original case, on four cores. In 24 simulated seeds, one query of seed 23 did, after discarding 1.4 s.
That seed passes now. With seed 29, 8,487 queries take over 1 s on `ec65f4c2`, and 9,977 after the changes to promotion and the queues.
Seed 13 is plain overload, since its remaining plans need 12.8 of the 12 workers.

**Test.** `PlanSimulationTest.stalledOperatorDoesNotOccupyAllWorkers`, with seed 29 as an expected failure.
