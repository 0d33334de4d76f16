# PUB856: an old record moved all planners to a failover host

**Found by** independent testing of the fix of [LIM19](LIM19-restart-leaves-the-failover-host.md), which caused it. No release had it.

**Symptom.** After a failover, `failover_hosts` was removed and later added again. All planners then read that host, although `host` was up. Swapping the two keys had no effect either.

**Cause.** The record outlived the configuration under which it was written.

**Fix.** The record has a digest of the configured `host`. A planner ignores a record of another one, and removes it if it finds it at its start. A backend without `failover_hosts` removes the record too. PostgreSQL's primaries are not affected.

**Cost.** Planners that configure different values of `host` do not follow each other's failovers. A new `host` is read at once, even if it is still being filled.

**Test.** `FailoverConnectorTest.discardsTheRecordOfAnotherConfiguredHost` and `UnusedHostRecordTest`.
