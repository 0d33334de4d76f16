# KA9, REL24: statements could end a shard (partly fixed)

**Found by** a failing test of the discovery.

**Symptom.** clickhouse-local 26.7 ended with an uncaught "Connection reset by peer".

**Cause.** A failed or cancelled statement resets its connections to shards. clickhouse-local does not catch that on an idle connection. A full server was not available for tests.

**Fix.** The discovery reads each shard's row of `system.tables`, through a `RIGHT JOIN ... ON 0` with the Distributed table. Unlike `cluster()`, that needs no further grant.
The failing probe remains only for nested forwarding engines and table functions. A cancelled statement on shards runs until `KILL QUERY`, 200 ms later:
600 closed connections ended both shards with `cancel_http_readonly_queries_on_client_close`, and none without. Cancellations on a loaded machine still ended a shard,
since `KILL QUERY` and a write to the closed connection fail the statement too.

**REL24** is probably the same defect, and is open. Independent testing of the ClickHouse fixes read two views or Merge tables over Distributed tables beside inserts, and a shard aborted within 48 seconds in 5 of 5 runs.
By reading, the assertion that fails a statement after an insert resets its connections to shards. That was not isolated, and it has no test of its own.

**Cost.** Cancelled statements on shards run for 200 ms longer.

**Test.** `ClickHouseClusterTest.discoversRemoteShardsWithoutAFailingStatement`. `keepsShardsRunningWhenStatementsAreCancelled` is expected to fail at times.
