# HIST1002: a leader yielded to members that could elect nobody (partly open)

**Found by.** Independent testing of the cluster under disk and link faults.

**Symptom.** With slow links at the leader and a hung disk on one follower, the cluster had no leader for 18 to 25 s, and observations stayed untrained for up to 38 s.

**Cause.** `RaftRecovery.canPeersElect` counted the follower with the hung disk, which can neither store a vote nor append.

**Fix.** That count, and the choice of a successor in `MembershipChanger`, omit members with stalled disks.

**Measured.** With 1.3 s of one-way delay, on a shared machine, the oldest untrained observation was 36.5 to 38.4 s in three runs before, and 14.9, 18.6, 27.7, 28.4, 29.0 and 32.9 s after.

**Open.** A leader can yield in the 4 s before a hang is reported. The healthy follower, whose log is shorter, then passes its pre-vote with the hung one, since a pre-vote writes nothing, and so deposes the leader.
In two traces, the leader's re-election took 8 and 12 s, and its first version needs further round trips.

**Test.** `HungDiskSimulationTest` covers the count, and has the deposed leader as an expected failure. That test passes if the hung member answers no pre-vote.
It asserts no duration, since the simulated election timeout does not grow on slow links. The choice of a successor has no test.
