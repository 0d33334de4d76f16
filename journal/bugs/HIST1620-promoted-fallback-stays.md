# HIST1620: a fallback on a cold cluster replaced a faster plan, and stayed

**Found by.** Independent testing with [`bench faults`](../../docs/promises.md#results) at 1,200 queries/s, on commit 28262a51.

**Symptom.** 38 runs had a plan that was over 3 times slower in a replay. The log names three. One began with a fallback in the warm-up.
Two belong to one class: 25 s after all planners were killed, one execution fell back, and that plan became the incumbent everywhere. Until the end, 55 s later, its 346 runs had a median of 88 ms. The former plan's had been 3.4 ms, under another load.

**Cause.** Not established. No experiment of any class ran from 220 s to the end at 320 s, so the former plan was never tested again. A change of the leader pauses experiments for 15 s, which may not explain the whole gap.

**Fix.** [Only pairs change a plan](../promotion-by-pairs.md), and the timeouts of one training round give a fallback one pair. The gap in experiments was not traced.

**Tests.** `PlanSimulationTest.briefStallLeavesNoSlowerPlan` and `PlanVerificationTest.oneTimeoutChangesNoPlan`.
