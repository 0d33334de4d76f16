# OPS1481: one planner's brief cut moved all planners to the failover host

**Found by.** Suspected in an independent test, and then reproduced.

**Symptom.** One of three planners lost its connections to ClickHouse's `host` for 2 s. All three then read the lagging failover host until `shunter.reset_primary`, although `host` had never failed.

**Cause.** Since [LIM19](LIM19-restart-leaves-the-failover-host.md), every failover was recorded for the cluster. One planner cannot tell a failed server from a failed link.

**Fix.** Before it records a failover, a planner asks its peers whether one still reads that host and can connect to it (`PeerHostCheck`). If so, it records nothing, and returns as in [OPS1363](OPS1363-planner-never-follows-the-record.md).
The check [requires a majority](OPS1550-minority-planner-moves-the-cluster.md). A peer that confirms a host which then fails records its own failover.

**Cost.** The record follows a failover by one call to the peers, which takes up to 5 s beside a silent host or peer.

**Limit.** A single planner and a cut of all planners still lead to a record.

**Test.** `FailoverConnectorTest.recordsNoFailoverWhileAPeerReadsTheHost`. With three planner processes, all read `host` 15 s after the cut.
