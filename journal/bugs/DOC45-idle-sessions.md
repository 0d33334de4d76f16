# DOC45: a dropped connection to a MongoDB router still hung its query

**Found by.** Independent testing of the fix of HIST14.

**Symptom.** After earlier queries, a proxy discarded one connection's bytes, and its query waited for `statement_timeout`.

**Cause.** `LostStatements` looks for the statement's session in `$currentOp`. By default, a router also lists each idle
session that has run a transaction. Sessions are pooled, so the lost statement seemed to be running.

**Fix.** The look-up sets `idleSessions: false`. Cost: none.

**Test.** `MongoShardedClusterTest.abortsALostCommandOfASessionThatHasRunATransaction`.
