# HIST51: a look-up that met a lock waits for long statements

**Found by** independent testing of the queues.

**Symptom.** While long statements fill a backend's long lane, a lock of 0.5 s delays a look-up until one of them ends.

**Cause.** The queue cannot tell a wait for a lock from work. After its quantum, the look-up is restarted in the long lane.
It starts there beyond the lease only if another statement of its user and plan proves short, and a rare query has none.

**Fix.** [One queue rule by size](../size-queue.md) replaced the lanes. Before that, two designs were considered, and neither was built. Counting other users' statements of the plan does not help a rare query.
Retrying in the short lane after growing delays would also rerun every statement that is really long or stalled, in the lane that has to stay free of them.

**Test.** `SiteQueueTest.lookupThatWaitedForALockDoesNotWaitForLongStatements`.
