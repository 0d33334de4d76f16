# CORE120: account commands needed the first ready member

**Found by.** [An independent record](../promise-check.md#an-independent-record-with-accounts-and-link-faults).

**Symptom.** While the operator's machine could not reach `planner1`, every `user` and `role` command failed with "planner1 did not answer",
although all five planners served. A revocation had to wait for the link.

**Cause.** `ClusterAdmin.waitForReadyMember` returned the first member that any contact described as ready.

**Fix.** It returns the first member that itself answers that it is ready. Cost: one more request, and 4 s for each ready member that does not answer.

**Test.** `UnresponsiveContactTest.choosesAReadyMemberThatTheOperatorReaches`.
