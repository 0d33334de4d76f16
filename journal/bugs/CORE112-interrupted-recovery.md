# CORE112: `add` could not complete an interrupted forced recovery

**Found by** [limiting the simulation's operator](../cluster-fault-test-review.md) to what the commands can do.

**Symptom.** If the coordinator had not told every participant, neither cluster might have a leader. The documented `add` then failed with "the cluster has no leader".

**Fix.** `keep` on a node without a majority moves that cluster's own members to it, if no related cluster has a majority and their epochs and versions are lower.

**Test.** `LostMemberTest.completesAnInterruptedRecovery`.
