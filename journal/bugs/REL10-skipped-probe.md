# REL10: `optimize_skip_unused_shards` failed every query of a Distributed table

**Found by** independent testing of the relational connectors.

**Symptom.** Every query got 40001 with `ILLEGAL_FINAL`.

**Cause.** The probe `FINAL WHERE 0` reached no shard, so it succeeded.

**Fix.** The discovery reads each shard's row of `system.tables`, through a `RIGHT JOIN ... ON 0` with the Distributed table. Unlike `cluster()`, that needs no further grant. Statements also disable the setting.

**Cost.** Two statements per Distributed table and discovery, or 17 under random load balancing.

**Test.** `ClickHouseClusterTest.discoversRemoteShardsWithoutAFailingStatement`.
