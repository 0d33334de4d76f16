# KA24: a planner stayed on a lagging standby (partly fixed)

**Found by.** A review of the documented limits.

**Symptom.** After a failover, a planner gave the standby's older answers, also long after the primary was back.

**Cause.** Nothing ever moved a planner back to `host`.

**Fix.** While its server is in recovery, a planner checks `host` every 2 s, and returns if that is a primary. A
promoted standby stays. Cost: running queries restart once. Still open: the answers while the primary is down, and
ClickHouse and Neo4j, which do not move back. Refusing a standby that is behind the last position seen was rejected
without a trial: an asynchronous standby may never reach it, and its answers are documented behaviour.

**Test.** `PostgresStandbyTest.returnsFromALaggingStandbyToThePrimary` and `keepsAPromotedStandby`.
`neverAnswersWithOlderDataAfterAFailover` is expected to fail.
