# OPS1550: a planner that returned from a partition moved all planners to its host

**Found by.** The independent tester of the fix of [OPS1481](OPS1481-one-planner-moves-the-cluster.md).

**Symptom.** For 5 s, one of three planners reached neither its peers nor ClickHouse's `host`. After the repair, all three read the failover host. With the failover host recorded, the same partition moved all three to `host`.

**Cause.** The peer check took "no peer has responded" for "no peer reads the host". The commit failed without a majority, and was retried without a check.

**Fix.** Each attempt to commit a failover asks the peers about the host of the record that it would replace. A negative result requires responses from a majority. Without them the proposal remains, until a changed record withdraws it.
A repeated check alone would weaken [LIM19](LIM19-restart-leaves-the-failover-host.md): peers that were down together with the host start on it, and would confirm it. So a peer that started after the failover confirms only a later record. Neo4j uses the same classes.

**Cost.** One call to the peers per health check while a failover is uncommitted. The format of that call changes; no release has it.
During a rolling upgrade, upgraded planners record no failover until they are a majority. The other planners record theirs.

**Limit.** If all peers that read the host restart before the check reaches them, the failover is recorded.

**Test.** `FailoverConnectorTest.repeatsThePeerCheckAfterAPartition`, `followsARecordThatIsLaterThanAnUnconfirmedFailover` and `recordsAFailoverThatPrecedesTheStartOfThePeers`.
With three planner processes, the cluster kept its host in 3 of 3 partitions, one with the failover host recorded. After an outage of two planners and `host`, all read the failover host.
