# OPS970: an added planner reported a conflict of primaries that never existed

**Found by.** Independent testing of the fix of USER873.

**Symptom.** A planner awaited `cluster add` through a conflict of A and B, a reset to B, and a failover to C. Once it was added, all planners gave HV00N for B and C until `reset_primary`.

**Cause.** Its record in memory stayed a conflict, so C was appended instead of replacing B. The merge dropped the dismissed A, but kept B.

**Fix.** During a conflict in memory, `PrimaryRecord` keeps each reading that changes the record or the set of running primaries. The merge replays them without the dismissed processes.
Dropping every process that has a successor was rejected: it would hide a real conflict that only this planner has seen.

**Cost.** Such a planner keeps one reading per change of the hosts' roles until it is ready.

**Test.** `PrimaryRecordTest`. The case with three real servers passes.
