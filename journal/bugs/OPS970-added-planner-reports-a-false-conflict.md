# OPS970: an added planner can report a conflict of primaries that never existed (open)

**Found by.** Independent testing of the fix of USER873.

**Symptom.** A planner awaits `cluster add` through a conflict of A and B, a reset to B, and a failover to C. Once it is added, all planners give HV00N for B and C until `reset_primary`.

**Cause.** Its record in memory stays a conflict, so C is appended instead of replacing B. The merge drops the dismissed A, but keeps B, which a successor has replaced without a conflict.

**Not built.** Removing dismissed processes from the record in memory before each reading is applied.

**Test.** None yet; it needs three servers.
