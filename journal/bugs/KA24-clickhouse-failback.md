# KA24 in ClickHouse: a planner stays on a lagging replica

**Found by** a review of the documented limits.

**Symptom.** After a failover, a planner gives the replica's older answers, also long after `host` is back.

**Cause.** Nothing moves a planner back to `host`.

**Failed attempt.** A planner returned if `host` had as many rows in each plain MergeTree table, and `system.replicas` showed no delay.
That also [left current servers for a stale one](REL40-failback-to-a-stale-host.md), and was undone.

The answers while `host` is down cannot be fixed. Replication is asynchronous, so rows that only `host` has are unreachable, and a server without Keeper cannot know of them.
Refusing every replica that may lack such rows would refuse every failover.

**Test.** `ClickHouseReplicaTest.returnsToTheFirstHostIfTheFailoverHostStops`.

**Verdict.** Refused unless the configuration has `allow_stale_reads: true`; see [the accepted primary](../accepted-primary.md). A planner then keeps the replica until that stops.
