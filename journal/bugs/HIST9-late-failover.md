# HIST9: queries failed just before the failover from a silent host

**Found by.** Independent testing of query histories under faults.

**Symptom.** In 5 of 8 failovers, all waiting queries got HV00N, and the failover completed moments later.

**Cause.** The check's timeout of 3 s and the preparation of the other host together exceeded the 3.5 s after which a
backend counts as unreachable.

**Fix.** After 1 s, `FailoverConnector.checkHealth` also asks the other hosts, and succeeds if one responds, while the
check continues in the background. The failover still needs the full timeout: a shorter one would move more planners to
stale standbys. Cost: a thread per health check, and a connection to each other host after a slow check.

**Test.** `FailoverConnectorTest.reportsTheResponseOfAnotherHostDuringASlowCheck`.
