# CORE12: a leader that reached one follower blocked the election

**Found by** independent testing of the cluster core.

**Symptom.** With four planners, or five of which one was down, the leader lost its links to two followers. The three followers answered queries, but trained nothing
and confirmed no view.

**Cause.** Ratis checks its majority only after an election timeout without an append, and Shunter appends a lease every 2 s. The remaining follower kept
hearing its leader, and refused to vote. The simulated Raft stepped down on time, and so hid this.

**Fix.** A node that has no heartbeats from a majority of the voters sends no Raft requests. A recovering node does not wait for such a leader.
The simulated Raft steps down as late as Ratis does.

**Cost.** None known. The election starts 4 s plus an election timeout after the cut.

**Test.** `PartialConnectivityTest.replacesALeaderThatReachesOnlyOneFollower`.
