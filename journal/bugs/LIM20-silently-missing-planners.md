# LIM20: cluster-wide views omitted planners without a warning

**Found by.** A review of the documented limits.

**Symptom.** `pg_stat_activity` lacked the sessions of a silent planner, and every cluster-wide view lacked an unreachable planner's rows, without a warning. `pg_cancel_backend` returned false for their sessions.

**Cause.** `ClusterSessions` discarded its timeout, and `ClusterCall` knew only the reachable peers.

**Fix.** Both warn of each member whose rows are missing, which replaces the console's own check. A cancellation warns if it found no session.

**Cost.** While a member is down, each scan of these views has a warning.

**Remains.** The warm-up writes no audit lines, as documented: it returns no rows to anyone.

**Test.** `MissingPlannerTest`.
