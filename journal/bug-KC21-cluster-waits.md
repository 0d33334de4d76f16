# KC21: the cluster can wait for a member, or for `force-recover` (open)

**Found by** a review of the documented limits.

**After a majority was down, the cluster waits for every member.** No fix is possible while a minority may have old disks. Let A and B confirm a change while C is cut off,
restore B from a backup, and stop A. B and C are then byte for byte a cluster in which the change never happened. If they resume without A in one case, they do in the other, and lose the change.

**A leader that loses its disk during a change of members** can leave the latest log on the node that is being removed. Ratis elects no such node, and the log may hold confirmed
entries, so no other node may be elected either. It takes a majority that consists of the leader and that node, as in the step from three members to two while the third lags.
None of 5,000 simulation seeds reaches it; a scripted schedule does.

**Not fixed.** A fix must copy a log from a node that cannot lead. The only such mechanism is the forced recovery, which is unsafe without an operator, since it supersedes
members that may be serving. It was not attempted. One misleading case was removed: a node advised `force-recover` while it was catching up with a leader.

**Test.** `RemovalTest`, marked as expected to fail.
