# CORE52: training stops while no member can win an election (open)

**Found by** independent testing of five planners under load and faults. 98c91eca has it too.

**Symptom.** Two of five planners are down, and the link between two others is cut. The fifth answers queries, but its observations were in no model after 40 s.
They are stored on a majority, so only the 30 s of promise 2 are broken.

**Cause.** Only that planner reaches a majority, and the two others do not vote for its shorter Raft log.

**Not fixed.** Refusing statements without a leader would not help those that were already answered, and would turn late training into an outage.
A fix must relay Raft's votes and entries through a third member, with the fencing of both ends. That was not built.

**Test.** `PartialConnectivityTest.trainsIfOnlyAMemberWithAShorterLogReachesAMajority` is expected to fail.
