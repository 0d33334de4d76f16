# LIM19: a restarted planner reads a ClickHouse host that is being rebuilt

**Found by.** Independent testing of the documented caveats.

**Symptom.** With `failover_hosts` and `allow_stale_reads`, a count fell from 1,000 to 10 after a planner's restart.

**Cause.** `FailoverConnector` starts with the first host. Only PostgreSQL's current host is committed to the cluster.

**Fix.** For ClickHouse and Neo4j, a planner commits the address to which it moves, in the record that holds PostgreSQL's primary. Every session and catalog call first applies a changed record,
so a planner that starts, or that missed the outage, reads that host too. A restart no longer returns to `host`, so `shunter.reset_primary` does.
A running planner that cannot reach the recorded host keeps its own and records nothing; otherwise two planners with different routes would change the record in turn.

**Cost.** One planner's failover moves all planners, [unless a peer still reads the host](OPS1481-one-planner-moves-the-cluster.md). The commit follows the move, so a planner that stops between the two, or that has no majority, leaves the earlier record. A recorded host that is down is replaced like any other.

**Test.** `ClickHouseReplicaTest.keepsTheFailoverHostAfterARestartOfThePlanner` and `FailoverConnectorTest.followsTheRecordedHostUntilItIsReset`.
