# OPS1040: a failover while no planner ran was a conflict if the record had a removed host

**Found by.** Independent testing of the fix of [OPS971](OPS971-failover-while-no-planner-runs.md).

**Symptom.** A conflict was ended by removing a host from the configuration. After a later failover while all planners were stopped, the backend gave HV00N until `reset_primary`.

**Cause.** The record keeps the entries of hosts that are not configured. The merge of a starting planner's record counted them, and accepts a successor only of a single primary.

**Fix.** It counts only the configured hosts, as every other change of the record does. Cost: none.

**Test.** `PrimaryRecordTest.followsAFailoverBesideTheEntryOfARemovedHost`.
