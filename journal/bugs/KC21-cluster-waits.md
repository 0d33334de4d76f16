# KC21: a leader that lost its disk during a change of members left a cluster that needed `force-recover`

**Found by** a review of the documented limits. With real Ratis servers and a slow link to the remaining follower, it repeated in 2 of 2 runs.

**Cause.** The entry that begins the change could reach only the node that was being added or removed. Ratis elects no such node, and its log
may hold confirmed entries, so no other node could be elected either.

**Fix.** `ReplicationOrder`: during a change, that node gets an entry only after a majority of the group without it. No commit needs it earlier.
The removed node can then lead, which exposed [KC44](KC44-leader-removes-itself.md). With both fixes, 5 of 5 of those runs recovered.

**Cost.** A change can take one or two retries of 200 ms longer; not measured. Only the leader needs the new release.

**After a majority was down, the cluster still waits for every member.** No fix is possible while a minority may have old disks. Let A and B confirm a change while C is cut off,
restore B from a backup, and stop A. B and C are then byte for byte a cluster in which the change never happened. If they resume without A in one case, they do in the other, and lose the change.

**Tests.** `RemovalTest`, for a removal and an addition, and `FollowerProgressTest`.
