# OPS1551: a disk with a few free blocks passed `status`, and the rolling restart stopped the cluster

**Found by.** The independent tester of the fix of [OPS1360](OPS1360-removal-counts-a-full-disk.md).

**Symptom.** A follower had 16 KB free, and `cluster status` exited with 0. It failed with ENOSPC in the election after the leader's stop, so no planner served until the leader was back.

**Cause.** A disk counted as full only without any free block, but the logs allocate whole segments, and a new term starts one.

**Fix.** `status`, `add` and `remove` count a disk as full unless it has space for one segment of each of the two logs, which is 16 MB.

**Cost.** Such a member fails these checks while it still serves.

**Limit.** Where the file system reports no free space, as for root in its reserve, the test remains a write of one block.

**Test.** `FullDiskMembershipTest`, with 1 MB free. In the finder's case, `status` exits with 1 and names the disk.
