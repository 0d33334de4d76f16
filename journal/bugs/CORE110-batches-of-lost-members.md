# CORE110: `keep` lost the observations that the other cluster had deleted

**Found by** simulation seed 51036.

**Symptom.** The old cluster removed the coordinator of a forced recovery. Keeping the coordinator's cluster lost the old one's observations beyond 48 MB, while its nodes reported that they had handed over all.
Keeping the old cluster lost those of the new one in the same way, and needed no `remove`.

**Cause.** A removal ended the retention of batches for that member, although an unreachable member can continue in a related cluster.

| Option | Verdict |
|---|---|
| `keep` takes over the other model | Helps only if one side has deleted nothing |
| Merge the models | Their updates depend on order, and both contain the common history |
| Retain while `cluster.members` lists the node | A stale list would start to fill disks at the upgrade, and the lists can differ |
| Retain until the node is known to be gone | Chosen |

**Fix.** A removal or a forced recovery adds the name to `ControlState.lostNames`, and no member deletes a batch while that has one. `add` and `forget` delete the name.
`remove` does so itself once a heartbeat shows that the node knows of its removal. A restore lists no names, and neither does a cluster with a member of 38670cd3.

**Cost.** After the removal of a dead member, the logs grow until `forget`, as they did before its removal, and a restart reads them all. Every command that changes members, and `status`, says so.
Below 1 GB of free space, batches are still deleted: no finite disk covers a partition of any length.

**Tests.** `SimulationTest.keepsBatchesForTheRemovedCoordinatorOfAForcedRecovery` and `LostMemberTest`. The simulation no longer excuses records that are lost after all survivors were removed.
