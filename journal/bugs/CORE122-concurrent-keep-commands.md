# CORE122: concurrent `cluster keep` commands left no cluster

**Found by.** [An independent record](../promise-check.md#an-independent-record-with-accounts-and-link-faults).

**Symptom.** With a delay of 0.5 s between two clusters in conflict, `keep planner1` and `keep planner3` ran at once. All five planners moved their Raft state
to `raft.quarantined`, and waited for each other.

**Cause.** Each leader moved all nodes of the other cluster, and obeyed the other leader's request meanwhile.

**Fix.** A leader refuses to move while it runs `keep`, and moves the other leader before that one's followers. So at least one of two overlapping commands
is refused before it has moved a node. Cost: two rounds of moves instead of one.

**Limits.** By reading, leaders that reach each other's followers but not each other can still move those; both keep their own state.
A `keep` that arrives after the other one has finished finds no conflict, and exits with 0.

**Test.** `SplitBrainTest.retainsOneClusterIfOperatorsKeepBothConcurrently`.
