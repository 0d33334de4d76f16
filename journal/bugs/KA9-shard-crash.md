# KA9, REL24: statements could end a shard

**Found by** a failing test of the discovery, and by independent testing of views over Distributed tables beside inserts.

**Symptom.** clickhouse-local 26.7 ended with an uncaught "Connection reset by peer".

**Cause.** A failed or cancelled statement resets its connections to shards. Unless it is interactive, clickhouse-local installs an error handler that ends the process on any exception of a connection
(ClickHouse's issue 115666, fixed by its pull request 115715). clickhouse-server logs the exception instead. Three resets of a bare socket ended the process, without Shunter.

**Fix.** The sandbox starts clickhouse-local with `--interactive` and a pseudoterminal as its input. No client can protect a clickhouse-local that was started otherwise.
Earlier attempts made resets rarer, and remain: the discovery reads each shard's `system.tables` through a `RIGHT JOIN ... ON 0` instead of a failing probe, and a cancelled statement on shards runs until `KILL QUERY`.
The sandbox also passes `--log-level`, without which the engine logged every statement at trace level.

**Cost.** Cancelled statements on shards run for 200 ms longer.

**Test.** `ClickHouseClusterTest.keepsAShardRunningWhenItsConnectionIsReset`, `keepsShardsRunningWhenStatementsAreCancelled` and `discoversRemoteShardsWithoutAFailingStatement`.
`keepsANonInteractiveShardRunningWhenItsConnectionIsReset` is an expected failure.
