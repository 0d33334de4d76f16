# KA24: a planner stayed on a lagging standby

**Found by.** A review of the documented limits.

**Symptom.** After a failover, a planner gave the standby's older answers, also long after the primary was back.

**Cause.** Nothing ever moved a planner back to `host`.

**Fix.** While its server is in recovery, a planner checks `host` every 2 s, and returns if that is a primary. A
promoted standby stays. Cost: running queries restart once. Neo4j has [its own rule](KA24-neo4j-failback.md), and ClickHouse [does not move back](KA24-clickhouse-failback.md).

**No fix is possible** for the answers while the primary is down. A commit that an asynchronous standby has not received
is on no reachable server, so the only other outcome is a refusal. A planner cannot know when to refuse: commits that it
never read, or that another planner read, leave no trace that it can reach, and a standby with nothing missing looks the
same. Always refusing a standby would remove the failover that the manual promises, with answers from "the data that it has
replayed so far". `synchronous_commit = remote_apply` prevents the lag at its source.

**Test.** `PostgresStandbyTest.returnsFromALaggingStandbyToThePrimary` and `keepsAPromotedStandby`.
`neverAnswersWithOlderDataAfterAFailover` is expected to fail.

**Verdict.** Refused. Without a primary, queries get HV00N; see [the accepted primary](../accepted-primary.md). `PostgresStandbyTest.refusesALaggingStandbyUntilThePrimaryIsBack` replaces the tests above.
