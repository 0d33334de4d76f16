# OPS1603: after a reload during a partition, all planners move to the failover host (open)

**Found by.** Independent testing of the fix of [OPS1550](OPS1550-minority-planner-moves-the-cluster.md). Earlier releases have it too.

**Symptom.** One planner loses its peers and ClickHouse's `host`. Meanwhile the others reload a changed key of that backend. After the repair all read the failover host until `reset_primary`, in 3 of 3 runs.

**Cause.** A planner confirms a host only if its connector is older than the peer's outage, because a later one may read a rebuilt server. A reload replaces the connector.

**Open.** No fix was tried. A replacement that reads the same host would have to inherit its predecessor's start time.

**Test.** `FailoverHostReloadTest` is an expected failure. It checks the peer's response, not the partition.
