# CORE52: training stops while no member can win an election 

**Found by** independent testing of five planners under load and faults. 98c91eca has it too.

**Symptom.** Two of five planners are down, and the link between two others is cut. The fifth answers queries, but its observations were in no model after 40 s.
They are stored on a majority, so only the 30 s of promise 2 are broken.

**Cause.** Only that planner reaches a majority, and the two others do not vote for its shorter Raft log.

**Rejected.** Refusing statements without a leader would not help those that were already answered, and would turn late training into an outage.

**Verdict: fixed.** A third member [relays the messages](../cluster-relay.md) of a failed link.

**Tests.** `PartialConnectivityTest.trainsIfOnlyAMemberWithAShorterLogReachesAMajority`, `LinkFaultSimulationTest` and `RandomLinkFaultTest`.
