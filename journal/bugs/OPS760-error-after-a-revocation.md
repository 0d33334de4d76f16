# OPS760: an error quoted a value that was written after a revocation

**Found by.** Independent testing of the operator's tools.

**Symptom.** A query waited for a lock on a paused planner. Its grant was revoked, and a value was changed. After the resumption, its 22P02 quoted that value.

**Cause.** A successful run learns of revocations through the commit of its observation. A failed run had no barrier after its start.

**Fix.** `QueryLifecycle` awaits a barrier after a failed run too, and then checks the access ([OPS761](OPS761-effects-after-a-revocation.md)).
Cancellations, timeouts, 53000, 57P03 and HV00N quote no value and have time limits, so they are checked only against what the planner already knows.

**Cost.** One round of the majority for each failed run, also for one that is retried. Without a majority, such an error becomes 57P03.

**Test.** `RevocationTest.sendsNoErrorOfARunBeforeAMajorityHasConfirmedItsRights`.
