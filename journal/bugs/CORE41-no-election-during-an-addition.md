# CORE41 = CORE42: a leader that failed or yielded during `add` had no successor

**Found by** independent testing of changes of members under faults. After a 2 s interruption of the leader, no version came for 14 s or more (CORE41).
After its crash, the two other members reported `READY` and elected nobody for 25 to 44 s (CORE42). Release 98c91eca did so in 2 of 4 runs.

**Cause.** Four voters need three votes, so that of the new node, which votes only once no member names a leader. Ratis restarts a follower's
election timer for each pre-vote that it grants. While one follower's pre-votes failed, the other thus kept naming the old leader.

**Fix.** `RaftRecovery` ignores a named leader that the follower does not hear, or that has yielded. Two other paths to the same state are closed:
a leader announces that it yields even if a hung disk blocks its Raft status, and `PeerRpc` clears the flag that keeps a node which is added again from voting.

**Failed attempt.** Exempting the new node from [`ReplicationOrder`](KC21-cluster-waits.md) did not help: the election failed with the joint configuration in all four logs too.

**Cost.** A recovering node can start an election a few seconds earlier; not measured. The fix takes effect once the new node runs this release.

**Tests.** `AdditionTest`, and `RaftLogTest.votesAfterOnlyTheRequestsThatPrecedeItsAddition`.
