# HIST53: 53000 for seconds after the planners have recovered (open)

**Found by** `bench faults` with the command of [the results](../earlier-promise-results.md).

**Symptom.** 303 queries got 53000 within seconds after a planner's return had ended a fault. That run's history was not kept.

A rerun at `6e2b0bf2`, at load averages of 100 to 200 on 32 cores, had 1,876 refusals after `full_disk+kill_minority` and 6,896 after `pause_majority+kill_minority`.
About 520 and 80 of them followed the end of the fault. They came from the two planners that had kept running, and named backends that had not failed.
That machine was also overloaded without a fault: about 7,000 further refusals came in the warm-up. None of 367,164 checked answers was wrong.

**Cause.** While no majority serves, a client's pool queues its arrivals. It then sends them as fast as it can, to the planners that still have its connections.
That exceeds the backends' capacity until the backlog has drained, which can be after the last planner has returned.
A planner tolerates such a backlog during a [recovery](../../docs/load.md#overload), but only its own start or a backend's outage starts one. So it applies the limits for a lasting overload.

**Failed attempt.** A planner started a recovery whenever it reached no majority, or its timer had stalled for 3 s. Three such groups of faults then had 0, 84 and 238 refusals, in a shorter run
at load averages of about 100. The 84 still followed the end of their fault. The change was not kept: it is incomplete, and a stall under real overload
would again suspend the refusals, as in [KC10](KC10-overload-ends-in-timeouts.md). A planner cannot see a pool's queue, so it cannot tell a finite backlog from overload ([KC9](KC9-closed-loop-is-refused.md)).

**Test.** `SiteQueueTest.clientBacklogDrainsWithoutARefusalOnAWarmPlanner` is an expected failure. `clientBacklogDrainsWithoutARefusalDuringARecovery` is its control.
