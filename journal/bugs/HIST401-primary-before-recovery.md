# HIST401: a ready planner refused a healthy primary

**Found by.** Independent testing of failover.

**Symptom.** A planner started after a switchover. In some starts, `/ready` was 200 while queries got HV00N "its primary cannot be recorded" for up to 3 s.

**Cause.** The store of primaries counted as writable as soon as the planner had replayed its log. A commit fails until it has recovered, and so did the first discovery and the health checks.

**Fix.** The store is writable only once the planner has been ready. Until then the connector keeps its record in memory, as during a rolling upgrade, and merges it before the first answer.
Delaying the discovery and the health checks instead would have lengthened every start.

**Test.** `StoredBackendStateTest.recordsNoPrimaryBeforeThePlannerHasRecovered`. It covers the store's state, not the race of a real start.
