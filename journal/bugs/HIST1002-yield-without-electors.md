# HIST1002: a leader yielded to members that could elect nobody

**Found by.** Independent testing of the cluster under disk and link faults.

**Symptom.** With slow links at the leader and a hung disk on one follower, the cluster had no leader for 18 to 25 s, and observations stayed untrained for up to 38 s.

**Cause.** `RaftRecovery.canPeersElect` counted the follower with the hung disk, which can neither store a vote nor append.

**Fix.** That count, and the choice of a successor in `MembershipChanger`, omit members with stalled disks.

**Test.** `HungDiskSimulationTest`. The choice of a successor has none.
