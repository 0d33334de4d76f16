# OPS1363: a planner that once missed the recorded host never followed the record

**Found by.** Independent testing of failover.

**Symptom.** One planner could not reach ClickHouse's `host` for 2 s, during `shunter.reset_primary`. It stayed on the replica, also after a second reset.

**Cause.** A planner tried each new record once. The second reset committed an equal record, which is no change.

**Fix.** `HostRecord` keeps the address that the planner has not reached, and the health check tries it every 2 s, until a failover or a new record replaces it. Neo4j uses the same classes.

**Cost.** One connection attempt every 2 s in that state.

**Test.** `FailoverConnectorTest.followsTheRecordOnceItReachesTheRecordedHost`. In both of the finder's cases, all three planners now read one server after the repair.
