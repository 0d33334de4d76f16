# ADM2: a backup from before the cluster grew again forked it

**Found by** independent testing of the operator's tools.

**Symptom.** Two of three members were removed, the third was backed up, and both were added again. Restored from that backup and cut off, the third elected itself and served old views.

**Cause.** A recovering node did not wait for configured nodes that its own disk reported as removed, although that disk may be old.

**Fix.** After a start, such nodes count towards the size of the cluster, and so towards the number of disks that may be old. If the witnesses do not suffice under that
number, the node waits for them. A restart within the process trusts its disk, which `force-recover` needs. Waiting for every configured node was rejected:
it would stop a cluster of three whose files still list one replaced member.

**Cost.** A cluster that has shrunk to one member, or from five to three, waits after a restart of all until the removed members run or are deleted from `cluster.members`.
That restart and the restore of its backup start from the same bytes, so no rule can allow one and refuse the other. `remove`, `force-recover` and the refusal say what to do.

**Tests.** `SplitBrainTest.distrustsTheRemovalsOnARestoredDisk` and `restartsWithoutAReplacedMemberThatTheConfigurationStillLists`, and the simulation's `RESTORE_SMALLER_CLUSTER`.
