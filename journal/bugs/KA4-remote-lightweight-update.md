# KA4: a lightweight UPDATE on a remote shard was unseen

**Found by** a review of the snapshot protocol.

**Symptom.** Two statements of a query could see different values.

**Cause.** Only a definition on the configured server showed that the shards allow such updates, whose parts `_part` does not list.

**Fix.** The discovery reads each shard's row of `system.tables`, through a `RIGHT JOIN ... ON 0` with the Distributed table. Unlike `cluster()`, that needs no further grant.
Each query verifies those rows. If a shard allows such updates, a query may read the table only once.

**Cost.** One more statement per query. A query of two such tables is refused.

**Test.** `ClickHouseClusterTest.noticesALightweightUpdateOnARemoteShard`.
