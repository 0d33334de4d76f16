# HIST41: an overload during a recovery relapsed for minutes

**Found by** independent testing of the fix of [HIST31](HIST31-refusals-in-a-cold-cluster.md).

**Symptom.** At 1.45 times a backend's capacity, a new planner admitted everything about every 40 s, and answers took up to 28 s, for up to 180 s.

**Cause.** The limit of 10 s drained each backlog before it was a minute old, and the next one extended the recovery again.

**Fix.** Only the backlogs within a minute of a recovery's first one extend it. Cost: a cold start that takes longer gets refusals.

**Test.** `SiteQueueTest.repeatedBacklogsDoNotExtendARecoveryForever`.
