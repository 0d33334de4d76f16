# CORE123: `keep` succeeded for a cluster that was already dropped

**Found by.** Independent testing of concurrent commands ([CORE122](CORE122-concurrent-keep-commands.md)).

**Symptom.** A `keep` after the other side's exited with 0. During a conflict, `status` listed one cluster.

**Cause.** The named node had moved to the kept cluster, where the command found no conflict.

**Fix.** A process remembers that it was moved out of a cluster with a majority, and `keep` of its name fails until another conflict begins. `status` also lists the clusters that the leader hears.

A restart of the moved node erased that record, so it is now the file `dropped-cluster`, written before the move. It also covers a node of the dropped cluster that had no majority itself.

**Limit.** The record ends with the node's disk.

**Tests.** `ClusterConflictTest.refusesToKeepAClusterThatAnEarlierCommandHasDropped`, `RecoveryCommandTest`.
