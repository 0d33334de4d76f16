# ADM99: an account ended if a partitioned planner's users file lacked it twice

**Found by** independent testing of accounts. The fix of [ADM94](ADM94-account-returns-without-a-peer.md) did not cover it.

**Symptom.** A hand-written account lost its views and history, although the peers had it throughout.

**Cause.** The second removal overwrote the pending `RemovedAccount`, so a peer's confirmation reinstated the first removal.

**Fix.** Pending removals form a stack, and a peer's confirmation reverts all that follow the time since which it has had the verifier.
A first attempt merged removals with equal verifiers, which a planner does not know for a removal that it finds at its start.

**Cost.** One record per removal, until the name has returned and every member has replied.

**Test.** `AccountContinuityTest.restoresAnAccountAfterTwoRemovalsDuringAPartition`. `AccountSimulationTest` states the invariants,
and checks them in 20,000 seeded sequences of reloads, restarts, new disks and partitions. It does not model LDAP, `created_at` or clock skew.
