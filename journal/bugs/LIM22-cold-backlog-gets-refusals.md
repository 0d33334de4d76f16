# LIM22: a cold cluster's backlog gets 53000

**State.** Open.

**Found by** a review of eased tests: the 718 errors 53000 of a fault run had never been traced.

**Symptom.** A new cluster that gets 1,200 queries/s at once refused 0, 0 and 30 of 83,829 queries ([HIST31](HIST31-refusals-in-a-cold-cluster.md)).
Two cold runs with one planner on 6 cores ([LIM23](LIM23-cold-cluster-discards-its-loads.md)) had a longer backlog and no refusal.

**Cause.** `TemplateAdmission` measures a query from its arrival, so a wait in a backend's queue counts. The queue serves small statements first,
so the larger templates wait, occupy the pool, and look slow. The exemption of a cold site ends after 30 s. In the simulation, the first refusal comes after 30.08 s.

**No fix was built.** The planner is overloaded at that moment, and these changes only exchange this failure for [HIST60](REV1-slow-template-fills-the-pool.md#open):

| Change | Consequence |
|---|---|
| A longer exemption | A slow template is unlimited for as long after each start and outage |
| An exemption from the first query | The backlog lasts over a minute, so it still outlasts the 30 s |
| Waits in a queue do not count | A template whose statements take under a second, and saturate its backend, fills the pool without a refusal |

The refusals end when the backlog does, which is LIM23.

**Test.** `SiteRecoveryTest.coldBacklogMakesNoTemplateSlow` is the expected failure.
