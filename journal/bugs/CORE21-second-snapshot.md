# CORE21: a member that received two snapshots in quick succession stayed `RECOVERING`

**Found by** independent testing of the cluster core, with a follower that restarted on an empty disk shortly before the leader's next snapshot.

**Cause.** Ratis loads a received snapshot in the background, and then clears its one flag for a pending load. A second snapshot that arrived
meanwhile replaced the log, and was never loaded. The node's shutdown then hung too.

**Fix.** A node refuses a snapshot until it has loaded the previous one. The leader sends it again after 500 ms.

**Test.** `SnapshotTransferTest`.
