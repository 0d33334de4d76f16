# KA2: an insert after the assertion on parts (partly fixed)

**Found by** a review of the snapshot protocol.

**Symptom.** Two reads of a view saw different states.

**Cause.** Where no filter reaches a table, a subquery checks its parts. On shards and below a `DEFINER` view, it precedes the scan. The final reading accepted such an insert even if it was not dropped.

**Fix.** A view over shards that need no FINAL gets the pin as a table filter. Elsewhere, the final reading must show no change.
An insert that is dropped again stays unseen there: a check on each shard's parts would fail often, and each failure can end clickhouse-local.

**Cost.** More retries of such views beside writers. Not measured.

**Test.** `ClickHouseClusterTest.hidesAnInsertOnAShardBelowAView`. `ClickHouseRaceTest.noticesAnInsertBelowADefinerViewThatIsDroppedAgain` is expected to fail.
