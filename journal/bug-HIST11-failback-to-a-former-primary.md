# HIST11: a planner returned to a former primary

**Found by.** Independent testing of the fix of KA24.

**Symptom.** A planner read a standby that followed a promoted server. When the former primary restarted, the planner
moved there, and gave answers without the later commits.

**Cause.** The failback only tested that the current host was in recovery and that `host` was not.

**Fix.** `PostgresFailbackPolicy` also requires that `host` has at least the standby's timeline and WAL position, that it
sends WAL if the standby receives any, and that no other of `failover_hosts` is a primary on a later timeline. Left: an
unprivileged role sees a standby's new timeline only after a delay. Until then, a former primary is accepted if it has
more WAL, the promoted server is down or not listed, and the test of the replication connection passes too. Cost: a new
connection to `host` every 2 s while a planner reads a standby; not measured.

**Test.** `PostgresStandbyTest.keepsAStandbyOfAnotherPrimary`.
