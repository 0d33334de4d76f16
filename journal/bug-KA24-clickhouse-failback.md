# KA24 in ClickHouse: a planner stayed on a lagging replica (partly fixed)

**Found by** a review of the documented limits.

**Symptom.** After a failover, a planner gave the replica's older answers, also long after `host` was back.

**Cause.** Nothing moved a planner back to `host`.

**Fix.** Every 2 s, `ClickHouseFailbackPolicy` compares the two servers. The planner returns if `host` has at least as many rows in each plain MergeTree table, and `system.replicas` shows no delay of a replicated one.
A restarted `host` can itself lag, so without that grant, replicated tables prevent the return. The check of replicas is untested: clickhouse-local has no Keeper.

The answers while `host` is down cannot be fixed. Replication is asynchronous, so rows that only `host` has are unreachable, and a server without Keeper cannot know of them.
Refusing every replica that may lack such rows would refuse every failover.

**Cost.** Running queries restart once.

**Test.** `ClickHouseClusterTest.returnsToTheFirstHostOnceItHasCaughtUp`.
