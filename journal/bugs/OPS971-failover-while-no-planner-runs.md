# OPS971: a failover while no planner ran gave a false conflict of primaries

**Found by.** Independent testing of upgrades and restores. `c60665fa` has it with three planners; the fix of HIST401 extended it to a single one.

**Symptom.** After a restart, or a restore of a backup from before a failover, every query got HV00N "conflicting primaries" until `reset_primary`, although the former primary was down.

**Cause.** A starting planner reads the roles before it can commit, and keeps the promoted standby in memory. `PrimaryRecord` then merged it with the accepted primary as a second one.

**Fix.** A single successor replaces a single accepted primary in that merge, as it would on a running planner. The fresh roles are applied afterwards, so a former primary that runs again is still a conflict.
Discarding the entry in memory instead would accept that former primary if the successor had stopped meanwhile. No cost.

**Test.** `PostgresStandbyTest.acceptsAFailoverThatHappenedWhileNoPlannerRan`.
