# HIST70: a failover from a silent primary takes 12 s, and fails queries

**Found by.** Independent testing of failover, with three planners and nine clients.

**Symptom.** After SIGSTOP of all the primary's processes and an immediate promotion, queries failed with HV00N until the failover. On a busy machine:

| Version | Seconds until all planners answer | Failed queries |
|---|---|---|
| 38670cd3 | 3.8, 3.6, 3.6 | 0 |
| With [the accepted primary](../accepted-primary.md) | 11.9, 12.7 | 1,792 and 1,334 |
| Fixed | 3.5, 3.5, 3.6 | 0 |

**Cause.** A planner waited 3 s for the silent host up to four times: in the health check, in the reading of its role, in the reading that precedes a change of the record, and again after a lost compare-and-set.

**Fix.** A health check that times out counts as a reading, and a change of the record does not await a host whose latest request has timed out. More silence would prove nothing more.
A host that failed in another way is still read again, since it may only have restarted. `shunter.reset_primary` awaits all hosts.

The failover and the 3.5 s after which a silent backend is unreachable almost coincide. In two further runs with a third host, it took 3.3 s and 3.9 s, and 33 and 72 queries failed.

**Test.** `PostgresStandbyTest.failsOverFromASilentPrimaryAfterOneTimeout` counts the connections to the silent host.
