# OPS1360: `cluster remove` counted a member whose disk was full

**Found by.** Independent testing of the operator's tools.

**Symptom.** A follower with no free block stayed `READY`, and `cluster status` exited with 0. The removal of the other follower succeeded, the full member then failed, and no planner served.

**Cause.** The probe of the disk overwrites one byte, and the logs have allocated space, so nothing needed a block until the change of the members did. `AvailabilityCheck` also counted a probe that had failed, unless it had timed out.

**Fix.** The check also writes a new file, and counts no member that reports a failure. The periodic probe notices a full disk; `status` names it and exits with 1, which stops a rolling restart before it begins.
The member keeps serving until a write fails: if it left at once, one shared volume would stop all planners earlier than necessary.

**Cost.** One `statvfs` per probe, and one small file per check.

**Limit.** A member of an earlier release counts without that write. `status` does not notice exhausted inodes or quotas, and no check covers a disk that fills after it.

**Test.** `FullDiskMembershipTest`. In the finder's case, `status` exits with 1, the removal is refused, and the cluster keeps serving.
